//! A change to the cluster, asked for with `gavel` as an operator would.

use anyhow::{Result, bail, ensure};

use crate::{
    clock::{self, Micros, SECOND},
    hosts::load::control::Command,
    rig::{Rig, process},
    workload::Node,
};

/// Beyond its `for_s`. Other faults stay in force meanwhile, so a change cannot wait one out.
const FINISH_WITHIN: Micros = 5 * SECOND;
/// The command's exit code for a change that is refused. After any other failure, it may be repeated.
const REFUSED: i32 = 2;

pub struct Order {
    arguments: Vec<String>,
    command: process::Process,
    began: Micros,
    took: Option<Micros>,
}

impl Order {
    pub fn lead(rig: &Rig, successor: Node) -> Result<Self> {
        Self::give(rig, vec!["cluster".into(), "lead".into(), successor.to_string()])
    }

    pub fn replace(rig: &mut Rig, old: Node) -> Result<Self> {
        ensure!(rig.group.contains(&old), "{old} has been replaced already");
        let new = Node::replica(rig.group.last().expect("a group has a member").index + 1);
        rig.group.push(new);
        rig.group.retain(|&member| member != old);
        rig.start(new, &[])?;
        rig.clients.tell(|_| Command::Replaced(old.index))?;
        Self::give(rig, vec!["cluster".into(), "replace".into(), old.to_string(), rig.layout.peer(new)])
    }

    pub fn give(rig: &Rig, arguments: Vec<String>) -> Result<Self> {
        Ok(Self { began: clock::now(), command: Self::spawn(rig, &arguments)?, arguments, took: None })
    }

    fn spawn(rig: &Rig, arguments: &[String]) -> Result<process::Process> {
        process::Process::spawn(rig.layout.operator_command(arguments)?, &rig.layout.operator_log(), false)
    }

    /// Returns whether the change has been made.
    pub fn watch(&mut self, rig: &Rig) -> Result<bool> {
        match self.command.exit_status() {
            Some(status) if status.success() => _ = self.took.get_or_insert(clock::now() - self.began),
            Some(status) if status.code().is_none_or(|code| code == REFUSED) => {
                bail!("`gavel` ended with {status}: {}", process::last_words(&rig.layout.operator_log()))
            }
            Some(_) => self.command = Self::spawn(rig, &self.arguments)?,
            None => {}
        }
        Ok(self.took.is_some())
    }

    /// Returns the evidence.
    pub fn finish(mut self, rig: &mut Rig) -> Result<String> {
        let deadline = clock::now() + FINISH_WITHIN;
        while !self.watch(rig)? {
            ensure!(
                clock::now() < deadline,
                "it has not finished: {}",
                process::last_words(&rig.layout.operator_log())
            );
            rig.tick()?;
        }
        Ok(format!("`gavel {}` took {} ms", self.arguments.join(" "), self.took.unwrap_or_default() / 1000))
    }
}
