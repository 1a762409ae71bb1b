//! Runs with `cluster.tls`, on one machine and as shares.

use std::fs;

use crate::lab::{Lab, lacked_privileges, text};

const WORKLOAD: &str = r#"
warmup_s = 0.5
duration_s = 4
cluster = { replicas = 3, shards = 4, workers = 4, clients = 10, shards_per_process = 2, tls = true }
transactions.rate = 200
jobs.rate = 100
fault = [{ at_s = 1, do = "kill", for_s = 1 }]
"#;

/// The replicas' addresses are not loopback ones, so they would not start without certificates or `--insecure`.
const OPERATOR: &str = r#"
lab=$1; PATH=$PATH:/usr/sbin:/sbin:${lab%/*}
ip link set lo up && ip address add 10.9.0.1/24 dev lo || exit
gavel certs init replica-1 replica-2 replica-3 --authority authority || exit
for tls in false true; do
    plan="workload.toml --set cluster.tls=$tls --parts 1 --replicas 10.9.0.1:7401,10.9.0.2:7401,10.9.0.3:7401"
    share="$lab share $plan --merge 127.0.0.1:7400 --out shares --data data $($tls && echo --authority authority)"
    $share --part 0 &
    for n in 0 1 2; do $share --replica $n & done
    "$lab" merge $plan --listen 127.0.0.1:7400 --out tls-$tls || exit
    wait
done
"#;

#[test]
fn a_secured_run_is_checked_like_any_other() {
    let lab = Lab::new();
    let output = lab.run(&lab.write_workload(WORKLOAD), &[]).output().unwrap();
    assert!(output.status.success(), "{}", text(&output));
    assert!(lab.report()["transactions"]["count"].as_u64() > Some(600));
}

#[test]
fn a_secured_run_may_have_gateways() {
    let lab = Lab::new();
    let output = lab.run(&lab.write_workload(WORKLOAD), &["--set", "cluster.gateways=2"]).output().unwrap();
    assert!(output.status.success(), "{}", text(&output));
    assert_eq!(lab.report()["gateways"].as_array().unwrap().len(), 2);
}

#[test]
fn shares_run_beyond_loopback_with_and_without_tls() {
    let lab = Lab::new();
    let tried = lab.in_namespaces(&["true"]);
    if !tried.status.success() {
        return assert!(lacked_privileges(&format!(
            "error: network faults need root, or user namespaces: {}",
            text(&tried)
        )));
    }
    lab.write_workload(WORKLOAD);
    let output = lab.in_namespaces(&["sh", "-c", OPERATOR, "operator", env!("CARGO_BIN_EXE_gavel-lab")]);
    assert!(output.status.success(), "{}", text(&output));

    let shares = fs::read_dir(lab.out.join("shares")).unwrap();
    let logs =
        Vec::from_iter(shares.filter_map(|it| fs::read_to_string(it.unwrap().path().join("logs/replica-1.log")).ok()));
    assert_eq!((logs.len(), logs.iter().filter(|log| log.contains("without TLS")).count()), (2, 1));
}
