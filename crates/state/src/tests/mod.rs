//! Stories told to the state machine through one [`Log`], and properties of arbitrary logs.

mod admission;
mod blame;
mod bounds;
mod branches;
mod clocks;
mod controls;
mod crowds;
mod deadlines;
mod divergence;
mod due_order;
mod entries;
mod harness;
mod histories;
mod holds;
mod imported_jobs;
mod interventions;
mod jobs;
mod keys;
mod lapses;
mod late_commands;
mod leases;
mod limited_queues;
mod lists;
mod long_jobs;
mod losses;
mod measures;
mod memory;
mod model;
mod names;
mod orders;
mod origins;
mod pins;
mod properties;
mod recoveries;
mod reopening;
mod resolutions;
mod restored_order;
mod restored_shelf;
mod restores;
mod seniority;
mod sessions;
mod shelf;
mod stops;
mod survey;
mod takes;
mod traces;
mod transactions;
mod worst_entries;

use std::collections::BTreeMap;

use std::time::Duration;

use gavel_types::*;
use harness::*;
use smallvec::smallvec;

use super::*;
