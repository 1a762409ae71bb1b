//! Ready-made shards, built on the SDK alone.

pub mod mysql;
pub mod postgres;
pub mod sql;
pub mod stock;
