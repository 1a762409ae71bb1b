//! Generates the protocol's types without needing `protoc`, and lists a job's options for the code that repeats them.

use std::{env, error::Error, fs, path::PathBuf};

use prost::Message;
use prost_types::{FieldDescriptorProto, FileDescriptorSet, field_descriptor_proto::Type};

/// The fields of `JobSpec` that JSON has in another form, or not at all.
const NOT_PLAIN: [&str; 5] = ["key", "queue", "payload", "traceparent", "run_at_ms"];
/// The fields from this number on came after the first cluster version, and jobs keep them under tags.
const FIRST_TAGGED: i32 = 14;

fn main() -> Result<(), Box<dyn Error>> {
    println!("cargo:rerun-if-changed=../../proto");
    let descriptors = protox::compile(["gavel/v1/gavel.proto"], ["../../proto"])?;
    let out = PathBuf::from(env::var("OUT_DIR")?);
    fs::write(out.join("descriptors.bin"), descriptors.encode_to_vec())?;
    fs::write(out.join("job_options.rs"), job_option_macros(&descriptors).ok_or("types.proto has no JobSpec")?)?;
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

fn job_option_macros(descriptors: &FileDescriptorSet) -> Option<String> {
    let file = descriptors.file.iter().find(|file| file.name() == "gavel/v1/types.proto")?;
    let (place, spec) = (0..).zip(&file.message_type).find(|(_, message)| message.name() == "JobSpec")?;
    let (mut plain, mut tagged) = (String::new(), String::new());
    for (nth, field) in (0..).zip(&spec.field).filter(|(_, field)| !NOT_PLAIN.contains(&field.name())) {
        // In descriptor.proto, 4 is a file's messages, and 2 a message's fields.
        let source = file.source_code_info.as_ref()?.location.iter().find(|it| it.path == [4, place, 2, nth])?;
        let comment = Vec::from_iter(source.leading_comments().split_whitespace()).join(" ");
        let item = format!("{comment:?} {} {}: {},", field.name(), field.name().to_uppercase(), rust_type(field));
        plain += &item;
        if field.number() >= FIRST_TAGGED {
            assert!(field.proto3_optional(), "{} must be optional, to show whether it is set", field.name());
            tagged += &item;
        }
    }
    let define = |(name, items)| {
        format!(
            "/// Calls a macro with `\"comment\" name NAME: type,` for each of a job's {name} options.\n\
             #[macro_export] macro_rules! with_{name}_job_options {{ ($then:ident) => {{ $then! {{ {items} }} }}; }}\n"
        )
    };
    Some([("plain", plain), ("tagged", tagged)].map(define).concat())
}

fn rust_type(field: &FieldDescriptorProto) -> &'static str {
    match field.r#type() {
        Type::Bool => "bool",
        Type::Int32 => "i32",
        Type::Uint32 => "u32",
        Type::Uint64 => "u64",
        Type::String => "String",
        other => panic!("the job option {} is a {other:?}, which JSON cannot take as it is", field.name()),
    }
}
