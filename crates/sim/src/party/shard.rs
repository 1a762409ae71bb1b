//! A shard on the SDK's ledger. It keeps a diary of each part in its own store, where a second effect would show.

use std::{
    cell::{Cell, RefCell},
    io,
    rc::Rc,
};

use gavel_proto::{Deliveries, Vote, limits, reply};
use gavel_sdk::{
    Bytes,
    participant::{Event as Heard, Stopped},
    shard::{Backend, Clerk, Ledger, Memory, Part, Shard, Store, Writes},
};

use super::Transport;
use crate::{
    env::Env,
    referee::{Act, Deed},
    work::{LONG_VOTE, REFUSE},
};

/// Storage that outlives the process, and can fail just before or just after a batch is durable.
#[derive(Clone, Default)]
pub(crate) struct Platter {
    data: Rc<RefCell<Memory>>,
    next_crash: Rc<Cell<Option<Crash>>>,
}

#[derive(Clone, Copy, PartialEq)]
enum Crash {
    BeforeSaving,
    AfterSaving,
}

impl Platter {
    /// Another disk with the same contents. A clone is the same disk.
    pub(crate) fn copy(&self) -> Self {
        Self { data: Rc::new(self.data.as_ref().clone()), next_crash: Rc::default() }
    }
}

impl Backend for Platter {
    fn get(&self, key: &[u8]) -> io::Result<Option<Bytes>> {
        self.data.borrow().get(key)
    }

    fn scan(&self, prefix: &[u8]) -> io::Result<Vec<(Vec<u8>, Bytes)>> {
        self.data.borrow().scan(prefix)
    }

    fn write(&mut self, writes: Writes) -> io::Result<()> {
        let crash = self.next_crash.take();
        if crash != Some(Crash::BeforeSaving) {
            self.data.borrow_mut().write(writes)?;
        }
        crash.map_or(Ok(()), |_| Err(io::Error::other("crashed")))
    }
}

#[derive(Default)]
struct Diary(RefCell<Vec<Act>>);

impl Diary {
    fn write(&self, store: &mut Store, part: &Part, deed: Deed, expected: Option<Deed>) -> io::Result<()> {
        let found = store.get(&part.payload)?.map(|entry| Deed::from(entry[0]));
        assert_eq!(found, expected, "a shard must apply each step once, and was asked to {deed:?} {part:?}");
        store.put(&part.payload, vec![deed as u8]);
        self.0.borrow_mut().push(Act { deed, payload: part.payload.clone(), epoch: part.epoch });
        Ok(())
    }
}

impl Shard for Diary {
    fn prepare(&mut self, store: &mut Store, part: &Part) -> io::Result<Vote> {
        self.write(store, part, Deed::Prepare, None)?;
        Ok(if part.payload.ends_with(REFUSE.as_bytes()) {
            Vote::no("asked to")
        } else if part.payload.ends_with(LONG_VOTE.as_bytes()) {
            Vote::yes(vec![b'v'; limits::DETAIL_BYTES])
        } else {
            Vote::yes(part.payload.clone())
        })
    }

    fn commit(&mut self, store: &mut Store, part: &Part) -> io::Result<()> {
        self.write(store, part, Deed::Commit, Some(Deed::Prepare))
    }

    fn abort(&mut self, store: &mut Store, part: &Part) -> io::Result<()> {
        self.write(store, part, Deed::Abort, Some(Deed::Prepare))
    }
}

pub(crate) struct ShardHost {
    name: String,
    platter: Platter,
    ledger: Ledger<Diary, Platter>,
    clerk: Clerk,
    /// The highest epoch of a message that it has taken and saved, kept here so that the ledger cannot forget it.
    newest_epoch: u64,
    /// Everything that it was ever sent, for the network to repeat.
    received: Vec<Deliveries>,
    repeats: Vec<Heard>,
    backup: Memory,
    /// While it is trying an old disk, the current one.
    put_by: Option<Memory>,
    /// The cluster has told it so.
    pub(super) is_removed: bool,
}

impl ShardHost {
    pub(crate) fn new(name: String, env: &mut Env) -> Self {
        let platter = Platter::default();
        Self {
            ledger: Ledger::open(&name, Diary::default(), platter.clone()).expect("it is empty"),
            clerk: Clerk::new(&name, env.random.u64(..)),
            name,
            platter,
            newest_epoch: 0,
            received: Vec::new(),
            repeats: Vec::new(),
            backup: Memory::default(),
            put_by: None,
            is_removed: false,
        }
    }

    pub(super) fn restart(&mut self, env: &mut Env) {
        self.ledger = Ledger::open(&self.name, Diary::default(), self.platter.clone()).expect("it is our own");
        self.clerk = Clerk::new(&self.name, env.random.u64(..));
    }

    pub(crate) fn crash_at_next_save(&mut self, env: &mut Env) {
        self.platter.next_crash.set(Some(if env.random.bool() { Crash::BeforeSaving } else { Crash::AfterSaving }));
    }

    /// The process must be restarted next.
    pub(crate) fn swap_in_old_disk(&mut self) {
        if self.put_by.is_none() {
            self.put_by = Some(self.platter.data.replace(self.backup.clone()));
        }
    }

    pub(crate) fn is_on_old_disk(&self) -> bool {
        self.put_by.is_some()
    }

    /// Whether the cluster has told this run that its data is current.
    pub(crate) fn is_confirmed(&self) -> bool {
        self.ledger.get("").is_ok()
    }

    /// The process must be restarted next.
    pub(crate) fn swap_in_current_disk(&mut self) {
        if let Some(current) = self.put_by.take() {
            self.platter.data.replace(current);
        }
    }

    /// Whether its diary shows the commit of a part of the transaction.
    pub(crate) fn has_committed(&self, key: &str) -> bool {
        let entries = self.ledger.inspect(format!("{key} ")).expect("memory does not fail");
        entries.iter().any(|(_, entry)| Deed::from(entry[0]) == Deed::Commit)
    }

    pub(crate) fn repeat_old_message(&mut self, env: &mut Env) {
        let recent = &self.received[self.received.len().saturating_sub(env.random.usize(1..200))..];
        let repeat = env.random.choice(recent).filter(|_| self.put_by.is_none());
        self.repeats.extend(repeat.map(|message| Heard::Message(reply::Body::Deliveries(message.clone()))));
    }

    pub(crate) fn fenced(&self) -> u64 {
        self.ledger.status().fenced
    }

    pub(crate) fn diary(&self) -> impl Iterator<Item = (Vec<u8>, Deed)> {
        self.ledger
            .inspect("")
            .expect("memory does not fail")
            .into_iter()
            .map(|(part, entry)| (part, Deed::from(entry[0])))
    }

    pub(super) fn wake(&mut self, heard: Vec<Heard>, transport: &mut Transport, env: &mut Env) -> Result<(), Stopped> {
        let repeats = std::mem::take(&mut self.repeats).into_iter().filter(|_| self.put_by.is_none());
        let heard: Vec<_> = repeats.chain(heard).collect();
        if heard.is_empty() {
            return Ok(());
        }
        let (mut epoch, mut is_opened, mut stale) = (self.newest_epoch, false, 0);
        for event in &heard {
            if let Heard::Message(reply::Body::Deliveries(deliveries)) = event {
                self.received.push(deliveries.clone());
                stale += u64::from(deliveries.epoch < epoch);
                epoch = epoch.max(deliveries.epoch);
            }
            if let Heard::Epoch { epoch: announced, .. } = event {
                epoch = epoch.max(*announced);
            }
            if let Heard::Message(reply::Body::SessionOpened(opened)) = event {
                (epoch, is_opened) = (epoch.max(opened.epoch), true);
            }
        }
        let (was_fenced, has_joined) = (self.fenced(), self.ledger.cluster().is_some());
        let replies = self.clerk.process(heard, &mut self.ledger);
        let acts = self.ledger.shard().0.take();
        let epochs = [self.newest_epoch].into_iter().chain(acts.iter().map(|act| act.epoch));
        assert!(epochs.is_sorted(), "a shard must not act on a message from an older epoch");
        acts.iter().for_each(|act| env.referee.note_act(act));
        let replies = replies.inspect_err(|stopped| self.note_stop(stopped, env))?;

        if has_joined {
            assert!(self.fenced() - was_fenced >= stale, "a shard must reject every message from an older epoch");
            self.newest_epoch = epoch;
        }
        (0..stale).for_each(|_| env.referee.count("stale messages fenced"));
        if is_opened && self.put_by.take().is_some() {
            env.referee.count("old shard disks that had lost nothing");
        }
        // In a story, the old disk is always the empty one.
        if self.put_by.is_none() && env.chance(0.02) && !env.profile.faults.is_empty() {
            self.backup = self.platter.data.borrow().clone();
        }
        transport.send(1, replies, env);
        Ok(())
    }

    fn note_stop(&mut self, stopped: &Stopped, env: &mut Env) {
        match stopped {
            Stopped::Storage(_) => {}
            // A dead process's last claim may land just after its successor has asked who holds the name.
            Stopped::Replaced(_) => env.referee.count("participants replaced"),
            Stopped::Quarantined(why)
                if why.contains("was removed") && env.referee.log.model.shard_removal(&self.name).is_some() =>
            {
                self.swap_in_current_disk();
                self.is_removed = true;
            }
            Stopped::Quarantined(why) => {
                *self.platter.data.borrow_mut() =
                    self.put_by.take().unwrap_or_else(|| panic!("a sound shard was quarantined: {why}"));
                env.referee.count("shards quarantined");
            }
            other => panic!("a shard stopped: {other}"),
        }
    }
}
