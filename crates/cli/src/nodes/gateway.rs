//! `gavel gateway`: one gateway.

use crate::{process::StopSignals, settings::FileArgs};

#[derive(clap::Args)]
#[group(skip)]
pub struct Args {
    #[command(flatten)]
    pub file: FileArgs,

    #[command(flatten)]
    config: gavel_server::GatewayConfig,
}

pub async fn run(Args { file, config }: Args) -> anyhow::Result<()> {
    if file.check {
        return gavel_server::check_gateway(&config).map(|()| file.print_sources());
    }
    let mut signals = StopSignals::catch()?;
    gavel_server::run_gateway(config, async move { signals.next().await }).await
}
