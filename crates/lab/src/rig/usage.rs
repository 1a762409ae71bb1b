//! The processor time and memory of a gateway, over all its lives.

use super::process;
use crate::{
    clock::{self, MILLISECOND, Micros},
    history::GatewaySample,
};

const KEEP_EVERY: Micros = 500 * MILLISECOND;

#[derive(Default)]
pub struct Usage {
    pub samples: Vec<GatewaySample>,
    process: u32,
    /// What the processes before this one used.
    earlier_cpu_s: f64,
    latest: GatewaySample,
}

impl Usage {
    pub fn measure(&mut self, gateway: u32, process: u32) {
        if process != self.process {
            self.process = process;
            self.earlier_cpu_s = self.latest.cpu_s;
        }
        let Some((cpu_s, (_, peak_rss_mib))) = process::cpu_seconds(process).zip(process::memory_mib(process)) else {
            return;
        };
        self.latest = GatewaySample {
            gateway,
            at: clock::now(),
            cpu_s: self.earlier_cpu_s + cpu_s,
            peak_rss_mib: peak_rss_mib.round().max(self.latest.peak_rss_mib),
        };
        if self.samples.last().is_none_or(|kept| self.latest.at - kept.at >= KEEP_EVERY) {
            self.samples.push(self.latest.clone());
        }
    }
}
