//! Changes the binary of a replica or gateway that is down.

use std::process::Command;

use anyhow::{Result, ensure};

use crate::{
    rig::{
        Rig, SIGNAL_WITHIN,
        process::{Process, last_words},
    },
    workload::{Binary, Node},
};

/// Returns the evidence.
pub fn install(rig: &mut Rig, node: Node, binary: Binary) -> Result<String> {
    rig.layout.upgraded.remove(&node);
    let refusal = if binary == Binary::NextOnceOldRefuses { await_refusal(rig, node)? } else { String::new() };
    if binary != Binary::Old {
        rig.layout.upgraded.insert(node);
    }
    let version = Command::new(rig.layout.program(node)).arg("--version").output()?.stdout;
    Ok(format!("{node} now has {}{refusal}", String::from_utf8_lossy(&version).trim()))
}

fn await_refusal(rig: &mut Rig, node: Node) -> Result<String> {
    let log = rig.layout.log(node).with_extension("old.log");
    let mut old = Process::spawn(rig.layout.command(node)?, &log, false)?;
    rig.wait(SIGNAL_WITHIN, |_| old.exit_status().is_some())?;
    let (code, words) = (old.exit_status().and_then(|status| status.code()), last_words(&log));
    ensure!(code == Some(1) && words.contains("upgrade gavel"), "the old binary did not refuse to run: {words}");
    Ok(format!(", after the old one said: {}", words.rsplit(" | ").next().unwrap_or_default()))
}
