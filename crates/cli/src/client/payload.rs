//! Turns payload arguments into bytes.

use std::{
    collections::BTreeMap,
    fs::{self, File},
    io::{self, Read},
    os::unix::fs::MetadataExt,
    sync::Mutex,
};

use anyhow::Context;
use gavel_sdk::{
    Bytes, Code, Problem,
    proto::{json, limits},
};

use crate::exit::LocalFault;

#[derive(Clone, Copy, clap::Args)]
pub struct Encoding {
    /// Send payloads byte for byte, without reading them as JSON
    #[arg(long)]
    raw: bool,
}

impl Encoding {
    /// Takes the text itself, `@FILE`, or `@-` for standard input. JSON becomes the bytes that HTTP would make of it.
    pub fn read(self, argument: &str) -> anyhow::Result<Bytes> {
        let bytes = match argument.strip_prefix('@') {
            Some(path) => read_once(path)?,
            None => argument.into(),
        };
        if self.raw {
            return Ok(bytes.into());
        }
        let value = serde_json::from_slice(json::without_byte_order_mark(&bytes)).map_err(|error| {
            let detail = format!("a payload is not JSON ({error}); check its quotes, or pass --raw");
            let problem = anyhow::Error::new(Problem::new(Code::Invalid, detail));
            // Whatever was writing it may have been killed.
            if error.is_eof() && argument.starts_with('@') { problem.context(LocalFault) } else { problem }
        })?;
        Ok(json::payload(value)?)
    }
}

/// Several payloads may name one pipe, even by different names, and it can be read only once.
fn read_once(path: &str) -> anyhow::Result<Vec<u8>> {
    static CONTENTS: Mutex<BTreeMap<Source, Vec<u8>>> = Mutex::new(BTreeMap::new());
    let source = match fs::metadata(if path == "-" { "/dev/stdin" } else { path }) {
        Ok(stream) if !stream.is_file() => Source::Stream { device: stream.dev(), inode: stream.ino() },
        _ => Source::Named(path.into()),
    };
    let mut contents = CONTENTS.lock().expect("a panic ends the process");
    if let Some(bytes) = contents.get(&source) {
        return Ok(bytes.clone());
    }
    let bytes = if path == "-" { read_whole(path, Ok(io::stdin())) } else { read_whole(path, File::open(path)) }?;
    contents.insert(source, bytes.clone());
    Ok(bytes)
}

#[derive(PartialEq, Eq, PartialOrd, Ord)]
enum Source {
    Stream { device: u64, inode: u64 },
    Named(String),
}

fn read_whole(path: &str, source: io::Result<impl Read>) -> anyhow::Result<Vec<u8>> {
    let unreadable = |error| Problem::new(Code::Invalid, format!("cannot read a payload from {path}: {error}"));
    let mut bytes = Vec::new();
    let read = source.and_then(|source| source.take(limits::FRAME_BYTES as u64 + 1).read_to_end(&mut bytes));
    read.map_err(unreadable).context(LocalFault)?;
    if bytes.len() > limits::FRAME_BYTES {
        let detail = format!("a request's payloads may total {} bytes; send less", limits::PAYLOAD_BYTES);
        return Err(Problem::new(Code::TooLarge, detail).into());
    }
    Ok(bytes)
}

/// An argument of the form `NAME=PAYLOAD`.
#[derive(Clone)]
pub struct Addressed {
    pub name: String,
    pub payload: String,
}

impl Addressed {
    pub fn parse(argument: &str) -> Result<Self, &'static str> {
        let (name, payload) = argument.split_once('=').ok_or("put = between the name and the payload")?;
        Ok(Self { name: name.into(), payload: payload.into() })
    }
}
