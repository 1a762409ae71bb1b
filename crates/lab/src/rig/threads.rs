//! Measures the processor time of every thread of the processes that it is told of, from a thread of its own.

use std::{
    collections::BTreeMap,
    fs,
    sync::{Arc, Mutex, MutexGuard},
    thread::{self, JoinHandle},
    time::{Duration, Instant},
};

use super::process;
use crate::{
    clock::{self, Micros},
    history::ThreadTime,
    workload::Node,
};

/// A thread or process that ends loses its time since the last reading.
const READ_EVERY: Duration = Duration::from_millis(500);
/// With thousands of processes, readings are spaced out so that they take a hundredth of one core.
const REST_PER_READING: u32 = 100;
/// A process's own total is in hundredths of a second, so a smaller difference from its threads' is rounding.
const LEAST_UNEXPLAINED_S: f64 = 0.05;
/// The name under which the time of threads that ended between two readings is given.
const ENDED: &str = "(ended)";

/// Clones share the list of processes.
#[derive(Clone, Default)]
pub struct ThreadMeter(Arc<Mutex<BTreeMap<Node, u32>>>);

/// By node, process and thread. The process's own total has no thread.
type Readings = BTreeMap<(Node, u32, Option<u32>), ThreadTime>;

impl ThreadMeter {
    pub fn started(&self, node: Node, process: u32) {
        self.processes().insert(node, process);
    }

    fn processes(&self) -> MutexGuard<'_, BTreeMap<Node, u32>> {
        self.0.lock().expect("nothing panics under this lock")
    }

    /// The thread ends with the period.
    pub fn measure(&self, [from, to]: [Micros; 2]) -> JoinHandle<Vec<ThreadTime>> {
        let meter = self.clone();
        thread::spawn(move || {
            thread::sleep(clock::until(from));
            let mut first = Readings::new();
            let mut took = meter.read(&mut first);
            let mut last = first.clone();
            let mut is_over = false;
            while !is_over {
                thread::sleep(READ_EVERY.max(took * REST_PER_READING).min(clock::until(to)));
                is_over = clock::now() >= to;
                took = meter.read(&mut last);
            }
            used_between(&first, last)
        })
    }

    /// Returns how long it took.
    fn read(&self, readings: &mut Readings) -> Duration {
        let (began, processes) = (Instant::now(), self.processes().clone());
        for (node, process) in processes {
            let Some(cpu_s) = process::cpu_seconds(process) else { continue };
            readings.insert((node, process, None), ThreadTime { node, name: ENDED.into(), cpu_s, queued_s: 0.0 });
            let tasks = fs::read_dir(format!("/proc/{process}/task")).into_iter().flatten().flatten();
            for thread in tasks.filter_map(|task| task.file_name().to_str()?.parse().ok()) {
                readings.extend(read_thread(node, process, thread).map(|time| ((node, process, Some(thread)), time)));
            }
        }
        began.elapsed()
    }
}

fn read_thread(node: Node, process: u32, thread: u32) -> Option<ThreadTime> {
    let read = |file| fs::read_to_string(format!("/proc/{process}/task/{thread}/{file}")).ok();
    let nanoseconds = read("schedstat")?;
    let mut seconds = nanoseconds.split(' ').map_while(|field| Some(field.parse::<f64>().ok()? / 1e9));
    Some(ThreadTime { node, name: read("comm")?.trim().into(), cpu_s: seconds.next()?, queued_s: seconds.next()? })
}

fn used_between(first: &Readings, mut last: Readings) -> Vec<ThreadTime> {
    for (key, before) in first {
        let time = last.get_mut(key).expect("no reading is ever removed");
        time.cpu_s -= before.cpu_s;
        time.queued_s -= before.queued_s;
    }

    // In reverse, each process's total comes right after its threads.
    let (mut used, mut explained_s) = (Vec::new(), 0.0);
    for ((_, _, thread), mut time) in last.into_iter().rev() {
        if thread.is_some() {
            explained_s += time.cpu_s;
            used.extend((time.cpu_s > 0.0).then_some(time));
        } else {
            time.cpu_s -= std::mem::take(&mut explained_s);
            used.extend((time.cpu_s >= LEAST_UNEXPLAINED_S).then_some(time));
        }
    }
    used
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn time_is_counted_from_the_first_reading_and_includes_threads_that_came_and_went() {
        let node = Node::replica(0);
        let readings = |rows: &[(Option<u32>, &str, f64)]| {
            let row = |&(thread, name, cpu_s): &(_, &str, _)| {
                ((node, 1, thread), ThreadTime { node, name: name.into(), cpu_s, queued_s: 0.0 })
            };
            Readings::from_iter(rows.iter().map(row))
        };
        let first = readings(&[(None, ENDED, 5.0), (Some(1), "idle", 1.0), (Some(2), "busy", 4.0)]);
        let last =
            readings(&[(None, ENDED, 12.0), (Some(1), "idle", 1.0), (Some(2), "busy", 8.0), (Some(3), "new", 2.0)]);
        let used = used_between(&first, last);
        let used = Vec::from_iter(used.iter().map(|time| (time.name.as_str(), time.cpu_s)));
        assert_eq!(used, [("new", 2.0), ("busy", 4.0), (ENDED, 1.0)]);
    }
}
