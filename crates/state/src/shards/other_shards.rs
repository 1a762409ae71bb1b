//! The other shards of a part's transaction, by name.
//!
//! Each prepare carries them as its *context*, which the shard saves with its vote without reading it, and lists after a
//! restore. They tell the restored cluster who may still commit a transaction that began after the backup.

use gavel_types::{Key, Sequence};
use serde::{Deserialize, Serialize};
use smol_str::{SmolStr, SmolStrBuilder};

use crate::Held;

/// Begins this format of context. Neither it nor the separator can be in a key or a name.
const FORMAT: char = '\x01';
const SEPARATOR: char = '\n';
const MOST_NAMES: usize = 63;
const MOST_NAME_BYTES: usize = 128;

/// It is kept as it is sent, and needs no allocation for one other shard with a name of up to 22 bytes.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct OtherShards(SmolStr);

impl OtherShards {
    pub fn new<'a>(names: impl IntoIterator<Item = &'a str>) -> Self {
        let mut context = SmolStrBuilder::new();
        context.push(FORMAT);
        for (nth, name) in names.into_iter().enumerate() {
            if nth > 0 {
                context.push(SEPARATOR);
            }
            context.push_str(name);
        }
        Self(context.finish())
    }

    /// Reads what a shard has listed. Anything that no cluster can have sent says nothing, like an empty context.
    pub fn from_context(context: &[u8]) -> Option<Self> {
        let text = str::from_utf8(context).ok()?;
        let is_name = |name: &str| (1..=MOST_NAME_BYTES).contains(&name.len()) && !name.contains(char::is_control);
        let mut names = text.strip_prefix(FORMAT)?.split_terminator(SEPARATOR);
        let is_valid = names.by_ref().take(MOST_NAMES).all(is_name) && names.next().is_none();
        is_valid.then(|| Self(text.into()))
    }

    pub fn context(&self) -> &[u8] {
        self.0.as_bytes()
    }

    /// A shard that has several parts may be named for each.
    pub(crate) fn names(&self) -> impl Iterator<Item = &str> {
        self.0[FORMAT.len_utf8()..].split_terminator(SEPARATOR)
    }
}

/// A [`Held`] in the log or a snapshot. The context follows the key, so a part without one is stored as it always was.
#[derive(Serialize, Deserialize)]
pub(crate) struct StoredHeld {
    part: Sequence,
    key: Key,
    voted_yes: bool,
}

impl From<Held> for StoredHeld {
    fn from(Held { part, key, voted_yes, other_shards }: Held) -> Self {
        let key = match other_shards {
            Some(OtherShards(context)) => [key.as_str(), &context].concat().into(),
            None => key,
        };
        Self { part, key, voted_yes }
    }
}

impl From<StoredHeld> for Held {
    fn from(StoredHeld { part, key, voted_yes }: StoredHeld) -> Self {
        match key.find(FORMAT).map(|at| key.split_at(at)) {
            Some((key, context)) => {
                Self { part, key: key.into(), voted_yes, other_shards: Some(OtherShards(context.into())) }
            }
            None => Self { part, key, voted_yes, other_shards: None },
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_context_gives_back_its_names_and_a_malformed_one_gives_none() {
        let longest = "é".repeat(MOST_NAME_BYTES / 2);
        for names in [vec![], vec!["a"], vec!["a, b", "c"], vec![longest.as_str(); MOST_NAMES]] {
            let read = OtherShards::from_context(OtherShards::new(names.clone()).context()).unwrap();
            assert_eq!(Vec::from_iter(read.names()), names);
        }
        let too_many = OtherShards::new(["a"; MOST_NAMES + 1]);
        let too_long = OtherShards::new([format!("{longest}a").as_str()]);
        let malformed: [&[u8]; 5] = [b"", b"\x02a", b"\x01\xff", b"\x01a\n\nb", b"\x01a\x1b"];
        for context in malformed.into_iter().chain([too_many.context(), too_long.context()]) {
            assert_eq!(OtherShards::from_context(context), None, "{context:?}");
        }
    }
}
