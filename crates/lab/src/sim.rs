//! `gavel-lab sim`: the command line of the simulator.

use indicatif::ProgressBar;

#[derive(clap::Args)]
pub struct Args {
    /// How many seeds to run
    #[arg(long, default_value_t = 2000)]
    seeds: u64,
    /// The first of them
    #[arg(long, default_value_t = 0)]
    from: u64,
    /// Run only this seed, and print its story
    #[arg(long, conflicts_with_all = ["seeds", "from"])]
    seed: Option<u64>,
}

/// Returns whether every promise was kept.
pub fn run(args: &Args) -> bool {
    let outcome = match args.seed {
        Some(seed) => {
            tracing_subscriber::fmt().without_time().with_target(false).init();
            gavel_sim::run_seed(seed)
        }
        None => {
            let progress = ProgressBar::new(args.seeds);
            gavel_sim::run_seeds(args.from..args.from.saturating_add(args.seeds), || progress.inc(1))
        }
    };
    match &outcome {
        Ok(tally) => {
            tally.counts.iter().for_each(|(what, count)| println!("{count:>12} {what}"));
            println!("slowest return to service: {:.2?}", tally.slowest_resumption);
            println!("{} seeds kept every promise (trace {:016x})", tally.seeds, tally.trace);
        }
        Err(failure) => {
            println!("seed {0} failed: {1}\nsee it again with: gavel-lab sim --seed {0}", failure.seed, failure.message)
        }
    }
    outcome.is_ok()
}
