//! Arbitrary logs, over so few names that their commands keep meeting. [`Log`] checks that nothing panics, that no
//! key finishes twice, and that a state restored from an image behaves like one that never was.

use proptest::{collection::vec, option, prelude::*, sample::select};

use super::*;

const SHARDS: [&str; 2] = ["a", "b"];
const QUEUES: [&str; 3] = ["p", "q", "r"];
const TEN_YEARS: Duration = Duration::from_secs(10 * 366 * 86_400);

#[derive(Clone, Debug)]
struct Moment {
    after: Duration,
    clock_jumps_to: Option<u64>,
    election: bool,
    restore: bool,
    directives: Vec<Directive>,
    moves: Vec<Move>,
}

/// A command, less what depends on the state. Parts and attempts are picked by number from those that there are.
#[derive(Clone, Debug)]
enum Move {
    /// With the attempt that it completes, and how many entries ago the handler looked at its disk.
    Begin(String, TransactionSpec, Option<u64>, u64),
    Enqueue(Keyed<JobSpec>, u64),
    Answer {
        shard: usize,
        part: u64,
        yes: bool,
        acknowledge: bool,
    },
    End(u64, Ending),
    Literal(Command),
}

fn key() -> impl Strategy<Value = String> {
    prop_oneof![
        4 => (0..12).prop_map(|n| format!("key-{n}")),
        1 => select(&[0, START.0, START.0 + 1, (1 << 48) - 1]).prop_map(|time| key_made_at(UnixMillis(time))),
    ]
}

fn span() -> impl Strategy<Value = Duration> {
    prop_oneof![6 => (1..20u64).prop_map(seconds), 1 => Just(TEN_YEARS)]
}

fn job() -> impl Strategy<Value = Keyed<JobSpec>> {
    let retries = option::weighted(0.7, (select(&[1, 3, u32::MAX]), option::of(span()))).prop_map(|retries| {
        let up_to =
            |(attempts, backoff): (_, Option<_>)| Retries::UpTo { attempts, backoff: backoff.unwrap_or_default() };
        retries.map_or(Retries::AtMostOnce, up_to)
    });
    let fields = (key(), select(&QUEUES), select(&[i32::MIN, 0, i32::MAX]), option::weighted(0.2, span()));
    let controls = (option::weighted(0.1, span()), option::weighted(0.4, (select(&["x", "y"]), 1..3u32)));
    (fields, option::of(span()), retries, controls).prop_map(|(fields, timeout, retries, (run_after, shared))| {
        let (key, queue, priority, delay) = fields;
        let run_at = run_after.map(|span| START + span);
        let concurrency = shared.and_then(|(key, limit)| sharing(key, limit));
        keyed(
            &key,
            JobSpec {
                priority,
                delay: delay.unwrap_or_default(),
                timeout,
                retries,
                run_at,
                concurrency,
                options: Default::default(),
                ..job_in(queue)
            },
        )
    })
}

fn transaction() -> impl Strategy<Value = TransactionSpec> {
    (vec(select(&SHARDS), 0..4), vec(job(), 0..3), span()).prop_map(|(shards, jobs, vote_timeout)| TransactionSpec {
        jobs,
        vote_timeout,
        ..across(&shards)
    })
}

fn session() -> impl Strategy<Value = SessionId> {
    (0..8u64).prop_map(SessionId)
}

fn any_claim() -> impl Strategy<Value = Claim> {
    let intent =
        prop_oneof![Just(Intent::StartIfFree), session().prop_map(Intent::Replace), session().prop_map(Intent::Resume)];
    (select(&SHARDS), 1..3u64, 0..5u64, intent)
        .prop_map(|(name, incarnation, serial, intent)| claim(name, incarnation, serial, intent))
}

fn limit(queue: &str, paused: bool, max_running: Option<u32>, max_per_s: Option<f64>) -> Command {
    let change = QueueChange { paused: Some(paused), max_running: Some(max_running), max_per_s: Some(max_per_s) };
    Command::Order(Order::LimitQueue(queue.into(), change))
}

fn any_move() -> impl Strategy<Value = Move> {
    let permanent = Ending::Failed { error: "hopeless".into(), permanent: true };
    let why = || "why".into();
    let free = [Ending::NotStarted(why()), Ending::HandedBack(why()), Ending::Snoozed(seconds(1))];
    let others = [&free[..], &[Ending::Unknown(why()), Ending::Snoozed(TEN_YEARS)]].concat();
    let literal = prop_oneof![
        2 => key().prop_map(|key| Command::Cancel(KeyId::new(Kind::Job, &key))),
        2 => (any_claim(), select(&[0, 1, 5, u64::MAX])).prop_map(|(claim, position)| open_shard(claim, position)),
        5 => (any_claim(), proptest::sample::subsequence(&QUEUES, 1..=3), 0..4u32)
            .prop_map(|(claim, queues, slots)| open_worker(claim, &queues, slots)),
        1 => (select(&QUEUES), any::<bool>(), option::of(1..3u32), option::of(0.1..50.0)).prop_map(|(queue, paused, most, rate)| limit(queue, paused, most, rate)),
        1 => (session(), 0..5u64).prop_map(|(session, serial)| Command::DetachWorker(session, serial)),
        1 => session().prop_map(|session| Command::WorkerReport(session, WorkerReport { endings: smallvec![], goodbye: true })),
    ];
    prop_oneof![
        3 => (key(), transaction(), option::of(any::<u64>()), 0..4u64)
            .prop_map(|(key, spec, completes, age)| Move::Begin(key, spec, completes, age)),
        2 => (job(), 0..4u64).prop_map(|(job, age)| Move::Enqueue(job, age)),
        6 => (0..SHARDS.len(), any::<u64>(), prop::bool::weighted(0.85), any::<bool>())
            .prop_map(|(shard, part, yes, acknowledge)| Move::Answer { shard, part, yes, acknowledge }),
        2 => (any::<u64>(), select(vec![success(), failure(), permanent])).prop_map(|(n, end)| Move::End(n, end)),
        1 => (any::<u64>(), select(others)).prop_map(|(n, end)| Move::End(n, end)),
        3 => literal.prop_map(Move::Literal),
    ]
}

fn moment() -> impl Strategy<Value = Moment> {
    let after = prop_oneof![30 => (0..3u64).prop_map(seconds), 1 => Just(RETENTION)];
    let settings =
        (0..6usize, select(&[1, 2, 5, 4096]), any::<bool>()).prop_map(|(recent_keys, steps_per_entry, shelves)| {
            let others = if shelves { with_shelf(0, 2) } else { usual_settings() };
            Directive::Configure(ClusterSettings { recent_keys, steps_per_entry, ..others })
        });
    let directive = prop_oneof![session().prop_map(Directive::ExpireWorker), settings];
    let rarely = || prop::bool::weighted(0.1);
    (
        after,
        option::weighted(0.03, 0..2 * START.0),
        rarely(),
        rarely(),
        option::weighted(0.2, directive),
        vec(any_move(), 0..5),
    )
        .prop_map(|(after, clock_jumps_to, election, restore, directive, moves)| Moment {
            after,
            clock_jumps_to,
            election,
            restore,
            directives: directive.into_iter().collect(),
            moves,
        })
}

fn pick<T>(mut choices: Vec<T>, choice: u64) -> Option<T> {
    choice.checked_rem(choices.len() as u64).map(|at| choices.swap_remove(at as usize))
}

fn running(log: &Log) -> Vec<(SessionId, Dispatch)> {
    let of = |session| log.state.dispatches(session).1.into_iter().map(move |dispatch| (session, dispatch));
    let mut running: Vec<_> = log.state.worker_sessions().flat_map(of).collect();
    running.sort_by_key(|(_, dispatch)| dispatch.token);
    running
}

/// What a handler found on its disk `age` entries ago. It would not have passed on a key that was there.
fn check(log: &Log, id: KeyId, jobs: &[Keyed<JobSpec>], age: u64) -> Option<KeyCheck> {
    let through = Index(log.state.applied().0.saturating_sub(age));
    let was_there = |id| {
        log.disk.get(&id).is_some_and(|record| record.finished_at <= through)
            || log.first_shelved.get(&id).is_some_and(|&at| at <= through)
    };
    (!was_there(id)).then(|| KeyCheck {
        origin: Default::default(),
        through,
        taken_job: jobs.iter().position(|job| was_there(job.id)),
    })
}

fn command(log: &Log, step: Move) -> Option<Command> {
    Some(match step {
        Move::Begin(key, mut spec, completes, age) => {
            let attempt = completes.and_then(|choice| pick(running(log), choice));
            spec.completes = attempt.and_then(|(_, dispatch)| completing(&dispatch.job, dispatch.token));
            let transaction = Keyed::new(Kind::Transaction, key.into(), spec);
            let check = check(log, transaction.id, &transaction.spec.jobs, age)?;
            Command::Begin(transaction, check)
        }
        Move::Enqueue(job, age) => Command::Enqueue(job.clone(), check(log, job.id, &[], age)?),
        Move::Answer { shard, part, yes, acknowledge } => {
            let shard = ShardId(shard);
            let Delivery { number, part, .. } = pick(unanswered(&log.state, shard), part)?;
            let votes = smallvec![(part, Vote::new(yes, "why".into()))];
            let report = ShardReport {
                position: number,
                votes,
                applied: acknowledge.then_some(part).into_iter().collect(),
                ..Default::default()
            };
            Command::ShardReport(shard, log.state.shards.holder(shard).session, report)
        }
        Move::End(choice, ending) => {
            let (session, dispatch) = pick(running(log), choice)?;
            Command::WorkerReport(
                session,
                WorkerReport { endings: smallvec![(dispatch.number, ending)], goodbye: false },
            )
        }
        Move::Literal(Command::Cancel(id)) => log.cancellation(id),
        Move::Literal(command) => command,
    })
}

/// Only a setback, the job's or the worker's, a suspect's need for room, a page or another queue's turn may keep a job
/// from a free slot. Even then the pair must be looked at again. From cluster version 6 on, the audit demands more.
fn has_job_beside_free_slot(state: &State) -> bool {
    let jobs = Vec::from_iter(state.jobs.rows().table().iter().map(|(_, job)| job));
    let has_suspect = jobs.iter().any(|job| job.company_limit().is_some());
    let will_look_again = state.workers.pools().next_stall_check().is_some();
    let workers = state.review_workers();
    let free = workers.iter().filter(|worker| worker.running < worker.slots as usize);
    free.flat_map(|worker| jobs.iter().map(move |job| (worker, job))).any(|(worker, job)| {
        let has_limits = state.queues.limits(job.queue()) != Default::default();
        let could_start = job.is_ready()
            && !(has_limits && state.queues.is_held_back(job.queue()))
            && worker.queues.contains(state.queues.name(job.queue()));
        let has_pages = state.queues.shelved(job.queue()).is_some();
        let mut served = worker.queues.iter().filter_map(|queue| state.queues.find(queue));
        let is_slot_kept = worker.running + 1 == worker.slots as usize
            && served
                .any(|queue| state.queues.shelved(queue).is_some() || state.queues.limits(queue).max_per_s.is_some());
        let has_excuse = has_pages || is_slot_kept || has_suspect || worker.failed > 0 || job.setbacks().is_some();
        could_start && !(has_excuse && will_look_again)
    })
}

/// What the participants have been told so far.
#[derive(Default)]
struct Told {
    numbers: HashMap<ShardId, Sequence>,
    decisions: HashMap<Key, Step>,
    attempts: HashMap<Key, u32>,
    token: Token,
    jobs_with_keys: std::collections::BTreeSet<KeyId>,
}

impl Told {
    fn hear(&mut self, log: &Log, commands: &[Command]) {
        for command in commands {
            let jobs = match command {
                Command::Enqueue(job, _) => std::slice::from_ref(job),
                Command::Begin(transaction, _) => &transaction.spec.jobs,
                _ => &[],
            };
            self.jobs_with_keys.extend(jobs.iter().filter(|job| job.spec.concurrency.is_some()).map(|job| job.id));
        }
        for effect in &log.effects {
            match effect {
                Effect::Deliver(shard, kind) => {
                    // Each such effect stands for the shard's next number.
                    let expected = self.numbers.entry(*shard).or_default();
                    *expected = expected.next();
                    let issued = log.state.deliveries_from(*shard, *expected).next();
                    let Some((_, Some(delivery))) = issued.filter(|(number, _)| number == expected) else {
                        let acknowledges = |command: &Command| {
                            matches!(command, Command::ShardReport(by, _, report)
                                if by == shard && !report.applied.is_empty())
                        };
                        let is_answered = *kind == DeliveryKind::Decision && commands.iter().any(acknowledges);
                        assert!(is_answered, "only what its shard has answered may go unsent");
                        continue;
                    };
                    let Delivery { number, transaction, step, .. } = &delivery;
                    assert_eq!(number, expected);
                    if matches!(step, Step::Commit | Step::Abort) {
                        assert_eq!(self.decisions.entry(transaction.clone()).or_insert(step.clone()), step);
                    }
                }
                Effect::Dispatch(session, number) => {
                    let Dispatch { job, attempt, token, .. } = &log.state.dispatch(*session, *number);
                    assert_eq!(self.attempts.insert(job.clone(), *attempt).unwrap_or_default() + 1, *attempt);
                    assert!(std::mem::replace(&mut self.token, *token) < *token);
                }
                _ => {}
            }
        }
    }
}

/// Lets every deadline pass, and has healthy participants do all that they are asked.
fn heal(log: &mut Log, told: &mut Told) {
    // A `run_at` rightly waits for a wall clock that has gone back.
    log.wall = log.wall.max(START);
    log.configure(|_| {});
    told.hear(log, &[]);
    let sessions: std::collections::BTreeSet<_> = log.state.worker_sessions().collect();
    log.entry(sessions.into_iter().map(Directive::ExpireWorker).collect(), &[]);
    told.hear(log, &[]);
    log.worker("healthy", &QUEUES, 1000);
    told.hear(log, &[]);
    log.entry(Vec::new(), &QUEUES.map(|queue| limit(queue, false, None, None)));
    told.hear(log, &[]);
    work_for_rounds(4, log, told);
    assert_eq!(log.state.open_transactions(), 0);
    // Only jobs that share a concurrency key may be left, and they take a round each.
    let is_open =
        |&&id: &&KeyId| log.state.open(id).is_some() || (log.shelved(id).is_some() && !log.disk.contains_key(&id));
    let left = told.jobs_with_keys.iter().filter(is_open).count();
    assert!(log.state.open_jobs() <= left);
    work_for_rounds(left, log, told);
}

fn work_for_rounds(rounds: usize, log: &mut Log, told: &mut Told) {
    for _ in 0..rounds {
        while log.take_due_step() {
            told.hear(log, &[]);
        }
        let answers = (0..SHARDS.len()).flat_map(|shard| {
            let parts = 0..unanswered(&log.state, ShardId(shard)).len() as u64;
            parts.map(move |part| Move::Answer { shard, part, yes: true, acknowledge: true })
        });
        let endings = (0..running(log).len() as u64).map(|choice| Move::End(choice, success()));
        let commands: Vec<_> = answers.chain(endings).filter_map(|step| command(log, step)).collect();
        log.stall(2 * TEN_YEARS);
        log.entry(Vec::new(), &commands);
        told.hear(log, &commands);
    }
}

/// Before which moment the cluster version is raised, if at all.
fn raise() -> impl Strategy<Value = usize> {
    prop_oneof![Just(0), 0..60usize, Just(usize::MAX)]
}

fn play(moments: Vec<Moment>, raise_at: usize) -> (Log, Told) {
    let (mut log, mut told) = (Log::new(), Told::default());
    // From version 6 on, a shard that sends no receipts must claim again in each epoch, which none of these does.
    let with_receipts = |mut command| {
        if let Command::OpenShard(open) = &mut command {
            open.receipts = (raise_at < usize::MAX).then(Receipts::default);
        }
        command
    };
    for shard in SHARDS {
        granted(log.run(with_receipts(open_shard(claim(shard, 1, 1, Intent::StartIfFree), 0))));
    }
    for (nth, moment) in moments.into_iter().enumerate() {
        if nth == raise_at {
            log.raise_to(ClusterVersion::NEWEST);
        }
        log.stall(moment.after);
        log.wall = moment.clock_jumps_to.map_or(log.wall, UnixMillis);
        log.keeps_restoring = moment.restore;
        if moment.election {
            log.elect();
            told.hear(&log, &[]);
        }
        let commands: Vec<_> =
            moment.moves.into_iter().filter_map(|step| command(&log, step)).map(with_receipts).collect();
        let pages = log.wanted_pages(usize::from(moment.after.is_zero()));
        log.entry([moment.directives, pages].concat(), &commands);
        told.hear(&log, &commands);
        log.audit();
        assert!(nth >= raise_at || log.state.has_due_work() || !has_job_beside_free_slot(&log.state));
    }
    (log, told)
}

/// The attempts that undecided transactions would complete.
fn undecided_completions(log: &Log) -> Vec<Token> {
    let undecided = log.completions.iter().filter(|(key, _)| log.transaction(key).decision.is_none());
    undecided.map(|&(_, token)| token).collect()
}

proptest! {
    #[test]
    fn any_log_tells_one_story_and_leaves_nothing_stuck(moments in vec(moment(), 0..60), raise_at in raise()) {
        let (mut log, mut told) = play(moments, raise_at);
        heal(&mut log, &mut told);

        let state = &log.state;
        prop_assert_eq!((state.open_transactions(), state.transaction_bytes()), (0, 0));
        prop_assert_eq!((state.open_jobs(), state.job_bytes(), state.next_timer()), (0, 0, None));
        prop_assert!(state.shards().all(|shard| (shard.parts, shard.bytes) == (0, 0)));
        prop_assert_eq!(log.disk.len() as u64, state.operations(), "all that was accepted has one record");
        for (key, step) in told.decisions {
            prop_assert_eq!(log.transaction(&key).decision == Some(Decision::Commit), step == Step::Commit);
        }
    }

    /// The backup may catch any kind of due work half done.
    #[test]
    fn any_log_can_be_restored_and_starts_no_job_that_may_have_run_its_last_attempt(
        moments in vec(moment(), 0..40),
        rerun_jobs: bool,
        commit: bool,
        raise_at in raise(),
    ) {
        let (mut log, mut told) = play(moments, raise_at);
        let mut last_attempts = running(&log);
        last_attempts.retain(|(_, dispatch)| {
            let job = log.state.jobs.rows().get(KeyId::new(Kind::Job, &dispatch.job)).unwrap();
            !matches!(job.view().retries, Retries::UpTo { attempts, .. } if job.charged_attempts() < attempts)
        });
        let is_raised = raise_at < usize::MAX;
        if is_raised {
            log.raise_to(ClusterVersion::NEWEST);
        }
        let pinned = undecided_completions(&log);
        log.keeps_restoring = true;
        log.restore(RestorePlan { rerun_jobs, ..restores::plan(&log) });
        for (id, name) in SHARDS.into_iter().enumerate() {
            let highest = log.state.next_delivery(ShardId(id)).0;
            restores::report(&mut log, name, highest, &[]);
        }
        log.finish_due_work();
        for doubt in Vec::from_iter(log.state.doubts()) {
            prop_assert_eq!(restores::settle(&mut log, &doubt.key, commit), Verdict::Done);
        }
        log.reopen();
        log.finish_due_work();
        heal(&mut log, &mut told);

        let state = &log.state;
        prop_assert_eq!((state.open_transactions(), state.transaction_bytes()), (0, 0));
        prop_assert_eq!((state.open_jobs(), state.job_bytes(), state.next_timer()), (0, 0, None));
        prop_assert_eq!(log.disk.len() as u64, state.operations(), "all that was accepted has one record");
        for (_, dispatch) in last_attempts {
            // From version 6 on, a doubt that is settled as committed completes its job.
            let job = log.job(&dispatch.job);
            if is_raised && commit && pinned.contains(&dispatch.token) {
                prop_assert_eq!(job, Some(JobState::Succeeded("by transaction".into())));
            } else {
                prop_assert!(matches!(job, Some(JobState::Lost(_))), "{job:?}");
            }
        }
        for (key, step) in told.decisions {
            prop_assert_eq!(log.transaction(&key).decision == Some(Decision::Commit), step == Step::Commit);
        }
    }
}
