//! Random faults, from many seeds.

use std::ops::Range;

use gavel_sim::{GATEWAY_SEEDS, JOB_CONTROL_SEEDS, REGROUPING_SEEDS, RESTORING_SEEDS, run_seed, run_seeds};

/// Passing means little unless each of the hard things happened `least` times.
fn pass(seeds: Range<u64>, least: u64, hard_things: &[&str]) {
    let tally = run_seeds(seeds, || {}).unwrap_or_else(|failure| panic!("{failure:?}"));
    for what in hard_things {
        assert!(tally.counts.get(what) >= Some(&least), "too few {what}: {tally:?}");
    }
}

#[test]
fn random_faults_break_no_promise() {
    let hard_things = [
        "answers over HTTP",
        "attempts timed out by their workers",
        "bare majorities healed",
        "bare majorities beside hung disks",
        "bursts",
        "calls finished on streams that were left",
        "calls left in doubt by gateways",
        "cancellations of shelved jobs",
        "cancellations sent with their jobs",
        "cancellations that came first",
        "cancellations that succeeded",
        "cancellations with unknown outcomes",
        "damage found",
        "directories that were left found out",
        "disks set back with their witnesses",
        "duplicates recognised",
        "entries that left work undone",
        "fetches begun",
        "files of keys expired",
        "frames of work from an old home",
        "gateways stopped gracefully",
        "groups grown",
        "groups grown under format 4",
        "homes changed",
        "jobs completed by transactions",
        "jobs retried",
        "keys asked for soon after finishing under a slow clock",
        "keys expired",
        "keys reused",
        "leases expired",
        "links timed out",
        "long errors",
        "nodes slowed",
        "old keys finished under a slow clock",
        "outcomes unknown",
        "pages repaired",
        "pages shelved",
        "reads of old log",
        "shards quarantined",
        "shelves fetched",
        "shortcuts begun",
        "single files replaced",
        "snapshots fetched",
        "stale attempts refused",
        "stale disks repaired",
        "stale messages fenced",
        "streams sent away",
        "transfers broken",
        "votes timed out",
        "waits interrupted",
    ];
    pass(0..2000, 100, &hard_things);
}

#[test]
fn changing_the_group_meanwhile_breaks_none() {
    let hard_things =
        ["bare majorities healed", "replicas added", "replicas removed", "snapshots fetched", "stale disks repaired"];
    pass(REGROUPING_SEEDS..REGROUPING_SEEDS + 1000, 100, &hard_things);
}

#[test]
fn congested_gateways_break_none() {
    let hard_things = [
        "bare majorities healed",
        "calls left in doubt by gateways",
        "calls shed by gateways",
        "packets dropped by full queues",
        "requests held back for congestion",
    ];
    pass(GATEWAY_SEEDS..GATEWAY_SEEDS + 200, 100, &hard_things);
}

#[test]
fn restoring_a_backup_breaks_none() {
    let hard_things = [
        "acts for lost clusters",
        "chains of backups restored",
        "attempts completed while closed",
        "clusters reopened",
        "delayed jobs kept by restores",
        "delayed jobs started after restores",
        "keys found in another case",
        "keys refused while closed",
        "keys taken that are dated ahead",
        "keys taken that are dated long ago",
        "new keys taken while closed",
        "bare majorities healed",
        "big inventories",
        "doubts aborted by the operator",
        "doubts aborted on proof",
        "doubts committed by the operator",
        "entries that left work undone",
        "first restores",
        "jobs lost by restores",
        "jobs rerun after restores",
        "keys from before a restore refused",
        "parts from after a backup settled",
        "second restores",
        "shelved jobs restored",
    ];
    pass(RESTORING_SEEDS..RESTORING_SEEDS + 1200, 100, &hard_things);
}

#[test]
fn schedules_aborts_and_removals_break_none() {
    let first = gavel_sim::INTERVENING_SEEDS;
    let hard_things = [
        "ticks lost by restores",
        "ticks made",
        "ticks made after an edit",
        "ticks missed",
        "transactions aborted by removals",
        "transactions aborted by the operator",
        "transactions written off",
    ];
    pass(first..first + 800, 20, &hard_things);
}

#[test]
fn ordering_and_limiting_jobs_breaks_none() {
    let hard_things = [
        "first restores",
        "handlers of keys on healthy workers",
        "jobs completed by transactions",
        "jobs started after their run_at",
        "jobs that waited for their keys",
        "pages shelved",
        "starts that reached a max_running",
        "starts under a max_per_s",
    ];
    pass(JOB_CONTROL_SEEDS..JOB_CONTROL_SEEDS + 500, 100, &hard_things);
}

#[test]
fn workers_that_poll_over_http_break_none() {
    let first = gavel_sim::HTTP_WORKER_SEEDS;
    let hard_things = [
        "attempts reinstated",
        "endings repeated over HTTP",
        "jobs offered to takes that had closed",
        "jobs taken over HTTP",
        "leases of takes lapsed",
        "takes repeated",
    ];
    pass(first..first + 200, 10, &hard_things);
}

#[test]
fn machines_that_half_work_break_none() {
    let first = gavel_sim::GREY_FAULT_SEEDS;
    let hard_things = [
        "jobs offered to takes that had closed",
        "peers' connections stuck behind large frames",
        "replicas stopped by full disks",
    ];
    pass(first..first + 100, 20, &hard_things);
}

#[test]
fn bulk_changes_and_removals_around_restores_break_none() {
    let first = gavel_sim::BULK_SEEDS;
    let hard_things = [
        "copies of bulk changes that came late",
        "first restores",
        "jobs cancelled in bulk",
        "transactions written off",
    ];
    pass(first..first + 100, 20, &hard_things);
}

/// What a seed does changes whenever the core does, so each bug also has a scenario of its own.
#[test]
fn seeds_that_once_failed() {
    for seed in [
        84, 87, 143, 193, 443, 577, 591, 2016, 2402, 12268, 16912, 19439, 45376, 55361, 60935, 66705, 71015, 80428,
        86644, 100048, 102590, 114536, 197172, 1000006176, 1000008040, 1000012673, 1000019766, 1000018627, 1000026421,
        1000003607, 1002200332, 1000000173, 1000000174, 3000000085, 3000000346, 2000000154, 3008000588, 2012000146,
        2020001721, 3120000791, 3000000260, 3071000366, 3071000396, 1083, 1000000585, 3300000175, 3300001116,
        1000000826, 1360, 6900000471, 2900001382, 2900002461, 3000000041, 7000000255, 198, 6000000045, 6000000071,
        3000000019,
    ] {
        run_seed(seed).unwrap();
    }
}

#[test]
fn a_new_cluster_with_fast_clocks_refuses_no_key_early() {
    run_seed(7900000591).unwrap();
}

#[test]
fn shards_are_told_that_a_stalled_replica_has_forgotten_them() {
    run_seed(8600000554).unwrap();
}

#[test]
fn the_same_seed_gives_the_same_trace() {
    for seed in (0..20).chain(GATEWAY_SEEDS..GATEWAY_SEEDS + 5).chain(RESTORING_SEEDS..RESTORING_SEEDS + 5) {
        let on_another_thread = std::thread::spawn(move || run_seed(seed).unwrap()).join().unwrap();
        assert_eq!(run_seed(seed).unwrap(), on_another_thread);
    }
    assert_ne!(run_seed(0).unwrap().trace, run_seed(1).unwrap().trace);
}

#[test]
fn a_shard_serves_only_while_its_past_is_the_clusters() {
    let first = gavel_sim::DIVERGING_SEEDS;
    let hard_things = ["shards ahead of the cluster", "left copies refused", "other disks accepted", "parts committed"];
    pass(first..first + 1000, 20, &hard_things);
}
