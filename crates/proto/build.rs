//! Generates the protocol's types without needing `protoc`.

use std::{env, error::Error, fs, path::PathBuf};

use prost::Message;

fn main() -> Result<(), Box<dyn Error>> {
    println!("cargo:rerun-if-changed=../../proto");
    let descriptors = protox::compile(["gavel/v1/gavel.proto"], ["../../proto"])?;
    let out = PathBuf::from(env::var("OUT_DIR")?);
    fs::write(out.join("descriptors.bin"), descriptors.encode_to_vec())?;
    let mut messages = tonic_prost_build::Config::new();
    messages.enable_type_names();
    // Only a failed job has its `spec`, so that is boxed, which halves the size of every reply in memory.
    // The server generates its side itself, around a codec of its own.
    tonic_prost_build::configure()
        .bytes(".")
        .boxed(".gavel.v1.Job.spec")
        .boxed(".gavel.v1.Job.details")
        .boxed(".gavel.v1.TakenJob.dispatch")
        .extern_path(".gavel.v1.LinkReply", "crate::LinkReply")
        .build_server(false)
        .compile_fds_with_config(descriptors, messages)?;
    Ok(())
}
