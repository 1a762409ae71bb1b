//! Raising the cluster version, while members are rolled back and leaders fail.

use std::time::Duration;

use gavel_core::{ClusterVersion, Settings};
use gavel_sim::{Fault, Loss, Order, World, ms};

use crate::{REPLICAS, Script, story};

const OLD: ClusterVersion = ClusterVersion::NEWEST;
const NEW: ClusterVersion = ClusterVersion(OLD.0 + 1);

fn restart_with(world: &mut World, replica: usize, newest: ClusterVersion) {
    world.install(replica, newest);
    world.all([Fault::Crash(replica, Loss::Nothing), Fault::Start(replica)]);
}

fn roll(world: &mut World, replicas: &[usize], newest: ClusterVersion) {
    for &replica in replicas {
        restart_with(world, replica, newest);
        world.await_service(replica);
    }
}

/// The version that every running replica is at, once any proposal has ended.
fn outcome(world: &mut World) -> ClusterVersion {
    world.run(ms(8000));
    let all = Vec::from_iter(REPLICAS.iter().filter_map(|&it| Some(world.replica(it)?.state().versions())));
    assert!(all.iter().all(|versions| *versions == all[0] && versions.proposed.is_none()), "{all:?}");
    all[0].current
}

#[test]
fn one_old_member_keeps_the_version_down_and_the_rest_can_be_rolled_back_afterwards() {
    story(|world, [a, b, c, d, old]| {
        roll(world, &[a, b, c, d], NEW);
        world.propose_version(b, NEW);
        assert!(world.run_until(ms(500), |world| world.replica(old).unwrap().state().versions().proposed.is_some()));
        assert_eq!(outcome(world), OLD);
        roll(world, &[a, b, c, d], OLD);
        world.save(a, "after");
    });
}

/// Each run rolls a follower back a little later, from before the proposal until after the raise.
#[test]
fn an_old_binary_that_starts_is_never_overtaken_by_a_raise() {
    let mut outcomes = Vec::new();
    for step in 0..40 {
        let mut world = World::calm(5, step);
        roll(&mut world, &REPLICAS, NEW);
        let leader = world.leader().unwrap();
        let victim = (leader + 1) % 5;
        world.propose_version(leader, NEW);
        world.run(Duration::from_micros(2500 * step));
        restart_with(&mut world, victim, OLD);
        if step % 2 == 1 {
            world.all([Fault::Crash(leader, Loss::Nothing), Fault::Start(leader)]);
        }
        let has_started = world.replica(victim).is_some();
        let version = outcome(&mut world);
        assert!(!has_started || version == OLD, "at step {step}");
        outcomes.push((has_started, version));

        // Where the mark has outlived its proposal, one run of the new binary takes it off.
        roll(&mut world, &[victim], NEW);
        world.run(ms(200));
        roll(&mut world, &[victim], version);
        world.finish();
    }
    assert!(outcomes.contains(&(true, OLD)) && outcomes.contains(&(false, NEW)), "{outcomes:?}");
}

#[test]
fn a_restart_does_not_take_back_a_consent() {
    story(|world, [a, b, ..]| {
        roll(world, &REPLICAS, NEW);
        world.inject(Fault::Crash(b, Loss::Nothing));
        world.run(ms(1000));
        world.propose_version(a, NEW);
        world.run(ms(500));
        roll(world, &[a], NEW);
        world.run(ms(200));
        restart_with(world, a, OLD);
        assert!(world.replica(a).is_none());
        restart_with(world, a, NEW);
        world.inject(Fault::Start(b));
        assert_eq!(outcome(world), NEW);
    });
}

#[test]
fn an_old_binary_on_an_old_copy_of_its_disk_stops_at_the_raise() {
    story(|world, [a, b, ..]| {
        roll(world, &REPLICAS, NEW);
        world.inject(Fault::BackUp(b));
        world.propose_version(a, NEW);
        assert!(world.run_until(ms(1000), |world| world.replica(b).unwrap().state().versions().current == NEW));
        world.install(b, OLD);
        world.all([Fault::Crash(b, Loss::SinceBackup), Fault::Start(b)]);
        assert!(world.run_until(ms(5000), |world| world.count("old binaries stopped by the log") == 1));
        roll(world, &[b], NEW);
        world.save(b, "after");
    });
}

#[test]
fn busy_entries_are_compressed_from_version_7_on_and_read_back_after_a_power_cut() {
    for version in [ClusterVersion::SIXTH, ClusterVersion::SEVENTH] {
        let mut world = World::calm_with_settings(0, Settings { newest_version: version, ..Settings::default() }, 1);
        let leader = world.leader().unwrap();
        assert_eq!(world.replica(leader).unwrap().state().versions().current, version);
        let absent = (leader + 1) % 5;
        world.inject(Fault::Crash(absent, Loss::Nothing));
        let client = world.add_client(leader);
        world.submit(client, (0..200).map(|nth| Order::job(&format!("key-{nth}"))));
        assert!(world.run_until(ms(5000), |world| world.answers(client).len() == 200));
        assert_eq!(world.count("entries compressed") > 0, version == ClusterVersion::SEVENTH);

        world.all([Fault::Crash(leader, Loss::Power), Fault::Start(leader), Fault::Start(absent)]);
        for replica in [leader, absent] {
            world.await_service(replica);
            assert!(world.job(replica, "key-199").is_ok(), "a compressed entry must be read back");
        }
        world.finish();
    }
}
