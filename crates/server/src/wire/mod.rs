//! Translates between the public protocol and the core. Nothing gets in without being checked here.

mod branches;
mod inbound;
mod job_options;
mod link;
mod outbound;
pub(crate) mod schedules;
mod takes;
mod traceparent;
mod writer;

pub(crate) use branches::{ask_if_prepared, read_branch_name};
pub use inbound::request;
pub(crate) use inbound::{
    DERIVED_KEY_BYTES, cancel, key, key_prefix, queue_name, resolve, retry, retry_key, shard_name,
};
pub use link::{link_departure, link_hello, link_ping};
pub use outbound::Sender;
pub(crate) use outbound::{job, job_details, job_spec, problem};
