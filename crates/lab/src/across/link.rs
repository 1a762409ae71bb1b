//! A share's contact with the merging machine, kept up by a thread of its own.

use std::{
    net::{Ipv4Addr, SocketAddrV4, UdpSocket},
    sync::{Arc, Mutex, MutexGuard},
    thread,
    time::Duration,
};

use anyhow::{Context, Result, ensure};

use super::{
    skew::{Reading, Skew},
    wire::{DATAGRAM_BYTES, LOST_AFTER, Ping, Pong, RunId, Stage},
};
use crate::clock::{self, Micros};

const ANSWER_WITHIN: Duration = Duration::from_millis(100);
const ASK_EVERY: Duration = Duration::from_millis(250);
/// More than one, because the first finds both machines asleep.
const PINGS_EACH_TIME: usize = 3;
const PINGS_AT_EITHER_END: usize = 50;

struct Pinger {
    socket: UdpSocket,
    share: u32,
    fingerprint: u32,
}

impl Pinger {
    fn ping(&self, stage: Stage) -> Option<(Reading, Pong)> {
        let (sent, mut buffer) = (clock::monotonic(), [0; DATAGRAM_BYTES]);
        let ping = Ping { share: self.share, stage, sent, fingerprint: self.fingerprint };
        self.socket.send(postcard::to_slice(&ping, &mut buffer).ok()?).ok()?;
        loop {
            let length = self.socket.recv(&mut buffer).ok()?;
            let pong: Pong = postcard::from_bytes(&buffer[..length]).ok()?;
            if pong.sent == sent {
                return Some((Reading::new(sent, pong.answered, clock::monotonic()), pong));
            }
        }
    }
}

struct Known {
    stage: Stage,
    skew: Skew,
    latest: Pong,
}

#[derive(Clone)]
pub struct Link {
    pub run: RunId,
    pinger: Arc<Mutex<Pinger>>,
    known: Arc<Mutex<Known>>,
}

impl Link {
    /// Waits for the merge to start, and sets this process's clock by it.
    pub fn open(merge: SocketAddrV4, share: u32, fingerprint: u32) -> Result<Self> {
        let socket = UdpSocket::bind((Ipv4Addr::UNSPECIFIED, 0))?;
        socket.connect(merge)?;
        socket.set_read_timeout(Some(ANSWER_WITHIN))?;
        let pinger = Pinger { socket, share, fingerprint };
        let deadline = clock::monotonic() + LOST_AFTER;
        let (reading, latest) = loop {
            // The merge of the run before may still be there.
            if let Some(answer) = pinger.ping(Stage::Started).filter(|(_, pong)| !pong.is_over()) {
                break answer;
            }
            ensure!(clock::monotonic() < deadline, "no run is open at {merge}; start `gavel-lab merge` there");
            thread::sleep(ANSWER_WITHIN);
        };
        ensure!(latest.fingerprint == fingerprint, "the merge was given another workload, --replicas or --parts");
        let (run, known) = (latest.run, Known { stage: Stage::Started, skew: Skew::new(reading), latest });
        let link = Self { run, pinger: Arc::new(pinger.into()), known: Arc::new(known.into()) };
        link.ask(PINGS_AT_EITHER_END);
        clock::set_offset(link.known().skew.offset(clock::monotonic()));
        link.known().skew.end_period();
        let asker = link.clone();
        thread::spawn(move || {
            loop {
                asker.ask(PINGS_EACH_TIME);
                thread::sleep(ASK_EVERY);
            }
        });
        Ok(link)
    }

    fn known(&self) -> MutexGuard<'_, Known> {
        self.known.lock().expect("nothing panics under this lock")
    }

    fn ask(&self, pings: usize) {
        let pinger = self.pinger.lock().expect("nothing panics under this lock");
        let stage = self.known().stage;
        let answers = (0..pings).filter_map(|_| pinger.ping(stage)).filter(|(_, pong)| pong.run == self.run);
        let answers: Vec<_> = answers.collect();
        let mut known = self.known();
        for (reading, pong) in answers {
            known.skew.add(reading);
            known.latest = pong;
        }
    }

    pub fn announce(&self, stage: Stage) {
        self.known().stage = stage;
    }

    /// When the last share reached the stage, if all have.
    pub fn all_reached(&self, stage: Stage) -> Option<Micros> {
        self.known().latest.reached.get(stage as usize).copied()
    }

    /// Fails if there is no point in going on.
    pub fn check(&self) -> Result<()> {
        let known = self.known();
        ensure!(clock::now() - known.latest.answered < LOST_AFTER, "the merge has stopped answering");
        known.latest.failed.is_none().then_some(()).context("another share has failed; the merge says why")
    }

    /// Takes a last careful reading, so that all that has been recorded lies between two.
    pub fn settle(&self) {
        self.known().skew.end_period();
        self.ask(PINGS_AT_EITHER_END);
    }

    pub fn skew(&self) -> Skew {
        self.known().skew.clone()
    }
}

/// The offset that this machine's processes use never changes. This takes out what the clock has drifted since.
pub fn corrected(skew: &Skew, recorded: Micros) -> Micros {
    let local = recorded - clock::offset();
    local + skew.offset(local)
}
