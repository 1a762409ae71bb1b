//! Lends the shares a clock, notes how far they have come, and makes one run's directory of what they hand in.

use std::{
    collections::BTreeMap,
    fs::{self, File},
    io::{self, BufReader, Read, Write},
    net::{SocketAddrV4, TcpListener, TcpStream, UdpSocket},
    path::{Path, PathBuf},
    sync::{Arc, Mutex, MutexGuard},
    thread,
    time::Duration,
};

use anyhow::{Context, Result, bail, ensure};

use super::{
    plan::{Plan, PlanArgs},
    wire::{self, Account, DATAGRAM_BYTES, LOST_AFTER, Ping, Pong, RunId, Stage},
};
use crate::{
    clock::{self, Micros, SECOND},
    history::{EXTENSION, HISTORY_FOLDER, Injected, OBSERVATIONS_FILE, Observations, WORKLOAD_FILE},
    workload::Target,
};

const LOOK_EVERY: Duration = Duration::from_millis(50);
/// After one share has failed, the others have this long to hand in what they have.
const WIND_UP_WITHIN: Micros = 60 * SECOND;
const RECEIVERS: usize = 16;

#[derive(clap::Args)]
pub struct Args {
    #[command(flatten)]
    plan: PlanArgs,
    /// Where to listen for the shares, on both UDP and TCP
    #[arg(long, value_name = "IP:PORT")]
    listen: SocketAddrV4,
    /// A new folder for report.json, report.html and the history
    #[arg(long)]
    out: PathBuf,
}

struct Board {
    /// For each share: the furthest that it has come, and when it was last heard.
    shares: Vec<(Option<Stage>, Micros)>,
    accounts: BTreeMap<u32, Account>,
    /// The answer to any ping, but for its times.
    news: Pong,
}

#[derive(Clone)]
struct Shared(Arc<Mutex<Board>>);

impl Shared {
    fn lock(&self) -> MutexGuard<'_, Board> {
        self.0.lock().expect("nothing panics under this lock")
    }
}

/// Leaves the histories and observations in `--out`, which it returns.
pub fn run(args: Args) -> Result<PathBuf> {
    let (plan, histories) = (Plan::new(args.plan)?, args.out.join(HISTORY_FOLDER));
    let unusable = || format!("cannot listen on {}", args.listen);
    let socket = UdpSocket::bind(args.listen).with_context(unusable)?;
    let listener = TcpListener::bind(args.listen).with_context(unusable)?;
    ensure!(!histories.exists(), "{} holds an earlier run; choose another --out", args.out.display());
    fs::create_dir_all(&histories).with_context(|| format!("cannot create {}", histories.display()))?;
    fs::write(args.out.join(WORKLOAD_FILE), plan.workload.as_run())?;

    let began = clock::now();
    let run = RunId::new(began);
    let news = Pong { sent: 0, answered: 0, fingerprint: plan.fingerprint(), run, reached: Vec::new(), failed: None };
    let board = Board { shares: vec![(None, began); plan.shares() as usize], accounts: BTreeMap::new(), news };
    let board = Shared(Arc::new(board.into()));
    for _ in 0..RECEIVERS {
        let (listener, board, histories) = (listener.try_clone()?, board.clone(), histories.clone());
        thread::spawn(move || {
            for stream in listener.incoming().flatten() {
                receive(&stream, &board, &histories).unwrap_or_else(|error| eprintln!("records were lost: {error:#}"));
            }
        });
    }
    let answering = board.clone();
    thread::spawn(move || {
        loop {
            answer(&socket, &answering);
        }
    });

    let outcome = await_accounts(&plan, &board, began);
    let accounts = std::mem::take(&mut board.lock().accounts);
    let (observations, faults) = combine(accounts.into_values());
    // Even after an error, since they may explain it.
    Observations { faults: faults.values().cloned().collect(), ..observations }
        .write(&args.out.join(OBSERVATIONS_FILE))?;
    outcome.context("the run was cut short")?;
    verify_faults(&plan, &faults).map(|()| args.out)
}

fn answer(socket: &UdpSocket, board: &Shared) -> Option<usize> {
    let mut buffer = [0; DATAGRAM_BYTES];
    let (length, from) = socket.recv_from(&mut buffer).ok()?;
    let ping: Ping = postcard::from_bytes(&buffer[..length]).ok()?;
    let mut board = board.lock();
    let pong = Pong { sent: ping.sent, answered: clock::now(), ..board.news.clone() };
    if ping.fingerprint == pong.fingerprint && !pong.is_over() {
        let (stage, heard) = board.shares.get_mut(ping.share as usize)?;
        (*stage, *heard) = (Some(ping.stage).max(*stage), pong.answered);
    }
    drop(board);
    socket.send_to(postcard::to_slice(&pong, &mut buffer).ok()?, from).ok()
}

fn receive(mut stream: &TcpStream, board: &Shared, histories: &Path) -> Result<()> {
    stream.set_read_timeout(Some(Duration::from_micros(LOST_AFTER as u64)))?;
    let mut input = BufReader::with_capacity(256 << 10, stream);
    let account: Account = wire::read_json(&mut input)?;
    ensure!(account.run == board.lock().news.run, "they are from another run");
    for number in 0..account.histories {
        let length = wire::read_length(&mut input)?;
        let mut file = File::create_new(histories.join(format!("share-{}-{number}.{EXTENSION}", account.share)))?;
        ensure!(io::copy(&mut (&mut input).take(length), &mut file)? == length, "a history was cut short");
    }
    stream.write_all(&[0])?;
    let mut board = board.lock();
    board.news.failed = board.news.failed.or(account.error.is_some().then_some(account.share));
    board.accounts.insert(account.share, account);
    Ok(())
}

fn await_accounts(plan: &Plan, board: &Shared, began: Micros) -> Result<()> {
    let mut give_up_at = Micros::MAX;
    loop {
        thread::sleep(LOOK_EVERY);
        let (now, Board { shares, accounts, news }) = (clock::now(), &mut *board.lock());
        let slowest = shares.iter().map(|&(stage, _)| stage).min().flatten();
        if let Some(stage) = slowest.filter(|&stage| stage as usize >= news.reached.len()) {
            news.reached.resize(stage as usize + 1, now);
            eprintln!("{:7.1} s  every share has reached {stage:?}", clock::to_seconds(now - began));
        }
        let is_lost = |share: &u32| !accounts.contains_key(share) && now - shares[*share as usize].1 > LOST_AFTER;
        news.failed = news.failed.or((0..plan.shares()).find(is_lost));
        if news.failed.is_some() {
            give_up_at = give_up_at.min(now + WIND_UP_WITHIN);
        }
        if accounts.len() == shares.len() || now >= give_up_at {
            let Some(share) = news.failed else { return Ok(()) };
            let why = accounts.get(&share).and_then(|account| account.error.as_deref());
            bail!("{}: {}", plan.name(share), why.unwrap_or("it has not been heard from; see its output"));
        }
    }
}

/// A fault with several victims is certain only while all of them have it.
fn combine(accounts: impl Iterator<Item = Account>) -> (Observations, BTreeMap<usize, Injected>) {
    let (mut all, mut faults) = (Observations::default(), BTreeMap::<_, Injected>::new());
    for Account { machine, observations, faults: own, .. } in accounts {
        all.machines.push(machine);
        all.exits.extend(observations.exits);
        all.audits = all.audits.or(observations.audits);
        all.disk_mib.extend(observations.disk_mib);
        all.samples.extend(observations.samples);
        all.gateway_samples.extend(observations.gateway_samples);
        all.threads.extend(observations.threads);
        all.stages.extend(observations.stages);
        for (index, part) in own {
            let fault = faults.entry(index).or_insert(Injected { nodes: vec![], evidence: vec![], ..part.clone() });
            (fault.began, fault.lifted) = (fault.began.min(part.began), fault.lifted.max(part.lifted));
            fault.bitten = fault.bitten.max(part.bitten);
            fault.lifting = fault.lifting.min(part.lifting).max(fault.bitten);
            fault.cut_short = fault.cut_short.max(part.cut_short);
            fault.nodes.extend(part.nodes);
            fault.evidence.extend(part.evidence);
        }
    }
    all.samples.sort_by_key(|sample| sample.at);
    (all, faults)
}

fn verify_faults(plan: &Plan, faults: &BTreeMap<usize, Injected>) -> Result<()> {
    let hit = |index| faults.get(&index).map_or(0, |fault| fault.nodes.len());
    for (index, fault) in plan.workload.fault.iter().enumerate() {
        let wanted = match plan.workload.target(index) {
            Target::VictimsOf(earlier) => hit(earlier),
            _ => fault.count as usize,
        };
        ensure!(
            hit(index) == wanted,
            "the {} at {} s hit {} nodes and not {wanted}, as they did not agree on a leader; \
             `gavel-lab check` can still judge what happened",
            fault.action,
            fault.at_s,
            hit(index)
        );
    }
    Ok(())
}
