//! One run from start to end: bring the cluster up, load it and hurt it, let it drain, and take it down.

mod binary;
mod flood;
mod inject;
mod order;
mod partition;
mod progress;
mod timetable;

use std::{
    fs,
    path::{Path, PathBuf},
};

use anyhow::{Context, Result, bail, ensure};
use gavel_sdk::proto::Status;
use serde_json::Value;

use self::{flood::Flood, progress::Progress, timetable::Timetable};
use crate::{
    clock::{self, MILLISECOND, Micros, SECOND},
    controls::ControlLoad,
    history::{HISTORY_FOLDER, OBSERVATIONS_FILE, Observations, WORKLOAD_FILE},
    hosts::load::control::{Command, Notice},
    rig::{
        Rig, START_WITHIN, UNBOUNDED,
        cores::{self, Placement},
        files,
        host::{self, Disk},
        layout::{DATA_FOLDER, LOGS_FOLDER, Layout},
        monitor::{audit_until_agreed, is_idle},
        sandbox,
    },
    workload::{Kind, WaitsFor, Workload},
};

/// Leaves the histories and observations in `out`. Must be called from the main thread, before any other exists.
pub fn run(
    workload: Workload,
    out: &Path,
    gavel: Option<PathBuf>,
    next_gavel: Option<PathBuf>,
    shares_cores: bool,
) -> Result<()> {
    sandbox::enter(&workload)?;
    prepare_directory(&workload, out)?;
    let (allowed, avoided) = (cores::allowed()?, Disk::under(out).map_or(Vec::new(), |disk| disk.interrupted_cores()));
    let placement = if shares_cores { Placement::default() } else { Placement::new(&workload, &allowed, &avoided) };
    cores::confine_to(&placement.without_servers(&allowed))?;
    let progress = Progress::new(&workload);
    let mut observations = Observations { cores: placement.0.clone(), ..Observations::default() };
    let mut rig = Rig::new(Layout::new(workload, out, gavel, next_gavel)?, placement)?;
    let outcome = exercise(&mut rig, &progress, &mut observations);
    // The checker can use them all.
    cores::confine_to(&allowed)?;
    // Even after an error, since they may explain it.
    observations.samples = rig.monitor.samples();
    observations.commits = rig.monitor.commits();
    observations.gateway_samples = rig.gateway_samples();
    observations.exits = rig.exits.clone();
    observations.write(&out.join(OBSERVATIONS_FILE))?;
    rig.layout.keep_history()?;
    outcome.with_context(|| format!("the run was cut short; the logs are in {}", out.join(LOGS_FOLDER).display()))
}

/// The nodes' data is large, and of use only for examining a failure.
pub fn remove_data(out: &Path) -> Result<()> {
    files::remove(&out.join(DATA_FOLDER))
}

fn prepare_directory(workload: &Workload, out: &Path) -> Result<()> {
    let is_earlier_run = out.join(WORKLOAD_FILE).exists();
    if is_earlier_run {
        set_aside_if_failed(out)?;
    }
    for name in [DATA_FOLDER, LOGS_FOLDER, HISTORY_FOLDER, OBSERVATIONS_FILE, "report.json", "report.html"] {
        let path = out.join(name);
        ensure!(
            is_earlier_run || !path.exists(),
            "{} is not from an earlier run; choose another --out",
            path.display()
        );
        files::remove(&path)?;
    }
    fs::create_dir_all(out.join(LOGS_FOLDER)).with_context(|| format!("cannot create {}", out.display()))?;
    Ok(fs::write(out.join(WORKLOAD_FILE), workload.as_run())?)
}

/// A failure may never come again, so the next run must not wipe out what explains it.
fn set_aside_if_failed(out: &Path) -> Result<()> {
    let report = fs::read(out.join("report.json")).unwrap_or_default();
    let passed = serde_json::from_slice::<Value>(&report).is_ok_and(|report| report["passed"] == true);
    if passed || !out.join(LOGS_FOLDER).exists() {
        return Ok(());
    }
    let aside = (1..).map(|number| out.join(format!("failed-{number}"))).find(|folder| !folder.exists());
    let aside = aside.expect("there is no last number");
    fs::create_dir(&aside)?;
    let kept = [LOGS_FOLDER, OBSERVATIONS_FILE, "report.json", "report.html"];
    for name in kept.into_iter().filter(|name| out.join(name).exists()) {
        fs::rename(out.join(name), aside.join(name))?;
    }
    Ok(())
}

fn exercise(rig: &mut Rig, progress: &Progress, observations: &mut Observations) -> Result<()> {
    bring_up(rig, progress)?;
    let workload = rig.layout.workload.clone();
    let mut controls = workload.controls.clone().map(|controls| ControlLoad::prepare(rig, controls)).transpose()?;
    let start = clock::now() + 50 * MILLISECOND;
    rig.clients.tell(|_| Command::Start(start))?;

    progress.stage("warming up");
    let measured_from = start + clock::from_seconds(workload.warmup_s);
    let end = start + clock::from_seconds(workload.load_s());
    controls.iter_mut().for_each(|controls| controls.start(start..end));
    let threads = rig.threads.measure([measured_from, end]);
    let host = host::watch(Disk::under(&rig.layout.out), rig.placement.0.clone(), [measured_from, end]);
    for server in [rig.layout.endpoints(), rig.layout.gateway_endpoints()].concat() {
        rig.monitor.measure_stages(server, [measured_from, end]);
    }
    let flood = workload.flood.as_ref().map(|flood| Flood::start(&rig.layout, flood, measured_from)).transpose()?;
    while clock::now() < measured_from {
        progress.advance(start);
        rig.tick()?;
    }
    inject::copy_old_disks(rig)?;

    progress.stage("under load");
    let mut timetable = Timetable::start(&workload, measured_from);
    let mut run_until = |rig: &mut Rig, moment| {
        while clock::now() < moment {
            progress.advance(start);
            timetable.act(rig, progress)?;
            let next_second = measured_from + observations.disk_mib_by_second.len() as Micros * SECOND;
            if workload.cluster.key_retention_s.is_some() && clock::now() >= next_second {
                let first = rig.group[0];
                observations.disk_mib_by_second.push(files::size_mib(&rig.layout.data(first)));
            }
            rig.tick()?;
        }
        anyhow::Ok(())
    };
    if let Some(release_s) = workload.release_s(WaitsFor::Workers) {
        run_until(rig, start + clock::from_seconds(release_s))?;
        rig.start_all(Kind::Worker)?;
    }
    run_until(rig, end)?;
    observations.faults = timetable.finish(rig, end)?;

    let deadline = end + clock::from_seconds(workload.drain_s);
    controls.map(|controls| controls.finish(rig, deadline)).transpose()?;
    drain(rig, progress, deadline)?;
    observations.flood = flood.map_or(Ok(Vec::new()), Flood::finish)?;
    observations.threads = threads.join().expect("measuring does not panic");
    observations.host = host.join().expect("measuring does not panic");
    observations.stages = rig.monitor.take_stages();
    for replica in rig.layout.nodes(Kind::Replica) {
        ensure!(rig.group.contains(&replica) || !rig.is_running(replica), "{replica} was replaced, and still runs");
    }
    progress.stage("comparing the replicas");
    let audits =
        audit_until_agreed(&rig.group.clone(), |pause| rig.wait(pause, |_| false).map(|_| rig.monitor.audit()));
    observations.audits = Some(audits?);
    observations.disk_mib =
        rig.layout.nodes(Kind::Replica).map(|node| files::size_mib(&rig.layout.data(node))).collect();
    progress.stage("counting the stock");
    rig.stop_all(Kind::Shard, START_WITHIN)?;
    rig.stop_all(Kind::Worker, 5 * SECOND)
}

fn every_replica(rig: &Rig, holds: impl Fn(&Status) -> bool) -> bool {
    let statuses = rig.monitor.statuses();
    rig.group.iter().all(|replica| statuses[replica.index as usize].as_ref().is_some_and(&holds))
}

fn await_start(rig: &mut Rig, mut is_up: impl FnMut(&mut Rig) -> bool) -> Result<()> {
    let in_time = rig.wait(START_WITHIN, |rig| !rig.exits.is_empty() || is_up(rig))?;
    if let Some(exit) = rig.exits.first() {
        bail!("{} ended with {}", exit.node, exit.last_words);
    }
    ensure!(in_time, "it took over {} s", START_WITHIN / SECOND);
    Ok(())
}

fn bring_up(rig: &mut Rig, progress: &Progress) -> Result<()> {
    progress.stage("starting the replicas");
    rig.start_all(Kind::Replica)?;
    let serving = |rig: &mut Rig| rig.leader().is_some() && every_replica(rig, |status| status.unavailable.is_none());
    await_start(rig, serving).context("the replicas did not form a cluster")?;

    progress.stage("starting the gateways");
    rig.start_all(Kind::Gateway)?;
    for gateway in rig.layout.gateway_endpoints() {
        await_start(rig, |rig| rig.monitor.serves(&gateway)).context("a gateway did not begin to serve")?;
    }

    progress.stage("starting the shards and workers");
    rig.start_all(Kind::Shard)?;
    let has_workers = rig.layout.workload.release_s(WaitsFor::Workers).is_none();
    if has_workers {
        rig.start_all(Kind::Worker)?;
    }
    let cluster = &rig.layout.workload.cluster;
    let expected = (cluster.shards.into(), if has_workers { cluster.workers.into() } else { 0 });
    let joined = |rig: &mut Rig| every_replica(rig, |status| (status.shards, status.workers) == expected);
    await_start(rig, joined).context("some shards or workers did not join")?;

    progress.stage("connecting the clients and preloading keys");
    rig.start_all(Kind::Client)?;
    rig.wait(UNBOUNDED, |rig| rig.clients.all_said(Notice::Ready)).map(drop)
}

fn drain(rig: &mut Rig, progress: &Progress, deadline: Micros) -> Result<()> {
    progress.stage("draining");
    rig.wait(UNBOUNDED, |rig| rig.clients.all_said(Notice::Answered))?;
    // The final reads wait for unfinished work themselves. This only keeps them from slowing it down.
    let earliest = clock::now() + SECOND;
    rig.wait(deadline - clock::now(), |rig| clock::now() > earliest && every_replica(rig, is_idle))?;

    progress.stage("reading every key back");
    rig.clients.tell(|_| Command::ReadBack)?;
    rig.wait(UNBOUNDED, |rig| rig.layout.nodes(Kind::Client).all(|node| !rig.is_running(node))).map(drop)
}
