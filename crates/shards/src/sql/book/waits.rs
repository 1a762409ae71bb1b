//! Says in words what each slow part is waiting for.

use gavel_sdk::proto::{limits::TROUBLE_WAITS, report_trouble_request::Wait};

use super::{Book, Part, Stage};

#[derive(Default)]
pub(super) struct Setback {
    error: Option<String>,
    lock_holder: Option<String>,
}

impl Book {
    pub fn note_error(&mut self, number: u64, error: String) {
        if let Some(part) = self.parts.get_mut(&number) {
            // The same error again is most likely from the same lock.
            part.setback.lock_holder.take_if(|_| part.setback.error.as_ref().is_some_and(|earlier| *earlier != error));
            part.setback.error = Some(error);
        }
    }

    /// The holder is named by its transaction if it is one of this shard's parts, and otherwise by `description`.
    pub fn note_lock_holder(&mut self, number: u64, holding_part: Option<u64>, description: String) {
        let holder = holding_part.and_then(|holder| self.parts.get(&holder));
        let holder = holder.map_or(description, |holder| format!("transaction {:?}", holder.transaction));
        if let Some(part) = self.parts.get_mut(&number) {
            part.setback.lock_holder = Some(holder);
        }
    }

    pub fn newest_part(&self) -> u64 {
        self.parts.last_key_value().map_or(0, |(&number, _)| number)
    }

    /// The oldest parts, up to the `last`, that the cluster is waiting for.
    pub fn waits(&self, last: u64) -> Vec<Wait> {
        let wait = |(&number, part)| Some(Wait { part: number, reason: self.explain(number, part)? });
        self.parts.range(..=last).filter_map(wait).take(TROUBLE_WAITS).collect()
    }

    fn explain(&self, number: u64, part: &Part) -> Option<String> {
        if let Some(holder) = &part.setback.lock_holder {
            return Some(format!("it waits for a lock that is held by {holder}"));
        }
        let declared = part.hold.as_ref().and_then(|hold| self.turns.holder(number, &hold.call.keys));
        Some(match (&part.stage, &part.setback.error, declared) {
            (Stage::Voted(_), None, _) => return None,
            (Stage::Voted(_), Some(error), _) => format!("its decision fails, and is tried until it works: {error}"),
            (_, Some(error), _) => format!("its function is being tried again, after: {error}"),
            (Stage::Waiting, None, Some((key, holder))) => {
                format!(
                    "it waits for the key {key:?}, which is held by transaction {:?}",
                    self.parts[&holder].transaction
                )
            }
            (Stage::Waiting, None, None) => "it waits for a connection, or for room for a prepared transaction".into(),
            (Stage::Preparing | Stage::BackingOff(_), None, _) => "its function is still running".into(),
        })
    }
}
