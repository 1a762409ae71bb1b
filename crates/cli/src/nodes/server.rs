//! `gavel server`: one replica.

use std::path::PathBuf;

use crate::{output, process::StopSignals};

#[derive(clap::Args)]
#[group(skip)]
pub struct Args {
    /// A TOML file, whose keys are the flags below. A flag overrules the environment, and that overrules the file
    #[arg(long = "config", env = "GAVEL_CONFIG", value_name = "FILE")]
    file: Option<PathBuf>,

    /// Check the settings, print each with where it came from, and exit. It touches no port and no data
    #[arg(long)]
    check: bool,

    #[command(flatten)]
    config: gavel_server::Config,

    /// The rows that `--check` prints.
    #[arg(skip)]
    pub sources: Vec<String>,
}

pub async fn run(Args { check, config, sources, .. }: Args) -> anyhow::Result<()> {
    if check {
        gavel_server::check(&config)?;
        output::say(output::table(std::iter::once("SETTING\tFROM\tVALUE".into()).chain(sources)));
        return Ok(());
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
