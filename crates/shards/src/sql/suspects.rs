//! Parts whose functions may be what ends connections, by crashing the server's process or running it out of memory.
//!
//! Each lost connection ends the tenure, and the next would run the same part first. Nothing else would get done.

use std::{collections::HashMap, time::Duration};

/// Any part can be running when a server fails, but hardly this often.
const MOST_LOSSES: u32 = 3;
const LONGEST_DELAY: Duration = Duration::from_secs(60);

/// How many tenures each unfinished part has ended.
#[derive(Default)]
pub struct Suspects(HashMap<u64, u32>);

impl Suspects {
    pub fn blame(&mut self, part: u64) {
        *self.0.entry(part).or_default() += 1;
    }

    pub fn forget(&mut self, parts: &[u64]) {
        self.0.retain(|part, _| !parts.contains(part));
    }

    /// If it is past doubt, how long to keep a decision back. That cannot be refused, as a prepare can.
    pub fn sentence(&self, part: u64) -> Option<Duration> {
        let further = self.0.get(&part)?.checked_sub(MOST_LOSSES)?;
        Some(Duration::from_secs(2_u64.saturating_pow(further)).min(LONGEST_DELAY))
    }
}
