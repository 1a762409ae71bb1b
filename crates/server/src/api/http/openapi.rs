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
    format!("{document:#}\n")
});

#[cfg(test)]
mod tests {
    use super::*;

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
