//! The failures that gateways are meant to hide, with gateways of their own and with only the embedded ones.

use crate::{
    faults::{SMALL, passes, passes_in},
    lab::{Lab, lacked_privileges, text, workload},
};

pub fn passes_small(name: &str, settings: &[&str]) {
    let settings = ["warmup_s=2"].iter().chain(settings).flat_map(|setting| ["--set", setting]);
    passes(name, &Vec::from_iter(SMALL.iter().copied().chain(settings)));
}

#[test]
fn an_outage_causes_no_reconnects() {
    passes_small("tallowbrook-outage", &["cluster.gateways=3", "fault.0.at_s=1", "duration_s=14"]);
}

/// Those who were connected to the dead replicas have to move, so reconnects are allowed.
#[test]
fn an_outage_gives_prompt_errors_without_gateways() {
    let settings = ["cluster.gateways=0", "fault.0.at_s=1", "fault.0.for_s=4", "duration_s=8", "expect.0.at_most=inf"];
    passes_small("tallowbrook-outage", &settings);
}

#[test]
fn a_failing_gateway_gives_no_caller_an_error() {
    for gateways in ["cluster.gateways=3", "cluster.gateways=0"] {
        let sooner = ["fault.0.at_s=1", "fault.0.for_s=2", "fault.1.at_s=5", "fault.1.for_s=2", "duration_s=8"];
        passes_small("tallowbrook-gateway-faults", &[&sooner[..], &[gateways]].concat());
    }
}

#[test]
fn a_rolling_restart_gives_no_caller_an_error() {
    let sooner = ["fault.0.at_s=1", "fault.0.one_every_s=2", "fault.1.at_s=11", "fault.1.one_every_s=2"];
    for size in [["cluster.gateways=3", "duration_s=18"], ["cluster.gateways=0", "duration_s=12"]] {
        passes_small("tallowbrook-rolling-restart", &[&sooner[..], &size].concat());
    }
}

#[test]
fn a_shortage_of_packets_breaks_no_promise_without_gateways() {
    passes_in(Lab::for_a_crowd(), "faults/short-of-packets", &["--set", "cluster.gateways=0"]);
}

/// The probes dial from the crowd's own address, so the survivors ignore them with the rest. How many depends on the
/// machine, so `known_issue_a_crowded_replica_that_cannot_serve_ignores_a_callers_dials` marks that bug, and not this.
#[test]
fn a_shortage_of_packets_and_replicas_breaks_only_the_two_seconds_without_gateways() {
    let (lab, workload) = (Lab::for_a_crowd(), workload("faults/short-of-packets-and-replicas"));
    let output = lab.run(&workload, &["--set", "cluster.gateways=0"]).output().unwrap();
    if lacked_privileges(&text(&output)) {
        return;
    }
    assert!(matches!(output.status.code(), Some(0 | 1)), "{}", text(&output));
    let report = lab.report();
    let mut broken = report["violation_counts"].as_object().unwrap().keys();
    assert!(broken.all(|promise| promise == "explicit_error_without_majority"), "{}", text(&output));
    assert!(!text(&output).contains("NOT MET"), "{}", text(&output));
    assert!(report["keys_checked"].as_u64() > Some(1000));
}

#[test]
fn the_replicas_hold_just_the_jobs_of_a_flood_that_were_saved() {
    let expect = "expect=[{figure='flood.saved_per_s',at_least=1},{figure='flood.streams_cut_off',at_most=0}]";
    passes_small("one-token-floods", &["flood.at_s=1", "flood.for_s=2", "duration_s=3", expect]);
}
