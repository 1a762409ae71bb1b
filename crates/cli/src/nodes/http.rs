//! The `--http` port of a shard, a relay or a standby. It takes no token, so strangers must not use up the process's files.

use std::{collections::VecDeque, future, net::SocketAddr, time::Duration};

use anyhow::Context;
use axum::serve::Listener;
use hyper::server::conn::http1;
use hyper_util::{
    rt::{TokioIo, TokioTimer},
    service::TowerToHyperService,
};
use tokio::{net::TcpListener, task::JoinSet};

/// One more ends the oldest, so that a probe gets in however many others stay.
const MOST_CONNECTIONS: usize = 128;
/// How long a connection may take to send a request's head, or be idle.
const REQUEST_WITHIN: Duration = Duration::from_secs(10);

/// Binds the address, if there is one. The result serves it, and never ends.
pub(super) async fn listen(
    address: Option<SocketAddr>,
    router: axum::Router,
) -> anyhow::Result<impl Future<Output = anyhow::Result<()>>> {
    let listener = match address {
        Some(address) => Some(
            TcpListener::bind(address)
                .await
                .with_context(|| format!("cannot listen on {address}; choose another address with --http"))?,
        ),
        None => None,
    };
    Ok(async {
        match listener {
            Some(listener) => serve(listener, router).await,
            None => future::pending().await,
        }
    })
}

async fn serve(mut listener: TcpListener, router: axum::Router) -> anyhow::Result<()> {
    let (mut connections, mut by_age) = (JoinSet::new(), VecDeque::new());
    loop {
        // This one waits and tries again after an error.
        let (socket, _) = Listener::accept(&mut listener).await;
        let connection = http1::Builder::new()
            .timer(TokioTimer::new())
            .header_read_timeout(REQUEST_WITHIN)
            .serve_connection(TokioIo::new(socket), TowerToHyperService::new(router.clone()));
        by_age.push_back(connections.spawn(connection));

        while connections.try_join_next().is_some() {}
        by_age.retain(|connection| !connection.is_finished());
        if by_age.len() > MOST_CONNECTIONS {
            by_age.pop_front().expect("there are some").abort();
            connections.join_next().await;
        }
    }
}

#[cfg(test)]
mod tests {
    use tokio::{
        io::{AsyncReadExt, AsyncWriteExt},
        net::TcpStream,
    };

    use super::*;

    #[tokio::test]
    async fn silent_connections_make_way_for_a_probe() {
        let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
        let address = listener.local_addr().unwrap();
        tokio::spawn(serve(listener, axum::Router::new().route("/", axum::routing::get(async || "well"))));
        let mut silent = Vec::new();
        for _ in 0..MOST_CONNECTIONS {
            silent.push(TcpStream::connect(address).await.unwrap());
        }

        let (mut probe, mut answer) = (TcpStream::connect(address).await.unwrap(), String::new());
        probe.write_all(b"GET / HTTP/1.0\r\n\r\n").await.unwrap();
        probe.read_to_string(&mut answer).await.unwrap();
        assert!(answer.ends_with("well"), "{answer}");
        assert_eq!(silent[0].read(&mut [0]).await.unwrap(), 0);
        let is_open = silent[1].try_read(&mut [0]).is_err_and(|error| error.kind() == std::io::ErrorKind::WouldBlock);
        assert!(is_open, "the oldest was closed for its place, and not for its silence");
    }
}
