//! A run as several shares, each in a time namespace of its own, so that no two have the same clock.

use std::fs;

use serde_json::Value;

use crate::{
    lab::{self, Lab},
    slow,
};

const WORKLOAD: &str = r#"
warmup_s = 1
duration_s = 22
cluster = { replicas = 3, shards = 5, workers = 5, clients = 10 }
transactions = { rate = 200, vote_no = 0.05 }
jobs = { rate = 100, delay_ms = { 0 = 0.5, 200 = 0.5 } }
keys = { repeat = 0.1, status_reads = 0.5 }
fault = [
    { at_s = 1, do = "kill", for_s = 2 },
    { at_s = 5, do = "pause", for_s = 2 },
    { at_s = 9, do = "isolate", for_s = 2 },
    { at_s = 14, do = "deafen", for_s = 2 },
    { at_s = 19, do = "power_loss", target = "replica", count = 3, for_s = 3 },
]
"#;

/// Plays the operator. Each share's clock is hours from every other's, and the replicas' are killed when they ask.
const OPERATOR: &str = r#"
lab=$1; PATH=$PATH:/usr/sbin:/sbin
ip link set lo up || exit
plan="workload.toml --parts 2 --replicas 127.0.1.1:7401,127.0.1.2:7401,127.0.1.3:7401"
share() {
    seconds=$1; shift
    exec unshare --time --monotonic "$seconds" --fork --kill-child \
        "$lab" share $plan --merge 127.0.0.1:7400 --out shares --data data "$@"
}
for n in 0 1; do share $((n * 7000 + 3600)) --part $n --local-address 127.0.2.$((n + 1)) & done
for n in 0 1 2; do (
    share $((n * 5000 + 20000)) --replica $n 2>replica-$n.log &
    until grep -qs -e 'cut the power' -e error replica-$n.log; do sleep 0.1; done
    sleep 0.5; kill -9 $!; sleep 1.5
    share $((n * 100)) --replica $n
) & done
"$lab" merge $plan --listen 127.0.0.1:7400 --out .
"#;

/// Returns false if the privileges for it are missing.
fn operate(lab: &Lab, workload: &str, operator: &str) -> bool {
    let tried = lab.in_namespaces(&["unshare", "--time", "true"]);
    if !tried.status.success() {
        let why =
            format!("error: skewed clocks and network faults need root, or user namespaces: {}", lab::text(&tried));
        assert!(lab::lacked_privileges(&why));
        return false;
    }
    lab.write_workload(workload);
    let output = lab.in_namespaces(&["sh", "-c", operator, "operator", env!("CARGO_BIN_EXE_gavel-lab")]);
    assert!(output.status.success(), "{}", lab::text(&output));
    true
}

#[test]
fn shares_with_skewed_clocks_merge_into_one_checked_run() {
    let lab = Lab::new();
    if !operate(&lab, WORKLOAD, OPERATOR) {
        return;
    }

    let report = lab.report();
    let number = |value: &Value| value.as_f64().unwrap();
    assert!(number(&report["transactions"]["count"]) > 4000.0);
    // From a client on one clock to a shard or a worker on another.
    for wait in [&report["transactions"]["applied_ms"], &report["jobs"]["started_ms"]] {
        assert!(number(&wait["p50"]) > 0.0 && number(&wait["p50"]) < 1000.0, "{wait}");
    }
    let machines = report["machines"].as_array().unwrap();
    assert_eq!(machines.len(), 5);
    assert!(machines.iter().all(|machine| (0.001..50.0).contains(&number(&machine["clock_error_ms"]))), "{machines:?}");

    let (faults, epochs) = (report["faults"].as_array().unwrap(), report["epochs"].as_array().unwrap());
    for (fault, due) in faults.iter().zip([1.0, 5.0, 9.0, 14.0]) {
        let at_s = number(&fault["at_s"]);
        assert!((at_s - due).abs() < 0.5, "{fault}");
        let reign = epochs.iter().rfind(|epoch| number(&epoch["at_s"]) < at_s).unwrap();
        assert_eq!(fault["nodes"], Value::Array(vec![reign["leader"].clone()]));
    }
    assert_eq!(faults[4]["nodes"].as_array().unwrap().len(), 3);
    assert!(fs::read_to_string(lab.out.join("report.html")).unwrap().contains("part-1"));
}

/// One gateway is beside a replica, and one is alone. A share fails if the rules of a fault matched no packet.
#[test]
fn shares_run_secured_gateways_and_inject_their_faults() {
    let workload = r#"
        warmup_s = 1
        duration_s = 12
        cluster = { replicas = 3, shards = 4, workers = 4, clients = 20, tls = true }
        transactions = { rate = 100 }
        jobs = { rate = 100 }
        fault = [
            { at_s = 1, do = "slow_link", target = "gateway", count = 2, for_s = 1.5 },
            { at_s = 3, do = "strand", target = "replica-1", for_s = 1 },
            { at_s = 4.5, do = "deafen", target = "replica-2", for_s = 1 },
            { at_s = 6, do = "isolate", target = "gateway-1", for_s = 1 },
            { at_s = 8, do = "kill", target = "gateway", one_every_s = 2, for_s = 0.5 },
        ]
    "#;
    let operator = r#"
        PATH=$PATH:/usr/sbin:/sbin:${1%/*}
        ip link set lo up && ip address add 10.9.0.1/24 dev lo || exit
        gavel certs init replica-1 replica-2 replica-3 --authority authority || exit
        gavel certs issue --gateway gateway-1 gateway-2 --authority authority || exit
        plan="workload.toml --parts 1 --replicas 10.9.0.1:7401,10.9.0.2:7401,10.9.0.3:7401"
        plan="$plan --gateways 10.9.0.1:7405,10.9.0.4:7405"
        for role in "--part 0 --local-address 10.9.0.9" --replica=0 --replica=1 --replica=2 --gateway=0 --gateway=1; do
            "$1" share $plan --merge 127.0.0.1:7400 --out shares --data data --authority authority $role &
        done
        "$1" merge $plan --listen 127.0.0.1:7400 --out .
    "#;
    let lab = Lab::new();
    if operate(&lab, workload, operator) {
        let report = lab.report();
        assert_eq!(report["faults"][5]["nodes"][0], "gateway-2");
        assert!(report["reconnects"].as_u64() >= Some(28), "every connection lost its gateway");
        for gateway in [&report["gateways"][0], &report["gateways"][1]] {
            assert!(gateway["cpu_s"].as_f64() > Some(0.0), "{gateway}");
        }
        for kind in ["replica", "gateway", "client", "shard", "worker"] {
            assert!(report["us_per_operation"][kind].as_f64() > Some(0.0), "no thread of a {kind} was measured");
        }
    }
}

/// A share fails if a fault of its own stopped, delayed or dropped nothing.
#[test]
fn shares_inject_the_slow_faults_and_leave_no_rules_behind() {
    let workload = r#"
        warmup_s = 1
        duration_s = 10
        cluster = { replicas = 3, shards = 2, workers = 2, clients = 8 }
        transactions = { rate = 100 }
        jobs = { rate = 100 }
        fault = [
            { at_s = 1, do = "slow_link", target = "replica", for_s = 2 },
            { at_s = 3.5, do = "slow_cpu", target = "replica", for_s = 2 },
            { at_s = 5.5, do = "slow_disk", target = "replica", count = 3, for_s = 2 },
            { at_s = 8, do = "lossy_peers", target = "replica", for_s = 1.5 },
        ]
    "#;
    let operator = r#"
        PATH=$PATH:/usr/sbin:/sbin
        ip link set lo up || exit
        plan="workload.toml --parts 1 --replicas 127.0.1.1:7401,127.0.1.2:7401,127.0.1.3:7401"
        for role in "--part 0 --local-address 127.0.2.1" "--replica 0" "--replica 1" "--replica 2"; do
            "$1" share $plan --merge 127.0.0.1:7400 --out shares --data data $role &
        done
        "$1" merge $plan --listen 127.0.0.1:7400 --out . || exit
        wait
        ! nft list tables | grep gavel
    "#;
    let lab = Lab::new();
    if operate(&lab, workload, operator) {
        let report = lab.report();
        slow::assert_packets_halved(&report["faults"][0]);
        slow::assert_mostly_stopped(&report["faults"][1]);
        let with_slow_disks = &report["seconds"][6];
        assert!(with_slow_disks["jobs"]["saved_ms"]["p50"].as_f64() >= Some(50.0), "{with_slow_disks}");
    }
}

/// A starved machine does by chance what the operator does here: the last question before the second kill goes unanswered.
#[test]
fn a_leader_that_is_slow_to_answer_is_still_hit() {
    let workload = r#"
        warmup_s = 1
        duration_s = 7
        cluster = { replicas = 1, shards = 2, workers = 1, clients = 1 }
        transactions = { rate = 20 }
        jobs = { rate = 20 }
        fault = [{ at_s = 0.2, do = "kill", for_s = 0.2 }, { at_s = 4, do = "kill", for_s = 0.5 }]
    "#;
    let operator = r#"
        PATH=$PATH:/usr/sbin:/sbin
        ip link set lo up || exit
        plan="workload.toml --parts 1 --replicas 127.0.1.1:7401"
        for role in --part --replica; do "$1" share $plan --merge 127.0.0.1:7400 --out shares --data data $role 0 & done
        replica=$!
        (
            until [ "$(grep -hcs serving shares/*/logs/replica-1.log)" = 2 ]; do sleep 0.1; done
            sleep 2; server=$(cat /proc/$replica/task/*/children)
            kill -STOP $server; sleep 2; kill -CONT $server
        ) &
        "$1" merge $plan --listen 127.0.0.1:7400 --out .
    "#;
    let lab = Lab::new();
    if operate(&lab, workload, operator) {
        assert_eq!(lab.report()["faults"][1]["nodes"][0], "replica-1");
        assert!(lab.report()["faults"][1]["for_s"].as_f64().unwrap() >= 0.35, "a late fault must not be cut short");
    }
}

/// The operator stops a follower until the load is over, so its kill comes too late, and the report has to say so.
#[test]
fn a_silent_follower_is_hit_only_once_it_answers() {
    let workload = r#"
        warmup_s = 1
        duration_s = 3
        cluster = { replicas = 3, shards = 2, workers = 1, clients = 1 }
        transactions = { rate = 20 }
        fault = [{ at_s = 2, do = "kill", target = "follower", count = 2, for_s = 0.5 }]
    "#;
    let operator = r#"
        PATH=$PATH:/usr/sbin:/sbin
        ip link set lo up || exit
        replicas=127.0.1.1:7401,127.0.1.2:7401,127.0.1.3:7401
        plan="workload.toml --parts 1 --replicas $replicas"
        for role in "--part 0" "--replica 0" "--replica 1" "--replica 2"; do
            "$1" share $plan --merge 127.0.0.1:7400 --out shares --data data $role &
            shares="$shares $!"
        done
        (
            until grep -qs -e 'reached Ready' -e error merge.log; do sleep 0.1; done
            follower=$("${1%-lab}" cluster status --endpoints $replicas | awk '$3 == "follower" { print $1; exit }')
            share=$(echo $shares | cut -d ' ' -f $((${follower#replica-} + 1)))
            server=$(cat /proc/$share/task/*/children)
            kill -STOP $server; sleep 6.5; kill -CONT $server
        ) &
        "$1" merge $plan --listen 127.0.0.1:7400 --out . 2>merge.log
        status=$?; cat merge.log; [ $status = 1 ]
    "#;
    let lab = Lab::new();
    if operate(&lab, workload, operator) {
        let report = lab.report();
        assert_eq!(report["violations"], Value::Array(Vec::new()));
        assert_eq!(report["faults"][0]["nodes"].as_array().unwrap().len(), 2);
        assert_eq!(report["expectations"][0]["figure"], "faults.0.cut_short_s");
    }
}
