//! A short run of random faults, for `scripts/mutants`.
//!
//! It is in this program so that one build of each mutant serves for the scenarios and the seeds. Tests run in the
//! order of their names, and this one is the slowest, so its name sorts last.

use gavel_sim::{REGROUPING_SEEDS, run_seed};

#[test]
#[ignore = "the tests in seeds.rs cover these seeds and more"]
fn three_hundred_seeds_break_no_promise() {
    for seed in (0..150).flat_map(|nth| [nth, REGROUPING_SEEDS + nth]) {
        run_seed(seed).unwrap();
    }
}
