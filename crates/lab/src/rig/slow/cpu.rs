//! `slow_cpu`: stops and continues a process, so that it runs for only part of every 100 ms.
//!
//! A cgroup's quota would need root, and would limit the sum over all threads, not the time for which any can run.

use std::{
    sync::{
        Arc, Mutex,
        mpsc::{self, Receiver, RecvTimeoutError, SyncSender},
    },
    thread::{self, JoinHandle},
    time::{Duration, Instant},
};

use anyhow::{Context, Result, ensure};

use crate::{
    rig::process::{Process, Suspender},
    workload::SLOW_CPU_PERIOD_MS,
};

/// The node's latest process.
type Current = Arc<Mutex<Option<Suspender>>>;

#[derive(Default)]
pub struct Cpu {
    process: Current,
    cycle: Option<DutyCycle>,
}

struct DutyCycle {
    /// Dropping this ends the thread.
    keep_going: SyncSender<()>,
    thread: JoinHandle<Stops>,
    began: Instant,
}

#[derive(Default)]
struct Stops {
    count: u32,
    total: Duration,
}

impl Cpu {
    pub fn attach(&self, process: &Process) -> Result<()> {
        *self.process.lock().expect("nothing panics under this lock") = Some(process.suspender()?);
        Ok(())
    }

    pub fn begin(&mut self, running_ms: u32) -> Result<()> {
        ensure!(self.cycle.is_none(), "its processor is slow already");
        let (keep_going, ended) = mpsc::sync_channel(0);
        let process = self.process.clone();
        let thread = thread::spawn(move || stop_and_continue(&process, running_ms, &ended));
        self.cycle = Some(DutyCycle { keep_going, thread, began: Instant::now() });
        Ok(())
    }

    pub fn end(&mut self) -> Result<String> {
        let DutyCycle { keep_going, thread, began } = self.cycle.take().context("its processor is not slow")?;
        drop(keep_going);
        let stops = thread.join().expect("signalling does not panic");
        ensure!(stops.count > 0, "it had no process to slow down");
        let percent = 100.0 * stops.total.div_duration_f64(began.elapsed());
        Ok(format!("stopped {} times, for {percent:.0}% of the time", stops.count))
    }
}

/// Leaves the process running.
fn stop_and_continue(process: &Current, running_ms: u32, ended: &Receiver<()>) -> Stops {
    super::raise_thread_priority();
    let send = |signal: fn(&Suspender) -> bool| {
        process.lock().expect("nothing panics under this lock").as_ref().is_some_and(signal)
    };
    let lasts_for = |ms: u32| ended.recv_timeout(Duration::from_millis(ms.into())) == Err(RecvTimeoutError::Timeout);
    let mut stops = Stops::default();
    loop {
        let stopped_at = Instant::now();
        let was_stopped = send(Suspender::suspend);
        let goes_on = lasts_for(SLOW_CPU_PERIOD_MS - running_ms);
        send(Suspender::resume);
        if was_stopped {
            stops.count += 1;
            stops.total += stopped_at.elapsed();
        }
        if !goes_on || !lasts_for(running_ms) {
            return stops;
        }
    }
}

#[cfg(test)]
mod tests {
    use std::process::Command;

    use nix::sys::signal::Signal;

    use super::*;

    fn sleeper(cpu: &Cpu) -> Process {
        let mut command = Command::new("sleep");
        command.arg("60");
        let process = Process::spawn(command, "/dev/null".as_ref(), false).unwrap();
        cpu.attach(&process).unwrap();
        process
    }

    /// Of some hundreds of looks at the kernel's account of it.
    fn share_stopped(process: &Process) -> f64 {
        let look = |_: &u32| {
            thread::sleep(Duration::from_millis(2));
            process.is_stopped()
        };
        (0..400).filter(look).count() as f64 / 400.0
    }

    #[test]
    fn a_node_is_stopped_four_fifths_of_the_time_even_after_a_restart() {
        let mut cpu = Cpu::default();
        let first = sleeper(&cpu);
        cpu.begin(20).unwrap();
        let share = share_stopped(&first);
        assert!((0.6..0.95).contains(&share), "{share}");

        drop(first);
        let second = sleeper(&cpu);
        let share = share_stopped(&second);
        assert!((0.6..0.95).contains(&share), "{share}");

        cpu.end().unwrap();
        assert_eq!(share_stopped(&second), 0.0);
    }

    #[test]
    fn a_paused_process_is_not_woken() {
        let mut cpu = Cpu::default();
        let process = sleeper(&cpu);
        cpu.begin(20).unwrap();
        process.signal(Signal::SIGSTOP).unwrap();
        // The process stops only when it is next scheduled.
        thread::sleep(Duration::from_millis(500));
        assert_eq!(share_stopped(&process), 1.0);
        cpu.end().unwrap();
        assert!(process.is_stopped());
    }
}
