//! Copies the archive's pages between replicas: with a snapshot to one that is far behind, and alone to mend damage.
//!
//! The receiver asks, and the sender answers. A long copy outlasts the log, so the receiver follows the sender's newest
//! marks until little is missing, and takes the snapshot last, when it is fresh.

use std::{
    io,
    time::{Duration, Instant},
};

use bytes::Bytes;
use gavel_core::{Need, ReplicaId, Snapshot};
use gavel_storage::{Error, KeyStore, Marks, Pinned, Span, snapshot};
use serde::{Deserialize, Serialize};

use super::link::Link;
use crate::{
    disk::{FetchRoom, KeyKeeper, ask},
    handle::Handle,
};

const CHUNK_BYTES: usize = 1 << 20;
/// Syncing as it goes keeps a long copy from holding up the log's syncs behind one huge flush.
const SYNC_EVERY_BYTES: usize = 16 << 20;
/// A shelf with many holes has many short spans. The requests for this many fit in any socket's buffer.
const SPANS_AT_ONCE: usize = 64;
/// The snapshot is taken after a round of pages that was smaller than this.
const LAST_ROUND_BYTES: usize = 64 << 20;
/// Reading must not look like silence. Only progress is reported, so that a fetch from a hung disk does time out.
const SEND_EVERY: Duration = Duration::from_secs(1);

#[derive(Serialize, Deserialize)]
pub(super) enum Request {
    Marks,
    Pages(Span),
    Snapshot,
    /// Whether the group serves without this replica. [`Reply::End`] says that it does.
    CanSpare(ReplicaId),
}

#[derive(Serialize, Deserialize)]
pub(super) enum Reply {
    /// One of a span's pieces, or some of the marks or the snapshot. A deep shelf's marks do not fit in one frame.
    Bytes(Bytes),
    End,
    /// There is no snapshot yet, or the pages never will be here.
    NotHeld,
    /// The sender's own copy is damaged, or is yet to be written.
    Unavailable,
}

/// Stops the replica if its disk has failed. Any other error ends only the transfer.
fn checked<T>(result: gavel_storage::Result<T>, core: &Handle) -> io::Result<T> {
    match result {
        Err(error @ (Error::Unusable(_) | Error::Unavailable(_))) => Err(io::Error::other(error)),
        result => core.check(result).ok_or_else(|| io::Error::other("this replica's disk has failed")),
    }
}

/// Answers requests until the receiver hangs up.
pub(super) fn send(mut link: Link, keys: &KeyKeeper, core: &Handle) -> io::Result<()> {
    // It keeps the pages of the marks that were offered last, and of any later ones.
    let mut offered = None;
    loop {
        match link.receive()? {
            Request::Marks => {
                offered = keys.store.pin_saved();
                match &offered {
                    Some(offered) => send_marks(&mut link, &offered.marks)?,
                    None => link.send(&Reply::NotHeld)?,
                }
            }
            Request::Pages(span) => {
                for piece in span.pieces() {
                    // A repair asks for no marks, and has no use for a stand-in.
                    let read = if offered.is_some() { KeyStore::pages_or_stand_ins } else { KeyStore::pages };
                    match read(&keys.store, &piece) {
                        Err(Error::Unusable(_)) => return link.send(&Reply::NotHeld),
                        Err(Error::Unavailable(_)) => return link.send(&Reply::Unavailable),
                        pages => link.send(&Reply::Bytes(checked(pages, core)?.into()))?,
                    }
                }
            }
            Request::Snapshot => send_snapshot(&mut link, keys, core)?,
            Request::CanSpare(id) => {
                let can_spare = ask(core, move |replica| replica.can_spare(id));
                link.send(&if can_spare { Reply::End } else { Reply::Unavailable })?;
            }
        }
    }
}

fn send_snapshot(link: &mut Link, keys: &KeyKeeper, core: &Handle) -> io::Result<()> {
    let (mut kept_alive, mut sent_at) = (Ok(()), Instant::now());
    let encoded = snapshot::read_encoded(&keys.folder, || {
        if kept_alive.is_ok() && sent_at.elapsed() > SEND_EVERY {
            kept_alive = link.send(&Reply::Bytes(Bytes::new()));
            sent_at = Instant::now();
        }
    });
    if let Err(Error::Damaged(_)) = encoded {
        super::repair::replace_snapshot(core);
        return link.send(&Reply::Unavailable);
    }
    let Some(encoded) = checked(encoded, core)? else { return link.send(&Reply::NotHeld) };
    kept_alive?;
    send_in_chunks(link, &encoded)
}

fn send_marks(link: &mut Link, marks: &Marks) -> io::Result<()> {
    send_in_chunks(link, &postcard::to_stdvec(marks).expect("marks always encode"))
}

fn send_in_chunks(link: &mut Link, bytes: &[u8]) -> io::Result<()> {
    for chunk in bytes.chunks(CHUNK_BYTES) {
        link.send(&Reply::Bytes(Bytes::copy_from_slice(chunk)))?;
    }
    link.send(&Reply::End)
}

fn ask_for_chunks(link: &mut Link, request: &Request) -> io::Result<Vec<u8>> {
    link.send(request)?;
    let mut whole = Vec::new();
    loop {
        match link.receive()? {
            Reply::Bytes(bytes) => whole.extend_from_slice(&bytes),
            Reply::End => return Ok(whole),
            other => return Err(refused(&other)),
        }
    }
}

fn refused(reply: &Reply) -> io::Error {
    io::Error::other(match reply {
        Reply::NotHeld => "it has no snapshot yet, or no longer has those keys",
        Reply::Unavailable => "its own keys are being repaired, or it is catching up",
        _ => "its answer makes no sense",
    })
}

/// Stores the pages as they come. If the link breaks, the next attempt goes on from there.
pub(super) fn receive(
    mut link: Link,
    need: Need,
    keys: &KeyKeeper,
    core: &Handle,
) -> io::Result<(Box<Snapshot>, Pinned)> {
    let (mut incoming, mut key_bytes, mut room) = (None, 0, FetchRoom::new(keys, core, need));
    loop {
        let marks = postcard::from_bytes(&ask_for_chunks(&mut link, &Request::Marks)?).map_err(io::Error::other)?;
        let incoming = incoming.insert(checked(keys.store.expect(marks), core)?);
        let bytes = receive_pages(&mut link, incoming, &mut room, core)?;
        key_bytes += bytes;
        if bytes < LAST_ROUND_BYTES {
            // Here too, so that a replica which waits for room does not fetch the snapshot at each try.
            room.make(incoming.index_bytes(), incoming)?;
            break;
        }
    }

    let encoded = ask_for_chunks(&mut link, &Request::Snapshot)?;
    let last = checked(keys.store.expect(snapshot::decode_marks(&encoded).map_err(io::Error::other)?), core)?;
    key_bytes += receive_pages(&mut link, &last, &mut room, core)?;
    room.make(encoded.len() as u64 + last.index_bytes(), &last)?;
    tracing::info!(key_bytes, snapshot_bytes = encoded.len(), "fetched a snapshot");
    let (_, snapshot) = snapshot::decode(&encoded).map_err(io::Error::other)?;
    Ok((Box::new(snapshot), last))
}

/// Returns how many bytes were missing.
fn receive_pages(link: &mut Link, incoming: &Pinned, room: &mut FetchRoom, core: &Handle) -> io::Result<usize> {
    room.check_worth(incoming)?;
    let (mut received, mut synced) = (0, 0);
    for spans in incoming.missing().chunks(SPANS_AT_ONCE) {
        spans.iter().try_for_each(|span| link.send(&Request::Pages(span.clone())))?;
        for piece in spans.iter().flat_map(Span::pieces) {
            let bytes = match link.receive()? {
                Reply::Bytes(bytes) => bytes,
                other => return Err(refused(&other)),
            };
            room.make(bytes.len() as u64, incoming)?;
            match incoming.receive(&piece, &bytes) {
                // Some file systems can only estimate their room.
                Err(Error::Io(error)) if error.kind() == io::ErrorKind::StorageFull => return Err(error),
                stored => checked(stored, core)?,
            }
            received += bytes.len();
            if received >= synced + SYNC_EVERY_BYTES {
                checked(incoming.sync(piece.part), core)?;
                synced = received;
            }
        }
    }
    Ok(received)
}

#[cfg(test)]
mod tests {
    use std::{
        fs::File,
        io::Write,
        net::{TcpListener, TcpStream},
        thread,
    };

    use gavel_core::state::Image;
    use gavel_storage::Part;

    use super::{super::pipe::Pipe, *};
    use crate::samples::{finished_job, key_keeper};

    fn links() -> [Link; 2] {
        let listener = TcpListener::bind("127.0.0.1:0").unwrap();
        [TcpStream::connect(listener.local_addr().unwrap()).unwrap(), listener.accept().unwrap().0].map(|socket| {
            let mut pipe = Pipe::answer(socket, None).unwrap();
            pipe.end_greeting(Duration::from_secs(30)).unwrap();
            Link::new(pipe)
        })
    }

    #[test]
    fn a_sender_is_heard_while_it_reads_its_snapshot() {
        let ([sending, mut receiving], (core, ..)) = (links(), Handle::new());
        let (directory, keys) = key_keeper(&core);
        let path = directory.path().join("snapshot");
        // A child process would briefly keep other tests' closed sockets open.
        rustix::fs::mkfifoat(rustix::fs::CWD, &path, rustix::fs::Mode::RWXU).unwrap();
        thread::spawn(move || send(sending, &keys, &core));
        receiving.send(&Request::Snapshot).unwrap();
        let mut slow_disk = File::options().write(true).open(path).unwrap();
        thread::sleep(SEND_EVERY + Duration::from_millis(1));
        slow_disk.write_all(&vec![0; 1 << 20]).unwrap();
        assert!(matches!(receiving.receive(), Ok(Reply::Bytes(_))));
    }

    #[test]
    fn a_receiver_stores_pages_as_they_come_and_does_not_ask_for_them_again() {
        let ([mut sending, receiving], (core, ..)) = (links(), Handle::new());
        let [(_one, source), (_other, keys)] = [(); 2].map(|()| key_keeper(&core));
        source.store.append((0..20).map(|nth| finished_job(nth, 1 << 20)), None).unwrap();
        let offered = source.store.mark(&Image::default()).unwrap().unwrap();
        let incoming = keys.store.expect(offered.marks.clone()).unwrap();
        let pieces = Vec::from_iter(offered.span(Part::Kept).pieces());
        let unsent = pieces[10].pages.start;
        thread::spawn(move || {
            sending.receive::<Request>().unwrap();
            send_marks(&mut sending, &offered.marks).unwrap();
            sending.receive::<Request>().unwrap();
            pieces[..10].iter().try_for_each(|it| sending.send(&Reply::Bytes(source.store.pages(it).unwrap().into())))
        });
        assert!(receive(receiving, Need::LogIsGone, &keys, &core).is_err(), "the link ends early");
        assert_eq!(incoming.missing()[0].pages.start, unsent);
    }
}
