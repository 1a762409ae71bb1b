//! No live key is missed while tables are added, merged and swept all at once, or after a kill amid all that.

use std::{
    collections::BTreeSet,
    env,
    io::{BufRead, BufReader},
    process::{Command, Stdio},
};

use gavel_core::{JobState, Kind};

use super::{
    tests::{finished, job, listed, with_state},
    *,
};

const TABLE_BYTES: u64 = 4 << 10;
const KEYS_PER_SNAPSHOT: u64 = 60;
const PERIOD: u64 = 4 * KEYS_PER_SNAPSHOT;
/// Tells a run of the test that it is the one to be killed, and where its store is.
const VICTIM: &str = "GAVEL_TEST_KEY_STORE";

/// The key that finishes at `now`. Some are old, some outlive their neighbours, and some never expire.
fn key(now: u64) -> (KeyId, Record) {
    let dice = u64::from(crc32fast::hash(&KeyId::new(Kind::Job, &now.to_string()).0));
    let (face, rest) = (dice % 32, dice / 32);
    let timed = |made: u64| format!("{:08x}-{:04x}-7000-8000-{now:012x}", made >> 16, made & 0xffff);
    let (id, mut record) = match face {
        0 => finished(&format!("order-{now}"), now),
        1 | 2 => finished(&timed(now.saturating_sub(rest % (3 * PERIOD))), now),
        3..6 => finished(&timed(now), now + rest % (3 * PERIOD)),
        _ => finished(&timed(now), now),
    };
    let state = match face {
        6 => JobState::Lost(job()),
        _ if rest.is_multiple_of(4) => JobState::Failed(job()),
        _ => JobState::Succeeded(vec![1; (rest % 400) as usize].into()),
    };
    record.expires = record.expires.filter(|_| face != 6);
    with_state((id, record), state, now)
}

/// Each way of reading must find every key that was written before `through`, unless it had expired by the read's end.
fn check(store: &KeyStore, through: u64, horizon: impl Fn() -> UnixMillis) {
    let scanned = BTreeMap::from_iter(store.records().map(Result::unwrap));
    let since = Index(through.saturating_sub(1 + through % 7 * KEYS_PER_SNAPSHOT / 2));
    let lately = BTreeMap::from_iter(store.records_since(since).map(Result::unwrap));
    let listed =
        BTreeSet::from_iter([Attention::Failed, Attention::Lost].iter().flat_map(|&it| listed(store, it, None)));
    for (now, (id, record)) in (0..through).map(|now| (now, key(now))) {
        let found = [
            store.get(id).unwrap().as_ref() == Some(&record),
            scanned.get(&id) == Some(&record),
            lately.get(&id) == Some(&record) || record.finished_at <= since,
            listed.contains(&id) == attention::entry_for(id, &record).is_some(),
        ];
        assert!(found == [true; 4] || record.has_expired(horizon()), "the key that finished at {now}: {found:?}");
    }
}

/// Goes on from the snapshot at `from`, and prints each one's index before it lets keys expire.
fn work(store: &KeyStore, from: u64) {
    let written = AtomicU64::new(from);
    store.raise_horizon(UnixMillis(from.saturating_sub(PERIOD)));
    let repeat = |step: &dyn Fn()| loop {
        step();
        thread::sleep(Duration::from_millis(1));
    };
    thread::scope(|scope| {
        scope.spawn(|| repeat(&|| _ = store.tidy().unwrap()));
        scope.spawn(|| repeat(&|| check(store, written.load(Ordering::Acquire), || store.horizon())));
        for now in (from + KEYS_PER_SNAPSHOT..).step_by(KEYS_PER_SNAPSHOT as usize) {
            store.store(&Vec::from_iter((now - KEYS_PER_SNAPSHOT..now).map(key))).unwrap();
            store.checkpoint(Index(now)).unwrap();
            written.store(now, Ordering::Release);
            println!("saved {now}");
            store.raise_horizon(UnixMillis(now.saturating_sub(PERIOD)));
        }
    });
}

#[test]
fn no_live_key_is_missed_amid_sweeps_and_kills() {
    if let Ok(task) = env::var(VICTIM) {
        // A thread's panic would otherwise go unnoticed.
        std::panic::set_hook(Box::new(|panic| {
            eprintln!("{panic}");
            std::process::exit(1);
        }));
        let (from, path) = task.split_once(' ').map(|(from, path)| (from.parse().unwrap(), path)).unwrap();
        let store = KeyStore::open_with_tables_of(TABLE_BYTES, path.as_ref(), Index(from)).unwrap();
        return work(&store, from);
    }
    let directory = tempfile::tempdir().unwrap();
    let (path, mut saved) = (directory.path().join("keys"), 0);
    for round in 0..env::var("GAVEL_TEST_KILLS").map_or(12, |kills| kills.parse().unwrap()) {
        let mut victim = Command::new(env::current_exe().unwrap())
            .args(["no_live_key_is_missed_amid_sweeps_and_kills", "--nocapture"])
            .env(VICTIM, format!("{saved} {}", path.display()))
            .stdout(Stdio::piped())
            .spawn()
            .unwrap();
        let lines = BufReader::new(victim.stdout.take().unwrap()).lines().map(|line| line.unwrap());
        let mut snapshots = lines.filter_map(|line| line.rsplit_once("saved ")?.1.parse().ok());
        saved = snapshots.nth(round % 12).expect("it runs until it is killed");
        thread::sleep(Duration::from_micros(round as u64 * 1777 % 20_000));
        victim.kill().unwrap();
        assert_eq!(victim.wait().unwrap().code(), None, "it runs until it is killed");
        saved = snapshots.last().unwrap_or(saved);

        let store = KeyStore::open_with_tables_of(TABLE_BYTES, &path, Index(saved)).unwrap();
        check(&store, saved, || UnixMillis(saved.saturating_sub(PERIOD)));
    }
}

/// Applies, fetches, checkpoints, merges and crashes, in an order that the seed decides.
fn check_a_history_of_reads_for_laggards(seed: u64) {
    let mut rolls = 0;
    let mut roll = |faces: u64| {
        rolls += 1;
        let dice = KeyId::new(Kind::Job, &format!("{seed} {rolls}"));
        u64::from(crc32fast::hash(&dice.0)) % faces
    };
    let directory = tempfile::tempdir().unwrap();
    let open = |saved| KeyStore::open_with_tables_of(TABLE_BYTES, &directory.path().join("keys"), Index(saved));
    let (mut store, mut saved, mut applied) = (open(0).unwrap(), 0, 0);
    for _ in 0..80 {
        let mut next = Vec::from_iter((applied + 1..=applied + roll(KEYS_PER_SNAPSHOT)).map(key));
        match roll(8) {
            0 | 1 => {
                store.store(&next).unwrap();
                applied += next.len() as u64;
            }
            // A fetch that is cut short.
            2 => {
                next.retain(|_| roll(2) == 0);
                store.store(&next).unwrap();
            }
            3 => store.flush().unwrap(),
            4 | 5 => {
                store.checkpoint(Index(applied)).unwrap();
                saved = if roll(5) > 0 { applied } else { saved };
            }
            6 => {
                store.raise_horizon(UnixMillis(saved.saturating_sub(PERIOD)));
                (0..roll(10)).for_each(|_| _ = store.tidy().unwrap());
            }
            _ => {
                drop(store);
                (store, applied) = (open(saved).unwrap(), saved);
            }
        }
        for since in [KEYS_PER_SNAPSHOT, PERIOD].map(|most| saved.saturating_sub(roll(most))) {
            let read = BTreeMap::from_iter(store.records_since(Index(since)).map(Result::unwrap));
            for (id, record) in (since + 1..=saved).map(key) {
                let has_expired = record.has_expired(UnixMillis(saved.saturating_sub(PERIOD)));
                assert!(has_expired || read.get(&id) == Some(&record), "seed {seed} misses a key after {since}");
            }
        }
    }
}

#[test]
fn a_laggard_is_sent_every_key_whatever_the_order_of_fetches_flushes_and_crashes() {
    (0..4).for_each(check_a_history_of_reads_for_laggards);
}
