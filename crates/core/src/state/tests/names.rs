//! Callers choose the names of workers, shards and queues, so the state holds only so many of each.

use super::*;

fn worker_on_own_queues(number: usize, intent: Intent) -> Command {
    let name = if intent == Intent::StartIfFree { format!("w-{number}") } else { "w".into() };
    let queues = (0..1024).map(|queue| format!("{number}-{queue:04}").into()).collect();
    Command::OpenWorker(OpenWorker { claim: claim(&name, number as u64, 1, intent), queues, slots: 1 })
}

fn count_granted(verdicts: &[Verdict]) -> usize {
    verdicts.iter().filter(|verdict| matches!(verdict, Verdict::Opened(_))).count()
}

#[test]
fn workers_can_list_only_so_many_queues_between_them() {
    let mut log = Log::new();
    let claims = Vec::from_iter((0..140).map(|number| worker_on_own_queues(number, Intent::StartIfFree)));
    let verdicts = log.entry(Vec::new(), &claims);
    assert_eq!(count_granted(&verdicts), 128);
    assert_eq!(refused(verdicts[128].clone()), Code::Overloaded);

    let Command::OpenWorker(first) = claims[0].clone() else { unreachable!() };
    let same_queues = OpenWorker { claim: claim("another", 1, 1, Intent::StartIfFree), ..first };
    granted(log.run(Command::OpenWorker(same_queues)));

    log.direct(Directive::ExpireWorker(granted(verdicts[1].clone()).session));
    granted(log.run(claims[128].clone()));
}

#[test]
fn sessions_that_have_ended_count_until_they_are_forgotten_and_a_refused_claim_ends_none() {
    let mut log = Log::new();
    let first = log.worker("w", &["q"], 1).0;
    let replace = |number: usize| worker_on_own_queues(number + 2, Intent::Replace(SessionId(first + number as u64)));
    let verdicts = log.entry(Vec::new(), &Vec::from_iter((0..140).map(replace)));
    assert_eq!(count_granted(&verdicts), 127);
    assert_eq!(log.state.check_grant(granted(verdicts[126].clone())), Ok(()));
}

#[test]
fn there_are_only_so_many_workers_and_each_can_still_resume() {
    let mut log = Log::new();
    let join = |number| open_worker(claim(&format!("w-{number}"), 1, 1, Intent::StartIfFree), &["q"], 1);
    let verdicts = log.entry(Vec::new(), &Vec::from_iter((0..65_537).map(join)));
    assert_eq!(count_granted(&verdicts), 65_536);
    let session = granted(verdicts[0].clone()).session;
    granted(log.run(open_worker(claim("w-0", 1, 2, Intent::Resume(session)), &["q"], 1)));
}

#[test]
fn a_snapshot_holds_one_copy_of_a_list_of_queues_that_workers_share() {
    let mut log = Log::new();
    let Command::OpenWorker(open) = worker_on_own_queues(0, Intent::StartIfFree) else { unreachable!() };
    let join = |number| OpenWorker { claim: claim(&format!("w-{number}"), 1, 1, Intent::StartIfFree), ..open.clone() };
    log.entry(Vec::new(), &Vec::from_iter((0..100).map(join).map(Command::OpenWorker)));
    assert!(postcard::to_stdvec(&log.state.image()).unwrap().len() < 20_000);
}

#[test]
fn there_are_only_so_many_shards_and_one_that_never_had_work_gives_up_its_place() {
    let mut log = Log::new();
    let join = |number| open_shard(claim(&format!("s-{number}"), 1, 1, Intent::StartIfFree), 0);
    let verdicts = log.entry(Vec::new(), &Vec::from_iter((0..16_385).map(join)));
    assert_eq!(count_granted(&verdicts), 16_384);
    assert_eq!(refused(verdicts[16_384].clone()), Code::Overloaded);

    let [used, resumed, unused] = [0, 1, 2].map(|number| granted(verdicts[number].clone()));
    log.begin("t", across(&["s-0"]));
    log.stall(seconds(600));
    granted(log.run(open_shard(claim("s-1", 1, 2, Intent::Resume(resumed.session)), 0)));
    let newcomer = log.shard("newcomer");
    assert_eq!(log.effects, [Effect::Dismiss(unused.session, Dismissal::Challenged)]);
    assert_eq!(["s-0", "s-1", "s-2"].map(|name| log.state.shard(name).is_some()), [true, true, false]);
    assert_eq!((log.state.check_grant(used), log.state.check_grant(newcomer)), (Ok(()), Ok(())));

    log.begin("u", across(&["newcomer"]));
    log.vote(unused, 1, true);
    assert_eq!(log.owed(newcomer), [(1, 1, prepare())], "the forgotten shard does not speak for it");
}

/// S11. A row is all that shows whether a shard's disk has gone back, so only a person could say that it may go.
#[test]
#[should_panic(expected = "a new shard must find room")]
fn known_issue_shards_that_have_had_work_keep_their_places_for_good() {
    let mut log = Log::new();
    let names = Vec::from_iter((0..limits::SHARDS).map(|number| format!("s-{number}")));
    let check = log.check(&[]);
    let work = |name: &String| {
        let begin = Command::Begin(Keyed::new(Kind::Transaction, name.as_str().into(), across(&[name])), check);
        [open_shard(claim(name, 1, 1, Intent::StartIfFree), 0), begin]
    };
    log.keeps_restoring = false;
    log.entry(Vec::new(), &Vec::from_iter(names.iter().flat_map(work)));
    log.stall(seconds(365 * 86_400));
    let verdict = log.run(open_shard(claim("newcomer", 1, 1, Intent::StartIfFree), 0));
    assert!(matches!(verdict, Verdict::Opened(_)), "a new shard must find room");
}

#[test]
fn there_are_only_so_many_queues_and_those_without_workers_leave_room_for_others() {
    let mut log = Log::new();
    let check = log.check(&[]);
    let enqueue = |number| Command::Enqueue(keyed(&format!("job-{number}"), job_in(&format!("q-{number}"))), check);
    let verdicts = log.entry(Vec::new(), &Vec::from_iter((0..32_769).map(enqueue)));
    assert_eq!(verdicts.iter().position(|verdict| *verdict != Verdict::Accepted), Some(32_768));

    log.worker("w", &["served"], 1);
    assert_eq!(
        ["q-0", "served"].map(|queue| log.enqueue(queue, job_in(queue))),
        [Verdict::Accepted, Verdict::Accepted]
    );
}
