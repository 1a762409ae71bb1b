//! One machine's share of a run: what every kind knows and must do, and handing in the records.

use std::{
    fs::{self, File},
    io::{self, Read},
    net::{SocketAddrV4, TcpStream},
    path::{Path, PathBuf},
    thread,
    time::Duration,
};

use anyhow::{Context, Result};

use super::{
    link::{Link, corrected},
    plan::Plan,
    wire::{self, Account, LOST_AFTER, Stage},
};
use crate::{
    clock::{self, Micros, SECOND},
    history::{HISTORY_FOLDER, Header, Machine, Reader, Recorder},
    rig::{files, layout::LOGS_FOLDER, threads::ThreadMeter},
};

/// From the last share being ready until the warm-up, so that all have heard.
const LEAD_IN: Micros = 2 * SECOND;
const LONGEST_NAP: Duration = Duration::from_millis(50);

pub struct Share {
    pub plan: Plan,
    pub link: Link,
    pub number: u32,
    pub out: PathBuf,
    pub data: PathBuf,
    pub authority: Option<PathBuf>,
    pub threads: ThreadMeter,
}

/// What a machine runs.
pub trait Duty: Sized {
    fn share(&self) -> &Share;

    /// Does all that comes before a stage can be announced. Every share has reached the one before.
    fn work_towards(&mut self, stage: Stage) -> Result<()>;

    /// Looks after its processes.
    fn supervise(&mut self) -> Result<()>;

    /// Adds what it has seen, in this machine's time.
    fn testify(&self, account: &mut Account);

    /// False if `done` takes longer than `within`.
    fn wait(&mut self, within: Micros, mut done: impl FnMut(&mut Self) -> bool) -> Result<bool> {
        let deadline = clock::now().saturating_add(within);
        // Quick to see a signal take effect, and cheap while the load runs.
        let mut nap = Duration::from_millis(1);
        while !done(self) {
            if clock::now() >= deadline {
                return Ok(false);
            }
            self.share().link.check()?;
            thread::sleep(nap.min(clock::until(deadline)));
            nap = LONGEST_NAP.min(nap + nap / 4);
            self.supervise()?;
        }
        Ok(true)
    }

    fn wait_until(&mut self, moment: Micros) -> Result<()> {
        self.wait(moment - clock::now(), |_| false).map(drop)
    }
}

impl Share {
    /// When the warm-up starts. Known once every share is ready.
    pub fn start(&self) -> Micros {
        self.link.all_reached(Stage::Ready).expect("the stages come in order") + LEAD_IN
    }

    /// From the end of the warm-up to the end of the load.
    pub fn measured(&self) -> [Micros; 2] {
        let workload = &self.plan.workload;
        [workload.warmup_s, workload.load_s()].map(|seconds| self.start() + clock::from_seconds(seconds))
    }

    pub fn log(&self, name: impl ToString) -> PathBuf {
        self.out.join(LOGS_FOLDER).join(name.to_string() + ".log")
    }

    pub fn account(&self, duty: &impl Duty) -> Account {
        let skew = self.link.skew();
        let machine = Machine {
            name: self.plan.name(self.number),
            clock_offset_ms: (clock::offset() - clock::wall_offset()) as f64 / 1e3,
            clock_drift_ms: skew.drift() as f64 / 1e3,
            clock_error_ms: skew.error() as f64 / 1e3,
            ..Machine::default()
        };
        let mut account = Account { run: self.link.run, share: self.number, machine, ..Account::default() };
        duty.testify(&mut account);
        let Account { observations, faults, .. } = &mut account;
        let samples = observations.samples.iter_mut().map(|sample| &mut sample.at);
        samples
            .chain(observations.gateway_samples.iter_mut().map(|sample| &mut sample.at))
            .chain(observations.exits.iter_mut().map(|exit| &mut exit.at))
            .for_each(|at| *at = corrected(&skew, *at));
        // The checker allows for the hosts' clocks. This one's error goes into the doubt about the fault's edges.
        for (_, fault) in faults {
            fault.began = corrected(&skew, fault.began) - skew.error();
            fault.bitten = corrected(&skew, fault.bitten) + skew.error();
            fault.lifting = corrected(&skew, fault.lifting) - skew.error();
            fault.lifted = corrected(&skew, fault.lifted) + skew.error();
        }
        account
    }

    /// The originals stay behind only if this fails.
    pub fn hand_in(&self, mut account: Account, merge: SocketAddrV4) -> Result<()> {
        let (recorded, folder) = (self.out.join(HISTORY_FOLDER), self.out.join("corrected"));
        fs::create_dir_all(&folder)?;
        for entry in fs::read_dir(&recorded)? {
            self.correct_history(entry?.path(), &folder)?;
        }
        let histories = fs::read_dir(&folder)?.collect::<io::Result<Vec<_>>>()?;
        account.histories = histories.len();
        let mut stream = TcpStream::connect(merge)?;
        let patience = Some(Duration::from_micros(LOST_AFTER as u64));
        stream.set_write_timeout(patience).and(stream.set_read_timeout(patience))?;
        wire::write_json(&mut stream, &account)?;
        for history in histories {
            wire::write_length(&mut stream, history.metadata()?.len())?;
            io::copy(&mut File::open(history.path())?, &mut stream)?;
        }
        stream.read_exact(&mut [0]).context("the merge did not confirm them")?;
        files::remove(&folder).and(files::remove(&recorded))
    }

    fn correct_history(&self, path: PathBuf, folder: &Path) -> Result<()> {
        let (skew, Some(reader)) = (self.link.skew(), Reader::open(path)?) else { return Ok(()) };
        let started = corrected(&skew, reader.header.started);
        let copy = Recorder::create(folder, Header { started, clock_error: skew.error(), ..reader.header })?;
        reader.for_each(|at, record| copy.record_at(corrected(&skew, at), [record]))?;
        copy.flush();
        Ok(())
    }
}
