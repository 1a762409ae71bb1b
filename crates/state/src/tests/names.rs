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

const DAY: u64 = 86_400;

/// Every place is taken, by a shard that has applied one transaction, and so has had two deliveries.
fn full_of_used_shards() -> (Log, Vec<Grant>) {
    let mut log = Log::new();
    log.keeps_restoring = false;
    log.configure(|settings| (settings.steps_per_entry, settings.recent_keys) = (usize::MAX, limits::SHARDS));
    let names = Vec::from_iter((0..limits::SHARDS).map(|number| format!("s-{number}")));
    let joins = Vec::from_iter(names.iter().map(|name| open_shard(claim(name, 1, 1, Intent::StartIfFree), 0)));
    let grants = Vec::from_iter(log.entry(Vec::new(), &joins).into_iter().map(granted));
    let check = log.check(&[]);
    let work = |(name, &grant): (&String, &Grant)| {
        let begin = Command::Begin(Keyed::new(Kind::Transaction, name.as_str().into(), across(&[name])), check);
        let votes = smallvec![(Sequence(1), Vote::new(true, Default::default()))];
        let report =
            ShardReport { position: Sequence(2), votes, applied: smallvec![Sequence(1)], ..Default::default() };
        [begin, Command::ShardReport(shard_id(grant), grant.session, report)]
    };
    log.entry(Vec::new(), &Vec::from_iter(names.iter().zip(&grants).flat_map(work)));
    assert_eq!(log.disk.len(), limits::SHARDS);
    (log, grants)
}

#[test]
fn a_shard_that_has_had_work_gives_up_its_place_after_a_month_away_unless_it_is_owed_something() {
    let (mut log, grants) = full_of_used_shards();
    log.begin("owed", across(&["s-0"]));
    log.stall(seconds(29 * DAY));
    assert_eq!(refused(log.run(open_shard(claim("newcomer", 1, 1, Intent::StartIfFree), 0))), Code::Overloaded);
    granted(log.run(open_shard(claim("s-1", 1, 2, Intent::Resume(grants[1].session)), 2)));

    log.stall(seconds(DAY));
    let newcomer = log.shard("newcomer");
    assert_eq!(["s-0", "s-1", "s-2"].map(|name| log.state.shard(name).is_some()), [true, true, false]);
    log.begin("new", across(&["newcomer"]));
    log.vote(grants[2], 1, true);
    assert_eq!(log.owed(newcomer), [(1, 1, prepare())], "the forgotten shard does not speak for it");
}

#[test]
fn a_shard_keeps_its_place_while_a_transaction_that_it_has_applied_waits_for_another() {
    let (mut log, grants) = full_of_used_shards();
    log.begin("half applied", across(&["s-0", "s-1"]));
    log.vote(grants[0], 3, true);
    log.vote(grants[1], 3, true);
    log.acknowledge(grants[0], 3);
    log.stall(seconds(30 * DAY));
    log.keeps_restoring = true;
    log.shard("newcomer");
    log.keeps_restoring = false;

    log.acknowledge(grants[1], 3);
    let parts = log.transaction("half applied").parts;
    assert_eq!(Vec::from_iter(parts.iter().map(|(shard, _)| &**shard)), ["s-0", "s-1"]);
    log.shard("another");
    assert!(log.state.shard("s-0").is_none(), "nothing names it any more");
}

#[test]
fn a_forgotten_shard_carries_on_from_its_last_number_and_its_old_disks_are_still_found_out() {
    let (mut log, _) = full_of_used_shards();
    log.stall(seconds(30 * DAY));
    log.shard("newcomer");
    log.keeps_restoring = true;
    log.shard("another");
    log.keeps_restoring = false;
    for position in [0, 1, 3] {
        let verdict = log.run(open_shard(claim("s-0", 2, 1, Intent::StartIfFree), position));
        assert!(matches!(verdict, Verdict::Dismissed(Dismissal::Quarantined(_))), "{position}: {verdict:?}");
    }
    let intact = granted(log.run(open_shard(claim("s-0", 2, 1, Intent::StartIfFree), 2)));
    let claim = claim("s-1", 2, 1, Intent::StartIfFree);
    let emptied = granted(log.run(Command::OpenShard(OpenShard {
        claim,
        position: Sequence(0),
        accept_data_loss: true,
        receipts: None,
    })));
    log.begin("again", across(&["s-0", "s-1"]));
    for shard in [intact, emptied] {
        assert_eq!(
            (log.state.shard_position(shard_id(shard)), log.owed(shard)),
            (Sequence(2), vec![(3, 3, prepare())])
        );
    }
}

#[test]
fn a_shard_that_is_idle_is_asked_to_show_that_it_is_there_long_before_it_could_be_forgotten() {
    let mut log = Log::new();
    let shard = log.shard("idle");
    log.wait(seconds(DAY));
    assert_eq!(log.effects, [Effect::Dismiss(shard.session, Dismissal::Challenged)]);
    granted(log.run(open_shard(claim("idle", 1, 2, Intent::Resume(shard.session)), 0)));
    log.wait(seconds(DAY - 1));
    assert_eq!(log.effects, []);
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
