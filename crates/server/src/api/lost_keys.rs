//! The keys that surviving gateways sent to the cluster which this one was restored in place of.
//!
//! A replica that is told of them holds every call to them at once, whichever gateway it comes through. From cluster
//! version 6 it also puts them in the log, for the replicas that serve before any gateway has reached them.

use std::{
    sync::{Arc, RwLock},
    time::Duration,
};

use foldhash::HashSet;
use gavel_core::{
    handler::Call,
    state::{KeyDigest, Order, State},
};
use gavel_proto::{Code, Problem, ReportLostKeysRequest};
use tokio::{sync::watch, time::sleep};

use super::{
    access::Caller,
    service::{Result, Service},
};
use crate::gateway::recent_keys::{Digest, digest};

/// As many as fit a table of 72 MiB.
const MOST_KEYS: usize = 7_000_000;
/// That of a cluster which has never been restored, and so of none that has.
const FIRST_LINEAGE: u64 = 1;
const KEYS_PER_ORDER: usize = 4096;
const RETRY_AFTER: Duration = Duration::from_millis(200);

#[derive(Default)]
pub(super) struct LostKeys {
    all: RwLock<HashSet<Digest>>,
    /// Those that the log may lack.
    unlogged: watch::Sender<Vec<KeyDigest>>,
}

impl LostKeys {
    /// Has a call that names any of them treated as one that was first sent before the restore.
    pub(super) fn bind(&self, call: &mut Call) {
        let lost = self.all.read().expect("nothing panics under this lock");
        if call.action.jobs().iter().map(|job| job.id).chain([call.id]).any(|id| lost.contains(&digest(id))) {
            call.bind(FIRST_LINEAGE, false);
        }
    }

    fn add(&self, digests: &[u8]) -> Result<()> {
        let (digests, []) = digests.as_chunks() else {
            return Err(Problem::new(Code::Invalid, "each digest must have 8 bytes"));
        };
        let mut lost = self.all.write().expect("nothing panics under this lock");
        if lost.len() + digests.len() > MOST_KEYS {
            return Err(Problem::new(Code::TooLarge, format!("a replica keeps {MOST_KEYS} such keys at most")));
        }
        let added = digests.iter().filter(|&&digest| lost.insert(Digest::from_le_bytes(digest)));
        self.unlogged.send_modify(|unlogged| unlogged.extend(added));
        Ok(())
    }
}

impl Service {
    pub(super) async fn take_lost_keys(&self, report: ReportLostKeysRequest) -> Result<()> {
        let lineage = self.inspect_state(State::lineage).await?.0;
        // A restored cluster's lineage rises once more, with its first epoch, and this report may have crossed that.
        if lineage == FIRST_LINEAGE || lineage < report.lineage {
            return Err(Problem::new(Code::Invalid, "this replica has not been restored to that lineage"));
        }
        self.lost_keys.add(&report.digests)
    }

    /// Never completes.
    pub(super) async fn log_lost_keys(self: Arc<Self>) {
        let (unlogged, mut is_full) = (&self.lost_keys.unlogged, false);
        while unlogged.subscribe().wait_for(|digests| !digests.is_empty()).await.is_ok() {
            let mut batch = Vec::new();
            unlogged.send_modify(|digests| batch = digests.split_off(digests.len().saturating_sub(KEYS_PER_ORDER)));
            while let Err(why) = self.order_lost_keys(batch.clone()).await {
                if why.code() == Code::Invalid {
                    if !std::mem::replace(&mut is_full, true) {
                        tracing::warn!(why = why.detail, "some of the lost cluster's keys are only in memory");
                    }
                    break;
                }
                sleep(RETRY_AFTER).await;
            }
        }
    }

    async fn order_lost_keys(&self, mut digests: Vec<KeyDigest>) -> Result<()> {
        let find_missing = move |state: &State| {
            digests.retain(|&digest| !state.has_lost_key(digest));
            digests
        };
        let missing = self.inspect_state(find_missing).await?;
        if missing.is_empty() { Ok(()) } else { self.order(&Caller::UNRESTRICTED, Order::NoteLostKeys(missing)).await }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_report_that_would_pass_the_bound_is_refused_whole_and_a_smaller_one_is_still_taken() {
        let lost = LostKeys::default();
        lost.add(&[1; 8]).unwrap();
        assert_eq!(lost.add(&vec![2; 8 * MOST_KEYS]).unwrap_err().code(), Code::TooLarge);
        lost.add(&[3; 8]).unwrap();
        assert_eq!(lost.all.read().unwrap().len(), 2);
    }
}
