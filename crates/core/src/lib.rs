//! A Gavel replica as a pure state machine. Messages, time and a seed go in; writes and messages come out.
//!
//! [`Replica`] is the way in. It joins four parts, each of which knows only those listed before it:
//!
//! - [`consensus`] keeps the log the same everywhere, and knows nothing of what is in it but the rosters;
//! - [`state`] turns the log into transactions, jobs and sessions, identically on every replica;
//! - `sequencer` runs on the leader, and packs what the handlers send into log entries, and any roster that `steward` chooses;
//! - [`handler`] takes the requests that gateways relay from clients, shards and workers.

mod clocks;
pub mod consensus;
mod detail;
mod fingerprint;
pub mod handler;
mod ids;
mod io;
mod key;
mod leases;
mod model;
mod replica;
mod sequencer;
mod settings;
pub mod state;
mod steward;
mod times;
mod tuning;

pub use detail::Detail;
pub use fingerprint::{Fingerprint, Fingerprinted};
pub use ids::*;
pub use io::*;
pub use key::*;
pub use model::*;
pub use replica::{Bulletin, Load, PeerTiming, Replica, ReplicaStatus, Role};
pub use settings::{ClusterSettings, Settings};
pub use times::{PackedTimes, Times};

/// For keys that the cluster chooses. The hasher is fixed, so that the order of iteration, and with it a whole
/// simulated run, follows from the seed.
type HashMap<K, V> = std::collections::HashMap<K, V, foldhash::fast::FixedState>;
type HashSet<K> = std::collections::HashSet<K, foldhash::fast::FixedState>;

/// For keys that clients choose. The hasher is seeded at random, or a client could pick keys that all collide, and make
/// each look-up a scan on every replica. Nothing may depend on the order of iteration.
type ClientKeyedMap<K, V> = std::collections::HashMap<K, V, foldhash::fast::RandomState>;
type ClientKeyedSet<K> = std::collections::HashSet<K, foldhash::fast::RandomState>;
