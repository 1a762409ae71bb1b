//! Each slow fault must have its effect on a real cluster, and no promise may be broken meanwhile.
//!
//! The faults hit every replica, or are measured by the kernel, so these tests do not rest on how well Gavel copes.

use serde_json::Value;

use crate::lab::{Lab, lacked_privileges, text};

const LOAD: &str = r#"
warmup_s = 1
duration_s = 9
cluster = { replicas = 3, shards = 2, workers = 2, clients = 8 }
transactions = { rate = 100, vote_no = 0.05 }
jobs = { rate = 100 }
keys = { repeat = 0.1, status_reads = 0.3 }
"#;

/// Returns the report, unless the privileges for the fault are missing.
fn run_with(fault: &str) -> Option<Value> {
    let lab = Lab::new();
    let workload = lab.write_workload(&format!("{LOAD}fault = [{{ at_s = 2, for_s = 6, {fault} }}]"));
    let output = lab.run(&workload, &[]).output().unwrap();
    if lacked_privileges(&text(&output)) {
        return None;
    }
    assert!(output.status.success(), "{}", text(&output));
    Some(lab.report())
}

fn number(value: &Value) -> f64 {
    value.as_f64().unwrap()
}

/// The numbers in one line of a fault's evidence, leaving out the node's name.
fn numbers_in(evidence: &Value) -> Vec<f64> {
    evidence.as_str().unwrap().split([' ', '%']).filter_map(|word| word.parse().ok()).collect()
}

pub fn assert_mostly_stopped(fault: &Value) {
    let [_, percent] = numbers_in(&fault["evidence"][0])[..] else { panic!("{fault}") };
    assert!((65.0..90.0).contains(&percent), "{fault}");
}

pub fn assert_packets_halved(fault: &Value) {
    let [before, meanwhile, _] = numbers_in(&fault["evidence"][0])[..] else { panic!("{fault}") };
    assert!(meanwhile > 0.0 && meanwhile < 0.55 * before, "{fault}");
}

#[test]
fn slow_cpu_makes_calls_wait_for_the_next_period() {
    let report = run_with("do = 'slow_cpu', target = 'replica', count = 3").unwrap();
    let fault = &report["faults"][0];
    assert_mostly_stopped(fault);
    assert!(number(&fault["p99_from_5s"]) > 70.0, "{fault}");
}

#[test]
fn slow_disk_delays_every_save() {
    let report = run_with("do = 'slow_disk', target = 'replica', count = 3").unwrap();
    for second in &report["seconds"].as_array().unwrap()[3..7] {
        assert!(number(&second["jobs"]["saved_ms"]["p50"]) >= 50.0, "{second}");
    }

    let fault = &report["faults"][0];
    let longest_wait_in = |second: usize| {
        let second = &report["seconds"][second];
        let waits = [&second["transactions"]["decided_ms"], &second["jobs"]["saved_ms"], &second["jobs"]["started_ms"]];
        waits.map(|wait| number(&wait["max"])).into_iter().fold(0.0, f64::max)
    };
    // A transaction is saved, and then its votes are.
    assert!(number(&fault["p99_from_5s"]) >= 100.0, "{fault}");
    assert!(number(&fault["p99_before"]) <= longest_wait_in(0).max(longest_wait_in(1)), "{fault}");
}

#[test]
fn slow_link_halves_the_packets_of_its_victim() {
    let Some(report) = run_with("do = 'slow_link', target = 'follower'") else { return };
    assert_packets_halved(&report["faults"][0]);
}

#[test]
fn slow_link_takes_effect_although_slow_disks_thin_the_traffic() {
    let slow_disks = "do = 'slow_disk', target = 'replica', count = 3";
    let both = format!("do = 'slow_link', target = 'leader' }}, {{ at_s = 1.9, for_s = 6.5, {slow_disks}");
    let Some(report) = run_with(&both) else { return };
    assert_packets_halved(report["faults"].as_array().unwrap().iter().find(|it| it["do"] == "slow_link").unwrap());
}

#[test]
fn lossy_peers_loses_15_packets_in_100() {
    let Some(report) = run_with("do = 'lossy_peers', target = 'leader'") else { return };
    let fault = &report["faults"][0];
    let [lost, sent] = numbers_in(&fault["evidence"][0])[..] else { panic!("{fault}") };
    // Five standard deviations either way.
    assert!((0.087..0.213).contains(&(lost / sent)), "{fault}");
    let [dropped] = numbers_in(&fault["evidence"][1])[..] else { panic!("{fault}") };
    assert!(dropped > lost, "only the test datagrams were lost: {fault}");
}
