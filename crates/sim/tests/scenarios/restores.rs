//! Restores under wrong clocks.

use gavel_core::Settings;

use super::*;

#[test]
fn a_slow_clock_on_the_restoring_machine_lets_no_key_run_again_even_in_a_group_of_one_or_two() {
    for (replicas, seed) in [1, 2, 3].into_iter().flat_map(|replicas| (0..3).map(move |seed| (replicas, seed))) {
        let mut world = World::calm(replicas, seed);
        let mut key = String::new();
        let meanwhile = |world: &mut World| {
            world.run(ms(5000));
            let time = world.cluster_time().0;
            key = format!("{:08x}-{:04x}-7000-8000-000000000000", time >> 16, time & 0xffff);
            world.save(0, &key);
        };
        world.back_up_and_restore(meanwhile, ms(15_000));
        world.run(ms(4000));
        assert_eq!(code(&world.ask(0, Order::job(&key))), Code::KeyExpired);
        world.reopen();
        assert_eq!(code(&world.ask(0, Order::job(&key))), Code::KeyExpired);
        world.finish();
    }
}

/// The leader then goes by the others' heartbeats, which are a little old, and so its cut-off is a little early.
#[test]
fn a_cut_off_by_late_heartbeats_still_covers_the_last_key_of_the_fastest_client() {
    for (latency, seed) in [1, 20].into_iter().flat_map(|latency| (0..3).map(move |seed| (latency, seed))) {
        let mut world = World::calm_with_latency(3, ms(latency), seed);
        let mut key = String::new();
        let meanwhile = |world: &mut World| {
            world.save(0, "now");
            let time = world.cluster_time().0 + Settings::default().key_lead.as_millis() as u64;
            key = format!("{:08x}-{:04x}-7000-8000-000000000000", time >> 16, time & 0xffff);
            world.save(0, &key);
        };
        world.back_up_and_restore(meanwhile, ms(15_000));
        world.run(ms(4000));
        assert_eq!(code(&world.ask(0, Order::job(&key))), Code::KeyExpired);
        world.reopen();
        assert_eq!(code(&world.ask(0, Order::job(&key))), Code::KeyExpired);
        world.finish();
    }
}

/// The referee checks that no epoch, session or token is used again.
#[test]
fn a_second_restore_under_a_clock_that_reads_before_the_first_gets_a_higher_epoch() {
    for (replicas, seed) in [1, 2, 3].into_iter().flat_map(|replicas| (0..2).map(move |seed| (replicas, seed))) {
        let mut world = World::calm(replicas, seed);
        world.restore_twice(ms(25_000));
        world.reopen();
        world.save(0, "after");
        world.finish();
    }
}
