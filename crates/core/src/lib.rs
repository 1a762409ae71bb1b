//! A Gavel replica as a pure state machine. Messages, time and a seed go in; writes and messages come out.
//!
//! [`Replica`] is the way in. It joins four parts, each of which knows only those listed before it:
//!
//! - [`consensus`] keeps the log the same everywhere, and knows nothing of what is in it but the rosters;
//! - [`state`] turns the log into transactions, jobs and sessions, identically on every replica;
//! - `sequencer` runs on the leader, and packs what the fronts send into log entries, and any roster that `steward` chooses;
//! - [`front`] talks to clients, shards and workers.

pub mod consensus;
mod detail;
pub mod front;
mod ids;
mod io;
mod key;
mod model;
mod replica;
mod sequencer;
mod settings;
pub mod state;
mod steward;
mod times;

pub use detail::Detail;
pub use ids::*;
pub use io::*;
pub use key::*;
pub use model::*;
pub use replica::{Bulletin, Load, Replica, ReplicaStatus, Role};
pub use settings::Settings;
pub use times::{PackedTimes, Times};

// A fixed hasher, so that iteration order, and with it a whole simulated run, follows from the seed.
type HashMap<K, V> = std::collections::HashMap<K, V, foldhash::fast::FixedState>;
type HashSet<K> = std::collections::HashSet<K, foldhash::fast::FixedState>;
