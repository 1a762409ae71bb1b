//! The description that `/openapi.json` serves: the file of that name, with a job's options filled in from the protocol.

use std::sync::LazyLock;

use gavel_proto::json::body;
use serde_json::Value;

pub(super) static DOCUMENT: LazyLock<String> = LazyLock::new(|| {
    let mut document: Value = serde_json::from_str(include_str!("openapi.json")).expect("it is JSON");
    let properties = &mut document["components"]["schemas"]["NewJob"]["properties"];
    for [name, json_type, description] in body::Job::plain_options() {
        properties[name]["type"] = json_type.into();
        properties[name]["description"] = description.into();
    }
    widen_integers(&mut document);
    format!("{document:#}\n")
});

/// Generators give 32 bits to an integer that has no format. Times pass that, as do epochs and tokens after a restore.
fn widen_integers(value: &mut Value) {
    match value {
        Value::Array(items) => items.iter_mut().for_each(widen_integers),
        Value::Object(members) => {
            members.values_mut().for_each(widen_integers);
            let is_integer = |name: &Value| name == "integer";
            let kind = members.get("type").unwrap_or(&Value::Null);
            if is_integer(kind) || kind.as_array().is_some_and(|names| names.iter().any(is_integer)) {
                members.insert("format".into(), "int64".into());
            }
        }
        _ => {}
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Every object in the document, at any depth.
    fn objects(value: &Value) -> Vec<&Value> {
        match value {
            Value::Array(items) => items.iter().flat_map(objects).collect(),
            Value::Object(members) => members.values().flat_map(objects).chain([value]).collect(),
            _ => Vec::new(),
        }
    }

    #[test]
    fn every_integer_has_64_bits_and_every_required_member_is_defined() {
        let document: Value = serde_json::from_str(&DOCUMENT).unwrap();
        for schema in objects(&document) {
            if !schema["type"].is_object() && schema["type"].to_string().contains("integer") {
                assert_eq!(schema["format"], "int64", "{schema}");
            }
            for name in schema["required"].as_array().into_iter().flatten() {
                assert!(schema["properties"].get(name.as_str().unwrap()).is_some(), "{name} in {schema}");
            }
        }
    }

    #[test]
    fn every_member_of_a_job_is_described_with_a_type_that_is_accepted() {
        let document: Value = serde_json::from_str(&DOCUMENT).unwrap();
        let properties = document["components"]["schemas"]["NewJob"]["properties"].as_object().unwrap();
        let mut job = serde_json::json!({"payload": 1});
        for (name, schema) in properties.iter().filter(|(name, _)| *name != "payload") {
            job[name] = match schema["type"].as_str().unwrap() {
                "string" => "a".into(),
                "boolean" => true.into(),
                _ => 1.into(),
            };
        }
        serde_json::from_str::<body::Job>(&job.to_string()).unwrap();

        let written = serde_json::to_value(gavel_proto::JobSpec::default()).unwrap();
        let unknown = written.as_object().unwrap().keys().filter(|name| !properties.contains_key(*name));
        assert_eq!(Vec::from_iter(unknown), ["payload_encoding"]);
    }
}
