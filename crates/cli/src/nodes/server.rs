//! `gavel server`: one replica.

use crate::{process::StopSignals, settings::FileArgs};

#[derive(clap::Args)]
#[group(skip)]
pub struct Args {
    #[command(flatten)]
    pub file: FileArgs,

    #[command(flatten)]
    config: gavel_server::Config,
}

pub async fn run(Args { file, config }: Args) -> anyhow::Result<()> {
    if file.check {
        return gavel_server::check(&config).map(|()| file.print_sources());
    }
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
