//! The name that all the branches of one attempt share: `UUIDV7.LINEAGE.FIRST`.

use serde::Deserialize;

const UUID_BYTES: usize = 36;
const LINEAGE_DIGITS: usize = 16;
/// In a replica's question, and in the vote that confirms the branch.
pub const PREPARED: &str = "prepared";

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub struct Name {
    pub text: String,
    /// That of the cluster which the attempt was begun for.
    pub lineage: u64,
    /// The shard whose branch ends before any other.
    pub first: String,
}

/// A part that asks about a branch.
pub enum Question {
    /// Another shard asks the first, which ends the branch if it has to.
    HowHasItEnded(Name),
    /// A replica asks, before it takes a caller's word.
    IsItPrepared(Name),
}

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
struct Payload {
    gavel_branch: String,
    is: Option<String>,
}

impl Question {
    pub fn parse(payload: &[u8]) -> Option<Self> {
        let Payload { gavel_branch, is } = serde_json::from_slice(payload).ok()?;
        let name = Name::parse(&gavel_branch)?;
        match is.as_deref() {
            None => Some(Self::HowHasItEnded(name)),
            Some(PREPARED) => Some(Self::IsItPrepared(name)),
            Some(_) => None,
        }
    }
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
}
