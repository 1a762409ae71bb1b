//! Operations' numbers, and the idempotency keys that carry them.
//!
//! A key can be turned back into its number, so that a history holds six bytes where the key has thirty-six.

use serde::{Deserialize, Serialize};
use uuid::Uuid;

use crate::{
    clock::{MILLISECOND, Micros},
    workload::{KeyStyle, Workload},
};

/// What the cluster appends to a transaction's key to name the job that it enqueues.
const ENQUEUED_SUFFIX: &str = ".job-0";
pub const TEXT_PREFIX: &str = "order-";
pub const TEXT_SUFFIX: &str = "-ship";
/// A shorter number is padded to this length.
const TEXT_ZEROS: &str = "000000000000";
const HALF: u64 = (1 << 31) - 1;
/// The bit of an operation that marks it as small. It is above any serial, and within the 62 bits that a UUID key holds.
const SMALL: u64 = 1 << 55;

/// Why an operation was sent.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Origin {
    Load,
    Preload,
    /// Sent once to one particular replica, to see how it answers.
    Probe,
}

/// A transaction or a job. From the lowest bit: enqueued by a transaction (1), job (1), origin (2), process (10),
/// serial (41), small (1).
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Op(u64);

impl Op {
    /// Stands for any key that no load process could have made.
    pub const FOREIGN: Self = Self(3 << 2);

    pub fn new(origin: Origin, process: u32, serial: u64, is_job: bool) -> Self {
        Self(serial << 14 | u64::from(process) << 4 | (origin as u64) << 2 | u64::from(is_job) << 1)
    }

    pub fn origin(self) -> Origin {
        match self.0 >> 2 & 3 {
            1 => Origin::Preload,
            2 => Origin::Probe,
            _ => Origin::Load,
        }
    }

    /// The load process that drew it.
    pub fn process(self) -> u32 {
        (self.0 >> 4 & 0x3ff) as u32
    }

    pub fn is_job(self) -> bool {
        self.0 & 3 != 0
    }

    /// An operation like this one, but with tiny payloads, whatever sizes the workload asks for.
    pub fn small(self) -> Self {
        Self(self.0 | SMALL)
    }

    pub fn is_small(self) -> bool {
        self.0 & SMALL != 0
    }

    /// The job that this transaction enqueues, if it has one. It sorts right after the transaction.
    pub fn enqueued(self) -> Self {
        Self(self.0 | 1)
    }

    /// The operation that a client submitted to bring this one about.
    pub fn submitted(self) -> Self {
        Self(self.0 & !1)
    }

    /// Evenly spread bits that depend on the operation and on `salt`.
    pub fn hash(self, salt: u64) -> u64 {
        mix(mix(self.0) ^ salt)
    }
}

/// SplitMix64's output function.
fn mix(value: u64) -> u64 {
    let value = value.wrapping_add(0x9e37_79b9_7f4a_7c15);
    let value = (value ^ value >> 30).wrapping_mul(0xbf58_476d_1ce4_e5b9);
    let value = (value ^ value >> 27).wrapping_mul(0x94d0_49bb_1331_11eb);
    value ^ value >> 31
}

#[derive(Clone, Copy, Debug)]
pub struct KeyCodec {
    style: KeyStyle,
    salt: u64,
}

impl KeyCodec {
    pub fn new(workload: &Workload) -> Self {
        Self { style: workload.keys.style, salt: mix(workload.seed) }
    }

    /// The key of an operation whose submission was due at `due`.
    pub fn key(&self, op: Op, due: Micros) -> String {
        let submitted = op.submitted();
        let mut key = match self.style {
            KeyStyle::Text => Self::text(submitted),
            _ => self.uuid(submitted, (due / MILLISECOND) as u64).into(),
        };
        if op != submitted {
            key.push_str(ENQUEUED_SUFFIX);
        }
        key
    }

    pub fn op(&self, key: &str) -> Op {
        let op = match key.strip_suffix(ENQUEUED_SUFFIX) {
            Some(parent) => self.submitted_op(parent).map(Op::enqueued),
            None => self.submitted_op(key),
        };
        op.unwrap_or(Op::FOREIGN)
    }

    fn submitted_op(&self, key: &str) -> Option<Op> {
        if self.style == KeyStyle::Text {
            let digits = key.strip_prefix(TEXT_PREFIX)?.strip_suffix(TEXT_SUFFIX)?;
            let op = Op(digits.parse().ok()?);
            let length = (op.0.checked_ilog10().unwrap_or(0) as usize + 1).max(TEXT_ZEROS.len());
            return (op == op.submitted() && digits.len() == length && !digits.starts_with('+')).then_some(op);
        }
        let uuid = Uuid::try_parse(key).ok()?;
        let (high, low) = uuid.as_u64_pair();
        let op = Op(self.shuffle(low, [2, 1, 0]));
        (self.uuid(op.submitted(), high >> 16) == uuid).then_some(op)
    }

    fn text(op: Op) -> String {
        let mut digits = itoa::Buffer::new();
        let digits = digits.format(op.0);
        [TEXT_PREFIX, TEXT_ZEROS.get(digits.len()..).unwrap_or(""), digits, TEXT_SUFFIX].concat()
    }

    fn uuid(&self, op: Op, unix_ms: u64) -> Uuid {
        let high = match self.style {
            KeyStyle::Uuid7 => unix_ms << 16 | 0x7000 | op.hash(unix_ms) & 0xfff,
            _ => op.hash(self.salt) & !0xf000 | 0x4000,
        };
        Uuid::from_u64_pair(high, 1 << 63 | self.shuffle(op.0, [0, 1, 2]))
    }

    /// A Feistel permutation of 62 bits, which the same rounds in reverse undo. It makes keys as scattered as random ones.
    fn shuffle(&self, value: u64, rounds: [u64; 3]) -> u64 {
        let (mut left, mut right) = (value >> 31 & HALF, value & HALF);
        for round in rounds {
            (left, right) = (right, left ^ mix(right ^ self.salt.wrapping_add(round << 32)) & HALF);
        }
        right << 31 | left
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn keys_turn_back_into_operations_and_other_keys_do_not() {
        for (style, version) in [(KeyStyle::Uuid7, Some(7)), (KeyStyle::Uuid4, Some(4)), (KeyStyle::Text, None)] {
            let codec = KeyCodec { style, salt: 5 };
            let op = Op::new(Origin::Probe, 1023, 80_000_000, false).small();
            let key = codec.key(op, 1_800_000_000_000_000);
            assert_eq!(Uuid::try_parse(&key).ok().map(|uuid| uuid.get_version_num()), version);
            assert_eq!((codec.op(&key), op.origin()), (op, Origin::Probe));
            assert_eq!(codec.op(&codec.key(op.enqueued(), 7)), op.enqueued());
            for other in [
                &key[1..],
                "order-16-ship",
                "order-+00000000016-ship",
                "order-000000000017-ship",
                "018f6e0a-7b3c-7def-8123-456789abcdef",
            ] {
                assert_eq!(codec.op(other), Op::FOREIGN);
            }
        }
    }
}
