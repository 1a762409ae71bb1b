//! What may be cut from a log, and what may not.

use gavel_core::Index;
use gavel_proto::Code;
use gavel_sim::{Fault::*, Loss, Order, World, ms};

use crate::{Script, code, story};

#[test]
fn entries_beyond_a_replicas_commit_index_survive_its_restart() {
    story(|world, [a, b, c, d, e]| {
        world.inject(Partition(vec![d, e]));
        let client = world.send(a, Order::transaction("x").saved());
        world.run_until(ms(1000), |world| world.answer(client).is_some());
        // B and C hold x, and their disks do not say that it is committed.
        world.all([
            Crash(a, Loss::Nothing),
            Crash(b, Loss::Nothing),
            Crash(c, Loss::Nothing),
            Start(b),
            Start(c),
            Heal,
        ]);
        world.await_service(d);
        world.save(d, "y");
    });
}

#[test]
fn an_ex_leaders_orphans_are_cut_before_it_serves_and_reach_nobody() {
    story(|world, [a, b, ..]| {
        world.inject(Partition(vec![a]));
        assert_eq!(code(&world.ask(a, Order::job("orphan"))), Code::OutcomeUnknown);
        assert_eq!(world.replica(a).unwrap().status().uncommitted_operations, 1);
        world.inject(Crash(a, Loss::Nothing));
        world.save(b, "x");

        world.all([Start(a), Heal]);
        world.await_service(a);
        assert_eq!(world.replica(a).unwrap().status().truncated_operations, 1);
        assert_eq!(world.job(a, "orphan"), Err(Code::NotFound));
    });
}

#[test]
fn an_entry_on_a_minority_may_still_commit_so_its_outcome_is_unknown() {
    story(|world, [a, b, c, d, e]| {
        world.all([d, e].map(|replica| Crash(replica, Loss::Nothing)));
        // Whoever was connected to them claims again, and those entries could keep x out of the log.
        world.run(ms(500));
        world.inject(Partition(vec![c]));
        assert_eq!(code(&world.ask(a, Order::job("x"))), Code::OutcomeUnknown);
        assert_eq!(world.replica(a).unwrap().status().uncommitted_operations, 1);
        world.inject(Heal);
        world.await_service(b);
        assert!(world.job(b, "x").is_ok());
    });
}

#[test]
fn a_crash_at_any_step_of_cutting_revives_nothing() {
    for operation in 0..16 {
        story(|world, [a, b, ..]| {
            world.inject(Partition(vec![a]));
            world.ask(a, Order::job("orphan"));
            world.save(b, "x");
            world.all([CrashAtDiskOperation(a, operation), Heal]);
            world.run(ms(100));
            world.all([Crash(a, Loss::Power), Start(a)]);
            world.await_service(a);
            assert_eq!(world.job(b, "orphan"), Err(Code::NotFound));
        });
    }
}

#[test]
fn a_replica_that_catches_up_by_snapshot_knows_every_key() {
    story(|world, [a, b, ..]| {
        world.inject(Crash(b, Loss::Nothing));
        (0..600).for_each(|n| world.save(a, &format!("key-{n}")));
        world.inject(Start(b));
        world.await_service(b);
        assert!(world.count("snapshots fetched") > 0);
        assert!(world.job(b, "key-0").is_ok());
    });
}

#[test]
fn a_fetch_from_a_leader_that_is_cut_off_does_not_hold_up_one_from_its_successor() {
    story(|world, [a, b, _, _, e]| {
        world.inject(Crash(b, Loss::Nothing));
        (0..600).for_each(|n| world.save(a, &format!("key-{n}")));
        world.inject(Start(b));
        assert!(world.run_until(ms(1000), |world| world.count("fetches begun") > 0));
        // The rest have no majority without B.
        world.inject(Partition(vec![a, e]));
        world.await_service(b);
        world.save(b, "x");
    });
}

#[test]
fn a_replica_on_a_shortcut_takes_the_log_if_the_others_cannot_commit_without_it() {
    for seed in 0..10 {
        let mut world = World::calm_with_shortcuts(3, seed);
        let a = world.leader().expect("a calm cluster has a leader");
        let [b, c] = [1, 2].map(|place| (a + place) % 3);
        world.inject(Crash(b, Loss::Nothing));
        (0..600).for_each(|n| world.save(a, &format!("key-{n}")));
        // C still answers, and follows A, so the two look like a majority.
        world.inject(StallLog(c, ms(9000)));
        world.hang_transfers(ms(9000));
        world.run(ms(2000));
        world.inject(Start(b));
        world.await_service(a);
        world.save(a, "x");
        assert_eq!((world.count("shortcuts begun"), world.count("snapshots fetched")), (1, 0));
        world.finish();
    }
}

/// The leader forgets old entries as fast as it adds new ones, so reading only up to its memory never reaches it.
#[test]
fn a_replica_that_catches_up_from_the_leaders_disk_overtakes_a_steady_load() {
    story(|world, [a, b, ..]| {
        let mut keys = (0..).map(|n| format!("key-{n}"));
        let mut load = |world: &mut World, count| {
            for key in keys.by_ref().take(count) {
                world.send(a, Order::job(&key));
                world.run(ms(1) / 4);
            }
        };
        world.inject(Crash(b, Loss::Nothing));
        load(world, 60);
        world.inject(Start(b));
        load(world, 300);
        let reads = world.count("reads of old log");
        load(world, 100);
        assert!(reads > 0 && world.count("reads of old log") == reads, "{reads} reads, and still reading");
    });
}

#[test]
fn a_snapshot_alone_does_not_make_a_replica_serve() {
    story(|world, [a, b, ..]| {
        world.inject(Crash(b, Loss::Nothing));
        (0..600).for_each(|n| world.save(a, &format!("key-{n}")));
        world.inject(Start(b));
        let has_fetched = |world: &World| world.replica(b).unwrap().status().base > Index(100);
        assert!(world.run_until(ms(1000), has_fetched));
        assert!(!world.is_serving(b), "it must first apply an entry");
        world.await_service(b);
    });
}
