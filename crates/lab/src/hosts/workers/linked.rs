//! Workers on a link of their own. Their sessions are the SDK's, and a job is only an entry in a timetable.

use std::{collections::BTreeMap, time::Duration};

use anyhow::Result;
use gavel_sdk::{participant::Event, proto::worker_report::ending::Outcome, worker::Desk};
use tokio::time::{MissedTickBehavior, interval};
use tokio_util::sync::CancellationToken;

use super::{FAILURE, start};
use crate::{
    clock::{self, MILLISECOND, Micros},
    hosts::{Host, link::ParticipantLink},
    script::queue_name,
    workload::Kind,
};

/// Jobs end, and heartbeats are sent, on ticks this far apart.
const TICK: Micros = MILLISECOND;

struct Workers<'a> {
    host: &'a Host,
    link: ParticipantLink<'a>,
    /// For each worker: its session, and when it next owes a heartbeat.
    desks: Vec<Desk>,
    heartbeats: Vec<Micros>,
    /// By the tick at which they end.
    running: BTreeMap<Micros, Vec<Running>>,
}

struct Running {
    place: usize,
    dispatch: u64,
    outcome: Outcome,
}

pub(super) async fn serve(host: &Host, stop: CancellationToken) -> Result<()> {
    let workload = &host.script.workload;
    let desk = |&number| {
        let queues = (0..workload.jobs.queues).map(queue_name).collect();
        Desk::new(&Kind::Worker.name(number), rand::random(), queues, workload.cluster.worker_slots)
    };
    let mut workers = Workers {
        host,
        link: ParticipantLink::open(host, Kind::Worker).await?,
        desks: host.hosted.iter().map(desk).collect(),
        heartbeats: vec![0; host.hosted.len()],
        running: BTreeMap::new(),
    };
    let mut ticks = interval(Duration::from_micros(TICK as u64));
    ticks.set_missed_tick_behavior(MissedTickBehavior::Skip);
    let mut events = Vec::new();
    while !stop.is_cancelled() {
        tokio::select! {
            exchanged = workers.link.exchange(&mut events) => exchanged?,
            _ = ticks.tick() => workers.report(clock::now()),
        }
        events.drain(..).try_for_each(|(place, event)| workers.take(place, event))?;
    }
    Ok(())
}

impl Workers<'_> {
    fn take(&mut self, place: usize, event: Event) -> Result<()> {
        let orders = self.desks[place].take_event(event)?;
        if !orders.stop.is_empty() {
            let goes_on = |job: &Running| job.place != place || !orders.stop.contains(&job.dispatch);
            self.running.values_mut().for_each(|jobs| jobs.retain(goes_on));
        }
        for job in orders.start {
            let worker = self.host.hosted[place];
            let (takes, result) = start(self.host, worker, &job.job_key, job.attempt, job.token, orders.epoch);
            let outcome = result.map_or_else(|| Outcome::Error(FAILURE.into()), Outcome::Result);
            let tick = (clock::now() + takes.as_micros() as Micros) / TICK + 1;
            self.running.entry(tick).or_default().push(Running { place, dispatch: job.number, outcome });
        }
        self.link.send(place, orders.send);
        Ok(())
    }

    fn report(&mut self, now: Micros) {
        let mut ended = Vec::from_iter(self.running.extract_if(..=now / TICK, |_, _| true).flat_map(|(_, jobs)| jobs));
        ended.sort_by_key(|job| job.place);
        let mut ended = ended.into_iter().peekable();
        for (place, (desk, heartbeat_at)) in self.desks.iter_mut().zip(&mut self.heartbeats).enumerate() {
            let has_endings = ended.peek().is_some_and(|job| job.place == place);
            if has_endings || (now >= *heartbeat_at && desk.is_open()) {
                let own = std::iter::from_fn(|| ended.next_if(|job| job.place == place));
                self.link.send(place, desk.report(own.map(|job| (job.dispatch, job.outcome))));
                *heartbeat_at = now + desk.heartbeat_every().as_micros() as Micros;
            }
        }
    }
}
