//! The threads that do the core's disk work, so that it waits for none.

mod allowance;
mod keys;
pub(crate) mod log;
mod look_ups;
mod room;

pub(crate) use allowance::Allowance;
pub(crate) use keys::KeyKeeper;
pub(crate) use look_ups::DISKS_FULL;
pub(crate) use look_ups::{Answers, Later};
pub(crate) use room::{FetchRoom, ask};
