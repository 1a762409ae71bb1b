//! `gavel server`: one replica.

use crate::process::StopSignals;

pub async fn run(config: gavel_server::Config) -> anyhow::Result<()> {
    keep_freed_memory();
    let mut signals = StopSignals::catch()?;
    gavel_server::run(config, async move { signals.next().await }).await
}

/// By default the allocator returns memory to the kernel after a second. A busy replica then takes it back, a page
/// fault at a time, and in a virtual machine that costs it a fifth of its speed.
#[allow(unsafe_code)]
fn keep_freed_memory() {
    /// The bindings have no name for it.
    const PURGE_DELAY_MS: libmimalloc_sys::mi_option_t = 15;
    // SAFETY: it stores one integer, which the allocator reads as advice.
    unsafe { libmimalloc_sys::mi_option_set_default(PURGE_DELAY_MS, 300_000) };
}
