//! The rules that depend on the cluster version, by name.
//!
//! A stored log is replayed by the rules that it was written under, so a rule that changes keeps its old branch. Code
//! asks for the rule here, and does not compare versions.

use crate::ClusterVersion;

/// The rules of one cluster version.
#[derive(Clone, Copy, Debug)]
pub struct Rules(ClusterVersion);

impl Rules {
    pub const fn of(version: ClusterVersion) -> Self {
        Self(version)
    }

    /// A worker times its own attempts and says when each has stopped. The cluster's deadline is only a backstop.
    pub fn workers_end_attempts(self) -> bool {
        self.0 >= ClusterVersion::SEVENTH
    }

    /// One table decides what becomes of an attempt, on a stream and over HTTP alike.
    pub fn attempts_have_rows(self) -> bool {
        self.0 >= ClusterVersion::EIGHTH
    }

    /// A worker whose lease has run out keeps its name against an earlier process, for as long as it could return.
    pub fn lapsed_workers_keep_their_names(self) -> bool {
        self.0 >= ClusterVersion::EIGHTH
    }

    /// A prepare names its transaction's shards, so a doubt after a restore waits for exactly those.
    pub fn prepares_name_their_shards(self) -> bool {
        self.0 >= ClusterVersion::SEVENTH
    }

    /// A leader draws a random number for its reign, and skips fencing tokens if it may be continuing from old disks.
    pub fn reigns_are_random(self) -> bool {
        self.0 >= ClusterVersion::EIGHTH
    }

    /// A prepare also gives its transaction's origin and the job that it completes, and a verdict binds only those.
    pub fn doubts_name_one_transaction(self) -> bool {
        self.0 >= ClusterVersion::EIGHTH
    }

    /// A client may use a tick's key with something added. See [`extends_a_tick`](crate::extends_a_tick).
    pub fn keys_may_extend_ticks(self) -> bool {
        self.0 >= ClusterVersion::SEVENTH
    }

    /// A group that has replaced a replica behind its back grows only once an operator says that its disk is erased.
    pub fn growth_waits_for_erased_disks(self) -> bool {
        self.0 >= ClusterVersion::SEVENTH
    }

    /// A transaction's parts may be branches that its caller has prepared.
    pub fn has_branches(self) -> bool {
        self.0 >= ClusterVersion::SEVENTH
    }

    /// A take may ask that its attempt count only from its worker's first call about it.
    pub fn takes_may_confirm(self) -> bool {
        self.0 >= ClusterVersion::SEVENTH
    }

    /// A sweep of the shelf goes only a little faster than work is submitted, and no faster for votes and results.
    pub fn sweeps_follow_submissions(self) -> bool {
        self.0 >= ClusterVersion::SEVENTH
    }

    /// The leader may compress an entry of many operations.
    pub fn entries_may_be_compressed(self) -> bool {
        self.0 >= ClusterVersion::SEVENTH
    }

    /// The id of a change to a schedule or a queue is remembered for as long as a key is.
    pub fn change_ids_are_keys(self) -> bool {
        self.0 >= ClusterVersion::SEVENTH
    }
}
