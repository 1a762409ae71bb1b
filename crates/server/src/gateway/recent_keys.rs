//! Gives callers over HTTP and unary gRPC a lineage, which an SDK keeps for itself.
//!
//! A gateway that outlives a restore is the only witness that the lost cluster may have taken such a caller's key. It
//! cannot know which of its answers arrived, so it remembers the key of every write that was not refused.

use std::hash::BuildHasher;

use foldhash::{HashMap, quality::RandomState};
use gavel_proto::request::Body;

/// At least so many of a lineage's latest keys are remembered, and at most twice as many.
const REMEMBERED: usize = 1 << 16;

/// Two keys that share one can only get the second refused, and only after a restore.
pub(super) type Digest = u64;

/// Each key, with the lineage that it was first sent to.
#[derive(Default)]
pub(super) struct RecentKeys {
    digests: RandomState,
    newer: HashMap<Digest, u64>,
    older: HashMap<Digest, u64>,
}

impl RecentKeys {
    /// Of a submission's key. No other call can make a key run.
    pub(super) fn digest(&self, body: &Body) -> Option<Digest> {
        let (is_job, key) = match body {
            Body::SubmitTransaction(request) => (false, &request.transaction.as_ref()?.key),
            Body::SubmitJob(request) => (true, &request.job.as_ref()?.key),
            _ => return None,
        };
        (!key.is_empty()).then(|| self.digests.hash_one((is_job, key)))
    }

    pub(super) fn lineage_of(&self, key: Digest) -> Option<u64> {
        self.newer.get(&key).or_else(|| self.older.get(&key)).copied()
    }

    /// A restored cluster's keys do not crowd out the lost one's, which are those that matter.
    pub(super) fn note(&mut self, key: Digest, lineage: u64) {
        self.newer.insert(key, self.lineage_of(key).unwrap_or(lineage));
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
            let mut keys = RecentKeys::default();
            keys.note(0, 1);
            keys.note(0, 2);
            (1..REMEMBERED).for_each(|key| keys.note(key as Digest, others));
            assert_eq!(keys.lineage_of(0), Some(1));
            (REMEMBERED..5 * REMEMBERED).for_each(|key| keys.note(key as Digest, others));
            assert_eq!(keys.lineage_of(0), remembered);
            assert!(keys.newer.len() + keys.older.len() <= 2 * REMEMBERED);
        }
    }
}
