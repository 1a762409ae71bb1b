//! `gavel server`: one replica.

use crate::process::StopSignals;

pub async fn run(config: gavel_server::Config) -> anyhow::Result<()> {
    let mut signals = StopSignals::catch()?;
    gavel_server::run(config, async move { signals.next().await }).await
}
