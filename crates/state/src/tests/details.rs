//! The room that is set aside for votes' details follows what shards send, and the backlog's limit holds regardless.

use super::*;

const LONGEST: &[u8] = &[0; Vote::DETAIL_BYTES];
const PART_BYTES: usize = ROW_BYTES + "part".len();

fn begin_many(log: &mut Log, count: usize, shards: &[&str]) {
    let key = |n| format!("t-{}-{n}", log.state.applied()).into();
    let begin = |n| Command::Begin(Keyed::new(Kind::Transaction, key(n), across(shards)), log.check(&[]));
    log.entry(Vec::new(), &Vec::from_iter((0..count).map(begin)));
}

/// Votes for every prepare, and acknowledges every decision.
fn answer(log: &mut Log, shard: Grant, detail: &[u8]) {
    let mut report = ShardReport::default();
    for (_, part, step) in log.owed(shard) {
        match step {
            Step::Prepare(_) => report.votes.push((Sequence(part), Vote::new(true, detail.into()))),
            _ => report.applied.push(Sequence(part)),
        }
    }
    log.run(Command::ShardReport(shard_id(shard), shard.session, report));
}

fn shard_with_short_details(log: &mut Log, name: &str) -> Grant {
    let shard = log.shard(name);
    begin_many(log, 1000, &[name]);
    answer(log, shard, b"ok");
    answer(log, shard, b"ok");
    shard
}

#[test]
fn the_room_shrinks_with_short_details_and_grows_at_the_first_long_one() {
    let mut log = Log::new();
    let [a, b] = ["a", "b"].map(|name| shard_with_short_details(&mut log, name));
    log.begin("first", across(&["a", "b"]));
    assert_eq!(log.state.transaction_bytes(), 2 * (PART_BYTES + 128));

    answer(&mut log, a, LONGEST);
    log.begin("second", across(&["a", "b"]));
    let most = 2 * (PART_BYTES + LONGEST.len());
    assert_eq!(["a", "b"].map(|name| log.state.shard(name).unwrap().bytes), [most, 2 * most]);

    for shard in [a, b, a, b] {
        answer(&mut log, shard, LONGEST);
    }
    assert_eq!(log.transaction("first").parts[0].1, Some(Vote::new(true, LONGEST.into())));
    assert_eq!((log.state.tally().committed, log.state.transaction_bytes()), (2002, 0));
}

#[test]
fn a_shard_that_turns_to_long_details_takes_neither_more_than_the_backlog_nor_the_room_of_others() {
    const LIMIT: usize = 2 << 20;
    let mut log = Log::new();
    let [sly, _, _] = ["sly", "dead", "healthy"].map(|name| shard_with_short_details(&mut log, name));
    log.configure(|settings| settings.backlog_bytes = LIMIT);
    begin_many(&mut log, 400, &["sly", "dead"]);
    log.begin("last", across(&["sly", "dead"]));
    assert!(log.state.open_transactions() * 2 * LONGEST.len() > LIMIT);

    answer(&mut log, sly, LONGEST);
    assert!(log.state.transaction_bytes() < LIMIT / 2);
    assert!(postcard::to_stdvec(&log.state.image()).unwrap().len() < log.state.transaction_bytes());
    assert!(log.transaction("last").is_retryable());
    assert_eq!(log.begin("other", across(&["healthy"])), Verdict::Accepted);
}
