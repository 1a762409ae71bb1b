//! A record as the key store holds it.

use gavel_core::{Record, state::convert_record};

use crate::{FORMAT, Result, damaged};

/// Starts each record. Those of format 4 have no such byte, and start with 0 or 1.
const TAG: u8 = FORMAT as u8;

pub(super) fn append(record: &Record, out: Vec<u8>) -> Vec<u8> {
    postcard::to_extend(&(TAG, record), out).expect("records always encode")
}

/// Takes the first record off `bytes`.
pub(super) fn take(bytes: &mut &[u8]) -> Result<Record> {
    let taken = match bytes.strip_prefix(&[TAG]) {
        Some(tagged) => postcard::take_from_bytes(tagged),
        None => postcard::take_from_bytes(bytes).map(|(old, rest)| (convert_record(&old), rest)),
    };
    let Ok((record, rest)) = taken else { return damaged("a finished key's record is unreadable") };
    *bytes = rest;
    Ok(record)
}
