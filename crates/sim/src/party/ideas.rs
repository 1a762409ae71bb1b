//! The orders that clients and workers think of by themselves.

use gavel_core::{Kind, derived_job_key};
use gavel_proto::{Completion, JobSpec, JobWait, TransactionSpec, TransactionWait};

use crate::{
    clock::{ms, true_wall},
    env::Env,
    profile::KEY_RETENTIONS,
    work::{HASHED_KEYS_AGE, Order, Origin, QUEUES, REFUSE},
};

/// Orders to be sent together. Usually there is one.
pub(super) fn any(env: &mut Env) -> Vec<Order> {
    if env.chance(0.05) { job_with_its_cancellation(env) } else { vec![one_order(env)] }
}

fn job_with_its_cancellation(env: &mut Env) -> Vec<Order> {
    let origin = new_origin(env);
    let mut orders = vec![draw_job_order(&origin, env), Order::Cancel(origin.key)];
    env.random.shuffle(&mut orders);
    env.referee.count("cancellations sent with their jobs");
    orders
}

/// New work, or something to do with earlier work, most often recent.
fn one_order(env: &mut Env) -> Order {
    let earlier = env.referee.keys.submissions.len();
    let reach = [2, 8, earlier][env.random.usize(..3)].min(earlier);
    if reach == 0 || env.chance(0.5) {
        let origin = new_origin(env);
        return if env.random.bool() { draw_transaction(&origin, None, env) } else { draw_job_order(&origin, env) };
    }
    let earlier = env.referee.keys.submissions[earlier - 1 - env.random.usize(..reach)].clone();
    let changed = Origin { key: earlier.key().into(), body: env.random.u32(1..) };
    match (env.random.u8(..10), earlier) {
        (0..4, same) => same,
        (4, Order::Job(..)) => draw_job_order(&changed, env),
        (4, _) => draw_transaction(&changed, None, env),
        (5, Order::Job(..)) => Order::Cancel(changed.key),
        // Competes for the key of that transaction's job.
        (5, Order::Transaction(spec, _)) if !spec.jobs.is_empty() => {
            draw_job_order(&Origin { key: spec.jobs[0].key.clone(), ..changed }, env)
        }
        // The transaction may be undecided, and then keeps the job from ending.
        (5..8, Order::Transaction(TransactionSpec { completes: Some(completion), .. }, _)) => {
            Order::Cancel(completion.job_key)
        }
        (_, Order::Job(..)) => Order::Read(Kind::Job, changed.key),
        (_, _) => Order::Read(Kind::Transaction, changed.key),
    }
}

pub(super) fn completing(completion: Completion, env: &mut Env) -> Order {
    let mut origin = new_origin(env);
    // A restored cluster takes at once only a key that has the attempt's token in it.
    if env.profile.restores > 0 && origin.key.starts_with("key-") {
        origin.key = format!("{}-{}", origin.key, completion.token);
    }
    draw_transaction(&origin, Some(completion), env)
}

/// Half of all keys carry their time. Some of those are nearly too old to be accepted, and so finish older than that.
/// Where there are restores, some are from a client whose clock is fast, by any amount, and some are hashes.
pub(crate) fn new_origin(env: &mut Env) -> Origin {
    let mut time = true_wall(env.now).0;
    if env.chance(0.2) {
        let retention = KEY_RETENTIONS[env.random.usize(..KEY_RETENTIONS.len())];
        time -= (retention - env.up_to(ms(500))).as_millis() as u64;
    } else if env.profile.restores > 0 && env.chance(0.2) {
        time += env.up_to(env.profile.settings.key_lead).as_millis() as u64;
    } else if env.profile.restores > 0 && env.chance(0.1) {
        let long_ago = time - HASHED_KEYS_AGE.as_millis() as u64;
        time = [time + env.random.u64(..5000), env.random.u64(..long_ago), env.random.u64(time..1 << 48)]
            [env.random.usize(..3)];
    }
    let unique = env.random.u64(..1 << 48);
    let timed = format!("{:08x}-{:04x}-7000-8000-{unique:012x}", time >> 16, time & 0xffff);
    Origin { key: if env.random.bool() { timed } else { format!("key-{unique:x}") }, body: 0 }
}

fn draw_transaction(origin: &Origin, completes: Option<Completion>, env: &mut Env) -> Order {
    let mut spec = TransactionSpec { completes, ..TransactionSpec::default().key(&origin.key) };
    for part in 0..env.random.usize(1..=3) {
        let refuse = if env.chance(0.05) { REFUSE } else { "" };
        spec =
            spec.part(format!("shard-{}", env.random.usize(..env.profile.shards)), format!("{origin} {part}{refuse}"));
    }
    // A job that is completed by a transaction does not start a chain of them.
    if spec.completes.is_none() && env.chance(0.3) {
        spec = spec.job(draw_job(origin, env).key(derived_job_key(&origin.key, 0).as_str()));
    }
    if env.chance(0.2) {
        spec = spec.vote_timeout(ms(env.random.u64(1..500)));
    }
    let waits = [TransactionWait::Saved, TransactionWait::Decided, TransactionWait::Applied];
    Order::Transaction(spec, waits[env.random.usize(..3)])
}

fn draw_job_order(origin: &Origin, env: &mut Env) -> Order {
    let wait = [JobWait::Saved, JobWait::Started, JobWait::Finished][env.random.usize(..3)];
    Order::Job(draw_job(origin, env).key(&origin.key), wait)
}

fn draw_job(origin: &Origin, env: &mut Env) -> JobSpec {
    let mut job = JobSpec::new(QUEUES[env.random.usize(..2)], origin.to_string()).priority(env.random.i32(-1..=1));
    if env.chance(0.2) {
        job = job.delay(env.up_to(ms(1500)));
    }
    if env.chance(0.2) {
        job = job.timeout(ms(env.random.u64(1..500)));
    }
    job = with_controls(job, env);
    if env.chance(0.3) { job.at_most_once() } else { job.retries(env.random.u32(1..=4), ms(50)) }
}

pub(crate) fn with_controls(mut job: JobSpec, env: &mut Env) -> JobSpec {
    if env.profile.concurrency_keys == 0 {
        return job;
    }
    if env.chance(0.7) {
        job.concurrency_key = Some(format!("parcel-{}", env.random.usize(..env.profile.concurrency_keys)));
        job.concurrency_limit = [None, None, Some(2), Some(3)][env.random.usize(..4)];
    }
    if job.delay_ms == 0 && env.chance(0.2) {
        job.run_at_ms = Some(true_wall(env.now + env.up_to(ms(1500))).0 - 100);
    }
    job
}
