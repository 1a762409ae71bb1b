//! The JSON form of the protocol's messages, shared by the HTTP API and the CLI.
//!
//! Payloads pass through as text, never as parsed numbers, so that no digit is lost.

mod messages;

use std::collections::BTreeMap;

use bytes::Bytes;
use serde_json::value::RawValue;

use crate::{Code, Problem};

const MAX_DEPTH: usize = 64;

/// The bytes that a participant receives for a JSON payload: no white space, and keys in order.
/// A retry that formats its body differently is then still the same request.
pub fn payload(value: &RawValue) -> Result<Bytes, Problem> {
    let mut text = String::new();
    write_canonical(value, MAX_DEPTH, &mut text)
        .map_err(|why| Problem::new(Code::Invalid, format!("a payload is not usable JSON: {why}")))?;
    Ok(text.into())
}

fn write_canonical(value: &RawValue, depth_left: usize, out: &mut String) -> serde_json::Result<()> {
    let too_deep = || serde::de::Error::custom(format!("it nests more than {MAX_DEPTH} levels deep"));
    let text = value.get();
    if text.starts_with('{') {
        let depth_left = depth_left.checked_sub(1).ok_or_else(too_deep)?;
        out.push('{');
        for (n, (key, value)) in serde_json::from_str::<BTreeMap<String, &RawValue>>(text)?.iter().enumerate() {
            out.push_str(if n > 0 { "," } else { "" });
            out.push_str(&serde_json::to_string(key)?);
            out.push(':');
            write_canonical(value, depth_left, out)?;
        }
        out.push('}');
    } else if text.starts_with('[') {
        let depth_left = depth_left.checked_sub(1).ok_or_else(too_deep)?;
        out.push('[');
        for (n, value) in serde_json::from_str::<Vec<&RawValue>>(text)?.iter().enumerate() {
            out.push_str(if n > 0 { "," } else { "" });
            write_canonical(value, depth_left, out)?;
        }
        out.push(']');
    } else if text.starts_with('"') {
        out.push_str(&serde_json::to_string(&serde_json::from_str::<String>(text)?)?);
    } else {
        out.push_str(text);
    }
    Ok(())
}

#[cfg(test)]
mod tests {
    use super::*;

    fn canonical(text: &str) -> Result<Bytes, Problem> {
        payload(serde_json::from_str(text).unwrap())
    }

    #[test]
    fn formatting_does_not_change_a_payload() {
        let tidy = canonical(r#"{"a":[1,"é"],"b":null}"#).unwrap();
        assert_eq!(canonical(r#"{ "b": null, "a": [ 1, "\u00e9" ] }"#).unwrap(), tidy);
    }

    #[test]
    fn long_numbers_keep_every_digit() {
        let text = "[123456789012345678901234567890,0.10000000000000000001]";
        assert_eq!(canonical(text).unwrap(), text);
    }

    #[test]
    fn deep_nesting_is_refused() {
        let text = "[".repeat(1000) + &"]".repeat(1000);
        assert_eq!(canonical(&text).unwrap_err().code(), Code::Invalid);
    }
}
