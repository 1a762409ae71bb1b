//! Measures the processor time of `State::apply` alone, on three mixes, with an entry each millisecond.
//!
//!     cargo run --profile=dist -p gavel-state --example apply -- [SECONDS OF LOG] [ENTRIES IN A ROUND] [MIX]
//!
//! One state takes part in writing a round of entries, and each of its verdicts and records is checked. A second is
//! timed as it applies them, and must end up the same. With one entry in a round, each finds the nearer caches cold.

mod mix;
mod traffic;

use cpu_time::ThreadTime;
use gavel_state::{Applied, State};
use gavel_types::{BootId, Entry};

use mix::{MANY_QUEUES, MIXED, Mix, TALLOWBROOK};
use traffic::Traffic;

/// The server's.
#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

const FOLLOWER: BootId = BootId(2);

fn main() {
    let argument = |position| std::env::args().nth(position);
    let number = |position, default| argument(position).map_or(default, |text| text.parse().expect("give a number"));
    for (name, mix) in [("tallowbrook", TALLOWBROOK), ("mixed", MIXED), ("many-queues", MANY_QUEUES)] {
        if argument(3).is_none_or(|chosen| chosen == name) {
            measure(name, mix, 1000 * number(1, 25), number(2, 100));
        }
    }
}

fn measure(name: &str, mix: Mix, entries: usize, entries_per_round: usize) {
    let operations_per_round = mix.operations_per_ms * entries_per_round;
    let (mut traffic, first_entries) = Traffic::start(mix);
    let (mut state, mut applied) = (State::default(), Applied::default());
    first_entries.iter().for_each(|entry| state.apply(entry, FOLLOWER, &mut applied));

    let mut log_bytes = 0;
    let mut costs = Vec::new();
    for _ in 0..entries.div_ceil(entries_per_round) {
        let round = Vec::from_iter((0..entries_per_round).map(|_| traffic.next_entry()));
        log_bytes += round.iter().map(|entry| entry.data.len()).sum::<usize>();
        let started = ThreadTime::now();
        apply_round(&mut state, &round, &mut applied);
        costs.push(started.elapsed().as_nanos() as usize / operations_per_round);
    }
    assert_eq!(state.image().digest(), traffic.state.image().digest(), "replicas must agree");
    traffic.drain();

    costs.sort_unstable();
    let [low, median, high] = [1, 5, 9].map(|tenths| costs[costs.len() * tenths / 10]);
    println!(
        "{name}: {} ns an operation (rounds: p10 {low}, p50 {median}, p90 {high}); {} bytes of log each; {} open",
        costs.iter().sum::<usize>() / costs.len(),
        log_bytes / costs.len() / operations_per_round,
        state.open_transactions() + state.open_jobs(),
    );
}

/// Not inlined, so that a profile can tell it from the writing of the log.
#[inline(never)]
fn apply_round(state: &mut State, round: &[Entry], applied: &mut Applied) {
    for entry in round {
        state.apply(entry, FOLLOWER, applied);
        applied.effects.clear();
        drop(applied.finished.take());
    }
}
