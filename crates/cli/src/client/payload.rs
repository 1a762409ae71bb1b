//! Turns payload arguments into bytes.

use std::{
    fs::File,
    io::{self, Read},
};

use gavel_sdk::{
    Bytes, Code, Problem,
    proto::{json, limits},
};

#[derive(Clone, Copy, clap::Args)]
pub struct Encoding {
    /// Send payloads byte for byte, without reading them as JSON
    #[arg(long)]
    raw: bool,
}

impl Encoding {
    /// Takes the text itself, `@FILE`, or `@-` for standard input. JSON becomes the bytes that HTTP would make of it.
    pub fn read(self, argument: &str) -> Result<Bytes, Problem> {
        let bytes = match argument.strip_prefix('@') {
            Some(path) => read_file(path)?,
            None => argument.into(),
        };
        if self.raw {
            return Ok(bytes.into());
        }
        let value = serde_json::from_slice(&bytes).map_err(|error| {
            Problem::new(Code::Invalid, format!("a payload is not JSON ({error}); check its quotes, or pass --raw"))
        })?;
        json::payload(value)
    }
}

fn read_file(path: &str) -> Result<Vec<u8>, Problem> {
    let unreadable = |error| Problem::new(Code::Invalid, format!("cannot read a payload from {path}: {error}"));
    let source: Box<dyn Read> =
        if path == "-" { Box::new(io::stdin()) } else { Box::new(File::open(path).map_err(unreadable)?) };
    let mut bytes = Vec::new();
    source.take(limits::FRAME_BYTES as u64 + 1).read_to_end(&mut bytes).map_err(unreadable)?;
    if bytes.len() > limits::FRAME_BYTES {
        let detail = format!("a request's payloads may total {} bytes; send less", limits::PAYLOAD_BYTES);
        return Err(Problem::new(Code::TooLarge, detail));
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
