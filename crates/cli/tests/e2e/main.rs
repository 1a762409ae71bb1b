//! End-to-end tests. Each starts a cluster of real processes, and uses it as a customer would.
//!
//! A test that fails keeps its cluster's directory, logs included, and prints where it is.

mod archive;
mod atomic_batches;
mod backups;
mod bad_requests;
mod bad_setup;
mod batches;
mod bulk;
mod cli;
mod connections;
mod console;
mod dead_letters;
mod dev;
mod disaster;
mod disks;
mod endings;
mod failover;
mod gateways;
mod grpc;
mod harness;
mod http;
mod job_lists;
mod jobs;
mod keys;
mod members;
mod metrics;
mod operations;
mod outages;
mod plumbing;
mod postgres;
mod queues;
mod readme;
mod schedules;
mod security;
mod seeing;
mod settings;
mod shards;
mod shelf;
mod shortcut;
mod stuck;
mod traces;
mod transactions;
mod values;
mod workers;
mod zones;
