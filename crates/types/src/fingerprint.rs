//! What identifies a request, and so tells a retry from another use of the same key.
//!
//! A fingerprint covers what a request asks to have done. It leaves out whatever can differ between two honest tries:
//! traces, times that count from the moment of sending, the formatting of JSON, and the letter case of UUIDs and
//! ULIDs that are keys. Of those, the first to be saved
//! stands. Covering too much is the worse mistake, since a caller who is refused may do the work again under a new key.
//!
//! Each struct is taken apart without `..`, so a new field does not compile until it is put in or left out here.
//! Fingerprints are stored with finished keys, some for good, so a request's must never change. An option counts only
//! when it is set, which leaves the fingerprints of all earlier requests as they were.
//! `docs/reference/keys.md` states the same rule for users.

use std::borrow::Cow;

use serde::{Deserialize, Serialize};

use crate::{
    Completion, JobSpec, KeyId, Keyed, Kind, PartSpec, Secret, Spelling, TransactionSpec, derived_job_key,
    key::{digest, digest_of},
};

/// A digest of the fields that identify a request.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Fingerprint(pub [u8; 16]);

impl Fingerprint {
    /// For a row that no client submitted. It matches no request.
    pub const NONE: Self = Self([0; 16]);

    /// Whether the request is the one on record. Use this and never `==`, since the archive keeps only a tag.
    pub fn matches(self, on_record: Self) -> bool {
        let secret = Secret(u64::from_le_bytes(*on_record.0.last_chunk().expect("it has 16 bytes")));
        self == on_record || Self::of_tag(self.tag(secret), secret) == on_record
    }

    /// The eight bytes that the archive keeps. Without a secret, 2^32 tries would find two requests that share them.
    pub fn tag(self, secret: Secret) -> u64 {
        siphasher::sip::SipHasher24::new_with_keys(secret.0, 0).hash(&self.0)
    }

    /// Stands for the fingerprint that has this tag. It holds the secret, so no client may see it.
    pub fn of_tag(tag: u64, secret: Secret) -> Self {
        Self((u128::from(secret.0) << 64 | u128::from(tag)).to_le_bytes())
    }

    /// Covers one more field, which must match although the request has no use for it and does not keep it.
    #[must_use]
    pub fn with(self, field: &impl Serialize) -> Self {
        let mut fields = Fields::new();
        fields.add(&(self, field));
        fields.finish()
    }
}

/// A request that can be submitted under a key.
pub trait Fingerprinted {
    fn fingerprint(&self) -> Fingerprint;
}

impl Fingerprinted for TransactionSpec {
    fn fingerprint(&self) -> Fingerprint {
        let Self { parts: _, jobs: _, completes, vote_timeout: _, branch } = self;
        let completed = completes.as_ref().map(|completion| completion.job);
        let fingerprint = self.finish_fingerprint(self.list_parts(), |_| Spelling::Standard, completed);
        branch.as_ref().map_or(fingerprint, |name| fingerprint.with(&name.text))
    }
}

impl TransactionSpec {
    fn list_parts(&self) -> Fields {
        let mut fields = Fields::new();
        // Order counts, because votes are reported, and jobs without keys are named, by position.
        fields.add(&self.parts.len());
        for PartSpec { shard, payload } in &self.parts {
            fields.add(shard);
            fields.add_payload(payload);
        }
        fields
    }

    /// `spelling` is that of the key of the job at each position.
    fn finish_fingerprint(
        &self,
        mut fields: Fields,
        spelling: impl Fn(usize) -> Spelling,
        completed: Option<KeyId>,
    ) -> Fingerprint {
        fields.add(&self.jobs.len());
        // The job's own fingerprint stands for its spec, and its key for its id.
        for (position, Keyed { key, fingerprint, id: _, spec: _, trace: _ }) in self.jobs.iter().enumerate() {
            fields.add(&spelling(position).of(key));
            fields.add(fingerprint);
        }

        if let Some((Completion { job: _, token, result }, job)) = self.completes.as_deref().zip(completed) {
            fields.add(&job);
            fields.add(token);
            fields.add_payload(result);
        }
        fields.finish()
    }
}

impl Keyed<TransactionSpec> {
    /// Whether the job at this position has the key that it gets from the transaction's.
    pub fn has_derived_job_key(&self, position: usize) -> bool {
        self.spec.jobs[position].key == derived_job_key(&self.key, position)
    }

    /// Whether it would have this fingerprint with its key in lower or in upper case.
    ///
    /// Those differ only for a key such as `UUID.job-0`, whose case does not count, though that of its jobs' keys does.
    pub fn has_fingerprint_in_another_case(&self, fingerprint: Fingerprint) -> bool {
        let keys = [Spelling::Lower, Spelling::Upper].map(|spelling| spelling.of(&self.key));
        keys.iter().filter(|key| **key != self.key.as_str()).any(|key| {
            let mut spec = self.spec.clone();
            for position in (0..spec.jobs.len()).filter(|&position| self.has_derived_job_key(position)) {
                spec.jobs[position].key = derived_job_key(key, position);
            }
            spec.fingerprint().matches(fingerprint)
        })
    }

    /// Whether format 4, which hashed keys as they were written, gave it this fingerprint in some letter case.
    /// `completed_job` is the key in its `completes`.
    pub fn had_fingerprint_in_format4(&self, fingerprint: Fingerprint, completed_job: Option<&str>) -> bool {
        if self.spec.jobs.is_empty() && completed_job.is_none() {
            return false;
        }
        let parts = self.spec.list_parts();
        Spelling::IN_FORMAT4.into_iter().any(|own| {
            Spelling::IN_FORMAT4.into_iter().any(|given| {
                let spelling = |position| if self.has_derived_job_key(position) { own } else { given };
                let completed = completed_job.map(|key| {
                    KeyId::of_tick_in_format4(Kind::Job, key)
                        .unwrap_or_else(|| KeyId::as_written(Kind::Job, &given.of(key)))
                });
                self.spec.finish_fingerprint(parts.clone(), spelling, completed).matches(fingerprint)
            })
        })
    }
}

impl Fingerprinted for JobSpec {
    fn fingerprint(&self) -> Fingerprint {
        let Self { queue, payload, priority, timeout, retries, retry_of, run_at, concurrency, options, delay: _ } =
            self;
        let mut fields = Fields::new();
        fields.add(queue);
        fields.add_payload(payload);
        fields.add(priority);
        fields.add(timeout);
        fields.add(retries);
        fields.add(retry_of);
        // A request without these has the fingerprint that format 4 stored for it.
        if !options.is_empty() {
            fields.add(&(run_at, concurrency, options));
        } else if run_at.is_some() || concurrency.is_some() {
            fields.add(&(run_at, concurrency));
        }
        fields.finish()
    }
}

/// The bytes to be hashed. Each field's encoding shows where it ends, so bytes cannot pass from one to the next.
#[derive(Clone)]
struct Fields {
    /// Those before the latest, if they are many. A hasher is too large to be worth making for a few.
    hashed: Option<Box<blake3::Hasher>>,
    latest: Vec<u8>,
}

impl Fields {
    const FEW_BYTES: usize = 1024;

    fn new() -> Self {
        Self { hashed: None, latest: Vec::with_capacity(Self::FEW_BYTES) }
    }

    fn add(&mut self, field: &impl Serialize) {
        postcard::to_io(field, &mut self.latest).expect("a request's fields always encode");
    }

    fn add_payload(&mut self, payload: &[u8]) {
        let bytes = comparable(payload);
        self.add(&bytes.len());
        self.latest.extend_from_slice(&bytes);
        if self.latest.len() > 4 * Self::FEW_BYTES {
            self.hashed.get_or_insert_default().update(&self.latest);
            self.latest.clear();
        }
    }

    fn finish(self) -> Fingerprint {
        Fingerprint(match self.hashed {
            Some(mut hasher) => digest(hasher.update(&self.latest)),
            None => digest_of(&self.latest),
        })
    }
}

/// A payload's canonical form if it is JSON that has one, and otherwise its own bytes.
fn comparable(payload: &[u8]) -> Cow<'_, [u8]> {
    // The parser's error costs more than hashing a short payload does.
    if !matches!(payload.trim_ascii_end().last(), Some(b'}' | b']' | b'"' | b'e' | b'l' | b'0'..=b'9')) {
        return Cow::Borrowed(payload);
    }
    match serde_json::from_slice(payload).and_then(gavel_canonical_json::canonical) {
        Ok(text) => Cow::Owned(text.into_bytes()),
        Err(_) => Cow::Borrowed(payload),
    }
}

#[cfg(test)]
mod tests {
    use std::{collections::HashSet, time::Duration};

    use super::*;
    use crate::{ClusterVersion, Concurrency, Retries, Tag, Tagged, Token, Trace, UnixMillis};

    const SECOND: Duration = Duration::from_secs(1);

    type Change = fn(&mut TransactionSpec);

    /// The fingerprint of a transaction that uses every field, after a change to it or to its job.
    fn after(change: impl FnOnce(&mut TransactionSpec)) -> [u8; 16] {
        let job = JobSpec {
            queue: "q".into(),
            payload: r#"{"a":1,"b":2}"#.into(),
            priority: 0,
            delay: Duration::ZERO,
            timeout: None,
            retries: Retries::UpTo { attempts: 2, backoff: SECOND },
            retry_of: None,
            run_at: None,
            concurrency: None,
            options: Default::default(),
        };
        let part = |shard: &str| PartSpec { shard: shard.into(), payload: "[1,2]".into() };
        let completion = Completion { job: KeyId::new(Kind::Job, "done"), token: Token(1), result: "{}".into() };
        let mut spec = TransactionSpec {
            parts: [part("a"), part("b")].into(),
            jobs: vec![Keyed::new(Kind::Job, "ship".into(), job)],
            completes: Some(Box::new(completion)),
            vote_timeout: SECOND,
            branch: None,
        };
        change(&mut spec);
        for job in &mut spec.jobs {
            job.fingerprint = job.spec.fingerprint();
        }
        spec.fingerprint().0
    }

    fn option(number: u32, value: u64) -> Tagged {
        Tagged::default().with(&Tag::new(ClusterVersion(6), number), Some(value))
    }

    #[test]
    fn traces_relative_times_and_formatting_are_left_out() {
        let changes: &[Change] = &[
            |spec| spec.jobs[0].trace = Some(Box::new(Trace { id: [1; 16], parent: [1; 8], flags: 1 })),
            |spec| spec.jobs[0].spec.delay = SECOND,
            |spec| spec.vote_timeout = 2 * SECOND,
            |spec| spec.parts[0].payload = "[1, 2]\n".into(),
            |spec| spec.jobs[0].spec.payload = r#"{"b": 2, "\u0061": 1}"#.into(),
            |spec| spec.completes.as_mut().unwrap().result = "{ }".into(),
        ];
        for (n, change) in changes.iter().enumerate() {
            assert_eq!(after(change), after(|_| ()), "change {n}");
        }
    }

    #[test]
    fn everything_else_counts() {
        let changes: &[Change] = &[
            |_| (),
            |spec| spec.parts[0].shard = "c".into(),
            |spec| spec.parts[0].payload = "[2,1]".into(),
            |spec| spec.parts[0].payload = "[1,2.0]".into(),
            |spec| spec.parts.reverse(),
            |spec| spec.parts.truncate(1),
            |spec| spec.jobs.clear(),
            |spec| spec.jobs[0].key = "other".into(),
            |spec| spec.jobs[0].spec.queue = "r".into(),
            |spec| spec.jobs[0].spec.payload = r#"{"a":2,"b":1}"#.into(),
            |spec| spec.jobs[0].spec.priority = 1,
            |spec| spec.jobs[0].spec.timeout = Some(SECOND),
            |spec| spec.jobs[0].spec.retries = Retries::AtMostOnce,
            |spec| spec.jobs[0].spec.retries = Retries::UpTo { attempts: 3, backoff: SECOND },
            |spec| spec.jobs[0].spec.retries = Retries::UpTo { attempts: 2, backoff: 2 * SECOND },
            |spec| spec.jobs[0].spec.retry_of = Some(Box::new("failed".into())),
            |spec| spec.jobs[0].spec.run_at = Some(UnixMillis(1)),
            |spec| spec.jobs[0].spec.concurrency = Some(Box::new(Concurrency { key: "a".into(), limit: 1 })),
            |spec| spec.jobs[0].spec.concurrency = Some(Box::new(Concurrency { key: "a".into(), limit: 2 })),
            |spec| spec.jobs[0].spec.concurrency = Some(Box::new(Concurrency { key: "b".into(), limit: 1 })),
            |spec| spec.jobs[0].spec.options = option(14, 0),
            |spec| spec.jobs[0].spec.options = option(14, 1),
            |spec| spec.jobs[0].spec.options = option(15, 0),
            |spec| spec.completes = None,
            |spec| spec.completes.as_mut().unwrap().job = KeyId::new(Kind::Job, "other"),
            |spec| spec.completes.as_mut().unwrap().token = Token(2),
            |spec| spec.completes.as_mut().unwrap().result = "[]".into(),
        ];
        assert_eq!(HashSet::<_>::from_iter(changes.iter().map(after)).len(), changes.len());
    }

    #[test]
    fn payloads_that_a_careless_reading_would_confuse_are_told_apart() {
        let too_deep = |middle| format!("{}{middle}{}", "[".repeat(100), "]".repeat(100));
        let pairs = [
            ["9007199254740993", "9007199254740992"],
            ["0.1", "0.10000000000000000001"],
            [r#""a b""#, r#""ab""#],
            [r#""\ud800""#, r#""\ud801""#],
            [r#"{"a":1,"a":2}"#, r#"{"a":2}"#],
            ["not json", "notjson"],
            ["1 2", "1"],
            [&too_deep(1), &too_deep(2)],
        ];
        for pair in pairs {
            let [one, other] = pair.map(|text| after(|spec| spec.parts[0].payload = text.to_owned().into()));
            assert_ne!(one, other, "{pair:?}");
        }
    }
}
