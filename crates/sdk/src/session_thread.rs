//! The thread on which workers' sessions and their connections run, where no handler can hold them up.
//!
//! A process has one for all its workers, from when the first one starts. A program with no worker has none.

use std::sync::LazyLock;

use tokio::runtime::{Builder, Handle, Runtime};

pub(crate) fn handle() -> &'static Handle {
    static RUNTIME: LazyLock<Runtime> = LazyLock::new(|| {
        let runtime = Builder::new_multi_thread().worker_threads(1).thread_name("gavel-session").enable_all().build();
        runtime.expect("cannot start the thread for workers' sessions")
    });
    RUNTIME.handle()
}
