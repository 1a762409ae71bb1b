//! Zones, with real delay between them. The workloads' limits on speed are for a quiet machine, and are not tried here.

use crate::gateways::passes_small;

#[test]
fn the_loss_of_the_leaders_zone_gives_no_caller_an_error_and_takes_no_workers_job() {
    let expect = "expect=[{figure='errors.count',at_most=0},{figure='unforced_aborts',at_most=0},\
                  {figure='jobs_moved',at_most=0},{figure='leader_changes',at_least=2},{figure='reconnects',at_least=1}]";
    let sooner =
        ["warmup_s=5", "fault.0.at_s=1", "fault.0.for_s=5", "duration_s=16", "cluster.load_processes=3", expect];
    for gateways in ["cluster.gateways=3", "cluster.gateways=0"] {
        passes_small("zone-loss", &[&sooner[..], &[gateways]].concat());
    }
}

#[test]
fn no_transaction_is_decided_sooner_than_the_distance_allows() {
    passes_small("three-regions", &["duration_s=3", "expect=[{figure='transactions.decided_ms.p50',at_least=60}]"]);
}
