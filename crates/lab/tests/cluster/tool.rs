//! The lab itself: its report, its ways of failing, and what it leaves behind.

use std::{
    fs,
    io::{BufRead, BufReader},
    path::{Path, PathBuf},
    process::Stdio,
    thread,
    time::{Duration, Instant},
};

use nix::{
    sys::signal::{Signal, kill},
    unistd::Pid,
};
use serde_json::Value;

use crate::lab::{Lab, command, lacked_privileges, text};

const TINY: &str = "
    warmup_s = 0.5
    duration_s = 3
    cluster = { replicas = 3, shards = 4, workers = 2, clients = 4, shards_per_process = 2, load_processes = 2 }
    transactions.rate = 400
    jobs.rate = 200
";

#[test]
fn a_run_is_reported_and_can_be_checked_again() {
    let lab = Lab::new();
    let output = lab.run(&lab.write_workload(TINY), &["--set", "jobs.rate=100"]).output().unwrap();
    assert!(output.status.success(), "{}", text(&output));
    let report = lab.report();
    let figure = |path: &str| report.pointer(path).and_then(|it| it.as_f64()).expect(path);
    assert!((1050.0..1350.0).contains(&figure("/transactions/count")));
    assert!((230.0..370.0).contains(&figure("/jobs/count")));
    for path in ["/seconds/2/jobs/started_ms/p99", "/transactions/applied_ms/p50", "/replicas/2/peak_rss_mib"] {
        assert!(figure(path) > 0.0, "{path}");
    }

    for path in
        ["/us_per_operation/replica", "/us_per_operation/shard", "/threads/0/us_per_operation", "/stages/0/count"]
    {
        assert!(figure(path) > 0.0, "{path}");
    }
    assert_eq!(report["host"]["cores"], serde_json::json!({}));
    assert_eq!(report["host"]["seconds"].as_array().unwrap().len(), 3);
    let worst = (0..3).map(|second| figure(&format!("/seconds/{second}/transactions/decided_ms/p99")));
    assert_eq!(figure("/worst_second_p99/decided"), worst.fold(0.0, f64::max));

    let check = || command().arg("check").arg(&lab.out).output().unwrap();
    assert!(check().status.success());
    assert_eq!(lab.report(), report);

    // As if two shards had lost the second half of all that they did.
    let history = listing(&lab.out.join("history")).find(|path| path.to_string_lossy().contains("shards-1")).unwrap();
    let bytes = fs::read(&history).unwrap();
    fs::write(&history, &bytes[..bytes.len() / 2]).unwrap();
    assert_eq!(check().status.code(), Some(1));
    for promise in ["atomic_commit", "stock_adds_up", "history_is_complete"] {
        assert!(lab.report()["violation_counts"][promise].as_u64() > Some(0), "{promise}");
    }
}

#[test]
fn replicas_that_are_fed_at_their_links_are_checked_like_any_others() {
    let lab = Lab::new();
    let settings = "cluster.connect_to=links cluster.shard_sync=false cluster.preloaded_keys=101 transactions.vote_no=0.1 \
        transactions.with_job=0.2 jobs.fail_first=0.1 jobs.payload_bytes={100=50,400000=1} keys.repeat=0.2 keys.repeat_changed=0.3";
    let flags = Vec::from_iter(settings.split_whitespace().flat_map(|setting| ["--set", setting]));
    let output = lab.run(&lab.write_workload(TINY), &flags).output().unwrap();
    assert!(output.status.success(), "{}", text(&output));
    let report = lab.report();
    for (count, least) in [("keys_checked", 2000), ("aborts", 50), ("repeats", 100), ("changed_repeats", 50)] {
        assert!(report[count].as_u64() >= Some(least), "{count}");
    }
}

/// The lab is stopped until the drain is over, so that nearly all the controls' jobs are still to be sent then.
#[test]
fn jobs_of_the_controls_that_are_sent_late_are_read_back() {
    let lab = Lab::new();
    let workload = lab.write_workload(&format!("drain_s = 1{TINY}controls.prioritized = 2000"));
    let mut run = lab.run(&workload, &[]).stdout(Stdio::null()).stderr(Stdio::piped()).spawn().unwrap();
    let mut lines = BufReader::new(run.stderr.take().unwrap()).lines().map(Result::unwrap);
    lines.find(|line| line.ends_with("under load")).unwrap();
    kill(Pid::from_raw(run.id() as i32), Signal::SIGSTOP).unwrap();
    thread::sleep(Duration::from_secs(4));
    kill(Pid::from_raw(run.id() as i32), Signal::SIGCONT).unwrap();

    let printed = Vec::from_iter(lines).join("\n");
    // Some of them have had no time to finish.
    assert!(matches!(run.wait().unwrap().code(), Some(0 | 1)), "{printed}");
    let history: Value = serde_json::from_slice(&fs::read(lab.out.join("history/controls.json")).unwrap()).unwrap();
    let jobs = history["jobs"].as_object().unwrap();
    let read_back = jobs.values().filter(|job| job["was_read_back"] == true).count();
    assert_eq!(read_back, jobs.len());
    assert!((6500..7500).contains(&read_back), "{read_back}");
}

#[test]
fn a_situation_that_did_not_arise_fails_the_run() {
    let lab = Lab::new();
    let workload = lab.write_workload(&format!("{TINY}[[expect]]\nfigure = 'quarantines'\nat_least = 1"));
    let output = lab.run(&workload, &[]).output().unwrap();
    assert_eq!(output.status.code(), Some(1), "{}", text(&output));
    assert!(text(&output).contains("NOT MET: quarantines is 0"));
}

#[test]
fn a_fault_that_cannot_be_injected_is_an_error() {
    let lab = Lab::new();
    let faults = "fault = [{ at_s = 0, do = 'kill', name = 'dead' }, { at_s = 1, do = 'pause', target = 'dead' }]";
    let output = lab.run(&lab.write_workload(&format!("{TINY}{faults}")), &[]).output().unwrap();
    assert_eq!(output.status.code(), Some(2));
    assert!(text(&output).contains("cannot inject the pause at 1 s"), "{}", text(&output));
}

/// The second fault is to last until the load ends, and has to wait at least 2 s for a leader.
#[test]
fn a_fault_that_the_end_of_the_load_cuts_short_fails_the_run() {
    let lab = Lab::new();
    let faults = "fault = [{ at_s = 0, target = 'replica', count = 3, for_s = 3 }, { at_s = 1, for_s = 7 }]";
    let output = lab.run(&lab.write_workload(&format!("{TINY}{faults}")), &["--set", "duration_s=8"]).output().unwrap();
    assert_eq!(output.status.code(), Some(1), "{}", text(&output));
    assert!(text(&output).contains("NOT MET: faults.1.cut_short_s is "), "{}", text(&output));
    assert!(lab.report()["faults"][0]["cut_short_s"].is_null());
    assert!(lab.report()["faults"][1]["cut_short_s"].as_f64() >= Some(1.9));
}

/// The lab is stopped until the first fault should have ended and the second begun.
#[test]
fn a_late_fault_keeps_its_length_and_its_distance_from_the_next() {
    let lab = Lab::new();
    let faults = "fault = [{ at_s = 1, target = 'shard', for_s = 1 }, { at_s = 2.5, target = 'worker', for_s = 0.5 }]";
    let mut run = lab.run(&lab.write_workload(&format!("{TINY}{faults}")), &["--set", "duration_s=10"]);
    let mut run = run.stdout(Stdio::null()).stderr(Stdio::piped()).spawn().unwrap();
    let mut lines = BufReader::new(run.stderr.take().unwrap()).lines().map(Result::unwrap);
    lines.find(|line| line.ends_with("under load")).unwrap();
    thread::sleep(Duration::from_millis(100));
    kill(Pid::from_raw(run.id() as i32), Signal::SIGSTOP).unwrap();
    thread::sleep(Duration::from_secs(3));
    kill(Pid::from_raw(run.id() as i32), Signal::SIGCONT).unwrap();

    let printed = Vec::from_iter(lines).join("\n");
    assert!(run.wait().unwrap().success(), "{printed}");
    let faults = &lab.report()["faults"];
    let seconds = |fault: usize, figure| faults[fault][figure].as_f64().unwrap();
    assert!(seconds(0, "for_s") >= 1.0 && seconds(1, "for_s") >= 0.5, "{faults}");
    assert!(seconds(1, "at_s") - seconds(0, "at_s") > 1.499, "{faults}");
}

#[test]
fn the_next_run_keeps_the_logs_of_one_that_failed() {
    let lab = Lab::new();
    let workload = lab.write_workload(&format!("{TINY}expect = [{{ figure = 'keys_checked', at_most = 0 }}]"));
    let failed = lab.run(&workload, &[]).output().unwrap();
    assert_eq!(failed.status.code(), Some(1), "{}", text(&failed));
    let log = fs::read(lab.out.join("logs/replica-1.log")).unwrap();

    let passed = lab.run(&workload, &["--set", "expect.0.at_most=inf"]).output().unwrap();
    assert!(passed.status.success(), "{}", text(&passed));
    assert_eq!(fs::read(lab.out.join("failed-1/logs/replica-1.log")).unwrap(), log);
    assert!(lab.out.join("failed-1/report.json").exists());
}

/// For all that the lab can tell, a replica that was stopped behind its back has come to lead.
#[test]
fn a_silent_replica_is_not_taken_for_a_follower() {
    let lab = Lab::new();
    let faults = "fault = [{ at_s = 4, do = 'kill', target = 'follower', count = 2, for_s = 0.5 }]";
    let mut run = lab.run(&lab.write_workload(&format!("{TINY}{faults}")), &["--set", "duration_s=5"]);
    let mut run = run.stdout(Stdio::null()).stderr(Stdio::piped()).spawn().unwrap();
    let mut lines = BufReader::new(run.stderr.take().unwrap()).lines().map(Result::unwrap);
    lines.find(|line| line.ends_with("warming up")).unwrap();
    let children = fs::read_to_string(format!("/proc/{0}/task/{0}/children", run.id())).unwrap();
    let is_replica = |id: &&str| fs::read_to_string(format!("/proc/{id}/cmdline")).unwrap().contains("\0server\0");
    let replica = children.split_whitespace().find(is_replica).unwrap();
    kill(Pid::from_raw(replica.parse().unwrap()), Signal::SIGSTOP).unwrap();

    let printed = Vec::from_iter(lines).join("\n");
    assert_eq!(run.wait().unwrap().code(), Some(2), "{printed}");
    assert!(printed.contains("the load ended before the kill at 4 s found its follower"), "{printed}");
}

#[test]
fn nothing_is_left_after_ctrl_c() {
    leaves_nothing(Signal::SIGINT, "pause");
}

#[test]
fn nothing_is_left_after_a_kill() {
    leaves_nothing(Signal::SIGKILL, "pause");
}

#[test]
fn nothing_is_left_after_a_kill_with_a_frozen_disk() {
    leaves_nothing(Signal::SIGKILL, "stall_disk");
}

fn listing(folder: &Path) -> impl Iterator<Item = PathBuf> + use<> {
    fs::read_dir(folder).into_iter().flatten().flatten().map(|entry| entry.path())
}

/// The command lines of processes, and the backing files of loop devices, that name the run's directory.
fn traces(lab: &Lab) -> Vec<String> {
    let processes = listing("/proc".as_ref()).map(|process| process.join("cmdline"));
    let devices = listing("/sys/block".as_ref()).map(|device| device.join("loop/backing_file"));
    let texts = processes.chain(devices).filter_map(|path| fs::read_to_string(path).ok());
    texts.filter(|text| text.contains(&*lab.out.to_string_lossy())).collect()
}

fn leaves_nothing(signal: Signal, fault: &str) {
    let lab = Lab::new();
    let workload = lab.write_workload(&format!("{TINY}fault = [{{ at_s = 0, do = '{fault}' }}]"));
    let mut run = lab.run(&workload, &["--set", "duration_s=60"]).stderr(Stdio::piped()).spawn().unwrap();
    let mut lines = BufReader::new(run.stderr.take().unwrap()).lines().map(Result::unwrap);
    let line = lines.find(|line| line.contains(" of replica-") || line.starts_with("error:")).unwrap();
    let during = traces(&lab);
    kill(Pid::from_raw(run.id() as i32), signal).unwrap();
    assert!(!run.wait().unwrap().success());
    if lacked_privileges(&line) {
        return;
    }

    let witness = during.iter().find_map(|command| command.split('\0').skip_while(|word| *word != "--witness").nth(1));
    let witnesses = Path::new(witness.expect(&line)).parent().unwrap();
    let deadline = Instant::now() + Duration::from_secs(20);
    while !traces(&lab).is_empty() || witnesses.exists() {
        assert!(Instant::now() < deadline, "left behind: {:?}, and perhaps {witnesses:?}", traces(&lab));
        thread::sleep(Duration::from_millis(50));
    }
}
