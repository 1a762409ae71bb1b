//! Idempotency keys, and the digests that stand for them.

use serde::{Deserialize, Serialize};
use smallstr::SmallString;

use crate::UnixMillis;

/// An idempotency key as the client wrote it. A UUID fits without an allocation.
pub type Key = SmallString<[u8; 40]>;

const JOB_SUFFIX: &str = ".job-";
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

    pub fn new(kind: Kind, key: &str) -> Self {
        let mut id: [u8; Self::BYTES] = digest(blake3::Hasher::new().update(&[kind as u8]).update(key.as_bytes()));
        id[0] &= !TIMED;
        id[Self::BYTES - 1] = id[Self::BYTES - 1] & !1 | kind as u8;
        if let Some(time) = time_in(key) {
            id[..7].copy_from_slice(&Self::first_at(UnixMillis(time)).0[..7]);
        }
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

    /// When the key says it was made, if it says.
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

/// The key of a transaction's job that has none of its own. It carries the time that the transaction's key does.
pub fn derived_job_key(transaction: &str, position: usize) -> Key {
    format!("{transaction}{JOB_SUFFIX}{position}").into()
}

pub(crate) fn digest<const N: usize>(hasher: &blake3::Hasher) -> [u8; N] {
    *hasher.finalize().as_bytes().first_chunk().expect("a hash has 32 bytes")
}

fn time_in(key: &str) -> Option<u64> {
    let is_number = |text: &str| !text.is_empty() && text.bytes().all(|byte| byte.is_ascii_digit());
    let stem = key.split_once(JOB_SUFFIX).filter(|(_, position)| is_number(position)).map_or(key, |(stem, _)| stem);
    uuid7_time(stem.as_bytes()).or_else(|| ulid_time(stem.as_bytes()))
}

fn uuid7_time(key: &[u8]) -> Option<u64> {
    let fits = |(at, byte): (usize, &u8)| match at {
        8 | 13 | 18 | 23 => *byte == b'-',
        14 => *byte == b'7',
        19 => b"89abAB".contains(byte),
        _ => byte.is_ascii_hexdigit(),
    };
    let digits = (key.len() == 36 && key.iter().enumerate().all(fits)).then(|| &key[..13])?;
    Some(digits.iter().filter_map(|&byte| char::from(byte).to_digit(16)).fold(0, |time, d| time << 4 | u64::from(d)))
}

fn ulid_time(key: &[u8]) -> Option<u64> {
    let digit = |byte: &u8| b"0123456789ABCDEFGHJKMNPQRSTVWXYZ".iter().position(|&d| d == byte.to_ascii_uppercase());
    // A zero-padded id has the same shape, and would seem to be from 1970.
    let is_ulid =
        key.len() == 26 && key[0] == b'0' && !key.starts_with(b"000") && key.iter().all(|byte| digit(byte).is_some());
    let digits = (is_ulid && !key.iter().all(u8::is_ascii_digit)).then(|| &key[..10])?;
    Some(digits.iter().filter_map(digit).fold(0, |time, d| time << 5 | d as u64))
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
