//! A process of real stock shards, with every act written down before it can reach the disk.

use std::{
    collections::VecDeque,
    io,
    path::{Path, PathBuf},
    time::Duration,
};

use anyhow::{Context, Result};
use gavel_sdk::{
    Vote,
    participant::Stopped,
    shard::{Disk, Durability, Incoming, Ledger, Part, Session, Shard, Store},
};
use gavel_shards::stock::{self, Stock};
use tokio::{
    task::JoinSet,
    time::{Instant, sleep_until},
};
use tokio_util::sync::CancellationToken;

use super::{Host, HostArgs};
use crate::{
    history::{Act, Record, Recorder},
    script::{INITIAL_STOCK, ITEM_PREFIX, KeyCodec},
    workload::Kind,
};

/// A shard that waits for its disk holds a thread meanwhile, so those that sync get more of them.
const SHARDS_PER_THREAD_SYNCED: usize = 2;
/// The others get as few as will do, since waking another thread costs more than a part does.
const PARTS_PER_THREAD_PER_S: f64 = 60_000.0;
const MOST_DELAYED_BATCHES: usize = 1 << 16;

#[derive(clap::Args)]
pub struct Args {
    #[command(flatten)]
    host: HostArgs,
    /// The folder that holds each shard's data
    #[arg(long)]
    data: PathBuf,
    /// Serve although the cluster has quarantined these shards
    #[arg(long)]
    accept_data_loss: bool,
}

type StockLedger = Ledger<RecordedStock, Disk>;

/// Serves until SIGTERM, and then writes each shard's stock to the history.
pub fn run(args: Args) -> Result<()> {
    let host = Host::start(args.host, Kind::Shard)?;
    let workload = &host.script.workload;
    host.serve(threads(&host), |stop| {
        let ledgers = host.hosted.iter().map(|&shard| Ok((shard, open(&host, shard, &args.data)?)));
        let ledgers = ledgers.collect::<Result<Vec<_>>>()?;
        let (connection, roster) = host.tapped_connection()?;
        let mut shards = JoinSet::new();
        for (shard, ledger) in ledgers {
            let ledger = if args.accept_data_loss { ledger.accept_data_loss() } else { ledger };
            let session = Session::new(&connection, &ledger);
            roster.enrol(session.id(), shard);
            let inbox = Inbox { delay: Duration::from_millis(workload.slowness_ms(shard)), waiting: VecDeque::new() };
            shards.spawn(serve(
                shard,
                ledger,
                session,
                inbox,
                host.history.clone(),
                host.hosted.len() > 1,
                stop.clone(),
            ));
        }
        Ok(shards)
    })
}

fn threads(host: &Host) -> usize {
    if host.script.workload.cluster.shard_sync {
        return host.hosted.len().div_ceil(SHARDS_PER_THREAD_SYNCED);
    }
    let needed = (host.script.peak_parts_per_s(host.args.process) / PARTS_PER_THREAD_PER_S).ceil();
    host.hosted.len().min(needed as usize)
}

fn open(host: &Host, shard: u32, data: &Path) -> Result<StockLedger> {
    let name = Kind::Shard.name(shard);
    let durability = if host.script.workload.cluster.shard_sync { Durability::Synced } else { Durability::Unsynced };
    let disk = Disk::open(data.join(&name), durability).with_context(|| format!("cannot open {name}'s data"))?;
    let stock = Stock { initial_count: INITIAL_STOCK };
    let logic = RecordedStock { stock, shard, keys: host.script.keys, history: host.history.clone() };
    let ledger = Ledger::open(&name, logic, disk)?;
    host.history.record(Record::Opened { shard, position: ledger.position() });
    Ok(ledger)
}

async fn serve(
    shard: u32,
    mut ledger: StockLedger,
    mut session: Session,
    mut inbox: Inbox,
    history: Recorder,
    has_neighbours: bool,
    stop: CancellationToken,
) -> Result<()> {
    while let Some(batch) = stop.run_until_cancelled(inbox.next(&mut session)).await {
        let acted = session.act(batch, &mut ledger);
        if let Err(Stopped::Quarantined(_)) = acted {
            history.record(Record::Quarantined { shard });
        }
        acted.with_context(|| format!("{} has stopped", ledger.name()))?;
        // The history is a write-ahead log: whatever is on the disk is in it. One write covers every shard that is busy.
        let acts = history.mark();
        if has_neighbours {
            tokio::task::yield_now().await;
        }
        history.flush_through(acts);
        session.answer(&mut ledger).with_context(|| format!("{} has stopped", ledger.name()))?;
        history.record(Record::Saved { shard, position: ledger.position() });
    }
    for (item, level) in stock::levels(&ledger)? {
        let item = item.strip_prefix(ITEM_PREFIX).and_then(|number| number.parse().ok()).unwrap_or(u32::MAX);
        let change = level.count.wrapping_sub(INITIAL_STOCK) as i64;
        history.record(Record::Level { shard, item, change, reserved: level.reserved });
    }
    let status = ledger.status();
    history.record(Record::Ledger { shard, prepared: status.prepared as u64, fenced: status.fenced });
    Ok(())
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

struct RecordedStock {
    stock: Stock,
    shard: u32,
    keys: KeyCodec,
    history: Recorder,
}

impl RecordedStock {
    fn record(&self, part: &Part, act: Act) {
        let op = self.keys.op(&part.transaction_key);
        self.history.record(Record::Acted { by: self.shard, op, epoch: part.epoch as u32, act });
    }
}

impl Shard for RecordedStock {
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
