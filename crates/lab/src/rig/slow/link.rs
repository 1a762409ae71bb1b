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
    thread,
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
        let limit = format!("limit rate over {rate}/second burst {} packets", rate.div_ceil(BURSTS_PER_S));
        tool(&format!("nft add rule ip {} cap {limit} counter drop", self.table), &[])?;
        let passed_before = packets_passed(&self.table)?;
        self.cap = Some(Cap { began: Instant::now(), packets_per_s_before, passed_before });
        Ok(())
    }

    pub fn end(&mut self) -> Result<String> {
        let Cap { began, packets_per_s_before, passed_before } = self.cap.take().context("its link is not slow")?;
        let passed_per_s = (packets_passed(&self.table)? - passed_before) as f64 / began.elapsed().as_secs_f64();
        let dropped = packets_counted(&format!("chain ip {} cap", self.table))?;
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
