//! The threads that append finished keys to the archive, index them, save snapshots, and read the shelf's pages back.

use std::{
    mem,
    sync::{
        Arc,
        atomic::{AtomicU64, AtomicUsize, Ordering::SeqCst},
    },
    thread,
    time::{Duration, Instant},
};

use crossbeam_channel::{Receiver, Sender};
use gavel_core::{
    Found, Index, Input, LookUp, PageNumber, ReplicaId, Snapshot,
    state::{Finished, Image},
};
use gavel_storage::{Error, Folder, KeyStore, Part, Pinned, Result, VersionMark};
use tokio::sync::oneshot;

use super::look_ups::{Later, READERS, Reads};
use crate::{
    handle::Handle,
    machine::{hurry, spawn},
    meters::METERS,
};

/// Records gather for this long, unless somebody waits for them. The thread would otherwise be woken for every entry.
const GATHER_FOR: Duration = Duration::from_millis(8);
const TIDY_EVERY: Duration = Duration::from_millis(100);
/// They are not the readers of look-ups, so neither kind of read waits behind the other.
const PAGE_READERS: usize = 4;

enum Task {
    Store(Finished),
    /// These two pass through this queue so that their marks are taken at exactly their entries.
    Save(Box<Snapshot>),
    Mark(Box<Image>, oneshot::Sender<(Image, Pinned)>),
    Adopt(Box<Snapshot>, Box<Pinned>, ReplicaId),
    /// This passes through so that its pages have been written.
    ReadPages(Vec<PageNumber>),
}

struct Save {
    snapshot: Box<Snapshot>,
    /// Absent if the snapshot has been overtaken.
    keys: Option<Pinned>,
    fetched_from: Option<ReplicaId>,
}

#[derive(Clone)]
pub(crate) struct KeyKeeper {
    tasks: Sender<Task>,
    /// How many of them have been sent and are not done.
    pending: Arc<AtomicUsize>,
    reads: Arc<Reads>,
    /// The size of the last snapshot, if the disk had no room for it.
    skipped_bytes: Arc<AtomicU64>,
    pub(crate) store: KeyStore,
    /// Where the snapshot is.
    pub(crate) folder: Folder,
}

impl KeyKeeper {
    pub(crate) fn start(store: KeyStore, folder: Folder, version_mark: VersionMark, core: &Handle) -> Self {
        let (tasks, queued_tasks) = crossbeam_channel::unbounded();
        let (saves, queued_saves) = crossbeam_channel::unbounded();
        let (pages, queued_pages) = crossbeam_channel::unbounded();
        let saved = store.through();
        let keeper = Self {
            tasks,
            pending: Arc::default(),
            skipped_bytes: Arc::default(),
            reads: Arc::new(Reads::new(store.clone())),
            store,
            folder,
        };
        keeper.spawn("archive", core, move |keeper, core| keeper.serve(queued_tasks, &saves, &pages, core));
        keeper.spawn("snapshots", core, move |keeper, core| {
            keeper.save_snapshots(queued_saves, saved, &version_mark, core)
        });
        keeper.spawn("archive-index", core, |keeper, _| keeper.tidy());
        keeper.spawn("set-aside", core, super::room::watch_set_aside);
        for _ in 0..READERS {
            keeper.spawn("archive-read", core, |keeper, _| keeper.reads.serve());
        }
        for pages in std::iter::repeat_n(queued_pages, PAGE_READERS) {
            keeper.spawn("shelf-read", core, move |keeper, core| keeper.serve_pages(pages, core));
        }
        keeper
    }

    fn spawn(&self, name: &str, core: &Handle, work: impl FnOnce(&Self, &Handle) -> Result<()> + Send + 'static) {
        let (keeper, core) = (self.clone(), core.clone());
        spawn(name, move || _ = core.check(work(&keeper, &core)));
    }

    fn send(&self, task: Task) {
        self.pending.fetch_add(1, SeqCst);
        // If the thread has failed, the core is about to hear of it.
        let _ = self.tasks.send(task);
    }

    /// To be called whenever entries have been applied. An empty batch gets no [`Handle::keys_stored`].
    pub(crate) fn store(&self, finished: Finished) {
        if self.pending.load(SeqCst) == 0 && self.store.store_if_empty(&finished) {
            return self.reads.resume();
        }
        self.send(Task::Store(finished));
    }

    /// Returns the answers that memory can give at once. The rest go to `later`, on other threads and in any order.
    pub(crate) fn look_up(&self, look_ups: Vec<LookUp>, later: &Later) -> Vec<Found> {
        self.reads.look_up(look_ups, later)
    }

    /// Each page gets a [`Handle::page_read`].
    pub(crate) fn read_pages(&self, pages: Vec<PageNumber>) {
        self.send(Task::ReadPages(pages));
    }

    /// What look-ups for new work are held to.
    pub(crate) fn allowance(&self) -> &super::Allowance {
        &self.reads.allowance
    }

    pub(crate) fn skipped_snapshot_bytes(&self) -> u64 {
        self.skipped_bytes.load(SeqCst)
    }

    /// The room that the finished keys and the shelf take.
    pub(crate) fn stored_bytes(&self) -> u64 {
        Part::ALL.into_iter().map(|part| self.store.stats(part)).map(|it| it.bytes + it.index_disk_bytes).sum()
    }

    /// The keys that go with an image of the last entry stored. There is no answer while the replica is catching up.
    pub(crate) fn mark(&self, image: Image) -> oneshot::Receiver<(Image, Pinned)> {
        let (reply, answer) = oneshot::channel();
        self.send(Task::Mark(Box::new(image), reply));
        answer
    }

    /// Saves this replica's snapshot of the last entry stored.
    pub(crate) fn save(&self, snapshot: Box<Snapshot>) {
        self.send(Task::Save(snapshot));
    }

    /// Saves a peer's snapshot, whose keys have been received, and then offers it to the core.
    pub(crate) fn adopt(&self, snapshot: Box<Snapshot>, keys: Pinned, from: ReplicaId) {
        self.send(Task::Adopt(snapshot, Box::new(keys), from));
    }

    fn serve(
        &self,
        tasks: Receiver<Task>,
        saves: &Sender<Save>,
        pages: &Sender<PageNumber>,
        core: &Handle,
    ) -> Result<()> {
        hurry();
        let mut caught_up_at = Instant::now();
        for task in tasks {
            match task {
                Task::Store(finished) => {
                    METERS.note_dropped_results(&finished);
                    self.store.store(&finished)?;
                    if !finished.is_empty() {
                        core.keys_stored(finished.len());
                    }
                }
                Task::Save(snapshot) => {
                    let _ = saves.send(Save { keys: self.store.mark(&snapshot.image)?, snapshot, fetched_from: None });
                }
                Task::Mark(image, reply) => {
                    if let Some(keys) = self.store.mark(&image)? {
                        let _ = reply.send((*image, keys));
                    }
                }
                Task::Adopt(snapshot, received, from) => {
                    let keys = self.store.adopt(*received, &snapshot.image)?;
                    let _ = saves.send(Save { keys, snapshot, fetched_from: Some(from) });
                }
                Task::ReadPages(numbers) => numbers.into_iter().for_each(|number| _ = pages.send(number)),
            }
            let is_last = self.pending.fetch_sub(1, SeqCst) == 1;
            self.reads.resume();
            if is_last && mem::replace(&mut caught_up_at, Instant::now()).elapsed() < 2 * GATHER_FOR {
                self.reads.wait_for_early(GATHER_FOR);
            }
        }
        Ok(())
    }

    fn serve_pages(&self, numbers: Receiver<PageNumber>, core: &Handle) -> Result<()> {
        for number in numbers {
            match METERS.shelf_reads.time(|| self.store.page(number)) {
                Err(Error::Unavailable(_)) => core.page_read(number, None),
                page => core.page_read(number, page?),
            }
        }
        Ok(())
    }

    fn save_snapshots(&self, saves: Receiver<Save>, mut saved: Index, mark: &VersionMark, core: &Handle) -> Result<()> {
        for Save { snapshot, keys, fetched_from } in saves {
            let index = snapshot.image.position().index;
            if let Some(keys) = keys.filter(|_| index > saved) {
                mark.keep_at_least(snapshot.image.version())?;
                match METERS.snapshot_saves.time(|| self.store.save(&self.folder, &snapshot, keys)) {
                    Err(error @ gavel_storage::Error::NoRoom(bytes)) if fetched_from.is_none() => {
                        self.skipped_bytes.store(bytes, SeqCst);
                        tracing::error!("{error}, so nothing can be deleted; make room");
                        core.send(Input::SnapshotSkipped);
                        continue;
                    }
                    outcome => outcome?,
                }
                self.skipped_bytes.store(0, SeqCst);
                saved = index;
            }
            let Some(from) = fetched_from else {
                core.send(Input::SnapshotSaved(index));
                continue;
            };
            self.store.warm_up()?;
            core.send(Input::SnapshotFetched(from, Some(snapshot).filter(|_| index <= saved)));
        }
        Ok(())
    }

    fn tidy(&self) -> Result<()> {
        loop {
            if !self.store.tidy()? {
                thread::sleep(TIDY_EVERY);
            }
        }
    }
}
