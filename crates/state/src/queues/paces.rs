//! How many slots a queue needs in order to reach its rate. By Little's law, that is the rate times its jobs' duration.

use std::{collections::BTreeMap, time::Duration};

use gavel_types::Name;
use serde::{Deserialize, Serialize};

use super::{QueueId, Queues};
use crate::collections::Lanes;

/// Needs are counted in these, so that queues which seldom start a job can share one slot.
pub(crate) const PARTS_OF_A_SLOT: usize = 1024;
/// Jobs do not all take the mean time, so a queue is given a quarter more.
const PARTS_WITH_MARGIN: usize = PARTS_OF_A_SLOT * 5 / 4;
/// Slots are kept only for the next start, and those within this time. Durations are averaged over it too.
const HORIZON: Duration = Duration::from_secs(10);

/// For each queue with a rate that has made an offer or ended an attempt, from cluster version 6 on.
pub(crate) type Paces = BTreeMap<Name, Pace>;

#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub(crate) struct Pace {
    endings: u32,
    mean: Duration,
    /// The slot of its latest offer: see `limits`.
    pub(super) last_offer: Option<Duration>,
    /// Its offers have been put off for all the time that early claims must wait until this.
    pub(super) put_off_through: Duration,
}

impl Pace {
    /// The first guess is long, and halves with each ending, since a slot that goes to a slow job is gone for long.
    fn duration(self) -> Duration {
        self.mean + HORIZON / 2u32.saturating_pow(self.endings)
    }
}

impl Queues {
    #[inline]
    pub(crate) fn note_duration(&mut self, id: QueueId, took: Duration) {
        let Some(interval) = self.interval(id) else { return };
        let pace = self.paces.entry(self.name(id).clone()).or_default();
        pace.endings = pace.endings.saturating_add(1);
        let averaged = (HORIZON.as_nanos() / interval.as_nanos()).clamp(1, pace.endings.into()) as u32;
        pace.mean = pace.mean - pace.mean / averaged + took / averaged;
    }

    /// The [parts of slots](PARTS_OF_A_SLOT) that it has a use for, and cannot fill now because of its rate or a page.
    pub(crate) fn wanted_slots(&self, lanes: &Lanes, id: QueueId) -> usize {
        let least = usize::from(self.is_about_to_start(lanes, id));
        let Some(interval) = self.interval(id).filter(|_| self.is_held_back(id)) else { return least };
        let over = |time: Duration, parts: usize| {
            usize::try_from(time.as_nanos() * parts as u128 / interval.as_nanos()).unwrap_or(usize::MAX)
        };
        let pace = self.paces.get(self.name(id)).copied().unwrap_or_default();
        let lacking = over(pace.duration(), PARTS_WITH_MARGIN).saturating_sub(self.running(id) * PARTS_OF_A_SLOT);
        let startable = self.room_to_run(id).min(self.readiness[id.index()].jobs as usize) * PARTS_OF_A_SLOT;
        lacking.min(startable).min(over(HORIZON.max(interval), PARTS_OF_A_SLOT)).max(least)
    }
}
