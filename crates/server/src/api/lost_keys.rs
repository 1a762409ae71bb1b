//! The keys that surviving gateways sent to the cluster which this one was restored in place of.
//!
//! Each replica keeps them in memory, and holds every call to them, whichever gateway it comes through.

use std::sync::RwLock;

use foldhash::HashSet;
use gavel_core::{handler::Call, state::State};
use gavel_proto::{Code, Problem, ReportLostKeysRequest};

use super::service::{Result, Service};
use crate::gateway::recent_keys::{Digest, digest};

/// As many as fit a table of 72 MiB.
const MOST_KEYS: usize = 7_000_000;
/// That of a cluster which has never been restored, and so of none that has.
const FIRST_LINEAGE: u64 = 1;

#[derive(Default)]
pub(super) struct LostKeys(RwLock<HashSet<Digest>>);

impl LostKeys {
    /// Has a call that names any of them treated as one that was first sent before the restore.
    pub(super) fn bind(&self, call: &mut Call) {
        let lost = self.0.read().expect("nothing panics under this lock");
        if call.action.jobs().iter().map(|job| job.id).chain([call.id]).any(|id| lost.contains(&digest(id))) {
            call.bind(FIRST_LINEAGE, false);
        }
    }

    fn add(&self, digests: &[u8]) -> Result<()> {
        let (digests, []) = digests.as_chunks() else {
            return Err(Problem::new(Code::Invalid, "each digest must have 8 bytes"));
        };
        let mut lost = self.0.write().expect("nothing panics under this lock");
        if lost.len() + digests.len() > MOST_KEYS {
            return Err(Problem::new(Code::TooLarge, format!("a replica keeps {MOST_KEYS} such keys at most")));
        }
        lost.extend(digests.iter().copied().map(Digest::from_le_bytes));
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
        assert_eq!(lost.0.read().unwrap().len(), 2);
    }
}
