//! Restores under wrong clocks.

use super::*;

#[test]
fn a_slow_clock_on_the_restoring_machine_lets_no_key_run_again_even_in_a_group_of_two() {
    for (replicas, seed) in [2, 3].into_iter().flat_map(|replicas| (0..3).map(move |seed| (replicas, seed))) {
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
        world.finish();
    }
}
