//! The progress bar. Where there is no terminal to draw it on, each stage gets a line instead.

use std::time::Duration;

use indicatif::{ProgressBar, ProgressFinish, ProgressStyle};

use crate::{
    clock::{self, Micros, SECOND},
    workload::Workload,
};

pub struct Progress(ProgressBar);

impl Progress {
    pub fn new(workload: &Workload) -> Self {
        let style = ProgressStyle::with_template("{spinner} {prefix} {bar:30} {pos}/{len} s  {wide_msg}");
        let bar = ProgressBar::new(workload.load_s().ceil() as u64).with_style(style.expect("the template is valid"));
        let bar = bar.with_prefix(workload.name.clone()).with_finish(ProgressFinish::AndClear);
        bar.enable_steady_tick(Duration::from_millis(200));
        Self(bar)
    }

    pub fn stage(&self, stage: &'static str) {
        if self.0.is_hidden() {
            self.event(stage);
        }
        self.0.set_message(stage);
    }

    pub fn event(&self, event: &str) {
        // Read first: the bar is locked while it is suspended.
        let elapsed = self.0.elapsed().as_secs_f64();
        self.0.suspend(|| eprintln!("{elapsed:7.1} s  {event}"));
    }

    pub fn advance(&self, start: Micros) {
        self.0.set_position(((clock::now() - start + SECOND / 2) / SECOND).max(0) as u64);
    }
}
