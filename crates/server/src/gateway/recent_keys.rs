//! Gives callers over HTTP and unary gRPC a lineage, which an SDK keeps for itself.
//!
//! A gateway that outlives a restore is the only witness that the lost cluster may have taken such a caller's key. It
//! cannot know which of its answers arrived, so it remembers the keys of every write that was not refused.

use std::collections::BTreeMap;

use foldhash::HashMap;
use gavel_core::{KeyId, Kind, derived_job_key, state::key_digest};
use gavel_proto::{JobSpec, request::Body};

/// At least so many of a lineage's latest keys are in each table, and at most twice as many.
const REMEMBERED: usize = 1 << 16;

/// A [`key_digest`], as a number.
pub(crate) type Digest = u64;

pub(crate) fn digest(id: KeyId) -> Digest {
    u64::from_le_bytes(key_digest(id))
}

/// Every key that a call names, or derives.
pub(super) struct Keys {
    own: Digest,
    jobs: Vec<Digest>,
    action: Action,
}

enum Action {
    Read,
    Submit,
    Cancel,
}

impl Keys {
    pub(super) fn of(body: &Body) -> Option<Self> {
        let (action, kind, key, jobs): (_, _, _, &[JobSpec]) = match body {
            Body::SubmitTransaction(request) => {
                let transaction = request.transaction.as_ref()?;
                (Action::Submit, Kind::Transaction, &transaction.key, &transaction.jobs)
            }
            Body::SubmitJob(request) => (Action::Submit, Kind::Job, &request.job.as_ref()?.key, &[]),
            Body::CancelJob(request) => (Action::Cancel, Kind::Job, &request.key, &[]),
            Body::GetTransaction(request) => (Action::Read, Kind::Transaction, &request.key, &[]),
            Body::GetJob(request) => (Action::Read, Kind::Job, &request.key, &[]),
            _ => return None,
        };
        let of_job = |(position, job): (usize, &JobSpec)| match job.key.as_str() {
            "" => digest(KeyId::new(Kind::Job, &derived_job_key(key, position))),
            given => digest(KeyId::new(Kind::Job, given)),
        };
        // Any other will be refused, and a long one would be hashed again for each job.
        (1..=crate::wire::DERIVED_KEY_BYTES).contains(&key.len()).then(|| Self {
            own: digest(KeyId::new(kind, key)),
            jobs: jobs.iter().enumerate().map(of_job).collect(),
            action,
        })
    }
}

#[derive(Default)]
pub(super) struct RecentKeys {
    submitted: Table,
    /// Those of transactions' jobs and of cancellations, apart so that they crowd out no submission's own.
    others: Table,
    /// How many writes have been noted for each lineage.
    writes: BTreeMap<u64, u64>,
}

impl RecentKeys {
    /// The earliest lineage that any of them was sent to.
    pub(super) fn lineage_of(&self, keys: &Keys) -> Option<u64> {
        let notes = |&key| [self.submitted.get(key), self.others.get(key)];
        keys.jobs.iter().chain([&keys.own]).flat_map(notes).flatten().min()
    }

    pub(super) fn note(&mut self, keys: &Keys, lineage: u64) {
        match keys.action {
            Action::Read => return,
            Action::Submit => self.submitted.note(keys.own, lineage),
            Action::Cancel => self.others.note(keys.own, lineage),
        }
        keys.jobs.iter().for_each(|&job| self.others.note(job, lineage));
        *self.writes.entry(lineage).or_default() += 1;
    }

    /// It rises whenever [`Self::sent_before`] may have grown.
    pub(super) fn writes_before(&self, lineage: u64) -> u64 {
        self.writes.range(..lineage).map(|(_, writes)| writes).sum()
    }

    /// The keys that were first sent to an earlier lineage than this.
    pub(super) fn sent_before(&self, lineage: u64) -> Vec<Digest> {
        let notes =
            [&self.submitted, &self.others].into_iter().flat_map(|table| table.newer.iter().chain(&table.older));
        notes.filter(|&(_, &first)| first < lineage).map(|(&key, _)| key).collect()
    }
}

/// Each key, with the lineage that it was first sent to.
#[derive(Default)]
struct Table {
    newer: HashMap<Digest, u64>,
    older: HashMap<Digest, u64>,
}

impl Table {
    fn get(&self, key: Digest) -> Option<u64> {
        self.newer.get(&key).or_else(|| self.older.get(&key)).copied()
    }

    /// A restored cluster's keys do not crowd out the lost one's, which are those that matter.
    fn note(&mut self, key: Digest, lineage: u64) {
        self.newer.insert(key, self.get(key).unwrap_or(lineage));
        if self.newer.len() == REMEMBERED {
            self.older.retain(|_, first| *first != lineage);
            self.older.extend(self.newer.drain());
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_key_keeps_its_first_lineage_until_keys_of_that_lineage_crowd_it_out() {
        for (others, remembered) in [(1, None), (2, Some(1))] {
            let mut keys = Table::default();
            keys.note(0, 1);
            keys.note(0, 2);
            (1..REMEMBERED).for_each(|key| keys.note(key as Digest, others));
            assert_eq!(keys.get(0), Some(1));
            (REMEMBERED..5 * REMEMBERED).for_each(|key| keys.note(key as Digest, others));
            assert_eq!(keys.get(0), remembered);
            assert!(keys.newer.len() + keys.older.len() <= 2 * REMEMBERED);
        }
    }
}
