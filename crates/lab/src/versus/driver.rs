//! What the drivers of other systems share: the schedule that Gavel would get, and the same arithmetic.

use std::thread;

use anyhow::Result;
use tokio::runtime::{Builder, Runtime};

use super::trial::{Cpu, Trial};
use crate::{
    check::Timing,
    clock::{self, MILLISECOND, Micros},
    report::{Latency, longest_gap},
    script::{Arrivals, Op, Origin},
    workload::{Kind, Workload},
};

/// One operation's.
#[derive(Clone, Copy)]
pub struct Times {
    pub due: Micros,
    pub launched: Micros,
    pub done: Option<Micros>,
}

pub fn runtime() -> Result<Runtime> {
    // Enough threads that the load is never the limit, and few enough that idle ones do not take the servers' cores.
    let threads = (thread::available_parallelism()?.get() / 4).max(2);
    Ok(Builder::new_multi_thread().worker_threads(threads).enable_all().build()?)
}

/// Every operation of a workload that has only one kind, in the order that they are due.
pub fn schedule(workload: &Workload, start: Micros) -> Vec<(Micros, Op)> {
    let mut schedule = Vec::new();
    for process in 0..workload.processes(Kind::Client) {
        let arrivals = Arrivals::new(workload, process).map(|due| start + clock::from_seconds(due));
        let ops = (0..).map(|serial| Op::new(Origin::Load, process, serial, workload.jobs.rate > 0.0));
        schedule.extend(arrivals.zip(ops));
    }
    schedule.sort();
    schedule
}

pub fn figures(workload: &Workload, start: Micros, operations: &[Times], hit_at: Option<Micros>, cpu: Cpu) -> Trial {
    let ms = |moment: Micros| ((moment - start) / MILLISECOND) as u32;
    let series = |moment: fn(&Times) -> Option<Micros>| {
        let took_us = |times: &Times| moment(times).map_or(Timing::NEVER, |at| (at - times.due) as u32);
        Vec::from_iter(operations.iter().map(|times| Timing { due_ms: ms(times.due), took_us: took_us(times) }))
    };
    let (late, waits) = (series(|times| Some(times.launched)), series(|times| times.done));
    let measured = (workload.warmup_s * 1e3) as u32..(workload.load_s() * 1e3) as u32;
    let mut done_ms: Vec<_> = waits.iter().filter_map(|timing| timing.done_ms()).collect();
    done_ms.sort_unstable();
    let per_s = done_ms.iter().filter(|ms| measured.contains(ms)).count() as f64 / workload.duration_s;
    Trial {
        name: workload.name.clone(),
        offered_per_s: workload.rate(),
        per_s,
        wait_ms: Latency::of(&waits, &measured),
        generator_late_ms: Latency::of(&late, &measured),
        cpu_s_per_1000: cpu.per_1000(per_s, workload),
        longest_gap_ms: hit_at.map(|at| longest_gap(&done_ms, &(ms(at)..measured.end))),
        keys_checked: operations.len() as u64,
        violations: Vec::new(),
    }
}
