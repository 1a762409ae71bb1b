//! Each shipped fault workload must keep every promise and meet its own expectations.

use crate::lab::{Lab, lacked_privileges, text, workload};

/// Small enough for two cores: 12 shards, 40 workers and 900 operations a second.
pub const SMALL: &[&str] = &["--scale", "0.02"];

pub fn passes(name: &str, flags: &[&str]) {
    passes_in(Lab::new(), name, flags);
}

pub fn passes_in(lab: Lab, name: &str, flags: &[&str]) {
    let output = lab.run(&workload(name), flags).output().unwrap();
    if !lacked_privileges(&text(&output)) {
        assert!(output.status.success(), "{}", text(&output));
        assert!(lab.report()["keys_checked"].as_u64() > Some(1000));
    }
}

#[test]
fn short_of_packets() {
    passes_in(Lab::for_a_crowd(), "faults/short-of-packets", &[]);
}

#[test]
fn short_of_packets_and_replicas() {
    passes_in(Lab::for_a_crowd(), "faults/short-of-packets-and-replicas", &[]);
}

#[test]
fn orphan_suffix() {
    passes("orphan-suffix", SMALL);
}

/// The burst may come too late for the default timeouts, since it waits until the lab has heard that the split is in
/// force. The steady load waits for nothing, so a quarter of that is never retried either. Its jobs are large, because
/// a leader that commits nothing logs two more entries, and then only full ones.
#[test]
fn orphan_suffix_with_the_default_timeouts() {
    let some = [0, 1, 2].map(|number| [format!("expect.{number}.at_least=1"), format!("expect.{number}.scales=false")]);
    let load = ["keys.abandon=0.25", "jobs.payload_bytes={ 16384 = 1 }", "cluster.server_flags=[]"];
    let settings = some.iter().flatten().map(String::as_str).chain(load).flat_map(|setting| ["--set", setting]);
    passes("orphan-suffix", &Vec::from_iter(SMALL.iter().copied().chain(settings)));
}

/// Scaling also shrinks the burst, and so hides any limit on what a leader admits. Here only the steady load is small.
/// The burst has to arrive in the second before the leader steps down, so it needs every core.
#[test]
fn orphan_suffix_with_its_whole_burst() {
    let settings = ["transactions.rate=200", "jobs.rate=100", "cluster.shards=12", "cluster.workers=40", "warmup_s=1"];
    let flags = Vec::from_iter(settings.into_iter().flat_map(|setting| ["--set", setting]));
    passes_in(Lab::alone(), "orphan-suffix", &flags);
}

/// This leader is killed at its limit. One gateway gets half of the default window, or about 3,000 of these operations.
#[test]
fn orphan_suffix_that_fills_the_default_window() {
    let settings = [
        "transactions.rate=200",
        "jobs.rate=100",
        "cluster.shards=12",
        "cluster.workers=40",
        "warmup_s=1",
        "cluster.window_mib=4",
        "expect.0.at_least=2500",
        "expect.1.at_least=2500",
        "expect.2.at_least=2500",
        "expect.2.at_most=12000",
    ];
    passes("orphan-suffix", &Vec::from_iter(settings.into_iter().flat_map(|setting| ["--set", setting])));
}

/// The same run on replicas that are told to trust their disks, with a copy that is newer than all that the
/// others have heard of. That loses acknowledged work, and the lab has to notice.
#[test]
fn trusting_an_old_disk_is_caught() {
    let lab = Lab::new();
    let flags =
        ["--set", "cluster.server_flags=['--trust-disk']", "--set", "drain_s=1", "--set", "fault.2.copy_at_s=1.5"];
    let output = lab.run(&workload("faults/bare-majority-old-disk-rebooted"), &flags).output().unwrap();
    if !lacked_privileges(&text(&output)) {
        assert_eq!(output.status.code(), Some(1), "{}", text(&output));
        assert!(lab.report()["violation_counts"]["no_write_without_majority"].as_u64() > Some(0));
    }
}

/// Its clients may see no gap of 100 ms, and they would make one themselves if they had to wait for a core.
#[test]
fn retry_storm() {
    passes_in(Lab::alone(), "retry-storm", SMALL);
}

macro_rules! workloads {
    ($folder:literal, $flags:expr, $($name:ident),+ $(,)?) => {$(
        #[test]
        fn $name() {
            passes(&concat!($folder, stringify!($name)).replace('_', "-"), $flags);
        }
    )+};
}

workloads!("", SMALL, leader_stall);
workloads!("", &["--scale", "0.1", "--set", "cluster.tls=true"], job_controls);

workloads!(
    "faults/",
    &[],
    bare_majority_empty_disk,
    bare_majority_empty_disk_rebooted,
    bare_majority_old_disk,
    bare_majority_old_disk_rebooted,
    damaged_files,
    flaky_network,
    follower_returns,
    group_changes,
    leader_disk_fills,
    leader_disk_stalls,
    leader_partitions,
    leader_signals,
    participants_lose_disks,
    participants_restart,
    shelved_jobs,
    three_killed,
    total_power_loss,
    worker_wakes_late,
);
