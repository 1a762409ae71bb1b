//! Follows the workload's timetable, and does to this replica or gateway whatever falls to it.

use std::{
    fs::{self, File},
    io::Write,
};

use anyhow::{Context, Result, bail, ensure};
use gavel_sdk::proto::Role;
use nix::sys::signal::Signal::{self, SIGCONT, SIGKILL, SIGSTOP, SIGTERM};
use serde::{Deserialize, Serialize};

use super::{Server, firewall::Rules, victims};
use crate::{
    across::{
        share::{Duty, Share},
        wire::Account,
    },
    clock::{self, MILLISECOND, Micros, SECOND},
    history::{Injected, ON_TIME_WITHIN},
    rig::{SIGNAL_WITHIN, files, process::Process},
    workload::{Action, Kind, Node, Target},
};

/// Victims are chosen this long before a fault, so that no share sees its effects first and blames the next leader.
const CHOOSE_AHEAD: Micros = 100 * MILLISECOND;
const VIGIL_FILE: &str = "vigil.json";
const VIGIL_EVERY: Micros = 50 * MILLISECOND;
/// A share that has not added to its vigil for this long is taken to have been dead.
const DEAD_AFTER: Micros = SECOND;

/// Written again and again while a share waits for its power to be cut, to be read when it is started again.
#[derive(Serialize, Deserialize)]
pub struct Vigil {
    pub account: Account,
    alive_at: Micros,
    /// The victims of each fault so far. The power cut is the last.
    chosen: Vec<Vec<Node>>,
}

impl Vigil {
    pub fn read(share: &Share) -> Result<Option<Self>> {
        let path = share.out.join(VIGIL_FILE);
        path.exists().then(|| Ok(serde_json::from_slice(&fs::read(&path)?)?)).transpose()
    }

    fn write(&self, share: &Share) -> Result<()> {
        let draft = share.out.join(VIGIL_FILE).with_extension("draft");
        let mut file = File::create(&draft)?;
        file.write_all(&serde_json::to_vec(self)?)?;
        file.sync_all()?;
        fs::rename(draft, share.out.join(VIGIL_FILE))?;
        Ok(File::open(&share.out)?.sync_all()?)
    }
}

struct Active {
    index: usize,
    injected: Injected,
    lift_at: Micros,
    rules: Option<Rules>,
}

/// Returns when the load has ended, and every fault has been undone.
pub fn follow_timetable(server: &mut Server) -> Result<()> {
    let (workload, [zero, end]) = (&server.share.plan.workload, server.share.measured());
    let (mut chosen, mut active) = (server.recover_from_power_loss()?, Vec::new());
    let mut next = chosen.len();
    let due = |index: usize| workload.fault.get(index).map_or(Micros::MAX, |it| zero + clock::from_seconds(it.at_s));
    while clock::now() < end {
        let now = clock::now();
        while due(chosen.len()) - CHOOSE_AHEAD <= now {
            chosen.push(victims::choose(workload, &chosen, server.leader()));
        }
        if let Some(place) = active.iter().position(|it: &Active| it.lift_at <= now.min(due(next))) {
            server.lift(active.remove(place))?;
        } else if due(next) <= now {
            let fault = &workload.fault[next];
            if chosen[next].contains(&server.node) {
                let injected = server.inject(&chosen[..=next], due(next) + clock::from_seconds(fault.for_s));
                active
                    .push(injected.with_context(|| format!("cannot inject the {} at {} s", fault.action, fault.at_s))?);
            }
            next += 1;
        } else {
            let events = active.iter().map(|it| it.lift_at).chain([due(chosen.len()) - CHOOSE_AHEAD, due(next)]);
            server.wait_until(events.fold(end, Micros::min))?;
        }
    }
    for mut active in active.into_iter().rev() {
        active.injected.outlast_load(&workload.fault[active.index], due(active.index), end);
        server.lift(active)?;
    }
    Ok(())
}

impl Server<'_> {
    /// On a busy machine a question can go unanswered, which does not mean that nobody leads.
    /// A gateway's share never needs to know.
    fn leader(&self) -> Option<Node> {
        if self.node.kind == Kind::Gateway {
            return None;
        }
        let leader =
            self.status().map(|status| status.leader).or_else(|| self.monitor.leader_named(0, self.bitten_at))?;
        self.share.plan.workload.servers().find(|node| node.to_string() == leader)
    }

    /// Victims are chosen from what was last heard, which may be old. So one is hit only once it has said what it is.
    fn await_role(&mut self) -> Result<Role> {
        let mut status = None;
        self.wait(SIGNAL_WITHIN, |server| {
            status = server.status();
            status.is_some()
        })?;
        Ok(status.with_context(|| format!("{} does not answer", self.node))?.role())
    }

    fn signal(&self, signal: Signal) -> Result<()> {
        self.process.as_ref().with_context(|| format!("{} is not running", self.node))?.signal(signal)
    }

    fn begin(&self, index: usize, began: Micros) -> Injected {
        Injected::new(&self.share.plan.workload.fault[index], vec![self.node], began)
    }

    /// Injects the last fault of `chosen`.
    fn inject(&mut self, chosen: &[Vec<Node>], lift_at: Micros) -> Result<Active> {
        let (plan, index, node) = (&self.share.plan, chosen.len() - 1, self.node);
        let fault = &plan.workload.fault[index];
        match plan.workload.target(index) {
            Target::Follower => ensure!(self.await_role()? != Role::Leader, "{node} has just come to lead"),
            Target::Leader if chosen[index][0] == node => {
                ensure!(self.await_role()? == Role::Leader, "{node} has just ceased to lead");
            }
            _ => {}
        }
        let (mut injected, mut rules) = (self.begin(index, clock::now()), None);
        // One that had to wait still lasts as long as it should.
        let lift_at = lift_at.max(injected.began + clock::from_seconds(fault.for_s) - ON_TIME_WITHIN);
        match injected.action {
            Action::PowerLoss => self.await_power_loss(chosen, lift_at)?,
            Action::Pause => {
                self.signal(SIGSTOP)?;
                let is_stopped = |server: &mut Self| server.process.as_ref().is_some_and(Process::is_stopped);
                ensure!(self.wait(SIGNAL_WITHIN, is_stopped)?, "{node} did not pause");
                injected.evidence.push(format!("the kernel showed every thread of {node} as stopped"));
            }
            Action::SlowCpu | Action::SlowDisk | Action::SlowLink => self.slowdowns.begin(fault)?,
            action if action.restarts() => {
                self.signal(if action == Action::Stop { SIGTERM } else { SIGKILL })?;
                let (mut process, mut status) = (self.process.take().expect("it was signalled"), None);
                self.downs += 1;
                self.wait(SIGNAL_WITHIN, |_| {
                    status = process.exit_status();
                    status.is_some()
                })?;
                injected.evidence.push(format!("{node} ended with {}", status.context("it did not end")?));
            }
            action => rules = Some(Rules::install(plan, node, index, action)?),
        }
        injected.bitten = clock::now();
        self.bitten_at = injected.bitten;
        if injected.action == Action::Wipe {
            files::empty(&self.share.data)?;
        }
        if injected.reboot {
            files::remove(&self.witness())?;
        }
        Ok(Active { index, injected, lift_at, rules })
    }

    fn lift(&mut self, Active { index, mut injected, rules, .. }: Active) -> Result<()> {
        if let Some(dropped) = rules.as_ref().map(Rules::packets_dropped).transpose()? {
            ensure!(dropped > 0, "the rules for the {} matched no packet; check its address", injected.action);
            injected.evidence.push(format!("the rules of {} dropped {dropped} packets", self.node));
        }
        injected.lifting = clock::now();
        drop(rules);
        if matches!(injected.action, Action::SlowCpu | Action::SlowDisk | Action::SlowLink) {
            injected.evidence.push(format!("{}: {}", self.node, self.slowdowns.end(injected.action)?));
        }
        if injected.action == Action::Pause && self.process.is_some() {
            self.signal(SIGCONT)?;
        } else if injected.action.restarts() {
            self.downs -= 1;
            self.start()?;
        }
        injected.lifted = clock::now();
        self.faults.push((index, injected));
        Ok(())
    }

    /// Only the operator can do this one. It ends this process too, so any return is a failure.
    fn await_power_loss(&mut self, chosen: &[Vec<Node>], deadline: Micros) -> Result<()> {
        eprintln!("cut the power of {} now, and then start this share again as before", self.node);
        let account = self.share.account(self);
        let mut vigil = Vigil { account, alive_at: 0, chosen: chosen.to_vec() };
        while clock::now() < deadline {
            vigil.alive_at = clock::now();
            vigil.account.observations.samples = self.share.account(self).observations.samples;
            vigil.write(self.share)?;
            self.wait_until(vigil.alive_at + VIGIL_EVERY)?;
        }
        bail!("nobody cut the power before its for_s was over")
    }

    /// Returns the victims of the faults that are past.
    fn recover_from_power_loss(&mut self) -> Result<Vec<Vec<Node>>> {
        let Some(Vigil { alive_at, chosen, .. }) = &self.earlier else { return Ok(Vec::new()) };
        let (index, chosen) = (chosen.len() - 1, chosen.clone());
        let mut injected = self.begin(index, *alive_at);
        injected.bitten = clock::now().min(alive_at + DEAD_AFTER);
        injected.evidence.push(format!("the share of {} was ended from outside, and started again", self.node));
        files::remove(&self.witness()).and(files::remove(&self.share.out.join(VIGIL_FILE)))?;
        self.downs += 1;
        self.lift(Active { index, injected, lift_at: clock::now(), rules: None })?;
        Ok(chosen)
    }
}
