//! One attempt, with a handler and a worker that do as the guides say, through random stories.
//!
//! The walks check that the state stays sound. These check what becomes of the job, against what really happened.

use std::collections::BTreeSet;

use super::*;

/// Longer than the grace after an outage, which so cannot move a deadline into another tick.
const TICK: Duration = Duration::from_secs(5);
const LEASE: Duration = Duration::from_secs(12);
const STORIES: u64 = 1500;

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
enum Breach {
    StreamAndHttpDiffer,
    OutageChangedIt,
    LimitPassed,
    ResultRefused,
    HeartbeatAfterTimeout,
    RestoreRunsItAgain,
}

#[derive(Clone, Copy, Debug, PartialEq)]
enum Move {
    Tick,
    /// The worker is cut off, or gets through again.
    Cut,
    Heal,
    /// The handler returns.
    Succeed,
    Fail,
    Cancel,
    Pause,
    Resume,
    /// Another worker joins, and keeps whatever it is given.
    Rival,
    AbortedCompletion,
}

#[derive(Clone, Debug)]
struct Story {
    retries: Retries,
    timeout: Option<Duration>,
    /// The job keeps the next one waiting by their key, or else by `max_running`.
    has_key: bool,
    /// A further loss then has a backoff.
    has_lost_a_worker: bool,
    moves: Vec<Move>,
}

#[derive(Clone, Copy, Debug, PartialEq)]
enum Outcome {
    Succeeded,
    Failed,
    Lost,
    Cancelled,
    Again,
}

/// One telling of a story. Its times count only what the cluster has served.
struct Telling {
    log: Log,
    attempt: Dispatch,
    stream: Option<SessionId>,
    rival: Option<SessionId>,
    timeout: Option<Duration>,
    now: Duration,
    heard_at: Duration,
    is_cut_off: bool,
    has_lapsed: bool,
    is_paused: bool,
    is_running: bool,
    asked_to_stop_at: Option<Duration>,
    /// When the job stopped being this attempt's.
    recorded_at: Option<Duration>,
    in_hand: Option<Ending>,
    transactions: u64,
    outcome: Option<Outcome>,
    /// Only a worker that times its handler could know better here, so the transports may differ.
    turns_on_the_transport: bool,
    breaches: BTreeSet<Breach>,
    trace: Vec<[bool; 4]>,
}

impl Story {
    fn random(seed: u64) -> Self {
        use Move::*;
        let mut random = fastrand::Rng::with_seed(seed);
        let moves = [Cut, Cut, Heal, Heal, Succeed, Fail, Cancel, Pause, Resume, Rival, Rival, AbortedCompletion];
        let any_moves = |_| match random.u8(..20) {
            0 => vec![Tick; 25],
            1..4 => vec![Tick; 3],
            4..8 => vec![Tick],
            _ => vec![moves[random.usize(..moves.len())]],
        };
        let moves = (0..14).flat_map(any_moves).collect();
        let backoff = seconds(3600 * random.u64(..2));
        let retries = [Retries::AtMostOnce, with_attempts(1).retries, Retries::UpTo { attempts: 5, backoff }];
        let kind = random.usize(..3);
        let has_lost_a_worker = kind == 2 && random.bool();
        let timeout = [None, Some(LEASE - TICK), Some(LEASE + 2 * TICK)][random.usize(..3)];
        Self { retries: retries[kind], timeout, has_key: random.bool(), has_lost_a_worker, moves }
    }

    fn begin(&self, version: ClusterVersion, polls: bool) -> Telling {
        let mut log = Log::at_version(version);
        log.keeps_restoring = false;
        log.configure(|settings| settings.worker_lease = LEASE);
        log.shard("a");
        let (timeout, concurrency) = (self.timeout, sharing("k", 1).filter(|_| self.has_key));
        if !self.has_key {
            limit(&mut log, QueueChange { max_running: Some(Some(1)), ..Default::default() });
        }
        log.enqueue("job", JobSpec { retries: self.retries, timeout, concurrency: concurrency.clone(), ..job_in("q") });
        if self.has_lost_a_worker {
            let first = log.worker("first", &["q"], 1);
            log.direct(Directive::ExpireWorker(first));
        }
        let stream = (!polls).then(|| log.worker("w", &["q"], 1));
        let attempt = if polls { log.take("w", "r") } else { log.dispatched().pop() }.unwrap();
        stream.inspect(|_| log.declare("w", 0));
        log.enqueue("next", JobSpec { priority: 1, concurrency, ..job_in("q") });
        Telling {
            log,
            attempt,
            stream,
            rival: None,
            timeout,
            now: Duration::ZERO,
            heard_at: Duration::ZERO,
            is_cut_off: false,
            has_lapsed: false,
            is_paused: false,
            is_running: true,
            asked_to_stop_at: None,
            recorded_at: None,
            in_hand: None,
            transactions: 0,
            outcome: None,
            turns_on_the_transport: false,
            breaches: BTreeSet::new(),
            trace: Vec::new(),
        }
    }

    /// In the end the worker dies. There is an outage before the move with this number, or else a backup before each.
    fn tell(&self, version: ClusterVersion, polls: bool, outage: Option<usize>) -> Telling {
        let mut telling = self.begin(version, polls);
        let mut backups = Vec::new();
        for (number, &step) in self.moves.iter().chain(&[Move::Cut]).chain(&[Move::Tick; 30]).enumerate() {
            if outage == Some(number) {
                telling.log.stall(seconds(60));
                telling.log.elect();
                telling.log.audit();
            } else if outage.is_none() && telling.outcome.is_none() {
                backups.push(telling.log.backup());
            }
            telling.play(step);
        }
        if *telling.outcome.get_or_insert(Outcome::Again) == Outcome::Succeeded {
            for backup in backups {
                let mut log = Log::new();
                log.restore_from(backup, restores::plan(&telling.log));
                telling.require(log.state.open(KeyId::new(Kind::Job, "job")).is_none(), Breach::RestoreRunsItAgain);
            }
        }
        telling
    }

    fn breaches(&self, version: ClusterVersion, outage: usize) -> BTreeSet<Breach> {
        let [mut on_a_stream, over_http] = [false, true].map(|polls| {
            let mut plain = self.tell(version, polls, None);
            let interrupted = self.tell(version, polls, Some(outage));
            plain.require(plain.trace == interrupted.trace, Breach::OutageChangedIt);
            plain.breaches.extend(interrupted.breaches);
            plain
        });
        let may_differ = on_a_stream.turns_on_the_transport || over_http.turns_on_the_transport;
        on_a_stream.require(may_differ || on_a_stream.outcome == over_http.outcome, Breach::StreamAndHttpDiffer);
        &on_a_stream.breaches | &over_http.breaches
    }
}

fn limit(log: &mut Log, change: QueueChange) {
    log.run(Command::Order(Order::LimitQueue("q".into(), change)));
}

impl Telling {
    fn require(&mut self, holds: bool, breach: Breach) {
        self.breaches.extend((!holds).then_some(breach));
    }

    fn has_timed_out(&self) -> bool {
        self.timeout.is_some_and(|timeout| self.now >= timeout)
    }

    fn is_running(&self, job: &str) -> bool {
        self.log.job(job) == Some(JobState::Running)
    }

    fn play(&mut self, step: Move) {
        match step {
            Move::Tick => self.tick(),
            Move::Cut => self.is_cut_off = true,
            Move::Heal => self.is_cut_off = false,
            Move::Succeed | Move::Fail if self.is_running => {
                self.is_running = false;
                self.in_hand = Some(match (self.asked_to_stop_at, self.stream) {
                    (Some(_), Some(_)) => Ending::TimedOut,
                    (None, _) if step == Move::Succeed => success(),
                    _ => failure(),
                });
            }
            Move::Cancel => {
                // The two record a timeout at different moments.
                self.turns_on_the_transport |= self.has_timed_out();
                self.log.cancel("job");
            }
            Move::Pause | Move::Resume => {
                self.is_paused = step == Move::Pause;
                limit(&mut self.log, QueueChange { paused: Some(self.is_paused), ..Default::default() });
            }
            Move::Rival if self.rival.is_none() => self.rival = Some(self.log.worker("rival", &["q"], 2)),
            // It has a connection of its own.
            Move::AbortedCompletion if self.is_running && self.asked_to_stop_at.is_none() => self.abort_a_completion(),
            _ => {}
        }
        self.observe();
        if !self.is_cut_off {
            self.speak();
            self.observe();
        }
        let is_open = |job| self.log.state.open(KeyId::new(Kind::Job, job)).is_some();
        self.trace.push([is_open("job"), self.is_running("job"), self.is_running("next"), self.outcome.is_some()]);
    }

    fn tick(&mut self) {
        self.now += TICK;
        self.log.stall(TICK);
        let is_silent = self.now - self.heard_at >= LEASE && (self.is_running || self.in_hand.is_some());
        self.has_lapsed |= is_silent;
        let leases = self.log.state.lease_ids().filter(|&lease| is_silent && Some(lease) != self.rival);
        self.log.entry(leases.map(Directive::ExpireWorker).collect(), &[]);
        if self.has_timed_out() && self.asked_to_stop_at.is_none() {
            // Over HTTP, a failure that comes late cannot show that it came in time.
            self.turns_on_the_transport |= self.in_hand == Some(failure());
            self.asked_to_stop_at = self.is_running.then_some(self.now);
        }
    }

    fn abort_a_completion(&mut self) {
        self.transactions += 1;
        let spec = TransactionSpec { completes: completing("job", self.attempt.token), ..across(&["a"]) };
        let key = format!("t-{}", self.transactions);
        assert_eq!(self.log.begin(&key, spec), Verdict::Accepted);
        self.log.run(Command::Order(Order::Abort(KeyId::new(Kind::Transaction, &key), None)));
        assert!(self.log.transaction(&key).decision.is_some());
    }

    /// A heartbeat, or the ending that it has in hand.
    fn speak(&mut self) {
        let ending = self.in_hand.take();
        if ending.is_none() && !self.is_running {
            return;
        }
        let silence = self.now - std::mem::replace(&mut self.heard_at, self.now);
        let is_superseded = matches!(self.outcome, Some(Outcome::Cancelled | Outcome::Again));
        let must_count = ending == Some(success()) && !is_superseded && silence < LEASE + RETURN_WITHIN;
        // A stream is told a lease later than a call is, in which its handler may yet return.
        let has_no_room = self.is_paused || self.is_running("next");
        self.turns_on_the_transport |=
            ending.is_none() && self.log.job("job") == Some(JobState::Waiting) && has_no_room;

        let may_run = match self.stream {
            Some(session) => self.speak_on_the_stream(session, ending),
            None => {
                let is_accepted = self.log.report(&self.attempt, ending) == Ok((AttemptState::Running, false));
                self.require(!(is_accepted && self.has_timed_out()), Breach::HeartbeatAfterTimeout);
                is_accepted
            }
        };
        if !may_run {
            self.asked_to_stop_at.get_or_insert(self.now);
        }
        self.require(!must_count || matches!(self.log.job("job"), Some(JobState::Succeeded(_))), Breach::ResultRefused);
    }

    fn speak_on_the_stream(&mut self, session: SessionId, ending: Option<Ending>) -> bool {
        let (log, number) = (&mut self.log, self.attempt.number);
        if log.state.worker_name(session).is_none() {
            return false;
        }
        if log.state.has_lapsed(session) {
            log.declare("w", 0);
        }
        let has_overrun = self.asked_to_stop_at.is_some_and(|at| self.now - at >= LEASE);
        if let Some(ending) = ending.or(has_overrun.then_some(Ending::Overran)) {
            log.end(session, number.0, ending);
        }
        log.state.awaited_dispatches(session) == [number] && log.state.dispatches_to_stop(session).is_empty()
    }

    fn observe(&mut self) {
        let JobStatus { state, attempts, .. } = self.log.job_status("job").unwrap();
        let is_current = attempts == self.attempt.attempt;
        self.outcome = self.outcome.or(match state {
            _ if !is_current => Some(Outcome::Again),
            JobState::Succeeded(_) => Some(Outcome::Succeeded),
            JobState::Failed(_) => Some(Outcome::Failed),
            JobState::Lost(_) => Some(Outcome::Lost),
            JobState::Cancelled => Some(Outcome::Cancelled),
            _ => None,
        });
        if !(is_current && state == JobState::Running) {
            self.recorded_at.get_or_insert(self.now);
        }

        let is_healthy = self.is_running && !self.has_lapsed;
        let is_awaited = is_healthy && self.recorded_at.is_none_or(|at| self.now - at < STOP_WITHIN);
        let has_another_begun = self.is_running("next") || !is_current;
        let are_both_running = self.is_running("job") && self.is_running("next");
        self.require(!(are_both_running || (is_awaited && has_another_begun)), Breach::LimitPassed);
    }
}

fn breaches(version: ClusterVersion, seed: u64) -> BTreeSet<Breach> {
    let story = Story::random(seed);
    story.breaches(version, seed as usize % story.moves.len())
}

#[test]
fn no_story_breaks_an_invariant() {
    for seed in 0..STORIES {
        assert_eq!(breaches(ClusterVersion::NEWEST, seed), BTreeSet::new(), "seed {seed}: {:?}", Story::random(seed));
    }
}

/// A restore's rule is the same at every version.
#[test]
fn the_rules_of_cluster_version_7_break_all_the_others() {
    use Breach::*;
    let all = BTreeSet::from([StreamAndHttpDiffer, OutageChangedIt, LimitPassed, ResultRefused, HeartbeatAfterTimeout]);
    let mut found = BTreeSet::new();
    let are_all_found = (0..STORIES).any(|seed| {
        found.extend(breaches(ClusterVersion::SEVENTH, seed));
        found == all
    });
    assert!(are_all_found, "{found:?}");
}
