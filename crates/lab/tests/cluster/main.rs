//! Runs `gavel-lab` on real processes. The `gavel` binary must be beside it, as after `cargo test --workspace`.

mod across;
mod faults;
mod gateways;
mod lab;
mod secured;
mod slow;
mod tool;
mod versus;
mod zones;
