//! Transactions whose parts the caller has prepared.

use gavel_types::{BranchName, PartSpec};

use super::{restores::plan, *};

fn name_at(log: &Log, made: UnixMillis) -> BranchName {
    BranchName::parse(&format!("{}.{:016x}.a", key_made_at(made), log.state.lineage().0)).unwrap()
}

pub(super) fn fresh_name(log: &mut Log) -> BranchName {
    log.wait(Duration::from_millis(1));
    name_at(log, log.wall)
}

pub(super) fn open_for_branches(log: &mut Log, name: &str, incarnation: u64, position: u64) -> Grant {
    let claim = claim(name, incarnation, 1, Intent::StartIfFree);
    let open = OpenShard { claim, position: Sequence(position), accept_data_loss: false, receipts: None };
    granted(log.run(Command::OpenForBranches(open)))
}

fn with_two_adapters() -> (Log, Grant, Grant) {
    let mut log = Log::at_version(ClusterVersion::SEVENTH);
    let [a, b] = ["a", "b"].map(|name| open_for_branches(&mut log, name, 1, 0));
    (log, a, b)
}

pub(super) fn commit_with(log: &mut Log, key: &str, name: &BranchName, spec: TransactionSpec) -> Verdict {
    let parts = ["a", "b"].map(|shard| PartSpec { shard: shard.into(), payload: Default::default() }).into();
    let mut check = log.check(&spec.jobs);
    check.taken_job = check.taken_job.or(log.disk.contains_key(&name.id).then_some(spec.jobs.len()));
    let spec = TransactionSpec { parts, branch: Some(Box::new(name.clone())), ..spec };
    log.run(Command::Begin(Keyed::new(Kind::Transaction, key.into(), spec), check))
}

fn commit(log: &mut Log, key: &str, name: &BranchName) -> Verdict {
    commit_with(log, key, name, across(&[]))
}

/// What the shard is answered.
fn doom(log: &mut Log, name: &BranchName) -> Result<Decision, Code> {
    if !log.disk.contains_key(&name.id) {
        match log.run(Command::Begin(name.clone().doom(), log.check(&[]))) {
            Verdict::Accepted => {}
            verdict => return Err(refused(verdict)),
        }
    }
    let Status::Transaction(status) = &log.disk[&name.id].status else { unreachable!() };
    Ok(status.decision.unwrap())
}

fn commit_of(name: &BranchName) -> Step {
    Step::CommitBranch(name.text.as_str().into())
}

const DOOMED: Result<Decision, Code> = Ok(Decision::Abort(AbortCause::TimedOut));

#[test]
fn saving_it_commits_it_and_its_jobs_wait_for_every_shard() {
    let (mut log, a, b) = with_two_adapters();
    log.worker("w", &["q"], 1);
    let name = fresh_name(&mut log);
    let order = TransactionSpec { jobs: vec![keyed("ship", job_in("q"))], ..across(&[]) };
    assert_eq!(commit_with(&mut log, "t", &name, order), Verdict::Accepted);
    assert_eq!(log.transaction("t").decision, Some(Decision::Commit));
    assert_eq!(log.owed(b), [(1, 1, Step::Skip), (2, 1, commit_of(&name))]);

    log.vote(b, 1, false);
    log.wait(VOTE_TIMEOUT * 2);
    log.run(Command::Order(Order::Abort(KeyId::new(Kind::Transaction, "t"), None)));
    log.acknowledge(a, 1);
    assert_eq!((doom(&mut log, &name), log.started()), (Err(Code::Conflict), vec![]));

    log.acknowledge(b, 1);
    assert_eq!((log.transaction("t").decision, log.transaction("t").applied), (Some(Decision::Commit), true));
    assert_eq!(log.job("ship"), Some(JobState::Running));
    assert_eq!(doom(&mut log, &name), Ok(Decision::Commit));
}

#[test]
fn a_doomed_name_commits_nothing_and_spends_no_key() {
    let (mut log, a, _) = with_two_adapters();
    let (doomed, stale_check) = (fresh_name(&mut log), log.check(&[]));
    assert_eq!(doom(&mut log, &doomed), DOOMED);
    assert_eq!(refused(commit(&mut log, "t", &doomed)), Code::AttemptSuperseded);

    let spec = TransactionSpec { branch: Some(Box::new(doomed)), ..across(&["a"]) };
    let raced = Command::Begin(Keyed::new(Kind::Transaction, "t".into(), spec), stale_check);
    assert_eq!((log.run(raced), log.owed(a)), (Verdict::CheckAgain, vec![]));

    let name = fresh_name(&mut log);
    assert_eq!(commit(&mut log, "t", &name), Verdict::Accepted);
    assert_eq!(refused(commit(&mut log, "other", &name)), Code::AttemptSuperseded);
}

#[test]
fn a_name_does_not_expire_while_a_shard_may_hold_its_branch() {
    let (mut log, ..) = with_two_adapters();
    let (name, unused) = (fresh_name(&mut log), fresh_name(&mut log));
    let key = key_made_at(log.wall);
    commit(&mut log, &key, &name);
    for _ in 0..8 {
        log.wait(log.state.settings().key_retention / 2);
        log.enqueue(&key_made_at(log.wall), job_in("q"));
    }
    assert_eq!(doom(&mut log, &unused), Err(Code::KeyExpired));
    assert_eq!(refused(commit(&mut log, "late", &unused)), Code::KeyExpired);
    assert_eq!(doom(&mut log, &name), Err(Code::Conflict));
}

#[test]
fn a_shard_that_has_not_said_so_is_sent_no_branch() {
    let mut log = Log::at_version(ClusterVersion::SEVENTH);
    open_for_branches(&mut log, "a", 1, 0);
    log.shard("b");
    let name = fresh_name(&mut log);
    assert_eq!(refused(commit(&mut log, "t", &name)), Code::Invalid);
    assert_eq!(doom(&mut log, &name), DOOMED);
}

#[test]
fn branches_that_would_complete_a_stale_attempt_are_left_to_be_doomed() {
    let (mut log, a, _) = with_two_adapters();
    let name = fresh_name(&mut log);
    commit_with(&mut log, "t", &name, TransactionSpec { completes: completing("job", Token(1)), ..across(&[]) });
    assert_eq!(log.transaction("t").decision, Some(Decision::Abort(AbortCause::StaleAttempt)));
    assert_eq!((log.owed(a), doom(&mut log, &name)), (vec![], DOOMED));
}

#[test]
fn a_closed_cluster_dooms_only_names_that_were_made_for_it() {
    let (mut log, ..) = with_two_adapters();
    let lost = fresh_name(&mut log);
    log.restore(plan(&log));
    let own = fresh_name(&mut log);
    assert_eq!((doom(&mut log, &lost), doom(&mut log, &own)), (Err(Code::KeyExpired), DOOMED));
    log.reopen();
    assert_eq!(doom(&mut log, &lost), Err(Code::KeyExpired));
    assert_eq!(refused(commit(&mut log, "t", &lost)), Code::KeyExpired);
}

/// Ordinary parts lie between the branches, so that new numbers meet old ones in every way.
#[test]
fn after_a_restore_a_shard_is_sent_every_commit_that_the_backup_has_unacknowledged() {
    for (pattern, highest) in (0..32_u32).flat_map(|pattern| (0..=11).map(move |highest| (pattern, highest))) {
        let (mut log, ..) = with_two_adapters();
        let mut unacknowledged = Vec::new();
        for position in 0..5 {
            let (key, name) = (format!("t{position}"), fresh_name(&mut log));
            if pattern >> position & 1 == 0 {
                log.begin(&key, across(&["a"]));
            } else {
                commit(&mut log, &key, &name);
                unacknowledged.push(name.text.to_string());
            }
        }
        log.restore(plan(&log));
        let a = open_for_branches(&mut log, "a", 2, highest);
        super::restores::list(&mut log, a, highest, &[], 0);
        log.finish_due_work();

        let owed = Vec::from_iter(log.owed(a).into_iter().filter(|&(number, ..)| number > highest));
        assert!(owed.iter().map(|it| it.0).eq(highest + 1..log.state.next_delivery(shard_id(a)).0), "{owed:?}");
        let mut sent = Vec::new();
        for (_, part, step) in owed {
            if let Step::CommitBranch(name) = step {
                sent.push(name.to_string());
                log.acknowledge(a, part);
            }
        }
        sent.sort();
        assert_eq!((sent, log.owed(a)), (unacknowledged, vec![]), "{pattern:b} after {highest}");
    }
}
