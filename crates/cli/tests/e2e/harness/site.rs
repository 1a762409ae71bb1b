//! A directory and a block of ports that belong to one test.

use std::{
    net::{Ipv4Addr, TcpListener, TcpStream},
    path::PathBuf,
    thread,
};

use tempfile::TempDir;

const BLOCK: u16 = 100;
/// Below the ports that the kernel gives to outgoing connections.
const BLOCKS: std::ops::Range<u16> = 110..190;

pub struct Site {
    pub first_port: u16,
    directory: TempDir,
    /// Holding a block's last port claims the block, against other test processes too.
    _claim: TcpListener,
}

impl Site {
    pub fn claim() -> Self {
        let directory = TempDir::with_prefix("gavel-test-").unwrap();
        loop {
            let first_port = fastrand::u16(BLOCKS) * BLOCK;
            let last_port = first_port + BLOCK - 1;
            if let Ok(claim) = TcpListener::bind((Ipv4Addr::LOCALHOST, last_port))
                && (first_port..last_port).all(|port| TcpStream::connect((Ipv4Addr::LOCALHOST, port)).is_err())
            {
                return Self { first_port, directory, _claim: claim };
            }
        }
    }

    pub fn path(&self, name: &str) -> PathBuf {
        self.directory.path().join(name)
    }

    /// The same, for a command line.
    pub fn arg(&self, name: &str) -> String {
        self.path(name).to_str().unwrap().into()
    }

    /// The address of the block's nth port.
    pub fn address(&self, nth: u16) -> String {
        format!("127.0.0.1:{}", self.first_port + nth)
    }
}

impl Drop for Site {
    fn drop(&mut self) {
        if thread::panicking() {
            self.directory.disable_cleanup(true);
            eprintln!("this test's data and logs are in {}", self.directory.path().display());
        }
    }
}
