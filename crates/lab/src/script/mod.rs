//! What each operation asks for. Everything here is a function of the workload's seed and the operation's number,
//! so the load, the workers and the checker each work it out alone, and no history has to hold a payload.

mod arrivals;
pub mod key;

use std::{cell::RefCell, time::Duration};

use bytes::{Bytes, BytesMut};
use gavel_sdk::{JobSpec, TransactionSpec};
use rand::{Rng, RngExt, SeedableRng, rngs::Xoshiro256PlusPlus};
use rand_distr::Zipf;

pub use arrivals::Arrivals;
pub use key::{KeyCodec, Op, Origin};

use crate::workload::{Kind, Mix, WaitsFor, Workload};

/// What every item starts with: more than any run can take from it.
pub const INITIAL_STOCK: u64 = 1 << 40;
/// More than any item can come to hold.
const TOO_MUCH: i64 = 1 << 60;
/// The payload of a small operation. A part is longer, since its JSON is never cut short.
const SMALL_PAYLOAD_BYTES: u32 = 16;
/// The longest JSON of a part, without its padding.
const UNPADDED_PART_BYTES: usize = 64;
/// Payloads are cut from buffers of this size. One that waits long keeps its whole buffer, so they are small.
const BUFFER_BYTES: usize = 8 << 10;
pub const ITEM_PREFIX: &str = "sku-";

pub type Random = Xoshiro256PlusPlus;

pub struct Script {
    pub workload: Workload,
    pub keys: KeyCodec,
    shards: Zipf<f64>,
    items: Zipf<f64>,
    queues: Zipf<f64>,
    shard_names: Vec<String>,
    queue_names: Vec<String>,
}

#[derive(Debug)]
pub struct TransactionPlan {
    pub parts: Vec<PartPlan>,
    pub has_job: bool,
}

#[derive(Debug)]
pub struct PartPlan {
    pub shard: u32,
    pub item: u32,
    pub add: i64,
    bytes: u32,
    padding_seed: u64,
}

#[derive(Debug)]
pub struct JobPlan {
    pub queue: u32,
    pub run_ms: u32,
    pub delay_ms: u32,
    pub fails_first: bool,
    pub at_most_once: bool,
    bytes: u32,
    padding_seed: u64,
}

impl Script {
    pub fn new(workload: Workload) -> Self {
        let zipf = |count: u32, skew| Zipf::new(f64::from(count.max(1)), skew).expect("the workload was validated");
        Self {
            keys: KeyCodec::new(&workload),
            shards: zipf(workload.cluster.shards, workload.transactions.shard_skew),
            items: zipf(workload.transactions.keys_per_shard, workload.transactions.key_skew),
            queues: zipf(workload.jobs.queues, workload.jobs.queue_skew),
            shard_names: (0..workload.cluster.shards).map(|shard| Kind::Shard.name(shard)).collect(),
            queue_names: (0..workload.jobs.queues).map(queue_name).collect(),
            workload,
        }
    }

    pub fn transaction(&self, op: Op) -> TransactionPlan {
        let settings = &self.workload.transactions;
        let rng = &mut Random::seed_from_u64(op.hash(self.workload.seed));
        let count = settings.shards_each.draw(rng);
        let each = rng.random_range(1..10);
        // The first shard gives, and the others receive.
        let taken = if rng.random_bool(settings.vote_no) { TOO_MUCH } else { each * i64::from(count - 1) };
        let mut parts: Vec<PartPlan> = Vec::with_capacity(count as usize);
        for _ in 0..count {
            let mut shard = rank(rng, &self.shards);
            while parts.iter().any(|part| part.shard == shard) {
                shard = (shard + 1) % self.workload.cluster.shards;
            }
            parts.push(PartPlan {
                shard,
                item: rank(rng, &self.items),
                add: if parts.is_empty() { -taken } else { each },
                bytes: payload_bytes(op, &settings.payload_bytes, rng),
                padding_seed: rng.next_u64(),
            });
        }
        TransactionPlan { parts, has_job: op.origin() == Origin::Load && rng.random_bool(settings.with_job) }
    }

    /// Roughly how many parts a process of shards gets each second, in the busiest phase.
    pub fn peak_parts_per_s(&self, process: u32) -> f64 {
        const SAMPLES: u32 = 500;
        // Without transactions, `shards_each` may exceed the number of shards, and no plan could be drawn.
        if self.workload.transactions.rate == 0.0 {
            return 0.0;
        }
        let plans = (0..SAMPLES).map(|serial| self.transaction(Op::new(Origin::Load, 0, serial.into(), false)));
        let parts = plans
            .flat_map(|plan| plan.parts)
            .filter(|part| self.workload.process_of_shard(part.shard).index == process)
            .count();
        self.workload.transactions.rate * self.workload.peak_factor() * parts as f64 / f64::from(SAMPLES)
    }

    pub fn job(&self, op: Op) -> JobPlan {
        let settings = &self.workload.jobs;
        let rng = &mut Random::seed_from_u64(op.hash(self.workload.seed));
        let plan = JobPlan {
            queue: rank(rng, &self.queues),
            run_ms: settings.run_ms.draw(rng),
            delay_ms: settings.delay_ms.draw(rng),
            fails_first: rng.random_bool(settings.fail_first),
            at_most_once: rng.random_bool(settings.at_most_once),
            bytes: payload_bytes(op, &settings.payload_bytes, rng),
            padding_seed: rng.next_u64(),
        };
        match op.origin() {
            Origin::Load => plan,
            Origin::Preload | Origin::Probe => JobPlan { run_ms: 0, delay_ms: 0, fails_first: false, ..plan },
        }
    }

    /// When a job's delay ends, counted from the warm-up's start, if it is of a backlog that waits for that.
    pub fn delayed_until_s(&self, op: Op) -> Option<f64> {
        self.workload.release_s(WaitsFor::Delay).filter(|_| op.origin() == Origin::Load && op.submitted().is_job())
    }

    /// It has no key yet. With `changed`, the body differs from the true one, as in a misuse of the key.
    pub fn transaction_spec(&self, op: Op, changed: bool) -> TransactionSpec {
        let mut plan = self.transaction(op);
        plan.parts[0].add -= i64::from(changed);
        let mut spec = TransactionSpec::default();
        spec.parts.reserve_exact(plan.parts.len());
        for part in &plan.parts {
            spec = spec.part(&self.shard_names[part.shard as usize], part.payload());
        }
        if plan.has_job { spec.job(self.job_spec(op.enqueued(), false)) } else { spec }
    }

    pub fn job_spec(&self, op: Op, changed: bool) -> JobSpec {
        let mut plan = self.job(op);
        plan.bytes += u32::from(changed);
        let spec = JobSpec::new(&self.queue_names[plan.queue as usize], plan.payload());
        let spec = spec.delay(Duration::from_millis(plan.delay_ms.into()));
        if plan.at_most_once { spec.at_most_once() } else { spec }
    }
}

pub fn queue_name(queue: u32) -> String {
    format!("queue-{queue}")
}

fn payload_bytes(op: Op, sizes: &Mix, rng: &mut Random) -> u32 {
    if op.is_small() { SMALL_PAYLOAD_BYTES } else { sizes.draw(rng) }
}

fn rank(rng: &mut Random, zipf: &Zipf<f64>) -> u32 {
    rng.sample(zipf) as u32 - 1
}

/// Has `write` make a payload of at most `most_bytes`, in a buffer that it shares with its neighbours.
pub fn cut_payload(most_bytes: usize, write: impl FnOnce(&mut BytesMut)) -> Bytes {
    thread_local!(static BUFFER: RefCell<BytesMut> = RefCell::default());
    BUFFER.with_borrow_mut(|buffer| {
        if !buffer.try_reclaim(most_bytes) {
            *buffer = BytesMut::with_capacity(most_bytes.max(BUFFER_BYTES));
        }
        write(buffer);
        buffer.split().freeze()
    })
}

#[inline]
pub fn append<const N: usize>(buffer: &mut BytesMut, pieces: [&str; N]) {
    pieces.iter().for_each(|piece| buffer.extend_from_slice(piece.as_bytes()));
}

/// Takes a prefix, and the whole number that follows it.
fn take_number_after(prefix: &str, text: &mut &[u8]) -> Option<i64> {
    let signed = text.strip_prefix(prefix.as_bytes())?;
    let sign;
    (sign, *text) = signed.strip_prefix(b"-").map_or((1, signed), |rest| (-1, rest));
    let digits = text.split_off(..text.iter().position(|byte| !byte.is_ascii_digit())?).filter(|it| !it.is_empty())?;
    digits.iter().try_fold(0i64, |number, digit| number.checked_mul(10)?.checked_add(sign * i64::from(digit - b'0')))
}

impl PartPlan {
    pub fn must_be_refused(&self) -> bool {
        self.add == -TOO_MUCH
    }

    /// The stock shard's JSON, padded with random characters.
    pub fn payload(&self) -> Bytes {
        const ALPHABET: &[u8; 64] = b"ABCDEFGHIJKLMNOPQRSTUVWXYZabcdefghijklmnopqrstuvwxyz0123456789-_";
        cut_payload((self.bytes as usize).max(UNPADDED_PART_BYTES), |json| {
            append(json, [r#"{"item":""#, ITEM_PREFIX, itoa::Buffer::new().format(self.item)]);
            append(json, [r#"","add":"#, itoa::Buffer::new().format(self.add), r#","pad":""#]);
            let start = json.len();
            json.resize(start.max((self.bytes as usize).saturating_sub(2)), 0);
            Random::seed_from_u64(self.padding_seed).fill_bytes(&mut json[start..]);
            json[start..].iter_mut().for_each(|byte| *byte = ALPHABET[usize::from(*byte & 63)]);
            json.extend_from_slice(br#""}"#);
        })
    }

    /// The `item` and `add` of the plan that made this payload.
    pub fn movement_in(payload: &[u8]) -> Option<(u32, i64)> {
        let rest = &mut payload.strip_prefix(br#"{"item":""#)?;
        Some((take_number_after(ITEM_PREFIX, rest)?.try_into().ok()?, take_number_after(r#"","add":"#, rest)?))
    }
}

impl JobPlan {
    pub fn payload(&self) -> Bytes {
        cut_payload(self.bytes as usize, |payload| {
            payload.resize(self.bytes as usize, 0);
            Random::seed_from_u64(self.padding_seed).fill_bytes(payload);
        })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_lone_shard_without_transactions_expects_no_parts() {
        let script = Script::new(Workload::parse("jobs.rate = 1\ncluster.shards = 1", &[], 1.0).unwrap());
        assert_eq!(script.peak_parts_per_s(0), 0.0);
    }

    #[test]
    fn transactions_conserve_stock_on_distinct_shards_and_follow_the_mixes() {
        let text = "[transactions]\nrate = 1\nshards_each = { 2 = 0.75, 8 = 0.25 }\nshard_skew = 0.99";
        let script = Script::new(Workload::parse(text, &[], 1.0).unwrap());
        let plans: Vec<_> = (0..4000).map(|n| script.transaction(Op::new(Origin::Load, 0, n, false))).collect();
        for TransactionPlan { parts, .. } in &plans {
            assert_eq!(parts.iter().map(|part| part.add).sum::<i64>(), 0);
            assert_eq!(parts.iter().fold(0u8, |seen, part| seen | 1 << part.shard).count_ones(), parts.len() as u32);
            assert_eq!(parts[0].payload().len(), 128);
        }
        let share = |test: fn(&&TransactionPlan) -> bool| plans.iter().filter(test).count() as f64 / 4000.0;
        assert!((0.22..0.28).contains(&share(|plan| plan.parts.len() == 8)));
        assert!((0.33..0.40).contains(&share(|plan| plan.parts[0].shard == 0)));
    }
}
