//! Runs the core's three parts, none of which ever waits for a disk or a socket, and performs their outputs.
//!
//! - `consensus` runs the replica, on a thread of that name, which takes `turns` with those that bring its input;
//! - `apply` runs the applier, on a thread of its own, and keeps the `links`;
//! - `handler` runs one link's handler, as a task beside the one that reads the link.
//!
//! The queues between them have no limit of their own. The core bounds what it has outstanding on each, and requests
//! from outside must hold a share of [`Handle`]'s allowance. Each sleeps until it has mail or a timer is due.

mod alarm;
mod apply;
mod consensus;
mod handler;
mod links;
mod turns;

use std::{
    net::TcpListener,
    sync::{Arc, Mutex, MutexGuard},
    time::Instant,
};

use gavel_core::{
    Board, BootId, Input, Now, Replica, Settings,
    consensus::{Identity, Standing},
};
use gavel_storage::{DataDirectory, Opened, Result};
use tokio::sync::oneshot;

use crate::{
    disk::{KeyKeeper, log},
    group::Group,
    handle::{ApplierEvent, Handle},
    machine::{random, spawn, wall_clock},
    peers::Peers,
};

/// What all three parts' hosts use.
struct Shared {
    /// The origin of the core's monotonic time.
    started: Instant,
    /// It is held only to copy a few words in or out.
    board: Mutex<Board>,
    core: Handle,
    keys: KeyKeeper,
}

impl Shared {
    fn board(&self) -> MutexGuard<'_, Board> {
        self.board.lock().expect("a panic ends the process")
    }
}

/// Starts the replica. The receiver tells how it ended.
pub(crate) fn start(
    directory: &DataDirectory,
    Opened { recovered, snapshot, keys: store, generations }: Opened,
    settings: Settings,
    group: Arc<Group>,
    peer_listener: TcpListener,
    trust_disk: bool,
) -> anyhow::Result<(Handle, KeyKeeper, oneshot::Receiver<Result<()>>)> {
    let (handle, inboxes) = Handle::new();
    if recovered.contents.hard.standing == Standing::Stale {
        handle.amnesia.begin();
    }
    let identity = Identity { id: group.own.id, boot: BootId(random()), founders: group.listed.clone(), generations };
    let keys = KeyKeeper::start(store, directory.root(), directory.version_mark(), &handle);
    let is_believed_alone = {
        let group = group.clone();
        move || trust_disk || group.has_one_voter()
    };
    snapshot.iter().for_each(|snapshot| group.note_version(snapshot.image.version()));
    let peers = Peers::start(peer_listener, group.clone(), handle.clone(), keys.clone());
    let log = log::LogKeeper::start(recovered.log, directory, is_believed_alone, &handle);
    let started = Instant::now();
    let unapplied = recovered.contents.entries.clone();
    let (mut replica, applier, board) = Replica::new(&identity, settings, recovered.contents, snapshot, now(started));
    let version_mark = directory.version_mark();
    replica.handle(Input::VersionMarked(version_mark.get()));
    if gavel_storage::is_of_another_history(&directory.root()) {
        replica.handle(Input::StayOut);
    }
    handle.revoked.send_replace(applier.state().revoked().clone());
    handle.suspended.send_replace(gavel_core::compression::revocations_in(unapplied, applier.state().revoked()));
    let shared = Arc::new(Shared { started, board: Mutex::new(board), core: handle.clone(), keys: keys.clone() });

    let apply = apply::Host::new(applier, shared.clone());
    spawn("apply", move || apply.run(&inboxes.applier));
    let (report, ended) = oneshot::channel();
    let consensus = consensus::Host {
        replica,
        outputs: consensus::Outputs { shared: shared.clone(), group, peers, log, version_mark },
    };
    spawn("consensus", move || {
        let outcome = consensus.run(&inboxes.replica);
        shared.core.applier.post(ApplierEvent::Stop);
        let _ = report.send(outcome);
    });
    Ok((handle, keys, ended))
}

fn now(started: Instant) -> Now {
    Now { monotonic: started.elapsed(), wall: wall_clock() }
}
