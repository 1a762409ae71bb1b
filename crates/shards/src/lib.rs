//! Ready-made shards, built on the SDK alone.

pub mod postgres;
pub mod stock;
