//! Gavel's public protocol: the generated messages, their limits, and their JSON form.
//!
//! The definitions, with their documentation, are in `proto/`.

include!(concat!(env!("OUT_DIR"), "/job_options.rs"));

mod builders;
pub mod json;
pub mod limits;
mod outline;
mod problem;
mod relayed;
mod words;

pub use builders::EMPTY_KEY;
pub use generated::*;
pub use outline::{EncodedRequest, RequestKind};
pub use relayed::{EncodedBody, EncodedReplies, LinkReply};
pub use words::readable;

#[allow(clippy::large_enum_variant)]
mod generated {
    tonic::include_proto!("gavel.v1");
}

/// Sent in every [`Hello`], and raised when an old peer could misread a message.
pub const PROTOCOL_VERSION: u32 = 2;

/// The versions of the link between a gateway and a replica that this build speaks. The link grows by added fields, and
/// whatever an older peer must not miss waits for a cluster version. That includes a field of an answer that callers
/// rely on: a gateway that has sent a call twice decodes the answer, and so drops any field that it does not know.
pub const LINK_VERSIONS: std::ops::RangeInclusive<u32> = 3..=3;

/// Every replica's certificate is made out to this name. Checking it, and not the address, works for any address.
pub const TLS_NAME: &str = "replica.gavel.internal";

/// The encoded `FileDescriptorSet`, for gRPC reflection.
pub const DESCRIPTORS: &[u8] = tonic::include_file_descriptor_set!("descriptors");
