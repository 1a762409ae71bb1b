//! Refuses a workload that could not be run as written, before anything is started.

use anyhow::{Context, Result, ensure};

use super::{Action, ConnectTo, Controls, Flood, KeyStyle, Kind, SLOW_CPU_PERIOD_MS, Target, Workload};

/// An operation's number has ten bits for the process that made it.
const MOST_LOAD_PROCESSES: u32 = 1024;
/// Each has an address in one block.
const MOST_GATEWAYS: u32 = 250;
/// As many as a lone replica takes.
const MOST_LINKS: u32 = 256;

pub(super) fn validate(workload: &Workload) -> Result<()> {
    let Workload { cluster, transactions, jobs, keys, .. } = workload;
    let amounts = [
        ("warmup_s", workload.warmup_s),
        ("drain_s", workload.drain_s),
        ("transactions.rate", transactions.rate),
        ("transactions.shard_skew", transactions.shard_skew),
        ("transactions.key_skew", transactions.key_skew),
        ("jobs.rate", jobs.rate),
        ("jobs.queue_skew", jobs.queue_skew),
    ];
    let phases = workload.phase.iter().map(|phase| ("phase.rate_factor", phase.rate_factor));
    for (name, amount) in amounts.into_iter().chain(phases) {
        ensure!(amount.is_finite() && amount >= 0.0, "{name} must be 0 or more");
    }
    if let Some(Flood { rate, at_s, for_s }) = workload.flood {
        ensure!(cluster.tls, "a flood needs cluster.tls, since there are no tokens without it");
        ensure!([rate, at_s, for_s].iter().all(|it| it.is_finite() && *it > 0.0), "each key of flood must be above 0");
        ensure!(at_s + for_s <= workload.duration_s, "the flood must end by duration_s");
    }
    for (name, share) in [
        ("transactions.vote_no", transactions.vote_no),
        ("transactions.with_job", transactions.with_job),
        ("jobs.fail_first", jobs.fail_first),
        ("jobs.at_most_once", jobs.at_most_once),
        ("keys.repeat", keys.repeat),
        ("keys.repeat_changed", keys.repeat_changed),
        ("keys.repeat_preloaded", keys.repeat_preloaded),
        ("keys.status_reads", keys.status_reads),
        ("keys.abandon", keys.abandon),
    ] {
        ensure!((0.0..=1.0).contains(&share), "{name} is a share, so it must be from 0 to 1");
    }
    for (name, count) in [
        ("cluster.clients", cluster.clients),
        ("cluster.watch_every_ms", cluster.watch_every_ms),
        ("cluster.worker_slots", cluster.worker_slots),
        ("cluster.shards_per_process", cluster.shards_per_process),
        ("cluster.workers_per_process", cluster.workers_per_process),
        ("transactions.keys_per_shard", transactions.keys_per_shard),
        ("jobs.queues", jobs.queues),
    ] {
        ensure!(count > 0, "{name} must be at least 1");
    }
    ensure!(workload.duration_s.is_finite() && workload.duration_s > 0.0, "duration_s must be above 0");
    ensure!((1..=9).contains(&cluster.replicas), "cluster.replicas must be from 1 to 9");
    ensure!(workload.processes(Kind::Replica) <= 16, "with their replacements, there can be 16 replicas at most");
    ensure!(workload.processes(Kind::Gateway) <= MOST_GATEWAYS, "cluster.gateways must be {MOST_GATEWAYS} at most");
    ensure!(workload.rate() > 0.0, "there is no traffic; set transactions.rate or jobs.rate");
    let most = cluster.clients.min(MOST_LOAD_PROCESSES);
    ensure!((1..=most).contains(&workload.processes(Kind::Client)), "cluster.load_processes must be from 1 to {most}");
    if transactions.rate > 0.0 {
        let fits = transactions.shards_each.values().all(|each| (1..=cluster.shards).contains(&each));
        ensure!(fits, "transactions.shards_each must be from 1 to cluster.shards, which is {}", cluster.shards);
    }
    let has_jobs = jobs.rate > 0.0 || transactions.rate * transactions.with_job > 0.0;
    ensure!(!has_jobs || cluster.workers > 0, "there are jobs, so cluster.workers must be at least 1");
    if let Some(backlog) = &workload.backlog {
        let is_in_order = [0.0, backlog.fill_s, backlog.release_at_s, workload.duration_s].is_sorted();
        ensure!(is_in_order, "backlog.fill_s must be from 0 to backlog.release_at_s, and that duration_s at most");
    }
    if cluster.connect_to == ConnectTo::Links {
        let is_plain = workload.fault.is_empty() && !cluster.tls && workload.processes(Kind::Gateway) == 0;
        ensure!(is_plain, "with connect_to = \"links\", there can be no faults, gateways or TLS");
        ensure!(
            workload.connections() <= MOST_LINKS,
            "each client and each process has a link, and there can be {MOST_LINKS} at most"
        );
    }
    workload.controls.iter().try_for_each(Controls::validate)?;
    workload.validate_zones()?;
    for (index, fault) in workload.fault.iter().enumerate() {
        validate_fault(workload, index).with_context(|| format!("the {} at {} s", fault.action, fault.at_s))?;
    }
    for expectation in &workload.expect {
        let bounded = expectation.at_least.or(expectation.at_most).is_some();
        ensure!(bounded, "the expectation of {} needs at_least or at_most", expectation.figure);
    }
    Ok(())
}

fn validate_fault(workload: &Workload, index: usize) -> Result<()> {
    use Action::*;
    let fault = &workload.fault[index];
    let target = workload.find_target(index);
    target
        .context("target must be leader, follower, replica, gateway, zone, region, shard, worker, client, or a name")?;
    let kind = workload.target_kind(index);
    ensure!((0.0..workload.duration_s).contains(&fault.at_s), "at_s must be from 0 to below duration_s");
    ensure!(fault.for_s.is_finite() && fault.for_s >= 0.0, "for_s must be 0 or more");
    ensure!(fault.count > 0, "count must be at least 1");
    ensure!(workload.processes(kind) > 0, "the cluster has no {kind}");
    ensure!(kind != Kind::Replica || fault.count <= workload.cluster.replicas, "there are not that many replicas");
    if let Some(name) = &fault.except {
        ensure!(workload.excepted(index).is_some(), "no earlier fault is named {name:?}");
    }
    let has_one_victim =
        fault.action.is_order() || matches!(target, Some(Target::Named(_) | Target::Zone | Target::Region));
    ensure!(!has_one_victim || fault.count == 1, "its count must be 1");
    let hits_zone = workload.hits_zone(index);
    ensure!(!hits_zone || !workload.cluster.zones.is_empty(), "its target needs cluster.zones");
    ensure!(!workload.hits_region(index) || fault.action == Isolate, "a region can only have do = \"isolate\"");
    ensure!(
        !workload.cluster.lasting_witness || !(fault.reboot || fault.action == PowerLoss),
        "the lab imitates a reboot by deleting the witness, so it cannot with cluster.lasting_witness"
    );
    // Whatever can be done to a gateway can be done to a replica.
    let kind = if hits_zone { Kind::Gateway } else { kind };
    let applies = match kind {
        _ if fault.action.is_order() => kind == Kind::Replica,
        Kind::Replica | Kind::Client => true,
        Kind::Gateway => {
            matches!(fault.action, Kill | Pause | Stop | Isolate | Split | Deafen | Strand | Lossy | SlowCpu | SlowLink)
        }
        Kind::Shard => !matches!(fault.action, Strand | CutLink | Hold | LossyPeers | SlowLink),
        Kind::Worker => !matches!(
            fault.action,
            Strand | CutLink | Hold | LossyPeers | SlowLink | SlowDisk | StallDisk | FullDisk | Corrupt
        ),
    };
    ensure!(
        fault.binary.is_none() || (fault.action.restarts() && matches!(kind, Kind::Replica | Kind::Gateway)),
        "binary needs a fault that restarts a replica or a gateway"
    );
    ensure!(fault.arguments.is_empty() != (fault.action == Command), "do = \"command\" and arguments go together");
    ensure!(applies, "it would do nothing to a {kind}; choose another fault or target");
    ensure!(
        (1..SLOW_CPU_PERIOD_MS).contains(&fault.running_ms),
        "running_ms must be from 1 to below {SLOW_CPU_PERIOD_MS}"
    );
    ensure!(
        kind != Kind::Shard || fault.action != SlowDisk || workload.cluster.shard_sync,
        "a shard that does not sync never waits for its disk; set cluster.shard_sync = true"
    );
    ensure!(
        kind != Kind::Shard || fault.action != PowerLoss || workload.cluster.shard_sync,
        "a shard that does not sync keeps no promise through a power loss; set cluster.shard_sync = true"
    );
    ensure!(
        !fault.spare_a_process || (kind == Kind::Client && workload.processes(kind) > 1),
        "spare_a_process needs clients as the target, and two load processes"
    );
    ensure!(
        !fault.search_disk || (fault.action == Kill && kind == Kind::Replica && workload.keys.style == KeyStyle::Text),
        "search_disk needs a replica to be killed, and keys.style = \"text\""
    );
    Ok(())
}

#[cfg(test)]
mod tests {
    use std::{fs, path::Path};

    use super::*;

    fn parse(text: &str, settings: &[&str], scale: f64) -> Result<Workload> {
        let settings: Vec<String> = settings.iter().map(|&setting| setting.into()).collect();
        Workload::parse(&format!("[transactions]\nrate = 100\n{text}"), &settings, scale)
    }

    #[test]
    fn mistakes_are_named() {
        for (text, settings, named) in [
            ("colour = 1", &[][..], "colour"),
            ("", &["cluster.shard=1"], "unknown field `shard`"),
            ("vote_no = 2", &[], "transactions.vote_no"),
            ("shards_each = { 9 = 1 }", &[], "shards_each"),
            ("payload_bytes = { big = 1 }", &[], "whole number"),
            ("[[fault]]\ndo = 'melt'", &[], "melt"),
            ("[[fault]]\ntarget = 'nobody'", &[], "target must be"),
            ("[[fault]]\ndo = 'full_disk'\ntarget = 'worker'", &[], "nothing to a worker"),
            ("[[fault]]\ndo = 'wipe'\ntarget = 'gateway'", &["cluster.gateways=2"], "nothing to a gateway"),
            ("[[fault]]", &["cluster.connect_to=links"], "no faults"),
            ("[backlog]\nfill_s = 2\nrelease_at_s = 1", &[], "backlog.fill_s"),
            ("[controls]\ncapped = -1", &[], "controls.capped"),
            ("[[phase]]\nevery_s = 0", &[], "every_s"),
            ("[[phase]]\nevery_s = 1e-9", &[], "every_s"),
            ("[[fault]]\none_every_s = 1", &[], "one_every_s"),
            ("[[fault]]\ndo = 'slow_cpu'\nrunning_ms = 100", &[], "running_ms"),
        ] {
            let error = format!("{:#}", parse(text, settings, 1.0).unwrap_err());
            assert!(error.contains(named), "{error}");
        }
    }

    #[test]
    fn settings_come_before_scaling() {
        let settings = ["cluster.workers=100", "keys.style=text", "fault.0.for_s=1.5"];
        let workload = parse("[[fault]]", &settings, 0.1).unwrap();
        assert_eq!((workload.cluster.workers, workload.cluster.shards, workload.transactions.rate), (10, 2, 10.0));
        assert_eq!((workload.keys.style, workload.fault[0].for_s), (KeyStyle::Text, 1.5));
    }

    #[test]
    fn gateways_follow_the_packets_where_those_are_limited() {
        for (limit, gateways) in [(4_500, 6), (4_499, 7), (22_499, 3), (22_500, 0)] {
            let limit = format!("cluster.replica_packets_per_s={limit}");
            let workload = parse("", &["transactions.rate=1500", "jobs.rate=750", &limit], 1.0).unwrap();
            assert_eq!(workload.processes(Kind::Gateway), gateways, "{limit}");
        }
    }

    #[test]
    fn gateways_follow_the_connections_unless_they_are_given() {
        let gateways = |settings: &[&str]| parse("", settings, 1.0).unwrap().processes(Kind::Gateway);
        // The default shards and workers make 24 connections.
        assert_eq!(gateways(&["cluster.clients=976"]), 0);
        assert_eq!(gateways(&["cluster.clients=977"]), 3);
        assert_eq!(gateways(&["cluster.clients=22576"]), 9);
        assert_eq!(gateways(&["cluster.clients=22576", "cluster.connect_to=leader"]), 0);
        assert_eq!(gateways(&["cluster.clients=22576", "cluster.gateways=0"]), 0);
    }

    #[test]
    fn shards_are_dealt_out_in_turn() {
        let workload = parse("", &["cluster.shards=7", "cluster.shards_per_process=3"], 1.0).unwrap();
        let hosted = [0, 1, 2].map(|process| workload.hosted(Kind::Shard, process));
        assert_eq!(hosted, [vec![0, 3, 6], vec![1, 4], vec![2, 5]]);
        for (process, shards) in (0..).zip(hosted) {
            assert!(shards.iter().all(|&shard| workload.process_of_shard(shard).index == process));
        }
    }

    #[test]
    fn a_phase_that_repeats_does_so_until_the_load_ends() {
        let text = "[[phase]]\nat_s = 1\nrate_factor = 3\nevery_s = 2\n[[phase]]\nat_s = 1.5\nevery_s = 2";
        let workload = parse(text, &["duration_s=5", "warmup_s=0"], 1.0).unwrap();
        let phases = Vec::from_iter(workload.phase.iter().map(|phase| (phase.at_s, phase.rate_factor)));
        assert_eq!(phases, [(1.0, 3.0), (1.5, 1.0), (3.0, 3.0), (3.5, 1.0)]);
        assert_eq!(workload.expected_operations(), 700.0);
    }

    #[test]
    fn a_rolling_fault_hits_each_node_once() {
        let workload = parse("[[fault]]\ntarget = 'gateway'\none_every_s = 2", &["cluster.gateways=2"], 1.0).unwrap();
        let faults = Vec::from_iter(workload.fault.iter().map(|fault| (fault.at_s, fault.target.as_str())));
        assert_eq!(faults, [(10.0, "gateway-1"), (12.0, "gateway-2")]);
    }

    #[test]
    fn every_shipped_workload_is_valid() {
        let root = Path::new(env!("CARGO_MANIFEST_DIR")).join("../../workloads");
        let entries = [root.join("faults"), root].into_iter().flat_map(|folder| fs::read_dir(folder).unwrap());
        let files = entries.map(|entry| entry.unwrap().path()).filter(|path| path.extension() == Some("toml".as_ref()));
        let workloads: Vec<_> = files.map(|path| Workload::read(&path, &[], 1.0).unwrap()).collect();
        assert!(workloads.len() >= 3);
    }
}
