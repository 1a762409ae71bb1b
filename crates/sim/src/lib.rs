//! A whole cluster in one thread, where one seed decides everything.
//!
//! It runs the production core, log format, recovery, request validation, shard ledger and worker desk. What it
//! replaces is sockets, threads, clocks, the file system and the key store. A `referee` checks the promises after
//! every step, and panics at the first that is broken.
//!
//! [`run_seed`] throws random faults at a [`World`]. The tests also drive one by hand, to tell particular stories.

mod campaign;
mod disk;
mod env;
mod fault;
mod machine;
mod party;
mod profile;
mod referee;
mod regroup;
mod work;
mod world;

pub use campaign::{Failure, REGROUPING_SEEDS, Tally, run_seed, run_seeds};
pub use env::ms;
pub use fault::{Fault, Loss};
pub use regroup::Change;
pub use work::Order;
pub use world::World;
