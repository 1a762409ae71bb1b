//! `slow_link`: counts the packets that a node sends, and then drops those beyond half of that rate.
//!
//! It is a policer in nftables. A queue would need the root qdisc of the machine's real interface, which is not the lab's.

use std::{
    fmt::Write,
    sync::{
        Arc,
        atomic::{AtomicU64, Ordering::Relaxed},
        mpsc::{self, Receiver, RecvTimeoutError, SyncSender},
    },
    thread::{self, JoinHandle},
    time::{Duration, Instant},
};

use anyhow::{Context, Result, ensure};

use crate::rig::{
    firewall::{self, packets_counted},
    sys::{tool, tool_with_input},
};

const MEASURE_EVERY: Duration = Duration::from_secs(1);
/// The packets of a twentieth of a second may pass at once.
const BURSTS_PER_S: u64 = 20;
/// Traffic that is as it was uses up the burst in a fifth of this time.
const TIGHTEN_EVERY: Duration = Duration::from_millis(250);

/// How nftables can tell the packets that one node sends.
pub struct OutgoingPackets {
    /// A name for the table, which is the node's own.
    pub table: String,
    pub hook: &'static str,
    /// A packet is the node's if it meets any of these.
    pub matches: Vec<String>,
}

/// Its table is removed when it is dropped.
pub struct Link {
    table: String,
    /// Over the last whole second. 0 if that is not known.
    packets_per_s: Arc<AtomicU64>,
    cap: Option<Cap>,
    /// Dropping this ends the thread that measures.
    _keep_measuring: SyncSender<()>,
}

struct Cap {
    began: Instant,
    packets_per_s_before: u64,
    passed_before: u64,
    /// Dropping this ends the thread that tightens.
    keep_tightening: SyncSender<()>,
    tightener: JoinHandle<Result<()>>,
}

impl Link {
    pub fn new(OutgoingPackets { table, hook, matches }: OutgoingPackets) -> Result<Self> {
        // A share that lost its power may have left the table behind.
        let mut script = format!("add table ip {table}\ndelete table ip {table}\n");
        writeln!(script, "table ip {table} {{\nchain cap {{\n}}\nchain passed {{\njump cap\ncounter\n}}")?;
        writeln!(script, "chain {hook} {{\ntype filter hook {hook} priority 0")?;
        matches.iter().try_for_each(|condition| writeln!(script, "{condition} goto passed"))?;
        tool_with_input("nft --file -", &[], &(script + "}\n}\n"))?;
        let (keep_measuring, ended) = mpsc::sync_channel(0);
        let link = Self { table, packets_per_s: Arc::default(), cap: None, _keep_measuring: keep_measuring };
        let table = link.table.clone();
        let packets_per_s = link.packets_per_s.clone();
        thread::spawn(move || {
            if measure(&table, &packets_per_s, &ended).is_err() {
                packets_per_s.store(0, Relaxed);
            }
        });
        Ok(link)
    }

    pub fn begin(&mut self) -> Result<()> {
        ensure!(self.cap.is_none(), "its link is slow already");
        let packets_per_s_before = self.packets_per_s.load(Relaxed);
        let rate = packets_per_s_before / 2;
        ensure!(rate > 0, "no packets of its were counted in the second before");
        limit(&self.table, rate)?;
        let (began, passed_before) = (Instant::now(), packets_passed(&self.table)?);
        let ((keep_tightening, ended), table) = (mpsc::sync_channel(0), self.table.clone());
        let tightener = thread::spawn(move || tighten(&table, rate, passed_before, &ended));
        self.cap = Some(Cap { began, packets_per_s_before, passed_before, keep_tightening, tightener });
        Ok(())
    }

    pub fn end(&mut self) -> Result<String> {
        let Cap { began, packets_per_s_before, passed_before, keep_tightening, tightener } =
            self.cap.take().context("its link is not slow")?;
        drop(keep_tightening);
        tightener.join().expect("tightening does not panic")?;
        let passed_per_s = (packets_passed(&self.table)? - passed_before) as f64 / began.elapsed().as_secs_f64();
        let dropped = packets_dropped(&self.table)?;
        tool(&format!("nft flush chain ip {} cap", self.table), &[])?;
        ensure!(dropped > 0, "the cap dropped no packet");
        Ok(format!("{packets_per_s_before} packets a second before, {passed_per_s:.0} meanwhile; {dropped} dropped"))
    }
}

impl Drop for Link {
    fn drop(&mut self) {
        firewall::delete_table(&self.table);
    }
}

fn packets_passed(table: &str) -> Result<u64> {
    packets_counted(&format!("chain ip {table} passed"))
}

fn packets_dropped(table: &str) -> Result<u64> {
    packets_counted(&format!("chain ip {table} cap"))
}

fn limit(table: &str, rate: u64) -> Result<()> {
    let limit = format!("limit rate over {rate}/second burst {} packets", rate.div_ceil(BURSTS_PER_S));
    tool(&format!("nft add rule ip {table} cap {limit} counter drop"), &[]).map(drop)
}

/// A node's traffic can fall under the cap by itself, as when its disk slows and its batches grow. The link would then
/// not be slow at all. So until the cap drops a packet, it follows the traffic down.
fn tighten(table: &str, mut rate: u64, mut last_count: u64, ended: &Receiver<()>) -> Result<()> {
    let mut last_time = Instant::now();
    while ended.recv_timeout(TIGHTEN_EVERY) == Err(RecvTimeoutError::Timeout) && packets_dropped(table)? == 0 {
        let (time, count) = (Instant::now(), packets_passed(table)?);
        // A node that sent nothing was stalled, which says nothing of its rate.
        if count > last_count {
            rate = (((count - last_count) as f64 / last_time.elapsed().as_secs_f64()) as u64 / 2).clamp(1, rate);
            limit(table, rate)?;
        }
        (last_time, last_count) = (time, count);
    }
    Ok(())
}

fn measure(table: &str, packets_per_s: &AtomicU64, ended: &Receiver<()>) -> Result<()> {
    let mut last_count = 0;
    let mut last_time = Instant::now();
    while ended.recv_timeout(MEASURE_EVERY) == Err(RecvTimeoutError::Timeout) {
        let count = packets_passed(table)?;
        packets_per_s.store(((count - last_count) as f64 / last_time.elapsed().as_secs_f64()) as u64, Relaxed);
        last_count = count;
        last_time = Instant::now();
    }
    Ok(())
}
