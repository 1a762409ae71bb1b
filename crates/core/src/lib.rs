//! A Gavel replica as a pure state machine. Messages, time and a seed go in; writes and messages come out.
//!
//! [`Replica`] is the way in. It joins four parts, each of which knows only those listed before it:
//!
//! - [`consensus`] keeps the log the same everywhere, and knows nothing of what is in it but the rosters;
//! - [`state`] turns the log into transactions, jobs and sessions, identically on every replica;
//! - `sequencer` runs on the leader, and packs what the handlers send into log entries, and any roster that `steward` chooses;
//! - [`handler`] takes the requests that gateways relay from clients, shards and workers.

mod clocks;
pub mod handler;
mod io;
mod replica;
mod sequencer;
mod spacing;
mod steward;
mod tuning;

pub use gavel_consensus as consensus;
pub use gavel_state as state;
pub use gavel_state::Snapshot;
pub use gavel_types::*;
pub use io::*;
pub use replica::{Bulletin, Load, PeerTiming, Replica, ReplicaStatus, Role};
