//! The JSON form of the protocol's messages, shared by the HTTP API and the CLI.
//!
//! Payloads pass through as text, never as parsed numbers, so that no digit is lost.

pub mod body;
mod messages;
pub mod workers;

use std::time::SystemTime;

use bytes::Bytes;
use serde_json::value::RawValue;

use crate::{Code, Problem};

/// Editors on Windows begin a file with one, and RFC 8259 lets a parser ignore it.
pub fn without_byte_order_mark(text: &[u8]) -> &[u8] {
    text.strip_prefix("\u{feff}".as_bytes()).unwrap_or(text)
}

/// The bytes that a participant receives for a JSON payload: no white space, and keys in order.
pub fn payload(value: &RawValue) -> Result<Bytes, Problem> {
    let text = gavel_canonical_json::canonical(value)
        .map_err(|why| Problem::new(Code::Invalid, format!("a payload is not usable JSON: {why}")))?;
    Ok(text.into())
}

/// A result that cannot be kept is dropped, as the SDKs drop it. A refusal would have a finished job run again.
fn result(value: Option<Box<RawValue>>) -> Bytes {
    let result = value.map_or(Ok(Bytes::new()), |value| payload(&value));
    result.map_or_else(|why| crate::limits::dropped_result(&why.detail), crate::limits::fit_result)
}

/// Reads a job's `run_at`.
pub fn run_at(text: &str) -> Result<SystemTime, Problem> {
    let form = "an RFC 3339 time with an offset, like 2027-01-31T09:00:00Z, and before the year 3000";
    let detail = || format!("run_at must be {form}, not \"{text:.60}\"");
    text.parse::<jiff::Timestamp>().and_then(SystemTime::try_from).map_err(|_| Problem::new(Code::Invalid, detail()))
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
