//! Copies of an operator's change, of which only the first may be obeyed.

use gavel_core::{
    KeyId, Kind,
    state::{Order, QueueChange},
};
use gavel_sim::{Fault, Loss, World, ms};

use crate::{REPLICAS, Script, story};

const QUEUE: &str = "changed";

/// It is not wrapped in an [`Order::Once`], which would hide a copy that the record missed.
fn copy(world: &World, replica: usize, paused: bool) -> Option<Order> {
    let order = Order::LimitQueue(QUEUE.into(), QueueChange { paused: Some(paused), ..QueueChange::default() });
    world.look_up_change(replica, KeyId::new(Kind::Job, &format!("paused: {paused}")), order)
}

fn is_paused(world: &World, replica: usize) -> bool {
    world.replica(replica).unwrap().state().queue_limits(QUEUE).paused
}

/// Sends it again until it is on record, as a caller does.
fn change(world: &mut World, replica: usize, paused: bool) {
    let deadline = world.now() + ms(5000);
    while let Some(order) = copy(world, replica, paused) {
        assert!(world.now() < deadline, "a change must be made");
        world.give_order(replica, order);
        world.run(ms(20));
    }
    assert_eq!(is_paused(world, replica), paused);
}

#[test]
fn a_late_copy_of_a_change_is_not_obeyed_after_a_failover_a_restart_or_a_lost_disk() {
    story(|world, [a, b, c, d, _]| {
        let held = REPLICAS.map(|replica| copy(world, replica, true).expect("it is new"));
        let expect_no_effect = |world: &mut World| {
            for (replica, order) in held.iter().enumerate() {
                world.await_service(replica);
                world.give_order(replica, order.clone());
            }
            world.run(ms(200));
            for replica in REPLICAS {
                assert!(!is_paused(world, replica), "a late copy must not undo a later change");
                assert!(copy(world, replica, true).is_none(), "every replica must have the record");
            }
        };

        world.give_order(b, held[b].clone());
        world.inject(Fault::Crash(a, Loss::Nothing));
        change(world, c, true);
        change(world, d, false);
        world.inject(Fault::Start(a));
        expect_no_effect(world);

        world.all(REPLICAS.map(|replica| Fault::Crash(replica, Loss::Nothing)));
        world.all(REPLICAS.map(Fault::Start));
        expect_no_effect(world);

        world.all([Fault::Crash(b, Loss::Disk), Fault::Start(b)]);
        expect_no_effect(world);
    });
}
