//! Format 4, as commit 1ceb87d wrote it: its state machine, and the types that it stored. **Do not edit it.**
//!
//! Which worker got a job, when a job was ready and which token it had are not written in the log: they follow from it
//! by the rules of the code that applied it. So only this copy may apply the entries that come before a log's `Upgrade`
//! entry. Every file but this one, `consensus/mod.rs` and `state/tests.rs` is that commit's, byte for byte.

#![allow(dead_code, reason = "the copy is whole, and only its applying half is used")]

pub mod consensus;
mod detail;
mod fingerprint;
mod ids;
mod key;
mod model;
mod settings;
pub mod state;
mod times;

use serde::{Deserialize, Serialize, de::DeserializeOwned};

pub use detail::Detail;
pub use fingerprint::{Fingerprint, Fingerprinted};
pub use ids::*;
pub use key::*;
pub use model::*;
pub use settings::{ClusterSettings, Settings};
use state::Image;
pub use times::{PackedTimes, Times};

/// The number in a directory's identity and a backup's header, and the seed of its files' checksums.
pub const FORMAT: u32 = 4;

/// Converts a value of format 4 to today's type, matching fields and variants by name.
///
/// A field that format 4 lacks takes its `#[serde(default)]`. Any other difference is a bug in today's type, and
/// panics: the tests that open `fixtures/format-4` show it.
pub fn convert<T: DeserializeOwned>(old: &impl Serialize) -> T {
    let named = rmp_serde::to_vec_named(old).expect("stored types always encode");
    rmp_serde::from_slice(&named).expect("today's types can hold whatever format 4 stored")
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Snapshot {
    /// The term of the replica that took it, which is no earlier than the term that committed it.
    pub term: Epoch,
    pub image: Image,
}

/// For keys that the cluster chooses. The hasher is fixed, so that the order of iteration, and with it a whole
/// simulated run, follows from the seed.
type HashMap<K, V> = std::collections::HashMap<K, V, foldhash::fast::FixedState>;
type HashSet<K> = std::collections::HashSet<K, foldhash::fast::FixedState>;

/// For keys that clients choose. The hasher is seeded at random, or a client could pick keys that all collide, and make
/// each look-up a scan on every replica. Nothing may depend on the order of iteration.
type ClientKeyedMap<K, V> = std::collections::HashMap<K, V, foldhash::fast::RandomState>;
type ClientKeyedSet<K> = std::collections::HashSet<K, foldhash::fast::RandomState>;

#[cfg(test)]
mod sequencer {
    pub(crate) const MOST_ENTRY_STEPS: u32 = 4096;
}
