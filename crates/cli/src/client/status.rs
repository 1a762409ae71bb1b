//! `gavel cluster status`: how each replica and gateway is, and why writes are refused if they are.

use std::collections::BTreeSet;

use gavel_sdk::{
    Code, Problem,
    proto::{ClusterView, Condition, GatewayView, ReplicaView, Status},
};
use serde::Serialize;

use super::{
    Common,
    survey::{Sighting, survey_patiently, trouble},
};
use crate::{
    exit::Exit,
    output::{or_dash, span, table},
};

#[derive(Serialize)]
struct Overview<'a> {
    takes_writes: bool,
    /// The cluster is a copy, made with `gavel cluster restore --drill`.
    drill: bool,
    /// Those that answered, in their own words.
    replicas: Vec<Replica<'a>>,
    /// Members of the cluster that did not answer, and were asked or are out of touch with the rest.
    missing: Vec<&'a str>,
    /// The whole cluster, as the best placed of them sees it.
    view: &'a ClusterView,
}

#[derive(Serialize)]
struct Replica<'a> {
    endpoint: &'a str,
    #[serde(flatten)]
    status: &'a Status,
}

pub async fn run(common: &Common) -> anyhow::Result<Exit> {
    let sightings = survey_patiently(&common.endpoints, common.timeout()).await?;
    let replicas: Vec<_> = (sightings.iter())
        .filter_map(|seen| Some(Replica { endpoint: &seen.address, status: seen.of_replica()? }))
        .collect();
    let best = (sightings.iter())
        .filter_map(|seen| Some(Replica { endpoint: &seen.address, status: seen.status.as_ref()? }))
        // A gateway that reaches no replica names none.
        .filter(|answer| !answer.status.name.is_empty())
        .max_by_key(|answer| (answer.status.unavailable.is_none(), answer.status.applied_index));
    let best = best.ok_or_else(|| trouble(&sightings))?;
    let view = &match common.endpoints.admin(best.endpoint, common.timeout())?.cluster().await {
        Err(problem) if problem.code() == Code::Forbidden => bare_view(
            best.status,
            "A token that may view the whole cluster would show more: a viewer's that is not limited to some queues.",
        ),
        Err(problem) if problem.code() == Code::Recovering => {
            bare_view(best.status, &format!("No more is shown, since {}.", problem.detail))
        }
        answer => answer?,
    };
    let is_silent = |seen: &ReplicaView| seen.condition() == Condition::Silent;
    let was_asked = |address: &String| sightings.iter().any(|seen| seen.address == *address);
    let is_missing = |name: &str| {
        !replicas.iter().any(|replica| replica.status.name == name)
            && (view.replicas.iter().any(|seen| seen.name == name && is_silent(seen))
                || best.status.members.iter().any(|member| member.name == name && was_asked(&member.address)))
    };
    let missing = best.status.replicas.iter().map(String::as_str).filter(|name| is_missing(name)).collect();
    let takes_writes = view.takes_writes || sightings.iter().any(Sighting::takes_writes);
    common.format.print(&Overview { takes_writes, drill: best.status.is_drill, replicas, missing, view }, describe);
    Ok(if takes_writes { Exit::Success } else { Exit::Unavailable })
}

/// For a token that may read each replica's own status, and no more.
fn bare_view(status: &Status, why: &str) -> ClusterView {
    let &Status { open_transactions, open_jobs, shards, workers, .. } = status;
    let refusal = status.refuses_new_work.as_ref().map(|why| format!("No new work is taken: {}. ", why.detail));
    ClusterView {
        cluster: status.cluster.clone(),
        cluster_version: status.cluster_version,
        summary: refusal.unwrap_or_default() + why,
        replicas: status.replicas.iter().map(|name| ReplicaView { name: name.clone(), ..Default::default() }).collect(),
        gateways: status.gateways.clone(),
        open_transactions,
        open_jobs,
        shards,
        workers,
        ..Default::default()
    }
}

fn describe(Overview { takes_writes, drill, replicas, missing, view }: &Overview) -> String {
    let ClusterView { cluster, summary, shards, workers, open_transactions, open_jobs, .. } = view;
    let oldest = view.oldest_open_ms.map(|millis| format!(" (oldest {})", span(millis))).unwrap_or_default();
    let has_zones =
        view.replicas.iter().any(|it| it.zone.is_some()) || view.gateways.iter().any(|it| it.zone.is_some());
    let with_zone =
        |row: &str, zone: Option<&str>| if has_zones { format!("{row}\t{}", or_dash(zone)) } else { row.into() };
    let drill = if *drill { " (a DRILL, not the live cluster)" } else { "" };
    let mut rows = vec![
        format!("cluster {cluster}: {}{drill}", if *takes_writes { "taking writes" } else { "NOT taking writes" }),
        summary.clone(),
        format!(
            "shards {shards}, workers {workers}, open transactions {open_transactions}{oldest}, open jobs {open_jobs}"
        ),
        versions(view),
        String::new(),
        String::new(),
        with_zone("REPLICA\tENDPOINT\tROLE\tEPOCH\tAPPLIED\tLAG\tSTREAMS", Some("ZONE")),
    ];
    let mut remarks = Vec::new();
    for seen in &view.replicas {
        let (row, remark) = match replicas.iter().find(|replica| replica.status.name == seen.name) {
            Some(replica) if seen.condition() == Condition::Silent => {
                let (row, refusal) = in_its_own_words(replica);
                let refusal = refusal.map(|why| format!("; {why}")).unwrap_or_default();
                (row, Some(format!("running, but out of touch with {}{refusal}", view.seen_by)))
            }
            // Just after an election, an old bulletin would show two leaders.
            Some(replica) if seen.condition() == Condition::Unspecified || replica.status.epoch > seen.epoch => {
                in_its_own_words(replica)
            }
            None if seen.condition() == Condition::Unspecified && !missing.contains(&seen.name.as_str()) => {
                ("-\tnot asked\t-\t-\t-\t-".into(), None)
            }
            answered => as_seen(seen, answered.map(|replica| replica.endpoint)),
        };
        rows.push(with_zone(&format!("{}\t{row}", seen.name), seen.zone.as_deref()));
        remarks.extend(remark.map(|remark| format!("{}: {remark}", seen.name)));
    }
    remarks.extend(view.warnings.iter().cloned());
    let mut sections = vec![table(rows)];
    if !view.gateways.is_empty() {
        let headings = with_zone("GATEWAY\tADDRESS\tSTATE\tHOME\tSTREAMS\tDELAY", Some("ZONE"));
        let rows = view.gateways.iter().map(|gateway| with_zone(&gateway_row(gateway), gateway.zone.as_deref()));
        sections.push(table([headings].into_iter().chain(rows)));
    }
    if !view.standbys.is_empty() {
        let rows = view.standbys.iter().map(|standby| {
            format!("{}\t{}\t{} ago", standby.name, or_dash(standby.age_ms.map(span)), span(standby.silent_for_ms))
        });
        sections.push(table(["STANDBY\tAGE OF COPY\tLAST HEARD".into()].into_iter().chain(rows)));
    }
    sections.push(remarks.join("\n"));
    sections.join("\n\n").trim_end().into()
}

/// If there are several releases, a warning says who runs each.
fn versions(view: &ClusterView) -> String {
    let replicas = view.replicas.iter().filter(|it| !matches!(it.condition(), Condition::Silent | Condition::Removed));
    let gateways = view.gateways.iter().filter(|it| !it.silent).map(|it| it.version.as_str());
    let releases = BTreeSet::from_iter(replicas.filter_map(|it| it.version.as_deref()).chain(gateways));
    let each = releases.iter().map(|release| format!(", gavel {release}"));
    each.fold(format!("cluster version {}", view.cluster_version), |line, release| line + &release)
}

fn gateway_row(gateway: &GatewayView) -> String {
    let GatewayView { name, address, home, streams, delay_ms, .. } = gateway;
    let state = match gateway {
        GatewayView { silent: true, .. } => return format!("{name}\t{address}\tsilent\t-\t-\t-"),
        GatewayView { draining: true, .. } => "draining",
        GatewayView { home: None, .. } => "waiting",
        GatewayView { home: Some(_), .. } => "serving",
    };
    format!("{name}\t{address}\t{state}\t{}\t{streams}\t{delay_ms:.1} ms", or_dash(home.as_ref()))
}

fn as_seen(seen: &ReplicaView, endpoint: Option<&str>) -> (String, Option<String>) {
    let ReplicaView { epoch, applied_index, streams, .. } = seen;
    let endpoint = endpoint.or(seen.address.as_deref()).unwrap_or("-");
    let lag = or_dash(seen.lag_ms.map(span));
    match seen.condition() {
        Condition::Silent => {
            let joining = if seen.votes { "" } else { "; it has been added, and will join once it is started" };
            let remark = format!("out of touch for {}{joining}", span(seen.condition_for_ms));
            (format!("{endpoint}\tno answer\t-\t-\t-\t-"), Some(remark))
        }
        Condition::Unspecified => (format!("{endpoint}\tno answer\t-\t-\t-\t-"), None),
        Condition::Removed => (format!("{endpoint}\tremoved\t-\t-\t-\t-"), None),
        condition => (
            format!("{endpoint}\t{}\t{epoch}\t{applied_index}\t{lag}\t{streams}", condition.name()),
            seen.unavailable.as_ref().map(Problem::to_string),
        ),
    }
}

fn in_its_own_words(Replica { endpoint, status }: &Replica) -> (String, Option<String>) {
    let Status { epoch, applied_index, streams, .. } = status;
    let row = format!("{endpoint}\t{}\t{epoch}\t{applied_index}\t-\t{streams}", status.role().name());
    (row, status.unavailable.as_ref().map(Problem::to_string))
}
