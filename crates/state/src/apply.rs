//! Applies one batch: its directives, its commands in order, and then the work that is due.

use bytes::Bytes;
use gavel_types::{ArchiveFormat, BootId, LogTime, Names};

use super::{
    BatchView, Command, Directive, Dismissal, Ending, State, Take, Verdict,
    budget::Budget,
    encoding::{CommandView, List, READABLE, ShardReportView, WorkerReportView},
    jobs::Event,
    lookahead::Lookahead,
    transactions::Candidate,
};

impl State {
    pub(super) fn apply_batch(&mut self, entry: &Bytes, listener: BootId) {
        let batch = BatchView::decode(entry).expect(READABLE);
        let before = self.head.time;
        self.head.time = before.max(batch.time);
        self.head.wall = batch.wall;
        self.head.clock_steps.note(
            before,
            self.head.time,
            batch.wall,
            self.head.counters.operations,
            self.head.versions.current,
        );
        self.head.annals.note_batch(self.epoch(), batch.wall);
        let jobs_before = self.jobs.rows().len();
        for directive in batch.directives {
            self.obey(directive, before);
        }
        self.head.retention.advance(before, self.head.time, batch.wall, self.head.settings.key_retention);
        self.earliest_expiry = None;

        self.watch_idle_shards();
        self.decision_budget = Budget::new(self.head.settings.steps_per_entry);
        let mut ahead = std::mem::take(&mut self.lookahead);
        ahead.scan(&batch.parcels, self);
        let submitted = if self.rules().sweeps_follow_submissions() { ahead.keys() } else { ahead.items() };
        self.sweep(submitted + self.jobs.rows().len().saturating_sub(jobs_before), entry.len());
        for parcel in batch.parcels {
            self.out.steps += parcel.steps as usize;
            let mut verdicts = (parcel.origin == listener).then(|| Vec::with_capacity(parcel.steps as usize));
            for command in List::of(parcel.commands).iter() {
                let verdict = self.execute(command, entry, &mut ahead);
                if let Some(verdicts) = &mut verdicts {
                    verdicts.push(verdict);
                }
            }
            self.out.verdicts.extend(verdicts.map(|verdicts| (parcel.number, verdicts)));
        }
        self.out.steps += self.decision_budget.spent();

        self.note_restored_start();
        self.skip_lost_tokens();
        self.do_due_work();
        self.send_challenges();
        self.copy_out_old_rows(entry.len(), ahead.items());
        self.lookahead = ahead;
    }

    pub(super) fn obey(&mut self, directive: Directive, last_entry: LogTime) {
        match directive {
            Directive::RestartDeadlines => {
                self.head.outages.note(last_entry, self.head.time);
                self.doubt_waits();
            }
            Directive::Configure(settings) => self.head.settings = settings,
            Directive::Admit(replica, generation) => _ = self.head.admitted.raise(replica, generation),
            Directive::ExpireWorker(session) => {
                self.expire_worker(session);
                self.expire_take(session);
            }
            Directive::MissWorker(session, overdue) => self.miss_worker(session, overdue),
            Directive::Unshelve(page) => self.unshelve(&page),
            Directive::HearWorker(session) => self.hear_worker(session),
            Directive::CallOffUpgrade => self.head.versions.proposed = None,
            Directive::LimitAttempts(limit) => self.limit_attempts(limit),
            Directive::AcknowledgeRemoval(replica, names) => self.acknowledge_removal(replica, names),
            Directive::Tick(tick) => self.take_tick(*tick),
            Directive::Introduce(leader) => {
                self.head.annals.crown(self.epoch(), leader, self.head.wall);
                self.reign_id = self.head.reign_id();
            }
            Directive::Draw(draw) => self.take_draw(draw),
            Directive::SkipTokens => self.skip_tokens(),
            Directive::FormatArchive(secret, version) => {
                let (since, import_horizon) = (self.applied(), self.head.failed_jobs_kept_from);
                self.head.archive_format.get_or_insert(ArchiveFormat { since, secret, version, import_horizon });
            }
        }
    }

    #[inline(always)]
    fn execute(&mut self, command: CommandView, entry: &Bytes, ahead: &mut Lookahead) -> Verdict {
        match command {
            CommandView::Begin(transaction, check, workers) => {
                let candidate = Candidate::new(transaction.open(), entry);
                (0..candidate.keys()).for_each(|_| ahead.next_key(self));
                self.begin(&candidate, check, workers.map(|names| Names(names.as_str().into())).as_ref())
            }
            CommandView::Enqueue(job, check) => {
                ahead.next_key(self);
                self.enqueue(job, entry, check)
            }
            CommandView::ShardReport(report) => self.take_shard_report(report, ahead),
            CommandView::WorkerReport(report) => self.take_worker_report(report, ahead),
            CommandView::Rare(command) => self.execute_rare(command.deserialize().expect(READABLE)),
        }
    }

    pub(super) fn execute_rare(&mut self, command: Command) -> Verdict {
        match command {
            Command::Retry(job, resolution, check) => self.retry(&job, *resolution, check),
            Command::Resolve(resolution, check) => self.resolve(*resolution, check),
            Command::CancelBy(job, row, actor) => self.cancel_by(job, row, actor),
            Command::InBulk(bulk, command) => self.execute_in_bulk(bulk, *command),
            Command::OpenShard(open) => self.open_shard(open, false),
            Command::OpenForBranches(open) => self.open_shard(open, true),
            Command::OpenWorker(open) => self.open_worker(open),
            Command::DeclareWorker(open) => self.declare_worker(open),
            Command::Order(order) => self.take_order(order),
            Command::Cancel(job) => self.cancel(job),
            Command::CancelShelved(job) => self.cancel_shelved(&job),
            Command::Recall(job) => {
                self.recall(&job);
                Verdict::Done
            }
            Command::Barrier => Verdict::Done,
            Command::Inventory(shard, session, inventory) => self.take_inventory(shard, session, inventory),
            Command::DetachWorker(session, serial) => {
                self.detach_worker(session, serial);
                Verdict::Done
            }
            Command::Take(take) => self.take(*take),
            Command::Claim(take, offer) => self.claim(*take, offer),
            Command::ClaimToConfirm(take, offer) => self.claim(Take { confirms: true, ..*take }, offer),
            Command::ReportAttempt(report) => self.report_attempt(*report),
            Command::Withdraw(take, unsent) => {
                self.withdraw(take, unsent);
                Verdict::Done
            }
            Command::Begin(..)
            | Command::BeginFor(..)
            | Command::Enqueue(..)
            | Command::ShardReport(..)
            | Command::WorkerReport(..) => unreachable!("these are encoded as views"),
        }
    }

    fn take_shard_report(&mut self, report: ShardReportView, ahead: &mut Lookahead) -> Verdict {
        let is_believed = self.hear_shard(&report);
        for vote in report.votes.iter() {
            ahead.next_part(self);
            if is_believed && let Some(part) = self.shards.part(report.shard, vote.part) {
                self.take_vote(part, &vote);
            }
        }
        for number in report.applied.iter() {
            ahead.next_part(self);
            if is_believed && let Some(part) = self.shards.part(report.shard, number) {
                self.take_acknowledgement(part);
            }
        }
        Verdict::Done
    }

    fn take_worker_report(&mut self, report: WorkerReportView, ahead: &mut Lookahead) -> Verdict {
        self.workers.overdue.note_life(report.session);
        for ending in report.endings.iter() {
            ahead.next_attempt(self);
            // Only a job's latest attempt is here to be found, so a superseded or repeated ending changes no job.
            let job = self.workers.job_of(report.session, ending.dispatch);
            if let Some(job) = job.or_else(|| self.reinstate_dispatch(report.session, ending.dispatch)) {
                let ending = ending.to_ending(|result| self.results.copy(result)).expect(READABLE);
                self.report_ending(job, ending);
            } else if let Some(token) = self.table.token_of(report.session, ending.dispatch) {
                let ending = ending.to_ending(|result| self.results.copy(result)).expect(READABLE);
                self.tell_row(token, Event::Report(ending));
            } else if ending.to_ending(|_| Bytes::new()) != Some(Ending::Overran) {
                self.forget_reported_lapse(report.session, ending.dispatch);
                self.note_stopped(report.session, ending.dispatch);
            }
        }
        self.end_worker_if_hopeless(report.session);
        if report.goodbye {
            self.end_worker(report.session, Dismissal::Expired(report.session));
        }
        Verdict::Done
    }
}
