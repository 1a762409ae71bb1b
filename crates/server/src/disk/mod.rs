//! The threads that do the core's disk work, so that it waits for none.

mod keys;
pub(crate) mod log;

pub(crate) use keys::KeyKeeper;
