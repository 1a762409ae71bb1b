//! How a supervisor learns that its program has begun to complete its job, and whether that has committed. A script
//! that goes on after a failed `gavel txn submit` exits with 0, and its job must not succeed for that.
//!
//! The command appends to a file in the supervisor's memory, so what it wrote is there before it has exited.

use std::{
    env,
    fs::{self, File, OpenOptions},
    io::{self, Read, Seek, Write},
    os::fd::AsRawFd,
    path::PathBuf,
    process,
};

use rustix::fs::{MemfdFlags, memfd_create};

const VARIABLE: &str = "GAVEL_COMPLETION_NOTES";
const NAME: &str = "gavel-completion";
const BEGUN: u8 = b'b';
const COMMITTED: u8 = b'c';

/// The supervisor's side.
pub struct Notes(File);

impl Notes {
    pub fn new() -> io::Result<Self> {
        Ok(Self(memfd_create(NAME, MemfdFlags::CLOEXEC)?.into()))
    }

    /// For the program's environment.
    pub fn variable(&self) -> (&'static str, String) {
        (VARIABLE, format!("/proc/{}/fd/{}", process::id(), self.0.as_raw_fd()))
    }

    /// Returns whether a completion was begun and none is known to have committed, and forgets the attempt.
    pub fn take_is_missing(&mut self) -> io::Result<bool> {
        let mut notes = Vec::new();
        self.0.rewind()?;
        self.0.read_to_end(&mut notes)?;
        self.0.set_len(0)?;
        Ok(notes.contains(&BEGUN) && !notes.contains(&COMMITTED))
    }
}

/// Comes before a command does anything else about a transaction that completes the attempt with this token.
pub fn note_begun(token: u64) {
    if env::var("GAVEL_FENCING_TOKEN").is_ok_and(|own| own == token.to_string()) {
        append(BEGUN);
    }
}

pub fn note_committed() {
    append(COMMITTED);
}

/// A command that runs as another user, or in a container, cannot reach the file. There the path may name another.
fn append(note: u8) {
    let is_ours =
        |path: &PathBuf| fs::read_link(path).is_ok_and(|to| to.as_os_str() == &*format!("/memfd:{NAME} (deleted)"));
    if let Some(path) = env::var_os(VARIABLE).map(PathBuf::from).filter(is_ours) {
        let _ = OpenOptions::new().append(true).open(path).and_then(|mut file| file.write_all(&[note]));
    }
}
