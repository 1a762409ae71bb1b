//! Generates the gRPC service around `api::decode`, in place of the usual codec. The messages are `gavel-proto`'s.

use std::error::Error;

fn main() -> Result<(), Box<dyn Error>> {
    println!("cargo:rerun-if-changed=../../proto");
    tonic_prost_build::configure()
        .build_client(false)
        .codec_path("crate::api::decode::Codec")
        .extern_path(".gavel.v1", "::gavel_proto")
        .extern_path(".gavel.v1.Replies", "::gavel_proto::EncodedReplies")
        .extern_path(".gavel.v1.Requests", "crate::api::decode::Frame")
        .extern_path(".gavel.v1.LinkRequests", "crate::api::decode::Frame")
        .compile_fds(protox::compile(["gavel/v1/gavel.proto"], ["../../proto"])?)?;
    Ok(())
}
