//! The stock shard: a count for each item, which never goes below zero.
//!
//! A payload is `{"item": "sku-1", "add": -3}`. Stock is reserved rather than locked, so any number of
//! transactions can be prepared on one item at once, and none waits for another.

use std::{
    borrow::Cow,
    io,
    sync::{Arc, Mutex},
    time::{Duration, Instant},
};

use axum::{
    Json, Router,
    extract::{Path, State},
    http::StatusCode,
    routing::get,
};
use gavel_sdk::{
    Vote,
    shard::{Backend, Ledger, LedgerStatus, Part, Shard, Store},
};
use serde::{Deserialize, Serialize};

const ITEM_BYTES: usize = 255;
/// How long a read waits for the cluster to accept the disk of a shard that has just started.
const CONFIRMED_WITHIN: Duration = Duration::from_secs(1);
const ASK_EVERY: Duration = Duration::from_millis(10);

/// The shard's logic.
#[derive(Clone, Copy, Debug, Default)]
pub struct Stock {
    /// What an item holds before its first transaction.
    pub initial_count: u64,
}

/// One item's stock.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize)]
pub struct Level {
    pub count: u64,
    /// Promised to undecided transactions, and still part of `count`.
    pub reserved: u64,
    /// Expected from undecided transactions. It cannot be spent, but there must be room for it.
    #[serde(skip)]
    incoming: u64,
}

impl Level {
    fn encode(self) -> Vec<u8> {
        [self.count, self.reserved, self.incoming].map(u64::to_le_bytes).concat()
    }

    fn decode(bytes: &[u8]) -> io::Result<Self> {
        let (&[count, reserved, incoming], []) = bytes.as_chunks() else {
            return Err(io::Error::other("an item's record is damaged; restore the shard from a backup"));
        };
        let [count, reserved, incoming] = [count, reserved, incoming].map(u64::from_le_bytes);
        Ok(Self { count, reserved, incoming })
    }
}

#[derive(Deserialize)]
struct Movement<'a> {
    #[serde(borrow)]
    item: Cow<'a, str>,
    add: i64,
}

impl Movement<'_> {
    /// How much it takes away and how much it adds. One of them is zero.
    fn amounts(&self) -> (u64, u64) {
        if self.add < 0 { (self.add.unsigned_abs(), 0) } else { (0, self.add.unsigned_abs()) }
    }
}

impl Stock {
    fn level(&self, record: Option<impl AsRef<[u8]>>) -> io::Result<Level> {
        let untouched = Level { count: self.initial_count, reserved: 0, incoming: 0 };
        record.map_or(Ok(untouched), |bytes| Level::decode(bytes.as_ref()))
    }

    fn settle(&self, store: &mut Store, part: &Part, commit: bool) -> io::Result<()> {
        let movement: Movement = serde_json::from_slice(&part.payload)?;
        let (taken, added) = movement.amounts();
        let mut level = self.level(store.get(&*movement.item)?)?;
        level.reserved -= taken;
        level.incoming -= added;
        if commit {
            level.count = level.count - taken + added;
        }
        store.put(&*movement.item, level.encode());
        Ok(())
    }
}

impl Shard for Stock {
    fn prepare(&mut self, store: &mut Store, part: &Part) -> io::Result<Vote> {
        let movement = match serde_json::from_slice::<Movement>(&part.payload) {
            Ok(movement) if movement.item.len() <= ITEM_BYTES => movement,
            Ok(_) => return Ok(Vote::no(format!("an item's name may have at most {ITEM_BYTES} bytes"))),
            Err(error) => return Ok(Vote::no(format!(r#"expected {{"item": NAME, "add": INTEGER}}: {error}"#))),
        };
        let item = &*movement.item;
        let (taken, added) = movement.amounts();
        let mut level = self.level(store.get(item)?)?;
        let available = level.count - level.reserved;
        if taken > available {
            let reason = format!("{item} has {available} available, and {taken} were asked for");
            // Undecided transactions may yet give back what they have reserved.
            return Ok(if taken <= level.count { Vote::not_now(reason) } else { Vote::no(reason) });
        }
        if (level.count + level.incoming).checked_add(added).is_none() {
            return Ok(Vote::no(format!("{item} cannot hold {added} more")));
        }
        level.reserved += taken;
        level.incoming += added;
        store.put(item, level.encode());
        // What would be left to take if this part alone committed.
        Ok(Vote::yes(format!(r#"{{"available":{}}}"#, available - taken + added)))
    }

    fn commit(&mut self, store: &mut Store, part: &Part) -> io::Result<()> {
        self.settle(store, part, true)
    }

    fn abort(&mut self, store: &mut Store, part: &Part) -> io::Result<()> {
        self.settle(store, part, false)
    }
}

/// Every item that a transaction has touched, as last saved, for an audit of the disk.
pub fn levels<S: Shard, B: Backend>(ledger: &Ledger<S, B>) -> io::Result<Vec<(String, Level)>> {
    let decode = |(item, record): (Vec<u8>, gavel_sdk::Bytes)| {
        Ok((String::from_utf8(item).map_err(io::Error::other)?, Level::decode(&record)?))
    };
    ledger.inspect("")?.into_iter().map(decode).collect()
}

type Shared<B> = Arc<Mutex<Ledger<Stock, B>>>;

/// The shard's own HTTP interface: `GET /stock/ITEM` and `GET /status`.
pub fn router<B: Backend + Send + 'static>(ledger: Shared<B>) -> Router {
    Router::new().route("/stock/{*item}", get(get_level)).route("/status", get(get_status)).with_state(ledger)
}

type Answer<T> = Result<Json<T>, (StatusCode, String)>;

async fn get_level<B: Backend + Send + 'static>(
    State(ledger): State<Shared<B>>,
    Path(item): Path<String>,
) -> Answer<Level> {
    let give_up_at = Instant::now() + CONFIRMED_WITHIN;
    loop {
        let item = item.clone();
        match read(ledger.clone(), move |ledger| ledger.shard().level(ledger.get(item)?)).await {
            Err((StatusCode::SERVICE_UNAVAILABLE, _)) if Instant::now() < give_up_at => {
                tokio::time::sleep(ASK_EVERY).await;
            }
            answer => return answer,
        }
    }
}

async fn get_status<B: Backend + Send + 'static>(State(ledger): State<Shared<B>>) -> Answer<LedgerStatus> {
    read(ledger, |ledger| Ok(ledger.status())).await
}

/// The lock is held while the shard waits for its disk, so it is not taken on an async thread.
async fn read<B: Send + 'static, T: Send + 'static>(
    ledger: Shared<B>,
    query: impl FnOnce(&Ledger<Stock, B>) -> io::Result<T> + Send + 'static,
) -> Answer<T> {
    let answer = tokio::task::spawn_blocking(move || query(&ledger.lock().expect("the shard panicked"))).await;
    let answer = answer.unwrap_or_else(|panic| Err(panic.into()));
    answer.map(Json).map_err(|error| match error.kind() {
        io::ErrorKind::NotConnected => (StatusCode::SERVICE_UNAVAILABLE, error.to_string()),
        _ => (StatusCode::INTERNAL_SERVER_ERROR, error.to_string()),
    })
}

#[cfg(test)]
mod tests {
    use gavel_sdk::{
        proto::{Deliveries, Delivery, SessionOpened, delivery::Step},
        shard::Memory,
    };

    use super::*;

    struct Bench(Ledger<Stock, Memory>);

    impl Bench {
        fn with(initial_count: u64) -> Self {
            let mut ledger = Ledger::open("s", Stock { initial_count }, Memory::default()).unwrap();
            ledger.open_session(&SessionOpened::default()).unwrap();
            Self(ledger)
        }

        fn deliver(&mut self, part: Option<u64>, step: Step) -> Option<bool> {
            let number = self.0.status().position + 1;
            let delivery = Delivery { number, part: part.unwrap_or(number), step: Some(step), ..Default::default() };
            self.0.receive(Deliveries { items: vec![delivery], ..Default::default() }).unwrap().unwrap();
            self.0.save().unwrap()[0].votes.first().map(|vote| vote.vote.as_ref().unwrap().yes)
        }

        fn votes_for(&mut self, add: i64) -> bool {
            self.deliver(None, Step::Prepare(format!(r#"{{"item":"a","add":{add}}}"#).into())).unwrap()
        }

        fn level(&self) -> (u64, u64) {
            let level = levels(&self.0).unwrap()[0].1;
            (level.count, level.reserved)
        }
    }

    #[test]
    fn reservations_count_and_expected_stock_does_not() {
        let mut shard = Bench::with(10);
        assert!(shard.votes_for(-7));
        assert!(shard.votes_for(100));
        assert!(!shard.votes_for(-4));
        assert!(shard.votes_for(-3));
        assert_eq!(shard.level(), (10, 10));

        shard.deliver(Some(1), Step::Commit(true));
        shard.deliver(Some(2), Step::Commit(true));
        shard.deliver(Some(4), Step::Commit(false));
        assert_eq!(shard.level(), (103, 0));
    }

    #[test]
    fn a_shortage_is_retryable_only_if_reservations_cause_it() {
        let mut shard = Bench::with(10);
        assert!(shard.votes_for(-7));
        for (number, taken, retryable) in [(2, 10, true), (3, 11, false)] {
            let step = Some(Step::Prepare(format!(r#"{{"item":"a","add":-{taken}}}"#).into()));
            let items = vec![Delivery { number, part: number, step, ..Default::default() }];
            shard.0.receive(Deliveries { items, ..Default::default() }).unwrap().unwrap();
            let vote = shard.0.save().unwrap()[0].votes[0].vote.clone().unwrap();
            assert_eq!((vote.yes, vote.retryable), (false, retryable));
        }
    }

    #[test]
    fn nonsense_and_overflow_are_refused() {
        let mut shard = Bench::with(2);
        assert_eq!(shard.deliver(None, Step::Prepare("[]".into())), Some(false));
        assert!(!shard.votes_for(i64::MIN));
        assert!(shard.votes_for(i64::MAX));
        assert!(!shard.votes_for(i64::MAX));
    }
}
