//! What is done to a workload as it is read: `--set`, `--scale`, and spelling out rolling faults and repeated phases.

use anyhow::{Context, Result, ensure};
use toml::Value;

use super::{Fault, Phase, Workload};

const MOST_REPEATS: f64 = 100_000.0;

pub(super) fn with_settings(workload: &Workload, settings: &[String]) -> Result<Workload> {
    let mut document = Value::try_from(workload)?;
    for setting in settings {
        set(&mut document, setting).with_context(|| format!("--set {setting}"))?;
    }
    Ok(document.try_into()?)
}

fn set(document: &mut Value, setting: &str) -> Result<()> {
    let (path, text) = setting.split_once('=').context("write it as key=value, such as cluster.shards=4")?;
    let mut place = &mut *document;
    for step in path.trim().split('.') {
        place = match place {
            Value::Table(table) => table.entry(step).or_insert_with(|| Value::Table(toml::Table::new())),
            Value::Array(items) => {
                let item = step.parse().ok().and_then(|index: usize| items.get_mut(index));
                item.with_context(|| format!("there is no item {step}; items count from 0"))?
            }
            _ => anyhow::bail!("there is nothing called {step}"),
        };
    }
    // A bare word is a string, to spare the user a second layer of quotes.
    *place = text.trim().parse().unwrap_or_else(|_| Value::String(text.trim().into()));
    document.clone().try_into::<Workload>()?;
    Ok(())
}

pub(super) fn scale(workload: &mut Workload, factor: f64) -> Result<()> {
    ensure!(factor.is_finite() && factor > 0.0, "--scale must be above 0");
    if factor == 1.0 {
        return Ok(());
    }
    let scaled = |count: u32, least: u32| ((f64::from(count) * factor).round() as u32).max(least.min(count));
    let Workload { cluster, transactions, jobs, .. } = workload;
    transactions.rate *= factor;
    jobs.rate *= factor;
    cluster.clients = scaled(cluster.clients, cluster.load_processes.unwrap_or(1));
    cluster.shards = scaled(cluster.shards, transactions.shards_each.largest());
    cluster.workers = scaled(cluster.workers, 1);
    transactions.slow_shards = scaled(transactions.slow_shards, 1);
    if let Some(controls) = &mut workload.controls {
        controls.rates_mut().into_iter().for_each(|(_, rate)| *rate *= factor);
        controls.max_per_s *= factor;
        for count in [&mut controls.schedules, &mut controls.concurrency_keys, &mut controls.max_running] {
            *count = scaled(*count, 1);
        }
    }
    workload.flood.iter_mut().for_each(|flood| flood.rate *= factor);
    for fault in &mut workload.fault {
        fault.burst = scaled(fault.burst, 1);
    }
    workload.expect.retain(|expectation| factor >= 1.0 || !expectation.only_at_full_size);
    for expectation in workload.expect.iter_mut().filter(|expectation| expectation.scales) {
        expectation.at_least = expectation.at_least.map(|bound| bound * factor);
        expectation.at_most = expectation.at_most.map(|bound| bound * factor);
    }
    Ok(())
}

/// Replaces each fault that has `one_every_s` by one for each node. It must follow scaling, which decides the gateways.
pub(super) fn unroll(workload: &mut Workload) -> Result<()> {
    for fault in std::mem::take(&mut workload.fault) {
        let Some(every_s) = fault.one_every_s else {
            workload.fault.push(fault);
            continue;
        };
        let fits = matches!(fault.target.as_str(), "replica" | "gateway") && fault.count == 1 && every_s > 0.0;
        ensure!(fits, "one_every_s must be above 0, and needs target = \"replica\" or \"gateway\", and no count");
        for node in workload.servers().filter(|node| node.kind.to_string() == fault.target) {
            let at_s = fault.at_s + f64::from(node.index) * every_s;
            workload.fault.push(Fault { at_s, target: node.to_string(), one_every_s: None, ..fault.clone() });
        }
    }
    Ok(())
}

/// Replaces each phase that has `every_s` by one for each time that it begins.
pub(super) fn unroll_phases(workload: &mut Workload) -> Result<()> {
    for phase in std::mem::take(&mut workload.phase) {
        let Some(every_s) = phase.every_s else {
            workload.phase.push(phase);
            continue;
        };
        let repeats = ((workload.duration_s - phase.at_s) / every_s).ceil();
        let fits = every_s.is_finite() && every_s > 0.0 && repeats <= MOST_REPEATS;
        ensure!(fits, "phase.every_s must be above 0, and repeat the phase at most {MOST_REPEATS} times");
        for repeat in 0..repeats as u32 {
            workload.phase.push(Phase { at_s: phase.at_s + f64::from(repeat) * every_s, every_s: None, ..phase });
        }
    }
    Ok(())
}
