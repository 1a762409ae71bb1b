//! The plain data that consensus, the state machine and the replica share.

mod archive;
mod branch;
mod detail;
mod fingerprint;
mod history;
mod identity;
mod ids;
pub mod job_options;
mod key;
mod log;
mod model;
mod resolution;
mod roster;
mod rules;
mod schedule;
mod settings;
mod tagged;
mod times;
mod version;

pub use archive::{ArchiveFormat, Secret};
pub use branch::BranchName;
pub use detail::Detail;
pub use fingerprint::{Fingerprint, Fingerprinted};
pub use history::{Continuity, EPOCH_HISTORY, Excerpt, History, Prefix, ReignId};
pub use identity::ClusterIdentity;
pub use ids::*;
pub use key::*;
pub use log::{Entry, Generation, Generations, Outline};
pub use model::*;
pub use resolution::{Actor, Chain, Listing, Resolution, Retry};
pub use roster::{MOST_MEMBERS, Member, Roster};
pub use rules::Rules;
pub use schedule::{MissedTicks, ScheduleSpec, extends_a_tick, tick_key};
pub use settings::{ClusterSettings, Settings};
pub use tagged::{Tag, Tagged};
pub use times::{PackedTimes, Times};
pub use version::{Build, ClusterVersion};

/// For keys that the cluster chooses. The hasher is fixed, so that the order of iteration, and with it a whole
/// simulated run, follows from the seed.
pub type HashMap<K, V> = std::collections::HashMap<K, V, foldhash::fast::FixedState>;
pub type HashSet<K> = std::collections::HashSet<K, foldhash::fast::FixedState>;

/// For keys that clients choose. The hasher is seeded at random, or a client could pick keys that all collide, and make
/// each look-up a scan on every replica. Nothing may depend on the order of iteration.
pub type ClientKeyedMap<K, V> = std::collections::HashMap<K, V, foldhash::fast::RandomState>;
pub type ClientKeyedSet<K> = std::collections::HashSet<K, foldhash::fast::RandomState>;
