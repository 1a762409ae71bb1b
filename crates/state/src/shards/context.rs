//! What a prepare says of its transaction for the sake of a restore.
//!
//! The shard saves this *context* with its vote without reading it, and lists it after a restore. It tells the restored
//! cluster who may still commit a transaction that began after the backup. From cluster version 8 it also says which
//! transaction that is, since two lost histories can have used one key, and which job it would complete.

use std::{fmt, str::FromStr};

use gavel_types::{Key, KeyId, Kind, Sequence};
use serde::{Deserialize, Serialize};

use crate::Held;

/// Begins this format of context. None of these three can be in a key or a name.
const FORMAT: char = '\x01';
const SEPARATOR: char = '\n';
/// Comes before an [`Origin`], here and in the name of a doubt.
pub(crate) const ORIGIN_MARK: char = '\x02';
const MOST_NAMES: usize = 63;
const MOST_NAME_BYTES: usize = 128;
const ORIGIN_DIGITS: usize = 16;

const _: () = assert!(
    MOST_NAMES * (1 + MOST_NAME_BYTES) + 1 + ORIGIN_DIGITS + 2 * KeyId::BYTES <= 8 << 10,
    "the protocol promises shards that a context fits in 8 KiB"
);

/// Tells a transaction from any other under its key, in any history.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct Origin(pub(crate) u64);

impl Origin {
    /// Stands for all the parts under a key whose contexts give none.
    pub const UNKNOWN: Self = Self(0);

    /// Shards keep the result, so the mixing, which is SplitMix64's, must never change.
    pub(crate) fn of(facts: [u64; 4]) -> Self {
        let mix = |sum: u64, fact: u64| {
            let bits = (sum ^ fact).wrapping_add(0x9e37_79b9_7f4a_7c15);
            let bits = (bits ^ bits >> 30).wrapping_mul(0xbf58_476d_1ce4_e5b9);
            let bits = (bits ^ bits >> 27).wrapping_mul(0x94d0_49bb_1331_11eb);
            bits ^ bits >> 31
        };
        Self(facts.into_iter().fold(0, mix).max(1))
    }
}

impl fmt::Display for Origin {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{:016x}", self.0)
    }
}

impl FromStr for Origin {
    type Err = ();

    fn from_str(text: &str) -> Result<Self, ()> {
        from_hex(text).map(|bytes| Self(u64::from_be_bytes(bytes))).ok_or(())
    }
}

fn push_hex(text: &mut Key, bytes: &[u8]) {
    let digits = bytes.iter().flat_map(|byte| [byte >> 4, byte & 15]);
    text.extend(digits.map(|digit| char::from(b"0123456789abcdef"[usize::from(digit)])));
}

fn from_hex<const N: usize>(text: &str) -> Option<[u8; N]> {
    let mut digits = text.chars().map(|digit| digit.to_digit(16));
    let mut bytes = [0; N];
    for byte in &mut bytes {
        *byte = (digits.next()?? << 4 | digits.next()??) as u8;
    }
    digits.next().is_none().then_some(bytes)
}

/// It is kept as it is sent, and needs no allocation for one other shard with a name of up to 22 bytes.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Context(Key);

impl Context {
    /// Takes the names of the transaction's other shards.
    pub fn new<'a>(names: impl IntoIterator<Item = &'a str>) -> Self {
        let mut context = Key::from(FORMAT);
        for (nth, name) in names.into_iter().enumerate() {
            if nth > 0 {
                context.push(SEPARATOR);
            }
            context.push_str(name);
        }
        Self(context)
    }

    pub(crate) fn with_origin(mut self, origin: Origin, completes: Option<KeyId>) -> Self {
        self.0.push(ORIGIN_MARK);
        push_hex(&mut self.0, &origin.0.to_be_bytes());
        completes.inspect(|job| push_hex(&mut self.0, &job.0));
        self
    }

    /// As cluster version 7 would have sent it.
    pub fn forget_origin(&mut self) {
        self.0.truncate(self.halves().0.len());
    }

    /// Reads what a shard has listed. Anything that no cluster can have sent says nothing, like an empty context.
    pub fn from_listed(bytes: &[u8]) -> Option<Self> {
        let text = str::from_utf8(bytes).ok().filter(|text| text.starts_with(FORMAT))?;
        let context = Self(text.into());
        let is_name = |name: &str| (1..=MOST_NAME_BYTES).contains(&name.len()) && !name.contains(char::is_control);
        let has_names = context.names().all(is_name) && context.names().count() <= MOST_NAMES;
        let has_origin = context.halves().1.is_none_or(|digits| {
            context.origin() != Origin::UNKNOWN && (digits.len() == ORIGIN_DIGITS || context.completes().is_some())
        });
        (has_names && has_origin).then_some(context)
    }

    pub fn as_bytes(&self) -> &[u8] {
        self.0.as_bytes()
    }

    fn halves(&self) -> (&str, Option<&str>) {
        self.0.split_once(ORIGIN_MARK).map_or((&self.0, None), |(names, digits)| (names, Some(digits)))
    }

    /// A shard that has several parts may be named for each.
    pub(crate) fn names(&self) -> impl Iterator<Item = &str> {
        self.halves().0[FORMAT.len_utf8()..].split_terminator(SEPARATOR)
    }

    pub(crate) fn origin(&self) -> Origin {
        self.halves().1.and_then(|digits| digits.get(..ORIGIN_DIGITS)?.parse().ok()).unwrap_or(Origin::UNKNOWN)
    }

    /// The job, by the key that its handler is given.
    pub(crate) fn completes(&self) -> Option<KeyId> {
        from_hex(self.halves().1?.get(ORIGIN_DIGITS..)?).map(KeyId).filter(|id| id.kind() == Kind::Job)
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
    fn from(Held { part, key, voted_yes, context }: Held) -> Self {
        let key = match context {
            Some(Context(context)) => [key.as_str(), &context].concat().into(),
            None => key,
        };
        Self { part, key, voted_yes }
    }
}

impl From<StoredHeld> for Held {
    fn from(StoredHeld { part, key, voted_yes }: StoredHeld) -> Self {
        match key.find(FORMAT).map(|at| key.split_at(at)) {
            Some((key, context)) => Self { part, key: key.into(), voted_yes, context: Some(Context(context.into())) },
            None => Self { part, key, voted_yes, context: None },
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
            let plain = Context::from_listed(Context::new(names.clone()).as_bytes()).unwrap();
            assert_eq!((Vec::from_iter(plain.names()), plain.origin()), (names.clone(), Origin::UNKNOWN));
            for job in [None, Some(KeyId::new(Kind::Job, "j"))] {
                let mut read = Context::from_listed(plain.clone().with_origin(Origin(7), job).as_bytes()).unwrap();
                assert_eq!(
                    (Vec::from_iter(read.names()), read.origin(), read.completes()),
                    (names.clone(), Origin(7), job)
                );
                read.forget_origin();
                assert_eq!(read, plain);
            }
        }
        let too_many = Context::new(["a"; MOST_NAMES + 1]);
        let too_long = Context::new([format!("{longest}a").as_str()]);
        let no_job = Context::new([]).with_origin(Origin(7), Some(KeyId::new(Kind::Transaction, "t")));
        let malformed: [&[u8]; 5] = [b"", b"\x02a", b"\x01\xff", b"\x01a\n\nb", b"\x01a\x1b"];
        let origins = ["", "7", "0000000000000000", "00000000000000071", "000000000000000é", "+000000000000007"];
        let origins = origins.map(|digits| format!("\x01a\x02{digits}"));
        let made = [&too_many, &too_long, &no_job].map(Context::as_bytes);
        for context in malformed.into_iter().chain(made).chain(origins.iter().map(String::as_bytes)) {
            assert_eq!(Context::from_listed(context), None, "{context:?}");
        }
    }

    #[test]
    fn origins_are_mixed_as_shards_have_stored_them() {
        assert_eq!(Origin::of([1, 2, 3, 4]).to_string(), "d55ccd4aeb3ccafb");
    }
}
