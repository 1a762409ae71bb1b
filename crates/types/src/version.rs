//! The cluster version, which says what may be written to the log, to disks and to other replicas.
//!
//! `docs/internals/compatibility.md` says how a release adds one.

use std::fmt;

use serde::{Deserialize, Serialize};

use crate::Name;

/// A set of commands, rules and encodings. A build supports every version up to its newest, and uses the one that the
/// log has put in force, so builds of different releases can share a cluster.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct ClusterVersion(pub u32);

impl ClusterVersion {
    /// The numbers carry on from those of the storage formats.
    pub const FIRST: Self = Self(5);
    /// The first after release 0.2.0. A rule that differs from that release's holds from here on.
    pub const SIXTH: Self = Self(6);
    /// The first after release 0.3.0. [`Rules`](crate::Rules) names what differs from that release.
    pub const SEVENTH: Self = Self(7);
    /// The first after release 0.4.0.
    pub const EIGHTH: Self = Self(8);
    /// The oldest that this build serves at. A log that is at an older one is replayed, and then raised to this by its
    /// first leader.
    pub const OLDEST_SERVED: Self = Self::SIXTH;
    /// What a replica or gateway must support to be let in. Only the last release is tested beside this one.
    pub const OF_LAST_RELEASE: Self = Self::SEVENTH;
    /// The newest that this build supports.
    pub const NEWEST: Self = Self(8);

    /// The end of a sentence that refuses something of this version, such as "the cluster is at".
    pub fn beyond_this_build(self) -> String {
        let Build { release, newest } = Build::default();
        format!("cluster version {self}, and gavel {release} supports only up to {newest}")
    }
}

impl Default for ClusterVersion {
    fn default() -> Self {
        Self::FIRST
    }
}

impl fmt::Display for ClusterVersion {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.0.fmt(f)
    }
}

/// The binary that a replica or a gateway runs. The default is this one.
#[derive(Clone, Debug, PartialEq)]
pub struct Build {
    pub release: Name,
    pub newest: ClusterVersion,
}

impl Default for Build {
    fn default() -> Self {
        Self { release: Name::new_static(env!("CARGO_PKG_VERSION")), newest: ClusterVersion::NEWEST }
    }
}
