//! The lab's end of the pipes to the load processes.

use std::{
    io::{BufReader, Write},
    process::ChildStdin,
    sync::mpsc,
    thread,
};

use anyhow::{Context, Result};

use super::process::Process;
use crate::hosts::load::control::{Command, Notice};

#[derive(Default)]
pub struct Clients {
    pipes: Vec<(ChildStdin, mpsc::Receiver<Notice>)>,
    heard: Vec<Notice>,
}

impl Clients {
    pub fn attach(&mut self, process: &mut Process) {
        let (input, output) = process.child.stdin.take().zip(process.child.stdout.take()).expect("they were piped");
        let (sender, notices) = mpsc::sync_channel(16);
        thread::spawn(move || {
            let notices = serde_json::Deserializer::from_reader(BufReader::new(output)).into_iter();
            notices.map_while(Result::ok).try_for_each(|notice| sender.send(notice))
        });
        self.pipes.push((input, notices));
    }

    /// Sends each process the command that is made for its number.
    pub fn tell(&mut self, command: impl Fn(u32) -> Command) -> Result<()> {
        for (process, (input, _)) in (0..).zip(&mut self.pipes) {
            let line = serde_json::to_string(&command(process))? + "\n";
            input.write_all(line.as_bytes()).context("a load process has died; see its log")?;
        }
        Ok(())
    }

    /// True once for each time that every process has given this notice.
    pub fn all_said(&mut self, notice: Notice) -> bool {
        self.heard.extend(self.pipes.iter().flat_map(|(_, notices)| notices.try_iter()));
        let all = self.heard.iter().filter(|&&heard| heard == notice).count() == self.pipes.len();
        self.heard.retain(|&heard| !all || heard != notice);
        all
    }
}
