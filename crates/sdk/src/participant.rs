//! What shards and workers share: the fence, and the claim on a name. Nothing here does I/O.

use std::time::Instant;

use gavel_proto::{Claim, Problem, SessionOpened, SessionRefused, claim::Intent, reply, session_refused::Reason};
use serde::{Deserialize, Serialize};

/// What a participant hears from its connection.
#[derive(Clone, Debug)]
pub enum Event {
    /// There is a new stream, which knows nothing of the participant.
    Connected {
        /// The cluster lets a worker declare that it ends its own attempts.
        invites: bool,
    },
    /// Every endpoint has refused the connection for good, or most have refused its token.
    Refused(Problem),
    /// Raises the fence, and says nothing else.
    Epoch {
        cluster: String,
        epoch: u64,
    },
    Message(reply::Body),
}

impl Event {
    /// What still matters of a reply on a stream that was given up: its work, and its epoch. The fence judges both.
    pub fn late(reply: reply::Body) -> Option<Self> {
        match reply {
            reply::Body::Deliveries(_) | reply::Body::Assignments(_) => Some(Self::Message(reply)),
            reply::Body::SessionOpened(SessionOpened { cluster, epoch, .. }) => Some(Self::Epoch { cluster, epoch }),
            _ => None,
        }
    }
}

/// Why a shard or worker stopped.
#[derive(Debug, thiserror::Error)]
pub enum Stopped {
    #[error("another process has taken the name {0:?}; give each its own")]
    Replaced(String),
    #[error("quarantined: {0}")]
    Quarantined(String),
    #[error(transparent)]
    Refused(#[from] Problem),
    #[error("this data belongs to cluster {ours:?}, not {theirs:?}; check the endpoints and the data directory")]
    WrongCluster { ours: String, theirs: String },
    #[error("storage failed: {0}")]
    Storage(#[source] std::io::Error),
}

/// A ledger's steps return I/O errors, which may carry another reason to stop.
impl From<std::io::Error> for Stopped {
    fn from(error: std::io::Error) -> Self {
        error.downcast().unwrap_or_else(Self::Storage)
    }
}

/// Why a participant did not act on a message.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Rejection {
    /// It came from an epoch older than the newest seen.
    Fenced,
    /// It was meant for another cluster, or another session.
    Misaddressed,
    /// Something numbered before it has not arrived. The session must be opened again.
    Gap,
}

/// The newest epoch that a participant has seen from its cluster.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Fence {
    cluster: Option<String>,
    epoch: u64,
}

impl Fence {
    pub fn new(cluster: Option<String>, epoch: u64) -> Self {
        Self { cluster, epoch }
    }

    pub fn epoch(&self) -> u64 {
        self.epoch
    }

    pub fn cluster(&self) -> Option<&str> {
        self.cluster.as_deref()
    }

    /// Learns the current epoch from a new session. The first session also settles which cluster this is.
    pub fn open(&mut self, opened: &SessionOpened) -> Result<(), Stopped> {
        let ours = self.cluster.get_or_insert_with(|| opened.cluster.clone());
        if *ours != opened.cluster {
            return Err(Stopped::WrongCluster { ours: ours.clone(), theirs: opened.cluster.clone() });
        }
        self.epoch = self.epoch.max(opened.epoch);
        Ok(())
    }

    /// Lets a message through, and rises to its epoch, unless it is from an older one.
    pub fn admit(&mut self, cluster: &str, epoch: u64) -> Result<(), Rejection> {
        if self.cluster.as_deref() != Some(cluster) {
            return Err(Rejection::Misaddressed);
        }
        if epoch < self.epoch {
            return Err(Rejection::Fenced);
        }
        self.epoch = epoch;
        Ok(())
    }
}

/// A number from the operating system's generator, which two processes started at one instant do not share.
pub(crate) fn unique_number() -> u64 {
    let (high, low) = uuid::Uuid::new_v4().as_u64_pair();
    high ^ low
}

/// A worker's serials count its age in milliseconds from here.
const SERIAL_AT_AGE_ZERO: u64 = 1 << 62;

/// A number this far above a shard's own session is no successor's. The cluster has a shard without receipts repeat
/// one after each election, to show that it has read all that came before.
const ALIAS_DISTANCE: u64 = 1 << 52;

/// One process's claim on a shard's or worker's name.
///
/// Taking a name from an earlier process needs two steps: learn its session, then ask to replace exactly that one.
/// A claim that a dead process left in some queue then names a session that is long gone, and harms nobody.
#[derive(Clone, Debug)]
pub(crate) struct Claimant {
    claim: Claim,
    /// The highest serial of a claim that has been granted.
    granted: u64,
    /// The last session that it was granted, even if that has expired.
    last_session: Option<u64>,
    /// The fence's epoch when the latest claim was made.
    claimed_in: u64,
    /// When it started, if its serials give its age.
    started: Option<Instant>,
    is_contested: bool,
}

impl Claimant {
    /// `incarnation` must be drawn at random by each process.
    pub fn new(name: &str, incarnation: u64) -> Self {
        Self {
            claim: Claim { name: name.into(), incarnation, intent: None, serial: 0 },
            granted: 0,
            last_session: None,
            claimed_in: 0,
            started: None,
            is_contested: false,
        }
    }

    /// One whose claims give its age, so that the cluster leaves the name to any that starts later. A shard needs no
    /// age, since it is judged by its disk.
    pub fn starting_now(name: &str) -> Self {
        Self { started: Some(Instant::now()), ..Self::new(name, unique_number()) }
    }

    /// Whether it must claim again at its next heartbeat.
    pub fn is_contested(&self) -> bool {
        self.is_contested
    }

    /// The claim to send now.
    pub fn claim(&mut self, fence: &Fence) -> Claim {
        self.claimed_in = fence.epoch;
        self.is_contested = false;
        let by_age = self.started.map_or(0, |started| SERIAL_AT_AGE_ZERO + started.elapsed().as_millis() as u64);
        self.claim.serial = by_age.max(self.claim.serial + 1);
        self.claim.clone()
    }

    /// Whether it is the latest claim that has been granted.
    pub fn is_latest(&self, opened: &SessionOpened) -> bool {
        opened.serial == self.claim.serial
    }

    /// Whether the latest claim has yet to be granted. A shard takes no work meanwhile: the cluster judges its past by
    /// that claim, so work from an earlier stream would escape the check. The grant brings all that still stands.
    pub fn awaits_grant(&self) -> bool {
        self.granted < self.claim.serial
    }

    /// A claim goes through the log after all that the participant had heard, so only a cluster that has gone back can
    /// grant it in a lower epoch. The fence would then drop all work, and nobody would be told.
    pub fn check_epoch(&self, opened: &SessionOpened, fence: &Fence) -> Result<(), Stopped> {
        let (seen, granted_in) = (self.claimed_in, opened.epoch);
        if self.is_latest(opened) && fence.cluster() == Some(&opened.cluster) && granted_in < seen {
            return Err(Stopped::Quarantined(format!(
                "the cluster has gone back from epoch {seen} to {granted_in}; see \"A shard that is ahead of the \
                 cluster\" in the operations guide"
            )));
        }
        Ok(())
    }

    pub fn opened(&mut self, opened: &SessionOpened) {
        self.granted = self.granted.max(opened.serial);
        self.claim.intent = Some(Intent::Resume(opened.session));
        self.last_session = Some(opened.session);
    }

    /// Returns whether the participant must claim again. Unless it was challenged, it has no session then.
    pub fn refused(&mut self, refused: SessionRefused) -> Result<bool, Stopped> {
        let names_successor =
            self.last_session.is_some_and(|own| refused.session > own && refused.session - own < ALIAS_DISTANCE);
        self.claim.intent = match (refused.reason(), self.claim.intent) {
            (Reason::Quarantined, _) => return Err(Stopped::Quarantined(refused.detail)),
            (Reason::Replaced | Reason::Unspecified, _) => return Err(Stopped::Replaced(self.claim.name.clone())),
            (Reason::Held, None | Some(Intent::Replace(_))) if names_successor => {
                return Err(Stopped::Replaced(self.claim.name.clone()));
            }
            (Reason::Held, None | Some(Intent::Replace(_))) => Some(Intent::Replace(refused.session)),
            (Reason::Expired, Some(Intent::Resume(own))) if own != refused.session => return Ok(false),
            (Reason::Expired, _) => None,
            (Reason::Challenged, intent) => intent,
            (Reason::Contested, _) => {
                self.is_contested = true;
                return Ok(false);
            }
            // The answer to an earlier claim. Dropping a live session for it could start its jobs a second time.
            (Reason::Held, Some(Intent::Resume(_))) => return Ok(false),
        };
        Ok(true)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn an_alias_is_repeated_but_a_successor_is_left_alone() {
        let refusal = |reason: Reason, session| SessionRefused { reason: reason.into(), session, ..Default::default() };
        let mut claimant = Claimant::new("a", 1);
        claimant.opened(&SessionOpened { session: 7, ..Default::default() });
        assert!(claimant.refused(refusal(Reason::Expired, 7)).unwrap());
        assert!(claimant.refused(refusal(Reason::Held, 7 + ALIAS_DISTANCE)).unwrap());
        assert_eq!(claimant.claim(&Fence::default()).intent, Some(Intent::Replace(7 + ALIAS_DISTANCE)));

        let after_a_restore = 1_800_000_000_000_000;
        for successor in [8, after_a_restore] {
            assert!(matches!(claimant.refused(refusal(Reason::Held, successor)), Err(Stopped::Replaced(_))));
        }
    }
}
