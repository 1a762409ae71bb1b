//! Idempotency keys, and the digests that stand for them.

use std::borrow::Cow;

use serde::{Deserialize, Serialize};
use smallstr::SmallString;
use smallvec::SmallVec;

use crate::{UnixMillis, schedule::tick_time};

/// An idempotency key as the client wrote it. A UUID fits without an allocation.
pub type Key = SmallString<[u8; 40]>;

const JOB_SUFFIX: &str = ".job-";
/// Added to a job's key to make its retry's, unless a person names that.
pub const RETRY_SUFFIX: &str = ".retry";
const TIMED: u8 = 0x80;

/// Transactions and jobs have separate sets of keys.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Kind {
    Transaction,
    Job,
}

/// A key's digest.
///
/// For a key that carries its time, it is a marker byte, the time and 135 bits of hash, so that new keys sort together
/// on disk. For any other key it is 190 bits of hash. The last bit is the kind.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct KeyId(pub [u8; Self::BYTES]);

impl KeyId {
    pub const BYTES: usize = 24;

    /// A UUID or a ULID has the same id in any letter case.
    pub fn new(kind: Kind, key: &str) -> Self {
        Self::as_written(kind, &Spelling::Standard.of(key))
    }

    /// The id of exactly this text, which is what format 4 gave every key but one of a tick's shape.
    pub fn as_written(kind: Kind, key: &str) -> Self {
        let id = Self::undated(kind, key);
        time_in(kind, key).map_or(id, |time| id.dated(UnixMillis(time)))
    }

    fn undated(kind: Kind, key: &str) -> Self {
        let mut text = SmallVec::<[u8; blake3::BLOCK_LEN]>::from_slice(&[kind as u8]);
        text.extend_from_slice(key.as_bytes());
        let mut id: [u8; Self::BYTES] = digest_of(&text);
        id[0] &= !TIMED;
        id[Self::BYTES - 1] = id[Self::BYTES - 1] & !1 | kind as u8;
        Self(id)
    }

    /// The id that format 4 gave a key of a tick's shape. It had no schedules, and saw no time in one.
    pub fn of_tick_in_format4(kind: Kind, key: &str) -> Option<Self> {
        tick_time(key).map(|_| Self::undated(kind, key))
    }

    pub(crate) fn dated(mut self, time: UnixMillis) -> Self {
        self.0[..7].copy_from_slice(&Self::first_at(time).0[..7]);
        self
    }

    /// The ids that format 4 may have given this key, without repeats, that of its exact text first.
    pub fn of_each_spelling(kind: Kind, key: &str) -> Vec<Self> {
        let mut ids = Vec::new();
        for id in Spelling::IN_FORMAT4.map(|spelling| Self::as_written(kind, &spelling.of(key))) {
            if !ids.contains(&id) {
                ids.push(id);
            }
        }
        ids
    }

    /// The id of a record about this job. It carries no time, and no key has it.
    pub(crate) fn derive(self, purpose: &str) -> Self {
        let mut id: [u8; Self::BYTES] = digest(blake3::Hasher::new_derive_key(purpose).update(&self.0));
        id[0] &= !TIMED;
        id[Self::BYTES - 1] = id[Self::BYTES - 1] & !1 | Kind::Job as u8;
        Self(id)
    }

    /// The lowest id of a key made at `time`. Those of earlier keys sort before it.
    pub fn first_at(time: UnixMillis) -> Self {
        let mut id = [0; Self::BYTES];
        id[0] = TIMED;
        id[1..7].copy_from_slice(&time.0.to_be_bytes()[2..]);
        Self(id)
    }

    pub fn kind(self) -> Kind {
        if self.0[Self::BYTES - 1] & 1 == Kind::Job as u8 { Kind::Job } else { Kind::Transaction }
    }

    /// When the key says it was made, if it has the shape of one that says. A hash can have that shape by chance.
    pub fn time(self) -> Option<UnixMillis> {
        let [marker, a, b, c, d, e, f, ..] = self.0;
        (marker == TIMED).then(|| UnixMillis(u64::from_be_bytes([0, 0, a, b, c, d, e, f])))
    }
}

impl std::hash::Hash for KeyId {
    fn hash<H: std::hash::Hasher>(&self, state: &mut H) {
        state.write_u128(u128::from_le_bytes(*self.0.last_chunk().expect("an id ends in 16 bytes of hash")));
    }
}

/// A letter case for a key that is a UUID or a ULID, or is derived from one. Any other key is left as it is.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Spelling {
    AsWritten,
    Lower,
    Upper,
    /// As their standards write them: a UUID in lower case, and a ULID in upper case.
    Standard,
}

impl Spelling {
    /// Those under which a key from format 4 is looked for, in order.
    pub const IN_FORMAT4: [Self; 3] = [Self::AsWritten, Self::Lower, Self::Upper];

    pub fn of(self, key: &str) -> Cow<'_, str> {
        let (stem, suffix) = key.split_at(stem_of(key).len());
        let is_uuid = is_uuid(stem.as_bytes());
        if self == Self::AsWritten || !(is_uuid || is_ulid(stem.as_bytes())) {
            return Cow::Borrowed(key);
        }
        let wants_lower = self == Self::Lower || (self == Self::Standard && is_uuid);
        if wants_lower && count(stem.as_bytes(), u8::is_ascii_uppercase) > 0 {
            Cow::Owned(stem.to_ascii_lowercase() + suffix)
        } else if !wants_lower && count(stem.as_bytes(), u8::is_ascii_lowercase) > 0 {
            Cow::Owned(stem.to_ascii_uppercase() + suffix)
        } else {
            Cow::Borrowed(key)
        }
    }
}

/// Whether it begins `~N~`, where N is a number. Such keys are set aside, to name one of several groups.
pub fn names_a_group(key: &str) -> bool {
    key.strip_prefix('~').and_then(|rest| rest.split_once('~')).is_some_and(|(group, _)| is_number(group))
}

/// The key of a transaction's job that has none of its own. It carries the time that the transaction's key does.
pub fn derived_job_key(transaction: &str, position: usize) -> Key {
    format!("{transaction}{JOB_SUFFIX}{position}").into()
}

pub fn digest<const N: usize>(hasher: &blake3::Hasher) -> [u8; N] {
    *hasher.finalize().as_bytes().first_chunk().expect("a hash has 32 bytes")
}

pub(crate) fn digest_of<const N: usize>(bytes: &[u8]) -> [u8; N] {
    *blake3::hash(bytes).as_bytes().first_chunk().expect("a hash has 32 bytes")
}

fn is_number(text: &str) -> bool {
    !text.is_empty() && text.bytes().all(|byte| byte.is_ascii_digit())
}

/// The key without the suffix of a derived job's.
fn stem_of(key: &str) -> &str {
    // Searching for a string costs more than hashing the key.
    if !key.as_bytes().contains(&b'.') {
        return key;
    }
    key.split_once(JOB_SUFFIX).filter(|(_, position)| is_number(position)).map_or(key, |(stem, _)| stem)
}

fn time_in(kind: Kind, key: &str) -> Option<u64> {
    let stem = stem_of(key).as_bytes();
    uuid7_time(stem).or_else(|| ulid_time(stem)).or_else(|| tick_time(key).filter(|_| kind == Kind::Job))
}

/// For a short key. It looks at every byte, since a branch on each would be mispredicted for random digits.
fn count(key: &[u8], is_wanted: impl Fn(&u8) -> bool) -> u8 {
    key.iter().map(|byte| u8::from(is_wanted(byte))).sum()
}

fn is_uuid(key: &[u8]) -> bool {
    key.len() == 36 && [8, 13, 18, 23].map(|at| key[at]) == *b"----" && count(key, u8::is_ascii_hexdigit) == 32
}

fn uuid7_time(key: &[u8]) -> Option<u64> {
    let digits = (is_uuid(key) && key[14] == b'7' && b"89abAB".contains(&key[19])).then(|| &key[..13])?;
    let value = |digit: &u8| u64::from((digit & 15) + 9 * (digit >> 6));
    Some(digits[..8].iter().chain(&digits[9..]).fold(0, |time, digit| time << 4 | value(digit)))
}

fn ulid_digit(byte: &u8) -> Option<usize> {
    b"0123456789ABCDEFGHJKMNPQRSTVWXYZ".iter().position(|&digit| digit == byte.to_ascii_uppercase())
}

fn is_ulid(key: &[u8]) -> bool {
    key.len() == 26 && (b'0'..=b'7').contains(&key[0]) && key.iter().all(|byte| ulid_digit(byte).is_some())
}

fn ulid_time(key: &[u8]) -> Option<u64> {
    // A zero-padded id has the same shape, and would seem to be from 1970.
    let is_timed = is_ulid(key) && key[0] == b'0' && !key.starts_with(b"000") && !key.iter().all(u8::is_ascii_digit);
    let digits = is_timed.then(|| &key[..10])?;
    Some(digits.iter().filter_map(ulid_digit).fold(0, |time, d| time << 5 | d as u64))
}

/// The position of the first id that an earlier one equals. With fewer than two, as is usual, it allocates nothing.
#[inline]
pub fn first_repeat(mut ids: impl Iterator<Item = KeyId>) -> Option<usize> {
    let (first, second) = (ids.next()?, ids.next()?);
    let mut seen = crate::ClientKeyedSet::default();
    [first, second].into_iter().chain(ids).position(|id| !seen.insert(id))
}

#[cfg(test)]
mod tests {
    use super::*;

    fn time(key: &str) -> Option<u64> {
        KeyId::new(Kind::Job, key).time().map(|time| time.0)
    }

    #[test]
    fn uuid7_and_ulid_carry_their_time() {
        let uuid = "017F22E2-79B0-7CC3-98C4-DC0C0C07398F";
        assert_eq!(time(uuid), Some(0x017F_22E2_79B0));
        assert_eq!(time(&derived_job_key(uuid, 3)), time(uuid));
        assert_eq!(time("01ARZ3NDEKTSV4RRFFQ69G5FAV"), Some(1_469_922_850_259));
    }

    #[test]
    fn other_keys_do_not() {
        let uuid4 = "919108f7-52d1-4320-9bac-f847db4148a8";
        for key in [uuid4, "017f22e2-79b0-7cc3-98c4-dc0c0c07398f-ship", "00000000000000000000012345", "order-1", ""] {
            assert_eq!(time(key), None, "{key}");
        }
    }

    /// A key that is wrongly taken to carry a time would expire, and be refused.
    #[test]
    fn keys_that_only_resemble_timed_ones_do_not() {
        let other_variant = "017f22e2-79b0-7cc3-c8c4-dc0c0c07398f";
        let uuid = "017f22e2-79b0-7cc3-98c4-dc0c0c07398f";
        for key in [other_variant, &format!("{uuid}.job-"), &format!("{uuid}.job-a")] {
            assert_eq!(time(key), None, "{key}");
        }
    }

    #[test]
    fn the_case_of_a_uuid_or_a_ulid_does_not_count() {
        let id = |key: &str| KeyId::new(Kind::Job, key);
        let uuid7 = "017F22e2-79b0-7CC3-98c4-dc0c0c07398F";
        let uuid4 = "919108f7-52D1-4320-9bac-f847db4148a8";
        for key in [uuid7, uuid4, "01arZ3NDEKTSV4RRFFQ69G5FAV", "7ZzzZ3NDEKTSV4RRFFQ69G5FAV"] {
            for other in [key.to_lowercase(), key.to_uppercase()] {
                assert_eq!(id(key), id(&other));
                assert_eq!(id(&derived_job_key(key, 12)), id(&derived_job_key(&other, 12)));
            }
            assert_eq!(KeyId::of_each_spelling(Kind::Job, key).len(), 3);
        }
    }

    #[test]
    fn the_case_of_any_other_key_does() {
        let uuid = "017f22e2-79b0-7cc3-98c4-dc0c0c07398f";
        let others = ["order-a", "017f22e279b07cc398c4dc0c0c07398f", "81arz3ndektsv4rrffq69g5fav", "é.job-1"];
        for key in others.into_iter().chain([&*format!("x{uuid}"), &format!("{uuid}.ship"), &format!("{uuid}.job-0")]) {
            assert_ne!(KeyId::new(Kind::Job, key), KeyId::new(Kind::Job, &key.to_uppercase()), "{key}");
        }
    }

    #[test]
    fn only_a_number_between_tildes_names_a_group() {
        assert!(["~0~", "~12~order"].into_iter().all(names_a_group));
        assert!(!["~~a", "~1", "~1a~", "a~1~", "~"].into_iter().any(names_a_group));
    }

    #[test]
    fn ids_hash_by_their_contents() {
        let hash =
            |key| std::hash::BuildHasher::hash_one(&foldhash::fast::FixedState::default(), KeyId::new(Kind::Job, key));
        assert_ne!(hash("a"), hash("b"));
    }

    #[test]
    fn transactions_and_jobs_do_not_share_keys() {
        assert_ne!(KeyId::new(Kind::Job, "a"), KeyId::new(Kind::Transaction, "a"));
    }
}
