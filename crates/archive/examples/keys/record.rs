//! Records with the fields and the entropy of a replica's, and a codec for them.
//!
//! The mix is that of `tallowbrook-tenfold`: two transactions over two of 600 shards for each job on one of 20 queues.

use std::io::Write;

use gavel_archive::{
    Codec, Entry, Key,
    pack::{Delta, Texts, put_number, take_number},
};
use smallvec::SmallVec;

type Text = SmallVec<[u8; 48]>;

const START_MILLIS: u64 = 1_800_000_000_000;
/// A million keys finish each second, 200 in each entry of the log.
const KEYS_PER_MILLI: u64 = 1000;
const KEYS_PER_ENTRY: u64 = 200;
const INITIAL_STOCK: u64 = 1 << 40;

#[derive(Clone, Debug, Default, PartialEq)]
pub struct Record {
    fingerprint: [u8; 8],
    /// A decision, or a job's final state. Below 8.
    outcome: u8,
    entry: u64,
    epoch: u64,
    finished: u64,
    /// From saved to decided or started, and from then to finished.
    waits: [u64; 2],
    /// A job's attempts. A transaction has none.
    attempts: u64,
    /// Each shard and its vote's detail, or the queue and the job's result.
    parts: SmallVec<[(Text, Text); 2]>,
}

/// SplitMix64's output function.
pub fn mix(number: u64) -> u64 {
    let mut x = number.wrapping_mul(0x9e37_79b9_7f4a_7c15);
    x = (x ^ x >> 30).wrapping_mul(0xbf58_476d_1ce4_e5b9);
    x = (x ^ x >> 27).wrapping_mul(0x94d0_49bb_1331_11eb);
    x ^ x >> 31
}

fn text(arguments: std::fmt::Arguments) -> Text {
    let mut bytes = [0; 96];
    let mut rest = &mut bytes[..];
    rest.write_fmt(arguments).expect("it is short");
    let length = 96 - rest.len();
    bytes[..length].into()
}

/// When the `n`th key finishes.
pub fn millis(n: u64) -> u64 {
    START_MILLIS + n / KEYS_PER_MILLI
}

#[derive(Clone, Copy)]
pub struct Workload {
    pub timed: bool,
    /// Whether each result is a random id, which no codec can shorten.
    pub random_results: bool,
}

impl Workload {
    /// One client's clock in twenty is up to 2 s slow, and one in a thousand is 5 s fast.
    pub fn key(self, n: u64) -> Key {
        let words = [1, 2, 3].map(|word| mix(4 * n + word).to_le_bytes());
        let digest = *words.as_flattened().first_chunk().expect("24 bytes");
        let dice = mix(!n);
        let time = match dice % 1000 {
            0 => millis(n) + 5000,
            1..=50 => millis(n) - (dice >> 32) % 2000,
            _ => millis(n) - (dice >> 32) % 60,
        };
        Key { digest, time: self.timed.then_some(time) }
    }

    /// The `n`th key's record, as written when `now` keys have finished.
    pub fn entry(self, n: u64, now: u64) -> Entry<Record> {
        let mut dice = fastrand::Rng::with_seed(mix(n));
        let mut record = Record {
            fingerprint: dice.u64(..).to_le_bytes(),
            entry: 1 + now / KEYS_PER_ENTRY,
            epoch: 7,
            finished: millis(now),
            waits: [dice.u64(2..60), dice.u64(2..60)],
            ..Record::default()
        };
        let random = |dice: &mut fastrand::Rng| dice.u128(..).to_le_bytes()[..].into();
        if n.is_multiple_of(3) {
            record.outcome = 2 + u8::from(now > n);
            record.attempts = 1 + u64::from(dice.u8(..100) == 0);
            record.waits[1] = if dice.u8(..5) == 0 { 500 } else { 10 } + dice.u64(..20);
            // The lab's workers return their fencing token.
            let result = if self.random_results { random(&mut dice) } else { (n / 3).to_le_bytes()[..].into() };
            record.parts.push((text(format_args!("queue-{}", 21f32.powf(dice.f32()) as u32 - 1)), result));
        } else {
            record.outcome = u8::from(dice.u8(..100) == 0);
            for part in 0..2 {
                let (shard, left) = ((dice.f32().powi(2) * 600.0) as u32, INITIAL_STOCK - dice.u64(..100_000));
                let detail = if part == 0 && record.outcome == 1 {
                    text(format_args!("i{} has {left} available, and {INITIAL_STOCK} were asked for", dice.u16(..)))
                } else if self.random_results {
                    random(&mut dice)
                } else {
                    text(format_args!(r#"{{"available":{left}}}"#))
                };
                record.parts.push((text(format_args!("shard-{shard}")), detail));
            }
        }
        let key = self.key(n);
        Entry { key, expires: key.time.map(|time| time.max(record.finished)), record }
    }
}

/// Writes names as text, so that a block depends on no table elsewhere.
#[derive(Default)]
pub struct Packed {
    entry: Delta,
    epoch: Delta,
    finished: Delta,
    names: Texts,
    /// Votes' details, and jobs' results.
    results: [Texts; 2],
}

/// A record's flags hold its outcome, this bit, and then two bits each for its attempts and parts, or 3 if they follow.
const MOVED: u8 = 1 << 3;

impl Codec for Packed {
    type Record = Record;

    fn new(version: u8) -> Option<Self> {
        (version == 0).then(Self::default)
    }

    fn encode(&mut self, record: &Record, out: &mut Vec<u8>) {
        let last = (self.entry.last(), self.epoch.last(), self.finished.last());
        let moved = last != (record.entry, record.epoch, record.finished);
        let counts = [record.attempts, record.parts.len() as u64];
        let small = counts.map(|count| count.min(3) as u8);
        out.extend(record.fingerprint);
        out.push(record.outcome | (u8::from(moved) * MOVED) | small[0] << 4 | small[1] << 6);
        counts.into_iter().filter(|&count| count >= 3).for_each(|count| put_number(count, out));
        if moved {
            self.entry.put(record.entry, out);
            self.epoch.put(record.epoch, out);
            self.finished.put(record.finished, out);
        }
        record.waits.iter().for_each(|&wait| put_number(wait, out));
        for (name, result) in &record.parts {
            self.names.put(name, out);
            self.results[usize::from(record.attempts > 0)].put(result, out);
        }
    }

    fn decode(&mut self, bytes: &mut &[u8]) -> Option<Record> {
        let (mut record, parts) = self.take_head(bytes)?;
        for _ in 0..parts {
            let (mut name, mut result) = (Text::new(), Text::new());
            self.names.take(bytes, |piece| name.extend_from_slice(piece))?;
            self.results[usize::from(record.attempts > 0)].take(bytes, |piece| result.extend_from_slice(piece))?;
            record.parts.push((name, result));
        }
        Some(record)
    }

    fn skip(&mut self, bytes: &mut &[u8]) -> Option<()> {
        let (record, parts) = self.take_head(bytes)?;
        (0..parts).try_for_each(|_| {
            self.names.take(bytes, |_| {})?;
            self.results[usize::from(record.attempts > 0)].take(bytes, |_| {})
        })
    }
}

impl Packed {
    /// A record without its parts, and how many follow.
    #[inline]
    fn take_head(&mut self, bytes: &mut &[u8]) -> Option<(Record, u64)> {
        let fingerprint = bytes.split_off(..8)?.try_into().ok()?;
        let flags = *bytes.split_off_first()?;
        let mut count = |small: u8| if small == 3 { take_number(bytes) } else { Some(small.into()) };
        let (attempts, parts) = (count(flags >> 4 & 3)?, count(flags >> 6)?);
        if flags & MOVED != 0 {
            self.entry.take(bytes)?;
            self.epoch.take(bytes)?;
            self.finished.take(bytes)?;
        }
        let record = Record {
            fingerprint,
            outcome: flags & 7,
            entry: self.entry.last(),
            epoch: self.epoch.last(),
            finished: self.finished.last(),
            waits: [take_number(bytes)?, take_number(bytes)?],
            attempts,
            parts: SmallVec::new(),
        };
        Some((record, parts))
    }
}
