//! The comparisons with etcd and PostgreSQL, at a size that says nothing of speed.

use std::{
    env,
    io::{self, Write},
    process::Command,
};

use crate::lab::{Lab, command, text};

#[test]
fn a_quick_comparison_measures_and_checks_both_systems() {
    let etcd = env::var_os("GAVEL_ETCD").unwrap_or_else(|| "etcd".into());
    if Command::new(etcd).arg("--version").output().is_err() {
        let why = "there is no etcd; install etcd-server, or set GAVEL_ETCD";
        assert!(env::var_os("GAVEL_TEST_ALL_FAULTS").is_none(), "{why}");
        return io::stderr().write_all(format!("\n*** NOT RUN: versus etcd *** {why}\n").as_bytes()).unwrap();
    }
    let lab = Lab::new();
    let output = command().args(["versus", "etcd", "--quick", "--p99-ms", "10000", "--out"]).arg(&lab.out).output();
    let output = output.unwrap();
    assert!(output.status.success(), "{}", text(&output));

    let report = lab.report();
    for system in ["gavel", "etcd"] {
        let figure = |name: &str| report[system].pointer(name).and_then(|figure| figure.as_f64()).expect(name);
        for name in ["/per_s", "/p99_ms", "/one_client_p50_ms", "/cpu_s_per_1000"] {
            assert!(figure(name) > 0.0, "{system}{name}");
        }
        // Two seconds of load, with the warm-up.
        assert!(figure("/steps/0/keys_checked") > figure("/steps/0/offered_per_s"), "{system}");
    }
    // etcd elects nobody for about a second, so a shorter gap means that the fault missed the leader.
    for name in ["pause_gap_ms", "kill_gap_ms"] {
        assert!(report["etcd"][name].as_u64().unwrap() >= 700, "{}", report["etcd"]);
        assert!(report["gavel"][name].as_u64().unwrap() > 0, "{}", report["gavel"]);
    }
    assert_eq!(report["gavel"]["steps"][0]["offered_per_s"], report["etcd"]["steps"][1]["offered_per_s"]);
}

/// RabbitMQ is large, and only this test needs it, so it is not among what `GAVEL_TEST_ALL_FAULTS` demands.
#[test]
fn a_quick_comparison_with_rabbitmq_measures_and_checks_both_systems() {
    let lab = Lab::alone();
    let options = "versus rabbitmq --quick --p99-ms 10000 --set cluster.replicas=3 --out";
    let output = command().args(options.split(' ')).arg(&lab.out).output().unwrap();
    if env::var_os("GAVEL_RABBITMQ").is_none() && text(&output).contains("apt install rabbitmq-server") {
        assert_eq!(output.status.code(), Some(2));
        let why = "install rabbitmq-server, or set GAVEL_RABBITMQ";
        return io::stderr().write_all(format!("\n*** NOT RUN: versus rabbitmq *** {why}\n").as_bytes()).unwrap();
    }
    assert!(output.status.success(), "{}", text(&output));

    let report = lab.report();
    for system in ["gavel", "rabbitmq"] {
        let figure = |name: &str| report[system].pointer(name).and_then(|figure| figure.as_f64()).expect(name);
        for name in ["/per_s", "/p99_ms", "/one_client_p50_ms", "/cpu_s_per_1000"] {
            assert!(figure(name) > 0.0, "{system}{name}");
        }
    }
    assert_eq!(report["gavel"]["steps"][0]["keys_checked"], report["rabbitmq"]["steps"][1]["keys_checked"]);
}

#[test]
fn without_etcd_it_says_how_to_get_one() {
    let lab = Lab::new();
    let mut command = command();
    let output =
        command.args(["versus", "etcd", "--out"]).arg(&lab.out).env("PATH", "/nowhere").env_remove("GAVEL_ETCD");
    let output = output.output().unwrap();
    assert_eq!(output.status.code(), Some(2));
    assert!(text(&output).contains("apt install etcd-server"), "{}", text(&output));
}

#[test]
fn a_short_comparison_with_postgres_checks_every_row_of_each_side() {
    let lab = Lab::new();
    let options = "versus postgres --keys zipf --rounds 1 --seconds 1 --direct-clients 4 --clients 8 --connections 4";
    let output = command().args(options.split(' ')).arg("--out").arg(&lab.out).output().unwrap();
    assert!(output.status.success(), "{}", text(&output));
    let report = lab.report();
    for (trial, side) in ["direct", "prepared", "reserve"].into_iter().enumerate() {
        let trial = &report["trials"][trial];
        assert!(trial["side"] == side && trial["per_s"].as_f64().unwrap() > 0.0 && trial["wrong_rows"] == 0, "{trial}");
    }
}
