//! Printing. A reader that has gone away, as `head` does, is not an error.

use std::{
    fmt::Display,
    io::{self, Write},
};

use serde::Serialize;
use tabwriter::TabWriter;

const LONGEST_CELL: usize = 200;

pub fn say(text: impl Display) {
    let _ = writeln!(io::stdout(), "{text}");
}

pub fn warn(text: impl Display) {
    let _ = writeln!(io::stderr(), "{text}");
}

/// Lines up rows whose cells are separated by tabs.
pub fn table(rows: impl IntoIterator<Item = String>) -> String {
    const IN_MEMORY: &str = "writing to memory cannot fail";
    let mut aligned = TabWriter::new(Vec::new());
    for row in rows {
        writeln!(aligned, "{}", row.trim_end()).expect(IN_MEMORY);
    }
    String::from_utf8_lossy(&aligned.into_inner().expect(IN_MEMORY)).trim_end().into()
}

/// Makes somebody else's bytes fit on one line, and harmless to a terminal.
pub fn cell(bytes: impl AsRef<[u8]>) -> String {
    let text = String::from_utf8_lossy(bytes.as_ref());
    let mut characters = text.trim().chars().map(|c| if c.is_control() { ' ' } else { c });
    let shown: String = characters.by_ref().take(LONGEST_CELL).collect();
    if characters.next().is_some() { shown + "... (--json shows it all)" } else { shown }
}

#[derive(Clone, Copy, clap::Args)]
pub struct Format {
    /// Print one line of JSON
    #[arg(long)]
    pub json: bool,
}

impl Format {
    pub fn print<T: Serialize>(self, value: &T, for_people: impl FnOnce(&T) -> String) {
        say(if self.json { serde_json::to_string(value).expect("keys are strings") } else { for_people(value) });
    }
}
