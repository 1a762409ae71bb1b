//! Carries the handlers' parcels to the leader, and keeps them until they are applied.
//!
//! A parcel is addressed to one epoch, whose leader takes it at most once. When the replica has applied the opening of a
//! later epoch, a parcel that it has not yet seen applied never will be, so it can be sent again without any doubt.

use std::{collections::VecDeque, mem, time::Duration};

use crate::{
    BootId, HashSet, Relay, SessionId,
    handler::{FULL_PARCEL_BYTES, FULL_PARCEL_STEPS},
    state::{Grant, Outgoing, Parcel, ParcelWriter},
    tuning::{HOLD, LONGEST_GATHERING},
};

/// While packets are short, and this many are on their way, parcels gather to share the next.
const PACKETS_IN_FLIGHT: usize = 4;
/// How long a parcel may go unapplied before the leader is asked whether it has it.
const REMIND_AFTER: Duration = Duration::from_millis(50);
/// How often the leader is told which workers have been heard from.
const REPORT_ALIVE_EVERY: Duration = Duration::from_millis(100);

#[derive(Default)]
pub(crate) struct Outbox {
    origin: BootId,
    /// Each with the workers that it detaches, if the outbox made it for that.
    parcels: VecDeque<(Parcel, Vec<Grant>)>,
    next_number: u64,
    /// How many of the parcels are believed to be with the current epoch's leader.
    sent: usize,
    /// Parcels below this number have been sent in the current epoch, and may yet commit.
    in_doubt_below: u64,
    /// The last parcel of each packet that has not been wholly applied.
    packets: VecDeque<u64>,
    sent_at: Duration,
    remind_at: Duration,
    pub(super) is_short_of_packets: bool,
    /// Workers that have gone, and are in no parcel yet.
    departed: Vec<Grant>,
    /// The workers heard from since the leader was last told.
    pub(super) alive: HashSet<SessionId>,
    /// Those that have been on a congested gateway since then.
    pub(super) congested: HashSet<SessionId>,
    report_alive_at: Duration,
}

impl Outbox {
    pub(crate) fn new(origin: BootId) -> Self {
        Self { origin, ..Self::default() }
    }

    /// Returns the parcel's number.
    pub(crate) fn push(&mut self, parcel: Parcel, departed: Vec<Grant>) -> u64 {
        let number = self.next_number;
        self.next_number += 1;
        self.parcels.push_back((Parcel { origin: self.origin, number, ..parcel }, departed));
        number
    }

    /// Logs that a worker has gone, even if the replica closes first.
    pub(crate) fn detach(&mut self, grant: Grant) {
        self.departed.push(grant);
    }

    /// The process has not run for this long, which its timers leave out. Leases have run on all the same.
    pub(super) fn note_pause(&mut self, pause: Duration) {
        self.report_alive_at = self.report_alive_at.saturating_sub(pause);
    }

    /// Must come before the next handler's parcel, whose jobs would otherwise be given to those workers.
    pub(crate) fn seal_departures(&mut self) {
        for departed in mem::take(&mut self.departed).chunks(FULL_PARCEL_STEPS) {
            let mut commands = ParcelWriter::default();
            departed.iter().for_each(|grant| commands.push(&Outgoing::DetachWorker(grant.session, grant.serial)));
            self.push(commands.seal(self.origin, 0), departed.into());
        }
    }

    /// When the parcels that have not been sent are due, if there are any.
    fn send_at(&self) -> Option<Duration> {
        let unsent = || self.parcels.range(self.sent..).map(|(parcel, _)| parcel);
        unsent().next()?;
        let may_wait = self.is_short_of_packets
            && self.packets.len() >= PACKETS_IN_FLIGHT
            && unsent().map(|parcel| parcel.commands.len()).sum::<usize>() < FULL_PARCEL_BYTES;
        Some(if may_wait { self.sent_at + LONGEST_GATHERING } else { Duration::ZERO })
    }

    pub(super) fn has_sent_lately(&self, now: Duration) -> bool {
        self.next_number > 0 && now < self.sent_at + HOLD
    }

    fn has_news_of_workers(&self) -> bool {
        !self.alive.is_empty() || !self.congested.is_empty()
    }

    /// When there is next something for the leader.
    pub(super) fn due_at(&self) -> Option<Duration> {
        let alive = self.has_news_of_workers().then_some(self.report_alive_at);
        [alive, self.send_at(), (self.sent > 0).then_some(self.remind_at)].into_iter().flatten().min()
    }

    /// What to send, in one packet, to the leader of the epoch that was last applied.
    pub(crate) fn take_relays(&mut self, now: Duration) -> Vec<Relay> {
        let mut relays = Vec::new();
        if now >= self.report_alive_at && self.has_news_of_workers() {
            self.report_alive_at = now + REPORT_ALIVE_EVERY;
            relays.push(Relay::Alive(self.alive.drain().collect()));
            relays.extend((!self.congested.is_empty()).then(|| Relay::Congested(self.congested.drain().collect())));
        }
        self.seal_departures();
        let Some(oldest) = self.parcels.front().map(|(parcel, _)| parcel.number) else { return relays };

        if self.send_at().is_some_and(|at| at <= now) {
            if self.sent == 0 {
                self.remind_at = now + REMIND_AFTER;
            }
            // The leader drops whatever overtakes an earlier message, so small parcels must not each have their own.
            let mut unsent = self.parcels.range(self.sent..).map(|(parcel, _)| parcel).peekable();
            while unsent.peek().is_some() {
                let mut parcels = Vec::new();
                let mut bytes = 0;
                while let Some(parcel) = unsent.next_if(|_| bytes < FULL_PARCEL_BYTES) {
                    bytes += parcel.commands.len();
                    parcels.push(parcel.clone());
                }
                relays.push(Relay::Parcels { oldest, parcels });
            }
            self.sent = self.parcels.len();
            self.sent_at = now;
            self.in_doubt_below = self.next_number;
            self.packets.push_back(self.next_number - 1);
        }
        if self.sent > 0 && now >= self.remind_at {
            self.remind_at = now + REMIND_AFTER;
            relays.push(Relay::Sent { oldest, next: oldest + self.sent as u64 });
        }
        relays
    }

    pub(super) fn resend_from(&mut self, number: u64) {
        self.sent = self.sent.min(self.parcels.partition_point(|(parcel, _)| parcel.number < number));
        self.packets.clear();
    }

    /// The parcels through `last` have been applied, and perhaps the opening of a new epoch.
    pub(crate) fn note_applied(&mut self, last: Option<u64>, has_epoch_opened: bool, now: Duration) {
        while self.parcels.pop_front_if(|(parcel, _)| Some(parcel.number) <= last).is_some() {
            self.sent = self.sent.saturating_sub(1);
            self.remind_at = now + REMIND_AFTER;
        }
        while self.packets.pop_front_if(|&mut number| Some(number) <= last).is_some() {}
        if has_epoch_opened {
            self.resend_from(0);
            self.in_doubt_below = 0;
        }
    }

    /// Drops all but the departures. Returns the number below which parcels may be applied all the same.
    pub(crate) fn abandon(&mut self) -> u64 {
        let fresh = Self { next_number: self.next_number, sent_at: self.sent_at, ..Self::new(self.origin) };
        let Self { parcels, departed, in_doubt_below, .. } = mem::replace(self, fresh);
        self.departed = parcels.into_iter().flat_map(|(_, departed)| departed).chain(departed).collect();
        in_doubt_below
    }
}
