//! The bytes under a link: a socket and, in a secured cluster, mutual TLS over it.

use std::{
    io::{self, BufRead, BufReader, IoSlice, Read, Write},
    net::TcpStream,
    sync::Arc,
    thread,
    time::{Duration, Instant},
};

use gavel_trust::Identity;
use rustls::{ClientConnection, Connection, ServerConnection, pki_types::CertificateDer};
use socket2::SockRef;

use crate::{machine::spawn, trust::Trust};

const READ_BYTES: usize = 64 << 10;
/// For the handshake and the greeting together, however slowly their bytes trickle.
const GREET_WITHIN: Duration = Duration::from_secs(1);

pub(super) struct Pipe {
    /// Below TLS, which would otherwise make a system call for each 4 KiB.
    socket: BufReader<Timed>,
    tls: Option<Tls>,
}

struct Timed {
    socket: TcpStream,
    deadline: Option<Instant>,
    before_waiting: Box<dyn Fn() + Send>,
}

struct Tls {
    session: Connection,
    trust: Trust,
    /// What the other side was last judged by.
    identity: Arc<Identity>,
}

impl Pipe {
    /// With TLS, fails with [`io::ErrorKind::InvalidInput`] unless the replica of that name is at the other end.
    pub(super) fn dial(socket: TcpStream, trust: Option<&Trust>, replica: &str) -> io::Result<Self> {
        let name = || Identity::server_name(replica);
        Self::new(socket, trust, |own| ClientConnection::new(own.dialling.clone(), name()).map(Into::into))
    }

    /// Likewise, unless some replica is.
    pub(super) fn answer(socket: TcpStream, trust: Option<&Trust>) -> io::Result<Self> {
        Self::new(socket, trust, |own| ServerConnection::new(own.answering.clone()).map(Into::into))
    }

    fn new(
        socket: TcpStream,
        trust: Option<&Trust>,
        start: impl FnOnce(&Identity) -> Result<Connection, rustls::Error>,
    ) -> io::Result<Self> {
        socket.set_nodelay(true)?;
        let timed = Timed { socket, deadline: Some(Instant::now() + GREET_WITHIN), before_waiting: Box::new(|| ()) };
        let mut socket = BufReader::with_capacity(READ_BYTES, timed);
        let Some(trust) = trust else { return Ok(Self { socket, tls: None }) };
        let identity = trust.current();
        let mut tls = Tls { session: start(&identity).map_err(refusal)?, trust: trust.clone(), identity };
        tls.session.set_buffer_limit(None);
        while tls.session.is_handshaking() {
            tls.flush(&socket.get_ref().socket)?;
            tls.take_in(&mut socket)?;
        }
        Ok(Self { socket, tls: Some(tls) })
    }

    pub(super) fn socket(&self) -> &TcpStream {
        &self.socket.get_ref().socket
    }

    /// Whether the other side may call itself this.
    pub(super) fn may_be(&self, replica: &str) -> bool {
        self.tls.as_ref().is_none_or(|tls| tls.certificate().is_some_and(|its| Identity::names(its, replica)))
    }

    /// Lifts the deadline. From now on each read may wait this long.
    pub(super) fn end_greeting(&mut self, timeout: Duration) -> io::Result<()> {
        self.socket.get_mut().deadline = None;
        self.socket().set_read_timeout(Some(timeout))
    }

    /// `act` is called whenever all that had arrived has been read, and more is wanted.
    pub(super) fn before_waiting(&mut self, act: impl Fn() + Send + 'static) {
        self.socket.get_mut().before_waiting = Box::new(act);
    }

    pub(super) fn write_all(&mut self, bytes: &[u8]) -> io::Result<()> {
        let mut socket = &self.socket.get_ref().socket;
        let Some(tls) = &mut self.tls else { return socket.write_all(bytes) };
        tls.encrypt(bytes, socket)?;
        tls.flush(socket)
    }

    /// Fails with [`io::ErrorKind::WouldBlock`] rather than wait. What is left of `bytes` must then be given to
    /// [`Pipe::write_all`], even if that is nothing.
    pub(super) fn write_at_once(&mut self, bytes: &mut Vec<u8>) -> io::Result<()> {
        let socket = &self.socket.get_ref().socket;
        if let Some(tls) = &mut self.tls {
            tls.encrypt(bytes, socket)?;
            bytes.clear();
            return tls.flush(NonBlocking(socket.into()));
        }
        while !bytes.is_empty() {
            let sent = NonBlocking(socket.into()).write(bytes)?;
            bytes.drain(..sent);
        }
        Ok(())
    }
}

struct NonBlocking<'a>(SockRef<'a>);

impl Write for NonBlocking<'_> {
    fn write(&mut self, bytes: &[u8]) -> io::Result<usize> {
        self.write_vectored(&[IoSlice::new(bytes)])
    }

    fn write_vectored(&mut self, parts: &[IoSlice]) -> io::Result<usize> {
        self.0.send_vectored_with_flags(parts, libc::MSG_DONTWAIT | libc::MSG_NOSIGNAL)
    }

    fn flush(&mut self) -> io::Result<()> {
        Ok(())
    }
}

impl Read for Pipe {
    fn read(&mut self, into: &mut [u8]) -> io::Result<usize> {
        let Some(tls) = &mut self.tls else { return self.socket.read(into) };
        loop {
            match tls.session.reader().read(into) {
                Err(error) if error.kind() == io::ErrorKind::WouldBlock => {
                    tls.take_in(&mut self.socket)?;
                    tls.judge_again()?;
                }
                read => return read,
            }
        }
    }
}

impl Read for Timed {
    fn read(&mut self, into: &mut [u8]) -> io::Result<usize> {
        (self.before_waiting)();
        if let Some(deadline) = self.deadline {
            let left = deadline.checked_duration_since(Instant::now()).filter(|left| !left.is_zero());
            self.socket.set_read_timeout(Some(left.ok_or(io::ErrorKind::TimedOut)?))?;
        }
        self.socket.read(into)
    }
}

impl Tls {
    fn certificate(&self) -> Option<&CertificateDer<'static>> {
        self.session.peer_certificates()?.first()
    }

    fn encrypt(&mut self, bytes: &[u8], socket: &TcpStream) -> io::Result<()> {
        if matches!(self.session, Connection::Client(_)) && !Arc::ptr_eq(&self.identity, &self.trust.current()) {
            // Were it closed before the next one is up, the peer would take this replica for dead.
            let old = socket.try_clone()?;
            spawn("peer-linger", move || {
                thread::sleep(GREET_WITHIN);
                drop(old);
            });
            return Err(io::Error::other("the files in --certs have changed, so it is being made again"));
        }
        self.judge_again()?;
        self.session.writer().write_all(bytes)
    }

    /// Retiring a CA must also end the links that were made under it.
    fn judge_again(&mut self) -> io::Result<()> {
        let current = self.trust.current();
        if !Arc::ptr_eq(&self.identity, &current) && !self.certificate().is_some_and(|its| current.trusts(its)) {
            return Err(io::Error::other("its certificate is no longer trusted"));
        }
        self.identity = current;
        Ok(())
    }

    fn take_in(&mut self, socket: &mut BufReader<Timed>) -> io::Result<()> {
        match socket.fill_buf() {
            // As after a pause, since the socket has a timeout.
            Err(error) if error.kind() == io::ErrorKind::Interrupted => return Ok(()),
            Err(error) => return Err(error),
            Ok([]) => return Err(io::ErrorKind::UnexpectedEof.into()),
            Ok(_) => _ = self.session.read_tls(socket)?,
        }
        self.session.process_new_packets().map(drop).map_err(|error| {
            // The alert tells the other side why.
            let _ = self.flush(&socket.get_ref().socket);
            refusal(error)
        })
    }

    fn flush(&mut self, mut socket: impl Write) -> io::Result<()> {
        while self.session.wants_write() {
            match self.session.write_tls(&mut socket) {
                Err(error) if error.kind() != io::ErrorKind::Interrupted => return Err(error),
                _ => {}
            }
        }
        Ok(())
    }
}

fn refusal(error: rustls::Error) -> io::Error {
    let advice = "check --peers, and that each replica has its own folder from one authority as --certs";
    io::Error::new(io::ErrorKind::InvalidInput, format!("TLS failed: {error}; {advice}"))
}
