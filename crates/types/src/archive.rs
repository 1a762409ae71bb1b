//! What the log decides about the archive of finished keys, so that its bytes are the same on every replica.

use std::fmt;

use serde::{Deserialize, Serialize};

use crate::{Index, UnixMillis};

/// A random number that only a cluster's replicas and backups hold. It keys the archive's hashes, so that a client
/// cannot search for two requests that collide.
#[derive(Clone, Copy, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Secret(pub u64);

impl fmt::Debug for Secret {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str("Secret")
    }
}

/// How finished keys are stored. The first leader of a cluster, or the first after format 4, fixes it for good.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct ArchiveFormat {
    /// The entry that fixed it. Keys that finished earlier are imported there.
    pub since: Index,
    pub secret: Secret,
    /// The version of the records' encoding.
    pub version: u8,
    /// The import leaves out records that expired before this, since some replicas have swept them.
    pub import_horizon: UnixMillis,
}

impl ArchiveFormat {
    /// The version that this build chooses when it leads.
    pub const VERSION: u8 = 1;
}
