//! Numbers that must not be mixed up.

use std::{fmt, ops::Add, time::Duration};

use serde::{Deserialize, Serialize};

macro_rules! number {
    ($($(#[$doc:meta])* $name:ident;)*) => {$(
        $(#[$doc])*
        #[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
        pub struct $name(pub u64);

        impl $name {
            #[must_use]
            pub fn next(self) -> Self {
                Self(self.0 + 1)
            }
        }

        impl fmt::Display for $name {
            fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
                self.0.fmt(f)
            }
        }
    )*};
}

number! {
    /// A Raft term. It has at most one leader.
    Epoch;
    /// An entry's place in the log, from 1.
    Index;
    /// A member of the group. It is never 0.
    ReplicaId;
    /// One history of a cluster, begun by founding it or by restoring a backup.
    Lineage;
    /// One run of one replica's process, drawn at random.
    BootId;
    /// Counts one run's writes to its log.
    WriteNumber;
    /// One run of a shard or worker, as the log knows it.
    SessionId;
    /// The fencing token of a job attempt.
    Token;
    /// A delivery to a shard or a dispatch to a worker session, counted from 1 for each.
    Sequence;
    /// A page of the shelf, counted from 0 in the order of shelving.
    PageNumber;
    /// A connection to this replica.
    StreamId;
    /// A request that this replica is working on.
    Ticket;
    /// Tells one token from another. Without tokens, all callers are one.
    CallerId;
}

/// An entry's identity. The order is Raft's: the greater of two last positions belongs to the better log.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Position {
    pub epoch: Epoch,
    pub index: Index,
}

/// Time as the log tells it, in microseconds. Leaders advance it by their monotonic clocks, so it never jumps.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct LogTime(pub u64);

impl LogTime {
    pub fn since(self, earlier: Self) -> Duration {
        Duration::from_micros(self.0.saturating_sub(earlier.0))
    }
}

impl Add<Duration> for LogTime {
    type Output = Self;

    fn add(self, duration: Duration) -> Self {
        Self(self.0.saturating_add(duration.as_micros().try_into().unwrap_or(u64::MAX)))
    }
}

/// Milliseconds since 1970, by somebody's wall clock. Only `run_at`, schedules, restores and keys' expiry depend on it.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct UnixMillis(pub u64);

impl UnixMillis {
    pub fn since(self, earlier: Self) -> Duration {
        Duration::from_millis(self.0.saturating_sub(earlier.0))
    }

    pub fn distance_to(self, other: Self) -> Duration {
        Duration::from_millis(self.0.abs_diff(other.0))
    }

    #[must_use]
    pub fn saturating_sub(self, duration: Duration) -> Self {
        Self(self.0.saturating_sub(duration.as_millis().try_into().unwrap_or(u64::MAX)))
    }
}

impl Add<Duration> for UnixMillis {
    type Output = Self;

    fn add(self, duration: Duration) -> Self {
        Self(self.0.saturating_add(duration.as_millis().try_into().unwrap_or(u64::MAX)))
    }
}
