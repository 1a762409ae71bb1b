//! Asks each replica how it is.

use std::time::Duration;

use gavel_sdk::{
    Code, Problem,
    proto::{Role, Status},
};
use tokio::{
    task::JoinSet,
    time::{Instant, sleep},
};

use crate::endpoints::Endpoints;

const ANSWER_WITHIN: Duration = Duration::from_millis(750);
const SLOW_ANSWER_WITHIN: Duration = Duration::from_secs(5);
const ASK_AGAIN_AFTER: Duration = Duration::from_millis(100);

#[derive(Clone)]
pub struct Sighting {
    pub address: String,
    /// Absent if nothing answered, it refused the token, or it is a drill that was not meant.
    pub status: Option<Status>,
    denial: Option<Problem>,
}

impl Sighting {
    pub fn takes_writes(&self) -> bool {
        self.serves() && self.status.as_ref().is_some_and(|status| status.refuses_new_work.is_none())
    }

    fn serves(&self) -> bool {
        self.status.as_ref().is_some_and(|status| status.unavailable.is_none())
    }

    /// The status, if a replica gave it itself, and not through a gateway.
    pub fn of_replica(&self) -> Option<&Status> {
        self.status.as_ref().filter(|status| status.gateway.is_empty())
    }

    pub fn lineage(&self) -> Option<u64> {
        self.status.as_ref().map(|status| status.lineage)
    }

    fn is_drill(&self) -> bool {
        self.status.as_ref().is_some_and(|status| status.is_drill)
    }

    fn leads(&self) -> bool {
        self.serves() && self.of_replica().is_some_and(|status| status.role() == Role::Leader)
    }
}

/// Asks all at once, until `enough` is said of an answer. The answers are in the order of the endpoints.
pub async fn survey(endpoints: &Endpoints, enough: fn(&Sighting) -> bool) -> Result<Vec<Sighting>, Problem> {
    survey_within(ANSWER_WITHIN, endpoints, enough).await
}

/// Asks again, and waits longer, if none was quick enough. In an overload that says nothing of whether they are alive.
pub async fn survey_patiently(endpoints: &Endpoints, timeout: Duration) -> Result<Vec<Sighting>, Problem> {
    let (started, sightings) = (Instant::now(), survey(endpoints, |_| false).await?);
    if started.elapsed() < ANSWER_WITHIN || sightings.iter().any(|seen| seen.status.is_some()) {
        return Ok(sightings);
    }
    survey_within(SLOW_ANSWER_WITHIN.min(timeout.saturating_sub(started.elapsed())), endpoints, |_| false).await
}

async fn survey_within(
    timeout: Duration,
    endpoints: &Endpoints,
    enough: fn(&Sighting) -> bool,
) -> Result<Vec<Sighting>, Problem> {
    let mut asking = JoinSet::new();
    for address in endpoints.addresses.iter().cloned() {
        let admin = endpoints.admin(&address, timeout)?;
        asking.spawn(async move {
            let answer = admin.status().await;
            let denial = answer.as_ref().err().filter(|problem| problem.code() == Code::Unauthenticated).cloned();
            Sighting { address, status: answer.ok(), denial }
        });
    }
    let mut sightings = Vec::<Sighting>::new();
    while !sightings.last().is_some_and(|seen| enough(seen) && !seen.is_drill())
        && let Some(sighting) = asking.join_next().await
    {
        let sighting = sighting.expect("a panic ends the process");
        if let (Some(wanted), Some(Status { cluster, .. })) = (&endpoints.cluster, &sighting.status)
            && cluster != wanted
        {
            let detail = format!("{} is in cluster {cluster:?}, not {wanted:?}; check the endpoints", sighting.address);
            return Err(Problem::new(Code::Invalid, detail));
        }
        sightings.push(sighting);
    }
    // One endpoint may be that of a machine which has left the live cluster.
    if !sightings.iter().all(Sighting::is_drill) {
        for seen in sightings.iter_mut().filter(|seen| seen.is_drill()) {
            let detail = format!(
                "only a drill answers, at {}; if you mean it, give no endpoint that does not answer for it",
                seen.address
            );
            (seen.status, seen.denial) = (None, Some(Problem::new(Code::NoQuorum, detail)));
        }
    }
    sightings.sort_by_key(|sighting| endpoints.addresses.iter().position(|address| *address == sighting.address));
    Ok(sightings)
}

/// The leader, as it knows the most, or else any replica that is in touch with it, or else a gateway.
pub async fn best_replica(endpoints: &Endpoints, retry_for: Duration) -> Result<Sighting, Problem> {
    let started = Instant::now();
    loop {
        let asked = Instant::now();
        let sightings = survey_within(ANSWER_WITHIN.max(retry_for / 2), endpoints, Sighting::leads).await?;
        if let Some(best) =
            sightings.iter().filter(|seen| seen.serves()).max_by_key(|seen| (seen.leads(), seen.of_replica().is_some()))
        {
            return Ok(best.clone());
        }
        let trouble = trouble(&sightings);
        if !trouble.code().is_retryable() || !has_time_for_another(started, asked, retry_for) {
            return Err(trouble);
        }
        sleep(ASK_AGAIN_AFTER).await;
    }
}

/// Asks again while an endpoint is silent, since that may be the one.
pub async fn replica_named(
    name: &str,
    endpoints: &Endpoints,
    retry_for: Duration,
) -> Result<Option<Sighting>, Problem> {
    let started = Instant::now();
    let is_named = |seen: &Sighting| seen.of_replica().is_some_and(|status| status.name == name);
    loop {
        let asked = Instant::now();
        let sightings = survey(endpoints, |_| false).await?;
        let have_all_answered = sightings.iter().all(|seen| seen.status.is_some() || seen.denial.is_some());
        if let Some(named) = sightings.iter().find(|seen| is_named(seen)) {
            return Ok(Some(named.clone()));
        }
        if have_all_answered || !has_time_for_another(started, asked, retry_for) {
            // A replica that refuses the token does not give its name, so it may be the one.
            let mut denials = sightings.into_iter().filter_map(|seen| seen.denial);
            return denials.find(|denial| denial.code() == Code::Unauthenticated).map_or(Ok(None), Err);
        }
        sleep(ASK_AGAIN_AFTER).await;
    }
}

fn has_time_for_another(started: Instant, last_asked: Instant, retry_for: Duration) -> bool {
    started.elapsed() + ASK_AGAIN_AFTER + last_asked.elapsed() < retry_for
}

/// Why none of these serves.
pub fn trouble(sightings: &[Sighting]) -> Problem {
    let unavailable = sightings.iter().find_map(|seen| seen.status.as_ref()?.unavailable.clone());
    unavailable.or_else(|| sightings.iter().find_map(|seen| seen.denial.clone())).unwrap_or_else(|| {
        let addresses = sightings.iter().map(|seen| seen.address.as_str()).collect::<Vec<_>>().join(", ");
        let detail = format!(
            "no replica answers at {addresses}; check --endpoints and --ca-file, or start some with `gavel dev`"
        );
        Problem::new(Code::NoQuorum, detail)
    })
}
