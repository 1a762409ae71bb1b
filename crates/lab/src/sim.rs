//! `gavel-lab sim`: the command line of the simulator.

use gavel_sim::{Failure, Tally};
use indicatif::ProgressBar;

#[derive(clap::Args)]
pub struct Args {
    /// How many seeds to run
    #[arg(long, default_value_t = 2000)]
    seeds: u64,
    /// The first of them
    #[arg(long, default_value_t = 0)]
    from: u64,
    /// Carry on past a seed that fails, and name them all
    // For a long campaign, such as that of journal/runs/merging-the-fixes.md. It is off so that a failure is told at once.
    #[arg(long)]
    keep_going: bool,
    /// Run only this seed, and print its story
    #[arg(long, conflicts_with_all = ["seeds", "from", "keep_going"])]
    seed: Option<u64>,
}

/// Returns whether every promise was kept.
pub fn run(args: &Args) -> bool {
    if let Some(seed) = args.seed {
        tracing_subscriber::fmt().without_time().with_target(false).init();
        return gavel_sim::run_seed(seed).inspect(print_tally).inspect_err(print_failure).is_ok();
    }
    let seeds = args.from..args.from.saturating_add(args.seeds);
    let progress = ProgressBar::new(args.seeds);
    let (tally, failures) = gavel_sim::run_seeds_while(seeds, |failure| {
        progress.inc(1);
        failure.inspect(|failure| progress.suspend(|| print_failure(failure))).is_none() || args.keep_going
    });
    progress.finish_and_clear();
    if failures.is_empty() {
        print_tally(&tally);
    } else {
        let failed = Vec::from_iter(failures.iter().map(|failure| failure.seed));
        println!("{} seeds passed, and these failed: {failed:?}", tally.seeds);
    }
    failures.is_empty()
}

fn print_tally(tally: &Tally) {
    tally.counts.iter().for_each(|(what, count)| println!("{count:>12} {what}"));
    println!("slowest return to service: {:.2?}", tally.slowest_resumption);
    println!("{} seeds kept every promise (trace {:016x})", tally.seeds, tally.trace);
}

fn print_failure(Failure { seed, message }: &Failure) {
    println!("seed {seed} failed: {message}\nsee it again with: gavel-lab sim --seed {seed}");
}
