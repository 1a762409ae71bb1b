//! `gavel gateway`: one gateway.

use gavel_server::GatewayConfig;

use crate::process::StopSignals;

pub async fn run(config: GatewayConfig) -> anyhow::Result<()> {
    let mut signals = StopSignals::catch()?;
    gavel_server::run_gateway(config, async move { signals.next().await }).await
}
