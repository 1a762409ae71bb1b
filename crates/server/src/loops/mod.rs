//! The event loops that serve connections and links: as few as keep up.
//!
//! Waking a thread costs more than relaying a call does, and a pool that steals work wakes one at nearly every step.
//! So each loop is a thread with a runtime of its own. The first does everything until it falls behind. It then keeps
//! the gateway's timers and links, and connections are shared among further loops, with their sockets and tasks.
//! `journal/decisions/event-loops.md` has the measurements.

mod pace;
mod scaling;
mod socket;
#[cfg(test)]
mod tests;

use std::{
    cell::Cell,
    future::{pending, poll_fn},
    pin::Pin,
    sync::{
        Arc,
        atomic::{AtomicUsize, Ordering::Relaxed},
    },
    task::Poll,
};

use tokio::{runtime, task::JoinHandle};
use tokio_util::task::AbortOnDropHandle;

use pace::Pace;
pub(crate) use socket::Socket;

use crate::machine;

/// Besides the first. More would only wait for the gateway's lock.
const MOST_EXTRA_LOOPS: usize = 4;

thread_local! {
    static CURRENT: Cell<Option<usize>> = const { Cell::new(None) };
}

tokio::task_local! {
    static AFFINITY: Affinity;
}

/// The number of the loop that this thread runs, if any.
pub(crate) fn current() -> Option<usize> {
    CURRENT.get()
}

/// Like [`tokio::spawn`], but a connection's task starts one that moves with it.
pub(crate) fn spawn<F: Future<Output: Send> + Send + 'static>(future: F) -> JoinHandle<F::Output> {
    Spawner::current().spawn(future)
}

/// Their threads last as long as the process.
pub(crate) struct Loops {
    runtimes: Vec<runtime::Handle>,
    /// How many of those after the first are in use.
    extra: AtomicUsize,
    pace: Arc<Pace>,
}

impl Loops {
    pub(crate) fn start() -> Arc<Self> {
        let cores = std::thread::available_parallelism().map_or(1, usize::from);
        let loops = Self::start_unscaled(if cores > 1 { cores.min(MOST_EXTRA_LOOPS) } else { 0 });
        loops.first().spawn(loops.clone().keep_scaling());
        loops
    }

    fn start_unscaled(most_extra: usize) -> Arc<Self> {
        let pace = Arc::<Pace>::default();
        let start = |number| {
            let (mut builder, pace) = (runtime::Builder::new_current_thread(), pace.clone());
            let runtime = builder.on_thread_park(move || pace.wait()).enable_all().build().expect("it can be made");
            let handle = runtime.handle().clone();
            machine::spawn(&format!("loop-{number}"), move || {
                CURRENT.set(Some(number));
                runtime.block_on(pending())
            });
            handle
        };
        Arc::new(Self { runtimes: (0..=most_extra).map(start).collect(), extra: AtomicUsize::new(0), pace })
    }

    /// What is spawned here stays here.
    pub(crate) fn first(&self) -> &runtime::Handle {
        &self.runtimes[0]
    }

    /// For the connection that arrived with this number.
    pub(crate) fn spawner(self: &Arc<Self>, connection: u64) -> Spawner {
        Spawner::Moving(Affinity { loops: self.clone(), connection })
    }
}

/// Keeps a connection's tasks on one loop.
#[derive(Clone)]
pub(crate) struct Affinity {
    loops: Arc<Loops>,
    connection: u64,
}

impl Affinity {
    fn wanted_loop(&self) -> usize {
        self.connection.checked_rem(self.loops.extra.load(Relaxed) as u64).map_or(0, |place| 1 + place as usize)
    }

    /// A task cannot change runtimes. So on other loops the future is lent to a second task, which this one waits for.
    async fn follow<F: Future<Output: Send> + Send + 'static>(self, mut future: Pin<Box<F>>) -> F::Output {
        loop {
            let wanted = self.wanted_loop();
            let stay = self.clone().run_here(future);
            let outcome = if current() == Some(wanted) {
                stay.await
            } else {
                AbortOnDropHandle::new(self.loops.runtimes[wanted].spawn(stay)).await.expect("a panic ends the process")
            };
            match outcome {
                Ok(output) => return output,
                Err(unfinished) => future = unfinished,
            }
        }
    }

    /// Gives the future back if it wakes to find that it belongs elsewhere.
    async fn run_here<F: Future>(self, mut future: Pin<Box<F>>) -> Result<F::Output, Pin<Box<F>>> {
        let output = poll_fn(|cx| match current() == Some(self.wanted_loop()) {
            true => future.as_mut().poll(cx).map(Some),
            false => Poll::Ready(None),
        });
        output.await.ok_or(future)
    }
}

/// Starts tasks, from any thread, beside the one that made it.
#[derive(Clone)]
pub(crate) enum Spawner {
    Moving(Affinity),
    Fixed(runtime::Handle),
}

impl Spawner {
    pub(crate) fn current() -> Self {
        AFFINITY.try_get().map_or_else(|_| Self::Fixed(runtime::Handle::current()), Self::Moving)
    }

    /// Its tasks get another loop than this one's, while several are in use. One link can need more than a core.
    pub(crate) fn neighbour(self) -> Self {
        match self {
            Self::Moving(Affinity { loops, connection }) => loops.spawner(connection + 1),
            fixed @ Self::Fixed(_) => fixed,
        }
    }

    pub(crate) fn spawn<F: Future<Output: Send> + Send + 'static>(&self, future: F) -> JoinHandle<F::Output> {
        match self {
            Self::Fixed(runtime) => runtime.spawn(future),
            Self::Moving(affinity) => {
                let future = Box::pin(AFFINITY.scope(affinity.clone(), future));
                affinity.loops.runtimes[affinity.wanted_loop()].spawn(affinity.clone().follow(future))
            }
        }
    }
}
