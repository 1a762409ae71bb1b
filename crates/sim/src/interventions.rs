//! An operator who puts and deletes schedules, sets every clock ahead, aborts transactions, and removes a shard.
//!
//! No worker serves the schedules' queue. The operator cancels their jobs instead, which also records who did so.

use std::time::Duration;

use gavel_core::{
    JobSpec, MissedTicks, Name, Retries, ScheduleSpec, Sequence, StreamId,
    state::{BulkId, Order, ScheduleChange},
};

use crate::{bulk, clock::ms, env::Event, fault::Fault, work::TICK_QUEUE, world::World};

const INTERVENE_EVERY: Duration = ms(100);
const SCHEDULES: usize = 3;
/// Cancelling a shelved job takes two trips through the log, and the second is made only if the caller is still there.
const CANCEL_WITHIN: Duration = ms(1000);

#[derive(Default)]
pub(crate) struct Interventions {
    /// Faults have ended, and so the operator starts nothing new.
    pub(crate) is_calm: bool,
    is_tidying_up: bool,
    /// It is given some time after its listing was made, as a person's would be.
    pub(crate) removal: Option<Order>,
    /// When to hang up on each cancellation, with its machine.
    cancelling: Vec<(Duration, usize, StreamId)>,
    /// Each with its time.
    pub(crate) bulk_steps: Vec<(Duration, bulk::Step)>,
}

impl World {
    pub(crate) fn start_interventions(&mut self) {
        if self.env.profile.has_interventions {
            self.env.schedule(self.env.now, Event::Intervene);
        }
    }

    /// Checks that every schedule ticks now that the clocks are right, and then has them all deleted.
    pub(crate) fn end_interventions(&mut self, within: Duration) {
        let are_ticking = self.run_until(within, |world| world.env.referee.silent_schedule().is_none());
        assert!(are_ticking, "no schedule must fall silent, and {:?} has", self.env.referee.silent_schedule());
        self.interventions.is_tidying_up = true;
    }

    pub(crate) fn intervene(&mut self) {
        self.env.schedule(self.env.now + INTERVENE_EVERY, Event::Intervene);
        self.hang_up_on_cancellations();
        let serving = Vec::from_iter((0..self.machines.len()).filter(|&machine| self.is_serving(machine)));
        let Some(machine) = self.env.random.choice(serving) else { return };

        if self.env.profile.cancels_in_bulk {
            self.cancel_in_bulk(machine);
        } else {
            self.env.referee.open_tick_jobs().into_iter().for_each(|key| self.cancel_tick_job(machine, key, None));
        }
        let first = self.env.referee.log.model.schedules_from(Name::default()).next().map(|it| it.name.clone());
        if let Some(name) = first.filter(|_| self.interventions.is_tidying_up) {
            self.change_schedule(machine, name, None);
        }
        if self.interventions.is_calm {
            return;
        }

        if self.env.chance(if self.env.referee.log.model.schedule_count() < 2 { 0.8 } else { 0.08 }) {
            let name = format!("schedule-{}", self.env.random.usize(..SCHEDULES)).into();
            let spec = if self.env.chance(0.7) { Some(self.draw_schedule()) } else { None };
            self.change_schedule(machine, name, spec);
        }
        if self.env.chance(0.01) {
            self.set_clocks_ahead();
        }
        let open = self.env.referee.open_transactions();
        if let Some(transaction) = self.env.random.choice(open).filter(|_| self.env.chance(0.3)) {
            self.give_order(machine, Order::Abort(transaction, Some("operator".into())));
        }
        if self.env.profile.removes_shard {
            self.work_towards_removal(machine);
        }
    }

    pub(crate) fn cancel_tick_job(&mut self, machine: usize, key: String, bulk: Option<BulkId>) {
        let body = gavel_proto::request::Body::CancelJob(gavel_proto::CancelJobRequest { key });
        let mut request = gavel_server::wire::request(Some(body), "").expect("a tick's key is valid");
        if let gavel_core::handler::Request::Call(call) = &mut request {
            call.set_actor(Some("operator".into()));
            bulk.into_iter().for_each(|id| call.count_in(id));
        }
        if let Some(process) = &mut self.machines[machine].process {
            let stream = process.ask(request, &mut self.env);
            self.interventions.cancelling.push((self.env.now + CANCEL_WITHIN, machine, stream));
        }
    }

    fn hang_up_on_cancellations(&mut self) {
        let now = self.env.now;
        for (_, machine, stream) in self.interventions.cancelling.extract_if(.., |(until, ..)| *until <= now) {
            if let Some(process) = &mut self.machines[machine].process {
                process.hang_up(stream, &mut self.env);
            }
        }
    }

    fn change_schedule(&mut self, machine: usize, name: Name, spec: Option<ScheduleSpec>) {
        self.give_order(machine, Order::Schedule(Box::new(ScheduleChange { name, spec, by: None, request_id: None })));
    }

    fn draw_schedule(&mut self) -> ScheduleSpec {
        let random = &mut self.env.random;
        let job = JobSpec {
            queue: TICK_QUEUE.into(),
            payload: Default::default(),
            priority: 0,
            delay: Duration::ZERO,
            timeout: None,
            retries: Retries::AtMostOnce,
            retry_of: None,
            run_at: None,
            concurrency: None,
            options: Default::default(),
        };
        ScheduleSpec {
            cron: format!("*/{} * * * * *", random.u8(1..=2)).into(),
            timezone: ["UTC", "Asia/Kathmandu"][random.usize(..2)].into(),
            job,
            missed: [MissedTicks::Latest, MissedTicks::Skip, MissedTicks::All][random.usize(..3)],
            missed_after: [ms(1000), ms(6000)][random.usize(..2)],
        }
    }

    fn set_clocks_ahead(&mut self) {
        let ahead = [3000, 30_000, 365 * 86_400_000][self.env.random.usize(..3)];
        let right_at = self.env.now + self.env.up_to(ms(2500));
        for machine in 0..self.machines.len() {
            self.inject(Fault::SetClockError(machine, ahead));
            self.env.schedule(right_at, Event::Fault(Fault::SetClockError(machine, 0)));
        }
    }

    /// The last shard is removed, often while it has commits to apply, and whether or not it is running.
    fn work_towards_removal(&mut self, machine: usize) {
        let party = self.env.profile.shards - 1;
        let shard = format!("shard-{party}");
        if let Some(order) = self.interventions.removal.take() {
            return self.give_order(machine, order);
        }
        let model = &self.env.referee.log.model;
        let Some(mark) = model.removal_mark(&shard).ok().filter(|_| model.shard_removal(&shard).is_none()) else {
            return;
        };
        let listed = Vec::from_iter(model.unapplied_parts(&shard, Sequence(0)).filter_map(|(_, part)| part));
        if self.env.now < ms(2000) || !self.env.chance(if listed.is_empty() { 0.02 } else { 0.5 }) {
            return;
        }
        if self.env.chance(0.8) {
            self.inject(Fault::CrashParty(party, ms(1000)));
        }
        let actor = self.env.referee.note_listing(&shard, listed);
        self.interventions.removal = Some(Order::RemoveShard(shard.into(), mark, Some(actor)));
    }
}
