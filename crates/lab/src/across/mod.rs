//! One run over many machines.
//!
//! The operator starts a `share` on each machine, and one `merge`. No process can make another do anything: a share
//! follows the workload on its own command line. It reads the merging machine's clock, says which stage it has
//! reached, learns when the others reached theirs, and at the end hands in what it recorded.
//!
//! `plan` is what all are told alike, `wire` is what passes between them, `skew` corrects a clock and `link` keeps
//! measuring it. A `share` is either a `server` (a replica or a gateway) or a part of the `hosts`, and `stages` takes it through a run.
//! `merge` makes a run's directory of them.

mod hosts;
mod link;
pub mod merge;
mod plan;
mod server;
mod share;
mod skew;
pub mod stages;
mod wire;
