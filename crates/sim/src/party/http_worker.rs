//! A worker that takes one job at a time over HTTP. It repeats calls that were answered, hangs up on others, drops
//! some jobs as a restart would, sleeps through some leases, and checks every answer against the earlier ones.

use std::time::Duration;

use gavel_proto::{
    Code, Completion, Dispatch, Problem, ReportAttempt, TakeJob, TakenJob, reply, request,
    worker_report::{Ending, ending::Outcome},
};

use super::{News, Transport, ideas};
use crate::{clock::ms, env::Env, work::QUEUES};

/// The id of the transactions with which it completes jobs. Their answers are of no interest.
const IGNORED: u64 = 0;
const LEASE: Duration = ms(800);

pub(crate) struct HttpWorker {
    name: String,
    take: TakeJob,
    attempt: Option<Attempt>,
    last_call: u64,
    /// The call in flight, and when it was sent.
    open: Option<(request::Body, Duration)>,
    next_call_at: Duration,
}

struct Attempt {
    dispatch: Box<Dispatch>,
    /// The answers of two lineages need not agree.
    lineage: u64,
    ends_at: Duration,
    outcome: Outcome,
    /// When the latest call that renewed its lease was sent.
    renewed_at: Duration,
    is_reported: bool,
}

impl HttpWorker {
    pub(crate) fn new(name: String, env: &mut Env) -> Self {
        let take = TakeJob::default();
        let mut worker = Self { name, take, attempt: None, last_call: IGNORED, open: None, next_call_at: env.now };
        worker.move_on(env);
        worker
    }

    fn move_on(&mut self, env: &mut Env) {
        self.attempt = None;
        self.take = TakeJob {
            queue: QUEUES[env.random.usize(..QUEUES.len())].into(),
            worker: self.name.clone(),
            request: env.random.u64(..).to_string(),
            epoch: self.take.epoch,
            lease_ms: Some(LEASE.as_millis() as u64),
            // The longest outlasts its patience, so it hangs up.
            wait_ms: env.random.choice([0, 300, 5000]),
            confirms: false,
        };
    }

    pub(super) fn wake(&mut self, transport: &mut Transport, env: &mut Env) {
        if self.open.is_some() || env.now < self.next_call_at {
            return;
        }
        let call = match &self.attempt {
            Some(attempt) if !env.chance(0.15) => request::Body::ReportAttempt(attempt.report(transport, env)),
            _ => request::Body::TakeJob(self.take.clone()),
        };
        self.last_call += 1;
        transport.send(self.last_call, [call.clone()], env);
        self.open = Some((call, env.now));
    }

    pub(super) fn hear(&mut self, news: News, env: &mut Env) {
        match news {
            News::Reply(id, answer) if id == self.last_call => self.take_answer(answer, env),
            News::Lost(id) if id == self.last_call => self.hang_up(env),
            News::LostThrough(_) => self.open = None,
            _ => return,
        }
        self.next_call_at = self.next_call_at.max(env.now + env.up_to(ms(60)));
    }

    /// Some takes are never sent again.
    fn hang_up(&mut self, env: &mut Env) {
        self.open = None;
        if self.attempt.is_none() && env.chance(0.3) {
            self.move_on(env);
        }
    }

    fn take_answer(&mut self, answer: reply::Body, env: &mut Env) {
        let Some((call, sent_at)) = self.open.take() else { return };
        if self.attempt.as_ref().is_some_and(|attempt| attempt.lineage != env.referee.log.model.lineage().0) {
            return self.move_on(env);
        }
        let is_ending = matches!(call, request::Body::ReportAttempt(ReportAttempt { ending: Some(_), .. }));
        match answer {
            reply::Body::TakenJob(taken) => self.take_job(taken, sent_at, env),
            reply::Body::AttemptStatus(status) => {
                let attempt = self.attempt.as_mut().expect("it reports only on its attempt");
                attempt.renewed_at = sent_at;
                if std::mem::replace(&mut attempt.is_reported, is_ending) {
                    assert!(is_ending && status.duplicate, "an attempt must end once, and got {status:?}");
                    env.referee.count("endings repeated over HTTP");
                    self.move_on(env);
                }
            }
            reply::Body::Problem(problem) if problem.code().is_retryable() => {}
            reply::Body::Problem(problem) => self.take_refusal(&problem, is_ending, env),
            other => panic!("a worker's call was answered with {other:?}"),
        }
    }

    fn take_job(&mut self, TakenJob { epoch, dispatch, .. }: TakenJob, sent_at: Duration, env: &mut Env) {
        assert!(epoch >= self.take.epoch, "a worker must be given nothing from an older epoch");
        self.take.epoch = epoch;
        match (&mut self.attempt, dispatch) {
            (Some(attempt), dispatch) => {
                assert_eq!(Some(&attempt.dispatch), dispatch.as_ref(), "the same request must get the same attempt");
                assert!(!attempt.is_reported, "an attempt that has ended must not be given out");
                attempt.renewed_at = sent_at;
                env.referee.count("takes repeated");
            }
            (None, Some(dispatch)) => self.start(dispatch, sent_at, env),
            (None, None) => self.move_on(env),
        }
    }

    fn start(&mut self, dispatch: Box<Dispatch>, renewed_at: Duration, env: &mut Env) {
        let outcome = match env.random.u8(..10) {
            0 => Outcome::Error("it went wrong".into()),
            1 => Outcome::SnoozeMs(env.random.u64(..500)),
            _ => Outcome::Result(dispatch.token.to_string().into()),
        };
        env.referee.note_start(&dispatch, matches!(outcome, Outcome::SnoozeMs(_)), self.take.epoch, env.now);
        env.referee.count("jobs taken over HTTP");

        let longest = if env.chance(0.1) { 2 * LEASE } else { ms(50) };
        let (lineage, ends_at) = (env.referee.log.model.lineage().0, env.now + env.up_to(longest));
        self.attempt = Some(Attempt { dispatch, lineage, ends_at, outcome, renewed_at, is_reported: false });
        if env.chance(0.05) || env.referee.restores.is_lost_epoch(self.take.epoch) {
            self.move_on(env);
        } else if env.chance(0.1) {
            self.next_call_at = env.now + env.up_to(3 * LEASE);
        }
    }

    fn take_refusal(&mut self, problem: &Problem, is_ending: bool, env: &mut Env) {
        assert_eq!(problem.code(), Code::AttemptSuperseded, "{problem}");
        if let Some(attempt) = &self.attempt {
            assert!(!(is_ending && attempt.is_reported), "the token that ended an attempt must get `duplicate`");
            if problem.detail.contains("lease") {
                assert!(env.now >= attempt.renewed_at + LEASE, "a lease must last as long as was asked");
                env.referee.count("leases of takes lapsed");
            }
        }
        self.move_on(env);
    }
}

impl Attempt {
    /// A heartbeat until the attempt is due to end. Some results race a transaction that would complete the attempt.
    fn report(&self, transport: &mut Transport, env: &mut Env) -> ReportAttempt {
        let (job_key, token) = (self.dispatch.job_key.clone(), self.dispatch.token);
        let outcome = Some(self.outcome.clone()).filter(|_| env.now >= self.ends_at && !env.chance(0.1));
        if let Some(Outcome::Result(result)) = outcome.clone().filter(|_| env.chance(0.1)) {
            let order = ideas::completing(Completion { job_key: job_key.clone(), token, result }, env);
            transport.send(IGNORED, [order.request(Duration::ZERO)], env);
            env.referee.note_sent(order, env.now);
        }
        ReportAttempt { job_key, token, ending: outcome.map(|outcome| Ending { dispatch: 0, outcome: Some(outcome) }) }
    }
}
