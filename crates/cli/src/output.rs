//! Printing. A reader that has gone away, as `head` does, is not an error. Any other failure to write is.

use std::{
    fmt::Display,
    io::{self, Write},
    sync::OnceLock,
    time::{Duration, SystemTime},
};

use gavel_sdk::proto::readable;
use serde::Serialize;
use tabwriter::TabWriter;

const LONGEST_CELL: usize = 200;

static FIRST_FAILURE: OnceLock<io::Error> = OnceLock::new();

/// A failure is kept for [`check`], so that a command is not cut short between its steps.
pub fn say(text: impl Display) {
    note_write(writeln!(io::stdout(), "{text}"));
}

pub fn note_write(result: io::Result<()>) {
    if let Err(error) = result
        && error.kind() != io::ErrorKind::BrokenPipe
    {
        FIRST_FAILURE.get_or_init(|| error);
    }
}

/// Fails if anything that was said could not be written.
pub fn check() -> anyhow::Result<()> {
    match FIRST_FAILURE.get() {
        Some(error) => anyhow::bail!("cannot write to standard output: {error}; whatever the command did still stands"),
        None => Ok(()),
    }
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

/// A table under headings, or `if_none` in place of an empty one.
pub fn titled(headings: &str, rows: impl Iterator<Item = String>, if_none: &str) -> String {
    let rows: Vec<_> = [headings.to_owned()].into_iter().chain(rows).collect();
    if rows.len() == 1 { if_none.into() } else { table(rows) }
}

pub fn or_dash(value: Option<impl ToString>) -> String {
    value.map_or("-".into(), |value| value.to_string())
}

/// Makes somebody else's bytes fit on one line, and harmless to a terminal.
pub fn cell(bytes: impl AsRef<[u8]>) -> String {
    let text = one_line(&readable(bytes.as_ref()));
    let mut characters = text.chars();
    let shown: String = characters.by_ref().take(LONGEST_CELL).collect();
    if characters.next().is_some() { shown + "... (--json shows it all)" } else { shown }
}

/// Makes text harmless to a terminal, and leaves it whole.
pub fn one_line(text: &str) -> String {
    text.trim().replace(char::is_control, " ")
}

/// A length of time, no more exactly than a person wants it.
pub fn span(millis: u64) -> String {
    match millis {
        ..1000 => format!("{millis}ms"),
        1000..10_000 => format!("{:.1}s", millis as f64 / 1000.0),
        _ => humantime::format_duration(Duration::from_secs(millis / 1000)).to_string(),
    }
}

/// Milliseconds since 1970, as the log writes a time.
pub fn moment(millis: u64) -> String {
    humantime::format_rfc3339_millis(SystemTime::UNIX_EPOCH + Duration::from_millis(millis)).to_string()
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

    /// For a submission's answer, which may hold the only copy of a key that the command made.
    pub fn print_saved<T: Serialize>(self, key: &str, value: &T, for_people: impl FnOnce(&T) -> String) {
        self.print(value, for_people);
        if check().is_err() {
            warn(format_args!("it is saved under the key {}", one_line(key)));
        }
    }
}
