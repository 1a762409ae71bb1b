//! What tells a cluster from another of the same name.

use std::fmt;

use serde::{Deserialize, Serialize};

use crate::Secret;

/// It is drawn at the founding. A restore keeps it, unless that is a drill.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct ClusterIdentity {
    /// 0 if the cluster states none, and so may be any but a drill.
    pub number: u64,
    pub is_drill: bool,
}

impl ClusterIdentity {
    /// A cluster's secret is random, and lasts as long as its keys. Callers see only this hash of it.
    pub fn of_secret(secret: Secret) -> Self {
        let digest = blake3::derive_key("gavel cluster identity", &secret.0.to_le_bytes());
        Self { number: u64::from_le_bytes(*digest.first_chunk().expect("a hash is longer")).max(1), is_drill: false }
    }

    pub fn of_drill(random: u64) -> Self {
        Self { number: random.max(1), is_drill: true }
    }

    /// Whether whoever has been served by this cluster may go on with the `other`.
    pub fn admits(self, other: Self) -> bool {
        self.is_drill == other.is_drill && (self.number == other.number || self.number == 0 || other.number == 0)
    }
}

impl fmt::Display for ClusterIdentity {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{} {:016x}", if self.is_drill { "drill" } else { "cluster" }, self.number)
    }
}
