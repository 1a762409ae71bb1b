//! The cluster version that is in force, and the two steps by which it is raised.
//!
//! An operator's order only *proposes* a version. Each member then marks its data directory, so that older binaries
//! refuse it, and consents. The leader appends the [`Upgrade`](super::Upgrade) entry once all have consented, and calls
//! the proposal off if they do not. So a member cannot be rolled back between its consent and the raise.

use gavel_types::{ClusterVersion, Code, Index, LogTime, Refusal, Rules};
use serde::{Deserialize, Serialize};

use super::{Order, State, Verdict, transactions::split_name};

#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Versions {
    /// It never falls.
    pub current: ClusterVersion,
    pub proposed: Option<ProposedVersion>,
}

#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct ProposedVersion {
    pub version: ClusterVersion,
    /// The entry that proposed it. A consent names this, since one to an earlier proposal may have been taken back.
    pub entry: Index,
    pub since: LogTime,
}

impl Versions {
    pub fn rules(&self) -> Rules {
        Rules::of(self.current)
    }

    /// Refuses a command that some member might be unable to read. Only what passes this may enter the log.
    #[inline]
    pub fn require(&self, needed: ClusterVersion) -> Result<(), Refusal> {
        if needed <= self.current { Ok(()) } else { Err(self.refusal(needed)) }
    }

    #[cold]
    fn refusal(&self, needed: ClusterVersion) -> Refusal {
        // Another replica may have applied the raise already, and told the operator so.
        if self.proposed.is_some_and(|proposed| needed <= proposed.version) {
            return being_raised();
        }
        let detail = format!(
            "this request needs cluster version {needed}, and the cluster is at {}; run `gavel cluster upgrade` first",
            self.current
        );
        Refusal::new(Code::Invalid, detail)
    }
}

fn being_raised() -> Refusal {
    Refusal::new(Code::Recovering, "the cluster version is being raised; try again shortly")
}

impl Order {
    /// The oldest version that can apply it. There is no wildcard, so that a new order does not compile without one.
    pub fn version(&self) -> ClusterVersion {
        match self {
            Self::Once(_, order) => order.version(),
            Self::Recorded { order, .. } => order.version().max(ClusterVersion::SEVENTH),
            Self::WithToken(_, order) => order.version().max(ClusterVersion::SIXTH),
            Self::EndBulk(_) | Self::RemoveIfSpare { .. } | Self::NoteLostKeys(_) => ClusterVersion::SIXTH,
            Self::VouchErased => ClusterVersion::SEVENTH,
            Self::Settle { key, .. } if split_name(key).1.is_some() => ClusterVersion::EIGHTH,
            Self::Schedule(change) => change.spec.as_ref().map(|spec| spec.job.options.version()).unwrap_or_default(),
            Self::Revoke(_)
            | Self::Add { .. }
            | Self::Remove(_)
            | Self::Lead(_)
            | Self::Abort(..)
            | Self::RemoveShard(..)
            | Self::NoteTrouble(..)
            | Self::Settle { .. }
            | Self::Reopen(_)
            | Self::LimitQueue(..)
            | Self::ProposeVersion(_) => ClusterVersion::FIRST,
        }
    }
}

impl State {
    pub fn versions(&self) -> Versions {
        self.head.versions
    }

    pub fn rules(&self) -> Rules {
        self.head.versions.rules()
    }

    pub(super) fn propose_version(&mut self, version: ClusterVersion) -> Verdict {
        let (entry, since) = (self.applied(), self.time());
        let Versions { current, proposed } = &mut self.head.versions;
        if version <= *current || proposed.get_or_insert(ProposedVersion { version, entry, since }).version == version {
            return Verdict::Done;
        }
        Verdict::Refused(being_raised())
    }

    pub(super) fn raise_version(&mut self, version: ClusterVersion) {
        assert!(version >= self.head.versions.current, "the cluster version never falls");
        if !self.rules().growth_waits_for_erased_disks() && Rules::of(version).growth_waits_for_erased_disks() {
            self.assume_removals_unacknowledged();
        }
        if Rules::of(version).workers_end_attempts() && !self.rules().workers_end_attempts() {
            self.stops.note_raise(self.head.counters.token);
        }
        if Rules::of(version).attempts_have_rows() && !self.rules().attempts_have_rows() {
            self.table.note_raise(self.head.counters.token);
        }
        if Rules::of(version).doubts_name_one_transaction() {
            self.transactions.origins_after.get_or_insert(self.head.counters.operations);
        }
        self.head.versions = Versions { current: version, proposed: None };
        self.time_busy_pollers();
        self.shards.note_all_unused();
    }
}
