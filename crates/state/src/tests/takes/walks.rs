//! Any order of all that can end an attempt, on streams and over HTTP, leaves the state sound and nothing behind.

use std::{collections::BTreeSet, mem};

use proptest::{collection::vec, prelude::*};

use super::*;

const STREAMS: [&str; 2] = ["declared", "plain"];
const POLLERS: [&str; 2] = ["p", "r"];

struct Walk {
    log: Log,
    shard: Grant,
    /// Every attempt so far, with its session if that has a stream.
    attempts: Vec<(Option<SessionId>, Dispatch)>,
    /// Makes keys, requests and serials unique.
    steps: u64,
    jobs: Vec<String>,
    takes: Vec<TakeId>,
    /// What will share an entry with the next command.
    directives: Vec<Directive>,
    commands: Vec<Command>,
}

fn pick<T: Clone>(choices: &[T], choice: usize) -> Option<T> {
    choice.checked_rem(choices.len()).map(|at| choices[at].clone())
}

fn any_job(choice: usize) -> JobSpec {
    let spec = pick(&[at_most_once(), with_attempts(1), with_attempts(3), job_in("q")], choice).unwrap();
    let timeout = pick(&[None, Some(seconds(1)), Some(seconds(20))], choice / 4).unwrap();
    JobSpec { timeout, concurrency: pick(&[None, sharing("k", 1), sharing("k", 2)], choice / 12).unwrap(), ..spec }
}

fn any_ending(choice: usize) -> Ending {
    let not_started = Ending::NotStarted("why".into());
    pick(&[success(), failure(), not_started, Ending::TimedOut, Ending::Overran], choice).unwrap()
}

impl Walk {
    fn claim(&self, choice: usize) -> Command {
        let name = STREAMS[choice % 2];
        let session = self.log.state.worker_session(name);
        let claim = match session.and_then(|session| self.log.state.workers.holder(session)) {
            Some(holder) if choice.is_multiple_of(11) => claim(name, self.steps, 1, Intent::Replace(holder.session)),
            Some(holder) => {
                let is_own = |own: &Claim| holder.made(own);
                let resumption = |incarnation| claim(name, incarnation, self.steps, Intent::Resume(holder.session));
                (0..self.steps).map(resumption).find(is_own).expect("a step made the session")
            }
            None => claim(name, self.steps, 1, Intent::StartIfFree),
        };
        let open = OpenWorker { claim, queues: vec!["q".into()], slots: 3 };
        let declares = name == "declared" && self.log.state.rules().workers_end_attempts();
        if declares { Command::DeclareWorker(open) } else { Command::OpenWorker(open) }
    }

    fn report(&self, (session, attempt): (Option<SessionId>, Dispatch), choice: usize) -> Command {
        let is_new = |ending: &Ending| matches!(ending, Ending::TimedOut | Ending::Overran);
        let ending = any_ending(choice);
        match session {
            Some(session) => {
                let may_send = !is_new(&ending) || self.log.state.rules().workers_end_attempts();
                let endings = may_send.then_some((attempt.number, ending)).into_iter().collect();
                Command::WorkerReport(session, WorkerReport { endings, goodbye: choice.is_multiple_of(31) })
            }
            None => Command::ReportAttempt(Box::new(report_of(&attempt, Some(ending).filter(|it| !is_new(it))))),
        }
    }

    fn send(&mut self, command: Command, choice: usize) {
        self.commands.push(command);
        if !(choice / 100).is_multiple_of(3) {
            self.flush();
        }
    }

    fn flush(&mut self) {
        self.log.entry(mem::take(&mut self.directives), &mem::take(&mut self.commands));
    }

    fn step(&mut self, kind: u8, choice: usize) {
        self.steps += 1;
        let name = self.steps.to_string();
        let recent = &self.attempts[self.attempts.len().saturating_sub(6)..];
        let attempt = pick(recent, choice / 7);
        let log = &mut self.log;
        log.effects.clear();
        match (kind, attempt) {
            (0..3, _) => {
                log.enqueue(&name, any_job(choice));
                self.jobs.push(name);
            }
            (3..5, _) => self.send(self.claim(choice), choice),
            (5..7, _) => {
                // Some are repeats.
                let request = (self.steps - choice as u64 % 4.min(self.steps)).to_string();
                let lease = pick(&[None, Some(seconds(600))], choice / 16).unwrap();
                let wait = seconds(choice as u64 / 8 % 2 * 5);
                let confirms = choice.is_multiple_of(3) && log.state.rules().takes_may_confirm();
                let take = Take { lease, confirms, ..take(POLLERS[choice / 4 % 2], &request, wait) };
                self.takes.push(take.id);
                if let Ok(TakeProgress::Given(attempt, _)) = log.ask(take) {
                    self.attempts.push((None, *attempt));
                }
            }
            (7..10, _) => {
                let leases = BTreeSet::from_iter(log.state.lease_ids());
                self.directives.extend(pick(&Vec::from_iter(leases), choice).map(Directive::ExpireWorker));
                self.send(Command::Barrier, choice);
            }
            (10..13, Some(attempt)) => self.send(self.report(attempt, choice), choice),
            (13, Some((_, attempt))) => {
                let cancellation = log.cancellation(KeyId::new(Kind::Job, &attempt.job));
                self.send(cancellation, choice);
            }
            (14, Some((_, attempt))) => {
                let completes = completing(&attempt.job, attempt.token);
                let spec = TransactionSpec { completes, ..across(if choice < 8_000 { &["a"] } else { &[] }) };
                let (transaction, check) = (Keyed::new(Kind::Transaction, name.into(), spec), log.check(&[]));
                let command = match pick(&[None, None, Some("declared"), Some("p")], choice).unwrap() {
                    Some(worker) => Command::BeginFor(transaction, check, Names(worker.into())),
                    None => Command::Begin(transaction, check),
                };
                self.send(command, choice);
            }
            (15, _) => {
                if let Some(&(_, part, _)) = log.owed(self.shard).iter().find(|(.., step)| *step == prepare()) {
                    log.vote(self.shard, part, choice.is_multiple_of(3));
                }
            }
            (16, _) => {
                let max_running = Some(pick(&[None, Some(1), Some(2)], choice).unwrap());
                let max_per_s = Some(pick(&[None, None, Some(0.5)], choice / 3).unwrap());
                let change = QueueChange { max_running, max_per_s, paused: Some(choice < 3_000) };
                self.send(Command::Order(Order::LimitQueue("q".into(), change)), choice);
            }
            (17, _) => {
                let others = if choice < 5_000 { with_shelf(0, 1 + choice % 2) } else { usual_settings() };
                let steps_per_entry = [1, 2, 4096][choice % 3];
                log.direct(Directive::Configure(ClusterSettings { steps_per_entry, ..others }));
            }
            (19, _) => _ = log.take_due_step(),
            (20, _) if choice < 3_000 => log.direct(Directive::RestartDeadlines),
            (20, attempt) if !self.takes.is_empty() => {
                let take = self.takes[self.takes.len() - 1 - choice % self.takes.len().min(3)];
                self.send(Command::Withdraw(take, attempt.map(|(_, attempt)| attempt.token)), choice);
            }
            (18, _) if log.state.versions().current < ClusterVersion::NEWEST => log.raise_to(ClusterVersion::NEWEST),
            _ => log.wait(seconds([0, 1, 1, 4, 4, 30, 65, 120][choice % 8])),
        }
        self.note_dispatches();
    }

    fn note_dispatches(&mut self) {
        let state = &self.log.state;
        for effect in &self.log.effects {
            if let &Effect::Dispatch(session, number) = effect
                && !state.workers.entry(session).polls()
            {
                self.attempts.push((Some(session), state.dispatch(session, number)));
            }
        }
    }

    /// The cluster is lost, and its shard has all that the backup has.
    fn restore(&mut self, rerun_jobs: bool) {
        let log = &mut self.log;
        log.restore(RestorePlan { rerun_jobs, ..restores::plan(log) });
        let highest = log.state.next_delivery(shard_id(self.shard)).0;
        restores::report(log, "a", highest, &[]);
        log.finish_due_work();
        for doubt in Vec::from_iter(log.state.doubts()) {
            assert_eq!(restores::settle(log, &doubt.key, rerun_jobs), Verdict::Done);
        }
        log.reopen();
        self.shard.session = log.state.shards.holder(shard_id(self.shard)).session;
    }

    /// Every worker vanishes for good, and the shard applies all that it is sent.
    fn abandon(&mut self) {
        let log = &mut self.log;
        log.configure(|_| {});
        for _ in 0..4 {
            log.let_leases_lapse();
            log.wait(RETURN_WITHIN);
            log.finish_due_work();
            for (number, part, _) in log.owed(self.shard) {
                let report = ShardReport {
                    position: Sequence(number),
                    applied: smallvec![Sequence(part)],
                    ..Default::default()
                };
                log.run(Command::ShardReport(shard_id(self.shard), self.shard.session, report));
            }
        }
        assert!(self.jobs.iter().all(|job| log.job(job) != Some(JobState::Running)));
        self.jobs.iter().for_each(|job| _ = log.cancel(job));
        log.finish_due_work();

        let state = &log.state;
        assert!(state.lapses.rows.is_empty() && state.stops.rows.late.is_empty() && state.stops.next_timer().is_none());
        assert!(state.table.rows.is_idle() && state.workers.completions.is_empty());
        assert_eq!(state.open_transactions(), 0);
        assert_eq!((state.concurrency_keys(), state.workers.rows().len(), state.job_bytes()), (0, 0, 0));
    }
}

proptest! {
    #[test]
    fn attempts_end_soundly_in_any_order(
        version in prop::sample::select(&[ClusterVersion::SIXTH, ClusterVersion::SEVENTH, ClusterVersion::NEWEST, ClusterVersion::NEWEST]),
        steps in vec((0..25u8, 0..10_000usize), 0..120),
        restore in prop::option::weighted(0.25, any::<bool>()),
    ) {
        let mut log = Log::at_version(version);
        let shard = log.shard("a");
        let (attempts, jobs, takes, directives, commands) = Default::default();
        let mut walk = Walk { log, shard, attempts, steps: 0, jobs, takes, directives, commands };
        steps.into_iter().for_each(|(kind, choice)| walk.step(kind, choice));
        restore.into_iter().for_each(|rerun_jobs| walk.restore(rerun_jobs));
        walk.abandon();
    }
}
