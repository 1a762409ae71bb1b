//! A socket that moves with its connection. Otherwise each packet would wake the loop that it had left, as well.

use std::io;

use tokio::net::TcpStream;

pub(crate) struct Socket {
    /// Absent once a move has failed.
    stream: Option<TcpStream>,
    watched_by: Option<usize>,
}

impl Socket {
    pub(crate) fn new(stream: TcpStream) -> Self {
        Self { stream: Some(stream), watched_by: None }
    }

    pub(crate) fn get(&mut self) -> io::Result<&mut TcpStream> {
        let here = super::current();
        if let Some(stream) = self.stream.take_if(|_| here.is_some() && here != self.watched_by) {
            self.stream = Some(TcpStream::from_std(stream.into_std()?)?);
            self.watched_by = here;
        }
        self.stream.as_mut().ok_or_else(|| io::ErrorKind::NotConnected.into())
    }
}
