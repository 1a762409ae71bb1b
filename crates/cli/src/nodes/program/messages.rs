//! What a worker and a supervisor say to each other, over the supervisor's standard input and output.
//!
//! The supervisor sends `READY` once. Then, for each attempt, it is sent an `Order`, and sends `TAKEN` and `Report`s.
//! If its input closes, the attempt has been taken away, or the worker is stopping, has died or no longer needs it.

use std::{io, time::Duration};

use gavel_sdk::Bytes;
use serde::{Deserialize, Serialize, de::DeserializeOwned};
use tokio::io::{AsyncRead, AsyncReadExt};

/// It begins no text, which is what a supervisor prints if it cannot get ready.
pub const READY: u8 = 0;
/// Comes before the program is started. So a supervisor that ends without sending it has run nothing of that attempt.
pub const TAKEN: u8 = 1;

#[derive(Serialize, Deserialize)]
pub struct Order {
    /// What the program's environment has, besides the supervisor's.
    pub variables: Vec<(String, String)>,
    pub payload: Bytes,
}

#[derive(Serialize, Deserialize)]
pub enum Report {
    /// The program has exited, and a process that it started keeps its output open.
    OutputHeld,
    /// Sent last, once the program, and all that it started, is gone.
    Ended { ending: Ending, takes_another: bool },
}

#[derive(Serialize, Deserialize)]
pub enum Ending {
    Succeeded(Bytes),
    Failed(String),
    FailedForGood(String),
    NotStarted(String),
    /// Somebody ended the program or its supervisor, so nobody knows what it has done.
    Killed(String),
    /// Likewise, but nobody asked for it, as with SIGSEGV.
    Crashed(String),
    Snoozed(Duration),
    /// It has exited with 0, after beginning a completion that is not known to have committed.
    Uncompleted,
}

pub fn encode(message: &impl Serialize) -> Vec<u8> {
    let body = postcard::to_stdvec(message).expect("messages always encode");
    [&(body.len() as u32).to_be_bytes(), &body[..]].concat()
}

pub async fn receive<T: DeserializeOwned>(pipe: &mut (impl AsyncRead + Unpin)) -> io::Result<T> {
    let mut body = vec![0; pipe.read_u32().await? as usize];
    pipe.read_exact(&mut body).await?;
    postcard::from_bytes(&body).map_err(io::Error::other)
}
