//! Sends a burst as it is made.
//!
//! The process has one thread, whose tasks run in order. If every call were launched at once, the connections' tasks
//! would wait behind them all, and nothing would leave until the last was made. On a busy machine that outlasts the
//! fault at which the burst is aimed. See `journal/bugs/a-burst-left-only-when-it-was-whole.md`.

/// How many calls each client gets before its connection has a turn. Fewer would make more, smaller frames.
const CALLS_PER_TURN: usize = 16;

/// Launches that many operations, for each client in turn. Returns once all have started.
pub(super) async fn send(operations: usize, clients: usize, mut launch: impl FnMut(usize)) {
    let piece = clients * CALLS_PER_TURN;
    for first in (0..operations).step_by(piece) {
        for operation in first..operations.min(first + piece) {
            launch(operation % clients);
        }
        // Tasks start in order, so after this one has run, so has the whole piece.
        tokio::spawn(async {}).await.expect("it does nothing");
    }
}

#[cfg(test)]
mod tests {
    use std::sync::{
        Arc,
        atomic::{AtomicUsize, Ordering::Relaxed},
    };

    use tokio::sync::mpsc;

    use super::*;

    #[tokio::test]
    async fn a_connection_sends_the_first_calls_before_the_rest_are_made() {
        let made = Arc::new(AtomicUsize::new(0));
        let (calls, mut queue) = mpsc::unbounded_channel();
        let seen = made.clone();
        let connection = tokio::spawn(async move {
            queue.recv().await;
            (seen.load(Relaxed), queue)
        });

        let mut per_client = [0; 64];
        send(20_000, 64, |client| {
            per_client[client] += 1;
            let (made, calls) = (made.clone(), calls.clone());
            tokio::spawn(async move {
                made.fetch_add(1, Relaxed);
                calls.send(()).unwrap();
            });
        })
        .await;

        assert_eq!(made.load(Relaxed), 20_000);
        assert!(per_client.iter().all(|calls| matches!(calls, 312 | 313)));
        let (made_before_the_first_left, _queue) = connection.await.unwrap();
        assert!(made_before_the_first_left <= 2_500, "{made_before_the_first_left} calls were made first");
    }
}
