//! The attempts that all the connections of a process have open, by address.

use std::{
    collections::BTreeMap,
    sync::{Arc, Mutex, MutexGuard},
};

/// An address is busy once this many attempts are open to it. It is dark, or slow, or this process is.
const BUSY_AT: usize = 16;

#[derive(Clone, Default)]
pub struct Dials(Arc<Mutex<BTreeMap<String, usize>>>);

/// Counts as one open attempt until it is dropped.
pub(super) struct Dial(Dials, String);

impl Dials {
    fn open(&self) -> MutexGuard<'_, BTreeMap<String, usize>> {
        self.0.lock().expect("nothing panics under this lock")
    }

    pub(super) fn begin(&self, address: &str) -> Dial {
        *self.open().entry(address.into()).or_default() += 1;
        Dial(self.clone(), address.into())
    }

    pub(super) fn is_busy(&self, address: &str) -> bool {
        self.open().get(address).is_some_and(|&open| open >= BUSY_AT)
    }
}

impl Drop for Dial {
    fn drop(&mut self) {
        let mut open = self.0.open();
        match open.get_mut(&self.1) {
            Some(count) if *count > 1 => *count -= 1,
            _ => _ = open.remove(&self.1),
        }
    }
}
