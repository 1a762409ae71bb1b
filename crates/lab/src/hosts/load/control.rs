//! How `run` steers a load process: a line of JSON for each command and each notice.

use std::{io, thread};

use serde::{Deserialize, Serialize};
use tokio::sync::mpsc;

use crate::clock::Micros;

#[derive(Debug, Serialize, Deserialize)]
pub enum Command {
    /// Start the warm-up at this moment.
    Start(Micros),
    /// Send extra operations now, each client in turn.
    Burst {
        operations: u32,
        abandon: bool,
        small: bool,
    },
    /// Drop the connections of those of these clients that live here.
    Disconnect(Vec<u32>),
    /// This replica is leaving the group, so the final reads pass it over.
    Replaced(u32),
    /// Clients in this zone have nothing new to submit, until it is back.
    RegionLost(String),
    RegionBack(String),
    /// Read every key once all calls have returned, and end.
    ReadBack,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Notice {
    /// The clients are connected and the keys are preloaded.
    Ready,
    Disconnected,
    /// The load has been sent, and every call has returned.
    Answered,
}

impl Notice {
    pub(super) fn print(self) {
        println!("{}", serde_json::to_string(&self).expect("it is a plain name"));
    }
}

pub(super) fn from_standard_input() -> mpsc::Receiver<Command> {
    let (sender, commands) = mpsc::channel(16);
    thread::spawn(move || {
        let mut commands = serde_json::Deserializer::from_reader(io::stdin().lock()).into_iter().map_while(Result::ok);
        commands.try_for_each(|command| sender.blocking_send(command))
    });
    commands
}

/// The commands of a run that nobody steers.
pub(super) fn unattended(start: Micros) -> mpsc::Receiver<Command> {
    let (sender, commands) = mpsc::channel(1);
    sender.try_send(Command::Start(start)).expect("the channel is new");
    commands
}
