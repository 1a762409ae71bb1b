//! Reads from a server's metrics how long requests waited at each stage inside it.

use std::{collections::BTreeMap, time::Duration};

use anyhow::{Result, anyhow};
use gavel_sdk::Options;
use http_body_util::BodyExt;
use tokio::time::{sleep, timeout};
use tonic::{body::Body, codegen::http::Request, service::interceptor::InterceptedService};
use tower::ServiceExt;

use crate::{
    clock::{self, Micros},
    history::{StageWaits, Stages},
};

const FAMILY: &str = "gavel_stage_seconds";
const ANSWER_WITHIN: Duration = Duration::from_secs(2);

/// Empty if the server has no such metric, or did not answer at both ends of the period.
pub async fn measure(endpoint: String, options: Options, [from, to]: [Micros; 2]) -> Stages {
    let read_at = async |moment| {
        sleep(clock::until(moment)).await;
        timeout(ANSWER_WITHIN, metrics(&endpoint, &options)).await.ok()?.ok().map(|page| parse(&page))
    };
    read_at(from).await.zip(read_at(to).await).map(|(before, after)| since(&before, after)).unwrap_or_default()
}

async fn metrics(endpoint: &str, options: &Options) -> Result<String> {
    let server = InterceptedService::new(options.channel(endpoint, ANSWER_WITHIN)?, options.credentials.clone());
    let response = server.oneshot(Request::get("/metrics").body(Body::empty())?).await.map_err(|why| anyhow!(why))?;
    Ok(String::from_utf8(response.into_body().collect().await?.to_bytes().into())?)
}

fn parse(page: &str) -> Stages {
    let mut stages = Stages::new();
    for (series, labels, value) in page.lines().filter_map(sample) {
        let Some(&stage) = labels.get("stage") else { continue };
        let waits = stages.entry(stage.into()).or_default();
        match (series, labels.get("le").and_then(|bound| bound.parse::<f64>().ok())) {
            ("_sum", _) => waits.sum_s = value,
            ("_count", _) => waits.count = value as u64,
            ("_bucket", Some(bound_s)) => _ = waits.within_us.insert((bound_s * 1e6).round() as u32, value as u64),
            _ => {}
        }
    }
    stages
}

/// Splits `FAMILY_bucket{stage="apply",le="0.001"} 7`. Its labels are plain words and numbers.
fn sample(line: &str) -> Option<(&str, BTreeMap<&str, &str>, f64)> {
    let (series, rest) = line.strip_prefix(FAMILY)?.split_once('{')?;
    let (labels, value) = rest.split_once("} ")?;
    let labels = labels.split(',').filter_map(|label| label.split_once('='));
    Some((series, labels.map(|(name, value)| (name, value.trim_matches('"'))).collect(), value.parse().ok()?))
}

/// A stage whose counts have gone down is left out: its server has restarted.
fn since(before: &Stages, after: Stages) -> Stages {
    let none = StageWaits::default();
    let subtract = |(stage, mut waits): (String, StageWaits)| {
        let earlier = before.get(&stage).unwrap_or(&none);
        waits.count = waits.count.checked_sub(earlier.count)?;
        waits.sum_s = Some(waits.sum_s - earlier.sum_s).filter(|&sum_s| sum_s >= 0.0)?;
        for (bound, count) in &mut waits.within_us {
            *count = count.checked_sub(earlier.within_us.get(bound).copied().unwrap_or(0))?;
        }
        Some((stage, waits))
    };
    after.into_iter().filter_map(subtract).collect()
}

#[cfg(test)]
mod tests {
    use super::*;

    fn page(quick: u64, all: u64, sum_s: f64) -> Stages {
        parse(&format!(
            "# TYPE {FAMILY} histogram\ngavel_other{{stage=\"other\"}} 1\n{FAMILY}_sum{{stage=\"apply\"}} {sum_s}\n\
             {FAMILY}_count{{stage=\"apply\"}} {all}\n{FAMILY}_bucket{{le=\"0.001\",stage=\"apply\"}} {quick}\n\
             {FAMILY}_bucket{{le=\"+Inf\",stage=\"apply\"}} {all}\n"
        ))
    }

    #[test]
    fn only_the_waits_between_two_readings_count() {
        let waits = StageWaits { count: 20, sum_s: 1.5, within_us: [(1000, 15), (u32::MAX, 20)].into() };
        assert_eq!(since(&page(5, 10, 0.5), page(20, 30, 2.0)), [("apply".into(), waits)].into());
        assert!(since(&page(20, 30, 2.0), page(5, 10, 0.5)).is_empty());
    }
}
