//! A whole cluster in one thread, where one seed decides everything.
//!
//! It runs the production core, gateway, log format, archive, recovery, request validation, connection planner, shard ledger and
//! worker desk. What it replaces is sockets, threads, clocks and the file system. A `referee` checks the
//! promises after every step, and panics at the first that is broken.
//!
//! [`run_seed`] throws random faults at a [`World`]. The tests also drive one by hand, to tell particular stories.
//!
//! Each module uses only those before it: `clock`, `disk`, `group`, `work`, `zones` and `fault` (the vocabulary), `profile` (a
//! seed's settings), `referee`, `env` (the agenda) and `network`, `gateway`, `machine` and `party` (the actors), `world`
//! (the loop), `scripting` (for scenarios), `saboteur` (which faults come), `burst` (load that comes all at once),
//! `operator` and `restore` (going back to a backup), `interventions`, `bulk` and `campaign` (one seed's run). `divergence` is a smaller world
//! of its own, for a cluster and a shard whose pasts differ. `history` is no simulation: it prepares real replicas.

mod bulk;
mod burst;
mod campaign;
mod clock;
mod disk;
mod divergence;
mod env;
mod fault;
mod gateway;
mod group;
mod history;
mod interventions;
mod machine;
mod network;
mod operator;
mod party;
mod profile;
mod referee;
mod restore;
mod saboteur;
mod scripting;
mod transfers;
mod work;
mod world;
mod zones;

pub use campaign::{
    BULK_SEEDS, DIVERGING_SEEDS, Failure, GATEWAY_SEEDS, GREY_FAULT_SEEDS, HTTP_WORKER_SEEDS, INTERVENING_SEEDS,
    JOB_CONTROL_SEEDS, REGROUPING_SEEDS, RESTORING_SEEDS, Tally, run_seed, run_seeds, run_seeds_while,
};
pub use clock::ms;
pub use fault::{Fault, File, Loss, Move, Part, Slowness, Substitute};
pub use group::Change;
pub use history::found_with_history;
pub use party::Answer;
pub use work::Order;
pub use world::World;
pub use zones::Zones;
