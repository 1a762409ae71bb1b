//! A Gavel replica as three pure state machines. Messages, time and a seed go in; writes and messages come out.
//!
//! A host runs each on a thread of its own, or interleaves them, and carries their [`Mail`]:
//!
//! - a [`handler`] for each link takes the requests that a gateway relays from clients, shards and workers;
//! - the [`Replica`] drives [`consensus`], and decides whether to serve. While it leads, its `sequencer` packs what the
//!   handlers send into log entries, and any roster that `steward` chooses;
//! - the [`applier`] turns the log into [`state`], identically on every replica, and tells the handlers what follows.

pub mod applier;
mod board;
mod clocks;
pub mod compression;
pub mod handler;
mod io;
mod mail;
mod rate;
mod replica;
mod sequencer;
mod spacing;
mod steward;
mod timetable;
mod tuning;
mod work_batch;

pub use board::{Advice, Board, Notice, Usage};
pub use gavel_consensus as consensus;
pub use gavel_state as state;
pub use gavel_state::Snapshot;
pub use gavel_types::*;
pub use io::*;
pub use mail::Mail;
pub use replica::{Bulletin, LinkedGateway, Load, PeerTiming, Replica, ReplicaStatus, Role};
pub use timetable::{Timetable, check_days_are_unambiguous};
