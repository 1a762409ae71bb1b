//! One machine's share of a run: the stages that every kind goes through, and handing in the records.

use std::{
    env,
    fs::{self, File},
    io::{self, Read},
    net::{Ipv4Addr, SocketAddrV4, TcpStream},
    path::{Path, PathBuf},
    thread,
    time::Duration,
};

use anyhow::{Context, Result, ensure};

use super::{
    hosts::Hosts,
    link::{Link, corrected},
    plan::{Plan, PlanArgs},
    replica::Replica,
    wire::{self, Account, LOST_AFTER, Stage},
};
use crate::{
    clock::{self, Micros, SECOND},
    history::{HISTORY_FOLDER, Header, Machine, Reader, Recorder, WORKLOAD_FILE},
    rig::{files, layout::LOGS_FOLDER},
};

/// From the last share being ready until the warm-up, so that all have heard.
const LEAD_IN: Micros = 2 * SECOND;
const LONGEST_NAP: Duration = Duration::from_millis(50);
pub(super) const START_WITHIN: Micros = 120 * SECOND;
/// For steps that give up by themselves.
pub(super) const UNBOUNDED: Micros = Micros::MAX;

#[derive(clap::Args)]
#[command(group = clap::ArgGroup::new("role").required(true))]
pub struct Args {
    #[command(flatten)]
    plan: PlanArgs,
    /// Where `gavel-lab merge` listens
    #[arg(long, value_name = "IP:PORT")]
    merge: SocketAddrV4,
    /// Be this one of --replicas, counted from 0
    #[arg(long, group = "role")]
    replica: Option<u32>,
    /// Be this one of the --parts, counted from 0
    #[arg(long, group = "role")]
    part: Option<u32>,
    /// Where to keep the logs and histories; best on another disk than --data
    #[arg(long)]
    out: PathBuf,
    /// Where to keep the replica's or the shards' data, in a new folder for each run
    #[arg(long)]
    data: PathBuf,
    /// The address that a part connects from
    #[arg(long, conflicts_with = "replica")]
    local_address: Option<Ipv4Addr>,
    /// With cluster.tls: a copy of the folder from `gavel certs init replica-1 replica-2 ...`, the same on every machine
    #[arg(long, value_name = "DIR")]
    authority: Option<PathBuf>,
    /// The server's binary [default: the gavel beside this program]
    #[arg(long, env = "GAVEL_BIN")]
    gavel: Option<PathBuf>,
}

pub(super) struct Share {
    pub plan: Plan,
    pub link: Link,
    pub number: u32,
    pub out: PathBuf,
    pub data: PathBuf,
    pub authority: Option<PathBuf>,
}

/// What a machine runs.
pub(super) trait Duty: Sized {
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

pub fn run(args: Args) -> Result<()> {
    let plan = Plan::new(args.plan)?;
    let replicas = plan.workload.cluster.replicas;
    ensure!(args.replica.is_none_or(|replica| replica < replicas), "--replica must be below {replicas}");
    ensure!(args.part.is_none_or(|part| part < plan.parts), "--part must be below {}", plan.parts);
    ensure!(
        plan.workload.cluster.tls == args.authority.is_some(),
        "pass --authority if and only if cluster.tls is set"
    );
    let number = args.replica.or(args.part.map(|part| replicas + part)).expect("clap requires one");
    let link = Link::open(args.merge, number, plan.fingerprint())?;
    let folder = format!("{}-{}", link.run, plan.name(number));
    let share = Share {
        plan,
        link,
        number,
        out: args.out.join(&folder),
        data: args.data.join(folder + "-data"),
        authority: args.authority,
    };
    for folder in [&share.out.join(LOGS_FOLDER), &share.out.join(HISTORY_FOLDER), &share.data] {
        fs::create_dir_all(folder).with_context(|| format!("cannot create {}", folder.display()))?;
    }
    fs::write(share.out.join(WORKLOAD_FILE), share.plan.as_run())?;
    let (mut account, outcome) = match args.part {
        Some(part) => perform(Hosts::new(&share, part, args.local_address)),
        None => perform(Replica::new(&share, args.gavel.unwrap_or(env::current_exe()?.with_file_name("gavel")))?),
    };
    account.error = outcome.as_ref().err().map(|error| format!("{error:#}"));
    let handed_in = share.hand_in(account, args.merge).context("cannot hand the records in");
    outcome.and(handed_in).with_context(|| format!("this share's logs are in {}", share.out.display()))
}

/// Its processes have ended when this returns.
fn perform(mut duty: impl Duty) -> (Account, Result<()>) {
    use Stage::*;
    let (link, mut usage) = (duty.share().link.clone(), None);
    let mut go_through = |stage| {
        if stage == Answered {
            let measured = duty.share().measured();
            let meter = thread::spawn(move || usage_during(measured));
            duty.work_towards(stage)?;
            usage = meter.join().ok().flatten();
        } else if stage != Started {
            duty.work_towards(stage)?;
        }
        link.announce(stage);
        duty.wait(UNBOUNDED, |_| link.all_reached(stage).is_some()).map(drop)
    };
    let stages = [Started, Serving, Joined, Ready, Answered, Drained, ReadBack, Audited, Stopped];
    let outcome = stages.into_iter().try_for_each(&mut go_through);
    link.settle();
    let mut account = duty.share().account(&duty);
    [account.machine.busy_percent, account.machine.stolen_percent] = usage.unwrap_or_default();
    (account, outcome)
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
    fn hand_in(&self, mut account: Account, merge: SocketAddrV4) -> Result<()> {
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

/// What percentage of this machine's cores was not idle, and what percentage its hypervisor withheld.
fn usage_during(span: [Micros; 2]) -> Option<[f64; 2]> {
    let [before, after] = span.map(|moment| {
        thread::sleep(clock::until(moment));
        let stat = fs::read_to_string("/proc/stat").unwrap_or_default();
        Vec::from_iter(stat.split_whitespace().skip(1).take(8).filter_map(|ticks| ticks.parse::<f64>().ok()))
    });
    let ticks = Vec::from_iter(after.iter().zip(before).map(|(after, before)| after - before));
    let &[_, _, _, idle, waiting, _, _, stolen] = &ticks[..] else { return None };
    let all: f64 = ticks.iter().sum();
    (all > 0.0).then(|| [all - idle - waiting, stolen].map(|ticks| (100.0 * ticks / all).round()))
}
