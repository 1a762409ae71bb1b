//! Refuses a queue's name that begins or ends with a space, as `"email, sms".split(",")` makes. Nobody would see why
//! its jobs never start.
//!
//! Format 4 took such names, so this is checked only once a submission has proved to be new. A stored job can still be
//! repeated, served, retried and cancelled.

use gavel_types::{Code, Name, Refusal};

use crate::{State, encoding::Text};

/// These two are as invisible as white space, and come with text that is pasted or read from a file.
const ZERO_WIDTH_SPACE: char = '\u{200b}';
const BYTE_ORDER_MARK: char = '\u{feff}';

/// Fails for a name with a space at either end.
pub fn check_queue_name(name: &str) -> Result<(), Refusal> {
    let trimmed = name.trim_matches(|c: char| c.is_whitespace() || matches!(c, ZERO_WIDTH_SPACE | BYTE_ORDER_MARK));
    if trimmed.len() == name.len() {
        return Ok(());
    }
    Err(Refusal::new(Code::Invalid, format!("queue {name:?} begins or ends with a space; take that off")))
}

/// The same for a job in an entry. Nearly every name passes on its first and last byte.
#[inline]
pub(crate) fn check_queue_of_job(name: Text) -> Result<(), Refusal> {
    let is_visible = |byte: Option<&u8>| byte.is_some_and(u8::is_ascii_graphic);
    if is_visible(name.0.first()) && is_visible(name.0.last()) { Ok(()) } else { check_queue_name(name.as_str()) }
}

impl State {
    /// Checks the queues that a worker would serve, or an operator would pause. A cluster that has been upgraded from
    /// format 4 may have jobs under any name, if only failed ones on the disk.
    pub fn check_queues_in_use(&self, names: &[Name]) -> Result<(), Refusal> {
        if self.has_imported_keys() { Ok(()) } else { names.iter().try_for_each(|name| check_queue_name(name)) }
    }
}
