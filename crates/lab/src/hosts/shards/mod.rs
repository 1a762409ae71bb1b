//! A process of stock shards, each on the SDK's own ledger, with every act written down before it can reach the disk.

mod counters;

use std::{
    collections::VecDeque,
    io,
    path::{Path, PathBuf},
    pin::pin,
    time::Duration,
};

use anyhow::{Context, Result};
use gavel_sdk::{
    Vote,
    participant::Stopped,
    shard::{Backend, Clerk, Disk, Durability, Incoming, Ledger, Part, Session, Shard, Store},
};
use gavel_shards::stock::{self, Stock};
use tokio::{
    task::JoinSet,
    time::{Instant, sleep_until},
};
use tokio_util::sync::CancellationToken;

use self::counters::{Counters, Discard};
use super::{Host, HostArgs, link::ParticipantLink};
use crate::{
    clock,
    history::{Act, Record, Recorder},
    script::{INITIAL_STOCK, ITEM_PREFIX, KeyCodec},
    workload::Kind,
};

/// A shard that waits for its disk holds a thread meanwhile, so those that sync get more of them.
const SHARDS_PER_THREAD_SYNCED: usize = 2;
/// The others get as few as will do, since waking another thread costs more than a part does.
const PARTS_PER_THREAD_PER_S: f64 = 60_000.0;
const PARTS_PER_THREAD_PER_S_IN_MEMORY: f64 = 250_000.0;
const MOST_DELAYED_BATCHES: usize = 1 << 16;

#[derive(clap::Args)]
pub struct Args {
    #[command(flatten)]
    host: HostArgs,
    /// The folder that holds each shard's data
    #[arg(long)]
    data: PathBuf,
}

/// One item's stock.
#[derive(Clone, Copy, Debug, PartialEq)]
struct Level {
    count: u64,
    reserved: u64,
}

/// A shard's logic, whose stock can be listed when it shuts down.
trait Audited: Shard + Sized + Send + 'static {
    fn levels(ledger: &Ledger<Recorded<Self>, impl Backend>) -> io::Result<Vec<(u32, Level)>>;
}

impl Audited for Stock {
    fn levels(ledger: &Ledger<Recorded<Self>, impl Backend>) -> io::Result<Vec<(u32, Level)>> {
        let numbered = |(item, stock::Level { count, reserved, .. }): (String, _)| {
            let item = item.strip_prefix(ITEM_PREFIX).and_then(|number| number.parse().ok()).unwrap_or(u32::MAX);
            (item, Level { count, reserved })
        };
        Ok(stock::levels(ledger)?.into_iter().map(numbered).collect())
    }
}

/// Serves until SIGTERM, and then writes each shard's stock to the history.
pub fn run(Args { host, data }: Args) -> Result<()> {
    // It lives as long as the process, and every shard needs it.
    let host: &'static Host = Box::leak(Box::new(Host::start(host, Kind::Shard)?));
    let threads_at = |parts_per_s: f64| (host.script.peak_parts_per_s(host.args.process) / parts_per_s).ceil() as usize;
    if host.script.workload.cluster.shard_sync {
        let threads = host.hosted.len().div_ceil(SHARDS_PER_THREAD_SYNCED);
        serve_all(host, threads, |name| on_disk(&data.join(name), Durability::Synced))
    } else if host.args.no_faults {
        let threads = threads_at(PARTS_PER_THREAD_PER_S_IN_MEMORY);
        serve_all(host, threads, |_| Ok((Counters::default(), Discard)))
    } else {
        let threads = threads_at(PARTS_PER_THREAD_PER_S);
        serve_all(host, threads, |name| on_disk(&data.join(name), Durability::Unsynced))
    }
}

fn on_disk(folder: &Path, durability: Durability) -> io::Result<(Stock, Disk)> {
    Ok((Stock { initial_count: INITIAL_STOCK }, Disk::open(folder, durability)?))
}

/// `open` is given a shard's name.
fn serve_all<S: Audited, B: Backend + Send + 'static>(
    host: &'static Host,
    threads: usize,
    open: impl Fn(&str) -> io::Result<(S, B)>,
) -> Result<()> {
    let tasks = if host.uses_links() { 1 } else { host.hosted.len() };
    host.serve(threads.min(tasks), |stop| {
        let mut ledgers = Vec::new();
        for &shard in &host.hosted {
            let name = Kind::Shard.name(shard);
            let (stock, backend) = open(&name).with_context(|| format!("cannot open {name}'s data"))?;
            let logic = Recorded { stock, shard, keys: host.script.keys, history: host.history.clone() };
            let ledger = Ledger::open(&name, logic, backend)?;
            host.history.record(Record::Opened { shard, position: ledger.position() });
            ledgers.push(ledger);
        }

        if host.uses_links() {
            return Ok(JoinSet::from_iter([serve_on_link(host, ledgers, stop.clone())]));
        }
        let (connection, roster) = host.tapped_connection()?;
        let mut shards = JoinSet::new();
        for ledger in ledgers {
            let session = Session::new(&connection, &ledger);
            roster.enrol(session.id(), ledger.shard().shard);
            shards.spawn(serve(host, ledger, session, stop.clone()));
        }
        Ok(shards)
    })
}

async fn serve<S: Audited>(
    host: &Host,
    mut ledger: Ledger<Recorded<S>, impl Backend>,
    mut session: Session,
    stop: CancellationToken,
) -> Result<()> {
    let (shard, history) = (ledger.shard().shard, &host.history);
    let delay = Duration::from_millis(host.script.workload.slowness_ms(shard));
    let mut inbox = Inbox { delay, waiting: VecDeque::new() };
    let mut stopped = pin!(stop.cancelled());
    loop {
        let batch = tokio::select! {
            biased;
            () = &mut stopped => break,
            batch = inbox.next(&mut session) => batch,
        };
        let acted = session.act(batch, &mut ledger);
        if let Err(Stopped::Quarantined(_)) = acted {
            history.record(Record::Quarantined { shard });
        }
        acted.with_context(|| format!("{} has stopped", ledger.name()))?;
        if !host.args.no_faults {
            write_ahead(host).await;
        }
        session.answer(&mut ledger).with_context(|| format!("{} has stopped", ledger.name()))?;
        history.record(Record::Saved { shard, position: ledger.position() });
    }
    record_stock(history, &ledger)
}

async fn serve_on_link<S: Audited>(
    host: &Host,
    mut ledgers: Vec<Ledger<Recorded<S>, impl Backend>>,
    stop: CancellationToken,
) -> Result<()> {
    let mut link = ParticipantLink::open(host, Kind::Shard).await?;
    let mut clerks = Vec::from_iter(ledgers.iter().map(|ledger| Clerk::new(ledger.name(), rand::random())));
    let mut events = Vec::new();
    while let Some(exchanged) = stop.run_until_cancelled(link.exchange(&mut events)).await {
        exchanged?;
        for (place, event) in events.drain(..) {
            let ledger = &mut ledgers[place];
            let reports = clerks[place].process(vec![event], ledger);
            link.send(place, reports.with_context(|| format!("{} has stopped", ledger.name()))?);
            host.history.record(Record::Saved { shard: ledger.shard().shard, position: ledger.position() });
        }
    }
    ledgers.iter().try_for_each(|ledger| record_stock(&host.history, ledger))
}

fn record_stock<S: Audited>(history: &Recorder, ledger: &Ledger<Recorded<S>, impl Backend>) -> Result<()> {
    let shard = ledger.shard().shard;
    let levels = S::levels(ledger)?.into_iter().map(|(item, Level { count, reserved })| Record::Level {
        shard,
        item,
        change: count.wrapping_sub(INITIAL_STOCK) as i64,
        reserved,
    });
    history.record_at(clock::now(), levels);
    let status = ledger.status();
    history.record(Record::Ledger { shard, prepared: status.prepared as u64, fenced: status.fenced });
    Ok(())
}

/// The history is a write-ahead log: whatever is on the disk is in it. One write covers every shard that is busy.
async fn write_ahead(host: &Host) {
    let acts = host.history.mark();
    if host.hosted.len() > 1 {
        tokio::task::yield_now().await;
    }
    host.history.flush_through(acts);
}

/// Hands over each message `delay` after it arrived. A slow shard is late, but does not fall ever further behind.
struct Inbox {
    delay: Duration,
    waiting: VecDeque<(Instant, Incoming)>,
}

impl Inbox {
    async fn next(&mut self, session: &mut Session) -> Incoming {
        if self.delay.is_zero() {
            return session.receive().await;
        }
        loop {
            let now = Instant::now();
            if let Some((_, mut batch)) = self.waiting.pop_front_if(|(due, _)| *due <= now) {
                while let Some((_, later)) = self.waiting.pop_front_if(|(due, _)| *due <= now) {
                    batch.append(later);
                }
                return batch;
            }
            let due = self.waiting.front().map(|(due, _)| *due);
            tokio::select! {
                batch = session.receive(), if self.waiting.len() < MOST_DELAYED_BATCHES => {
                    self.waiting.push_back((Instant::now() + self.delay, batch));
                }
                () = sleep_until(due.unwrap_or(now)), if due.is_some() => {}
            }
        }
    }
}

struct Recorded<S> {
    stock: S,
    shard: u32,
    keys: KeyCodec,
    history: Recorder,
}

impl<S> Recorded<S> {
    fn record(&self, part: &Part, act: Act) {
        let op = self.keys.op(&part.transaction_key);
        self.history.record(Record::Acted { by: self.shard, op, epoch: part.epoch as u32, act });
    }
}

impl<S: Shard> Shard for Recorded<S> {
    fn prepare(&mut self, store: &mut Store, part: &Part) -> io::Result<Vote> {
        self.stock.prepare(store, part).inspect(|vote| self.record(part, Act::Vote { yes: vote.yes }))
    }

    fn commit(&mut self, store: &mut Store, part: &Part) -> io::Result<()> {
        self.record(part, Act::Apply { commit: true });
        self.stock.commit(store, part)
    }

    fn abort(&mut self, store: &mut Store, part: &Part) -> io::Result<()> {
        self.record(part, Act::Apply { commit: false });
        self.stock.abort(store, part)
    }
}
