//! The name that all the branches of one attempt share: `UUIDV7.LINEAGE.FIRST`.

use serde::Deserialize;

const UUID_BYTES: usize = 36;
const LINEAGE_DIGITS: usize = 16;

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub struct Name {
    pub text: String,
    /// That of the cluster which the attempt was begun for.
    pub lineage: u64,
    /// The shard whose branch ends before any other.
    pub first: String,
}

/// The payload of the part by which one shard asks the first how its branch has ended.
#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
struct Question {
    gavel_branch: String,
}

impl Name {
    pub fn parse(text: &str) -> Option<Self> {
        let (uuid, rest) = text.split_once('.')?;
        let (lineage, first) = rest.split_once('.')?;
        let is_hex = |digits: &str| digits.bytes().all(|digit| matches!(digit, b'0'..=b'9' | b'a'..=b'f'));
        let is_valid = (uuid.len(), lineage.len()) == (UUID_BYTES, LINEAGE_DIGITS)
            && uuid.split('-').all(is_hex)
            && is_hex(lineage)
            && !first.contains('\0');
        let lineage = u64::from_str_radix(lineage, 16).ok().filter(|_| is_valid)?;
        Some(Self { text: text.into(), lineage, first: first.into() })
    }

    pub fn in_question(payload: &[u8]) -> Option<Self> {
        Self::parse(&serde_json::from_slice::<Question>(payload).ok()?.gavel_branch)
    }
}
