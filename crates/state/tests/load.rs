//! The state under the traffic of `examples/apply`.

#[path = "../examples/apply/mix.rs"]
mod mix;
#[path = "../examples/apply/traffic.rs"]
mod traffic;

use gavel_state::{Applied, State};
use gavel_types::BootId;

use mix::{MANY_QUEUES, MIXED, Mix, TALLOWBROOK};
use traffic::Traffic;

/// Tables and rings grow until the slowest jobs begin to end.
const WARM_UP_ENTRIES: usize = 1100;
const COUNTED_ENTRIES: usize = 600;

fn allocations_per_operation(mix: Mix) -> f64 {
    let operations = mix.operations_per_ms * COUNTED_ENTRIES;
    let (mut traffic, first_entries) = Traffic::start(mix);
    let (mut state, mut applied) = (State::default(), Applied::default());
    let entries = first_entries.into_iter().chain(std::iter::repeat_with(|| traffic.next_entry()));
    let counts = Vec::from_iter(entries.take(WARM_UP_ENTRIES + COUNTED_ENTRIES).map(|entry| {
        applied.effects.clear();
        applied.finished.take();
        allocation_counter::measure(|| state.apply(&entry, BootId(2), &mut applied)).count_total
    }));
    assert_eq!(state.image().digest(), traffic.state.image().digest());
    traffic.drain();
    counts[WARM_UP_ENTRIES..].iter().sum::<u64>() as f64 / operations as f64
}

/// What is left is a few for each entry.
#[test]
fn an_ordinary_operation_needs_no_allocation() {
    let each = allocations_per_operation(Mix { run_ms: &[(10, 1.0)], fail_first_share: 0.0, ..TALLOWBROOK });
    assert!(each < 0.02, "{each} allocations for each operation");
}

/// More than two parts take two, enqueued jobs one, and whatever outlives its entry one.
#[test]
fn other_operations_need_few() {
    for mix in [MIXED, MANY_QUEUES] {
        let each = allocations_per_operation(mix);
        assert!(each < 1.0, "{each} allocations for each operation");
    }
}

/// The traffic itself checks that every submission is accepted.
#[test]
fn a_million_operations_a_second_meet_no_bound_while_votes_take_50_ms() {
    let (mut traffic, _) =
        Traffic::start(Mix { operations_per_ms: 1000, worker_slots: 128, late_from_ms: 100, ..TALLOWBROOK });
    for _ in 0..600 {
        traffic.next_entry();
        assert!(!traffic.state.has_due_work(), "an entry's budgets must be enough");
    }
    assert!(traffic.state.open_transactions() > 60_000);
}
