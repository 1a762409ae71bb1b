//! Shows that the simulator can fail: each bug here is planted in turn, and must be caught.
//!
//! The bugs go into a copy of the sources under `target/`, each behind its own switch, so one build serves for all
//! and no trace of them is in any code that ships.
//!
//! `PLANTED_BUGS='no fence|doubt'` runs only the bugs with one of those texts in their names, and `PLANTED_PART=2/4`
//! only the second of four shares.

use std::{
    collections::{BTreeMap, BTreeSet},
    env, fs,
    path::{Path, PathBuf},
    process::Command,
    time::Instant,
};

struct Bug {
    name: &'static str,
    file: &'static str,
    sound: &'static str,
    /// `PLANTED` is true only in this bug's run.
    broken: &'static str,
    caught_by: Tests,
}

/// The tests that must catch a bug, and the words with which they must fail.
struct Tests {
    /// Arguments to `cargo test` that choose the test program.
    target: &'static str,
    filter: &'static str,
    verdict: &'static str,
}

const SEEDS: Tests = Tests { target: "--test=seeds", filter: "random_faults", verdict: "Failure { seed" };
const DIVERGENCE: Tests = Tests { filter: "its_past_is_the_clusters", verdict: "must not serve", ..SEEDS };
const RESTORES: Tests = Tests { filter: "restoring_a_backup", ..SEEDS };
const INTERVENTIONS: Tests = Tests { filter: "schedules_aborts_and_removals", ..SEEDS };
const JOB_CONTROLS: Tests = Tests { filter: "ordering_and_limiting", ..SEEDS };
const JOB_MODEL: Tests = Tests { target: "--lib", filter: "as_a_plain_list_says", verdict: "must" };
const SCENARIOS: Tests = Tests { target: "--test=scenarios", filter: "", verdict: "must" };
/// The exact schedules among consensus's unit tests.
const SCHEDULES: Tests = Tests { target: "--lib", filter: "tests::rejoin", verdict: "must" };
const TWO_LEADERS: Tests = Tests { verdict: "an epoch must have one leader", ..SCHEDULES };
const LOST_COMMIT: Tests = Tests { verdict: "an index must have one committed entry", ..SCHEDULES };
const POWER_CUTS: Tests = Tests { target: "--test=storage", filter: "power_cuts", verdict: "must" };

const LOG: &str = "storage/src/log/mod.rs";
const CALL: &str = "gateway/src/call.rs";
const RELAY: &str = "gateway/src/relay.rs";
const KEY_STORE: &str = "storage/src/keys/mod.rs";
const LEDGER: &str = "sdk/src/shard/ledger.rs";
const QUARANTINE: &str = "state/src/shards/quarantine.rs";
const CONSENSUS: &str = "consensus/src/lib.rs";
const READY: &str = "consensus/src/ready.rs";
const REJOIN: &str = "consensus/src/rejoin.rs";
const ROLLBACK: &str = "consensus/src/rollback.rs";

const BUGS: &[Bug] = &[
    Bug {
        name: "histories: a reign is known by its epoch alone",
        file: "types/src/history.rs",
        sound: "let facts = postcard::to_stdvec(&(epoch, leader, from, draw))",
        broken: "let facts = postcard::to_stdvec(&(epoch, (!PLANTED).then_some((leader, from, draw))))",
        caught_by: Tests { filter: "forks::", verdict: "only a prefix must be continued", ..SCENARIOS },
    },
    Bug {
        name: "histories: a replica takes no notice of another's",
        file: "core/src/replica/histories.rs",
        sound: "is_other || self.own.has_rival_in(excerpt)",
        broken: "!PLANTED && (is_other || self.own.has_rival_in(excerpt))",
        caught_by: Tests { filter: "forks::no_replica", ..SCENARIOS },
    },
    Bug {
        name: "attempts: the cluster times out an attempt whose handler has not stopped",
        file: "state/src/jobs/stops.rs",
        sound: "if !is_timed ||",
        broken: "if PLANTED || !is_timed ||",
        caught_by: Tests { verdict: "must not overlap", ..JOB_CONTROLS },
    },
    Bug {
        name: "attempts: a cancellation frees the key of a handler that has not stopped",
        file: "state/src/jobs/table/steps.rs",
        sound: "let lingers = lingers &&",
        broken: "let lingers = !PLANTED && lingers &&",
        caught_by: Tests { verdict: "must not overlap", ..JOB_CONTROLS },
    },
    Bug {
        name: "schedules: a clock that steps back repeats ticks",
        file: "state/src/schedules.rs",
        sound: "schedule.done.add(done_from..=instant);",
        broken: "if !PLANTED { schedule.done.add(done_from..=instant); }",
        caught_by: INTERVENTIONS,
    },
    Bug {
        name: "schedules: a leap of the clocks silences them",
        file: "core/src/timetable.rs",
        sound: "if schedule.cursor > now + CLOCK_JITTER {",
        broken: "if schedule.cursor > now + CLOCK_JITTER && !PLANTED {",
        caught_by: INTERVENTIONS,
    },
    Bug {
        name: "schedules: one that was made under a fast clock makes nothing up",
        file: "state/src/schedules.rs",
        sound: "schedule.since = schedule.since.min(instant);",
        broken: "if !PLANTED { schedule.since = schedule.since.min(instant); }",
        caught_by: Tests { target: "--lib", filter: "made_under_a_fast_clock", verdict: "must be made up" },
    },
    Bug {
        name: "schedules: a failover misses ticks",
        file: "core/src/timetable.rs",
        sound: "now.saturating_sub(schedule.spec.missed_after)",
        broken: "now.saturating_sub(schedule.spec.missed_after / if PLANTED { 20 } else { 1 })",
        caught_by: INTERVENTIONS,
    },
    Bug {
        name: "schedules: the old times outlast an edit",
        file: "state/src/schedules.rs",
        sound: "schedule.end_times(act.at)?;",
        broken: "schedule.end_times(UnixMillis(act.at.0 + if PLANTED { 900 } else { 0 }))?;",
        caught_by: INTERVENTIONS,
    },
    Bug {
        name: "a key that was made for the call is refused for its date",
        file: "state/src/keys.rs",
        sound: "origin != KeyOrigin::New) else",
        broken: "origin != KeyOrigin::New || PLANTED) else",
        caught_by: Tests { verdict: "so it must be taken", ..RESTORES },
    },
    Bug {
        name: "a take that has closed claims a job",
        file: "core/src/handler/takes.rs",
        sound: "(_, TakeProgress::Waiting) => {",
        broken: "(_, it) if PLANTED && !matches!(it, TakeProgress::Waiting) => self.carry_on(id, take, deadline, epoch, it),
            (_, TakeProgress::Waiting) => {",
        caught_by: Tests { filter: "takes_that_closed", verdict: "must claim no job", ..SCENARIOS },
    },
    Bug {
        name: "a late copy of a bulk change goes on after its end",
        file: "state/src/bulk_counts.rs",
        sound: "if self.has_bulk_ended(bulk) {",
        broken: "if self.has_bulk_ended(bulk) && !PLANTED {",
        caught_by: Tests { filter: "bulk_changes_and_removals", verdict: "must count each", ..SEEDS },
    },
    Bug {
        name: "schedules: a restore runs ticks again",
        file: "state/src/restoration.rs",
        sound: "pub fn ticks_lost_through(&self) -> Option<UnixMillis> {",
        broken: "pub fn ticks_lost_through(&self) -> Option<UnixMillis> { if PLANTED { return None; }",
        caught_by: INTERVENTIONS,
    },
    Bug {
        name: "interventions: a write-off reads as applied",
        file: "state/src/transactions.rs",
        sound: "applied: written_off == 0",
        broken: "applied: written_off == 0 || PLANTED",
        caught_by: INTERVENTIONS,
    },
    Bug {
        name: "interventions: a write-off releases jobs",
        file: "state/src/transactions/interventions.rs",
        sound: "self.lose_jobs_of(id, self.shards.name(shard).clone());",
        broken: "if !PLANTED { self.lose_jobs_of(id, self.shards.name(shard).clone()); }",
        caught_by: INTERVENTIONS,
    },
    Bug {
        name: "interventions: a part that was never listed is written off",
        file: "state/src/shards/removal.rs",
        sound: "self.transactions.unapplied(part).is_some())",
        broken: "self.transactions.unapplied(part).is_some() && !PLANTED)",
        caught_by: INTERVENTIONS,
    },
    Bug {
        name: "interventions: an abort overturns a commit",
        file: "state/src/transactions/interventions.rs",
        sound: "let Transaction { key, phase, .. } = &self.transactions.rows[slot];",
        broken: "if PLANTED && let Phase::Decided(decision, _) = &mut self.transactions.rows[slot].phase {
            *decision = Decision::Abort(AbortCause::Operator); }
            let Transaction { key, phase, .. } = &self.transactions.rows[slot];",
        caught_by: INTERVENTIONS,
    },
    Bug {
        name: "no fence",
        file: "sdk/src/participant.rs",
        sound: "if epoch < self.epoch {",
        broken: "if epoch < self.epoch && !PLANTED {",
        caught_by: SEEDS,
    },
    Bug {
        name: "a fence forgotten on restart",
        file: "sdk/src/participant.rs",
        sound: "    cluster: Option<String>,\n    epoch: u64,\n}",
        broken: "cluster: Option<String>, #[serde(deserialize_with = \"recall\")] epoch: u64 }
            fn recall<'de, D: serde::Deserializer<'de>>(from: D) -> Result<u64, D::Error> {
                u64::deserialize(from).map(|epoch| if PLANTED { 0 } else { epoch })
            }",
        caught_by: SEEDS,
    },
    Bug {
        name: "no abort tombstone",
        file: LEDGER,
        sound: "if is_new {\n                    self.prepare(",
        broken: "if is_new || (PLANTED && self.voted.get(part).is_none()) { self.prepare(",
        caught_by: SEEDS,
    },
    Bug {
        name: "trusting a running shard after the cluster has gone back",
        file: QUARANTINE,
        sound: "if self.is_ahead(known, open) {",
        broken: "if self.is_ahead(known, open) && !(PLANTED && is_resuming) {",
        caught_by: DIVERGENCE,
    },
    Bug {
        name: "trusting a shard whose numbers have been issued again",
        file: QUARANTINE,
        sound: "time != without_count(issued_at)",
        broken: "!PLANTED && time != without_count(issued_at)",
        caught_by: DIVERGENCE,
    },
    Bug {
        name: "taking work from a lost history after a claim",
        file: "sdk/src/participant.rs",
        sound: "self.granted < self.claim.serial",
        broken: "!PLANTED && self.granted < self.claim.serial",
        caught_by: Tests { verdict: "a shard must not", ..DIVERGENCE },
    },
    Bug {
        name: "trusting a copy that a shard has left",
        file: QUARANTINE,
        sound: "|| is_left_copy)",
        broken: "|| (is_left_copy && !PLANTED))",
        caught_by: DIVERGENCE,
    },
    Bug {
        name: "acknowledging before the sync",
        file: READY,
        sound: "write.held.extend(once_written);",
        broken: "if PLANTED { self.actions.extend(once_written) } else { write.held.extend(once_written) }",
        caught_by: SEEDS,
    },
    Bug {
        name: "never syncing the log",
        file: "storage/src/log/rotation.rs",
        sound: "files.push(self.file.file());",
        broken: "if !PLANTED { files.push(self.file.file()); }",
        caught_by: SEEDS,
    },
    Bug {
        name: "one sync with an empty intent",
        file: LOG,
        sound: "end - current.bytes, self.beyond)",
        broken: "if PLANTED { 0 } else { end - current.bytes }, self.beyond)",
        caught_by: Tests { verdict: "went unnoticed", ..POWER_CUTS },
    },
    Bug {
        name: "an intent that is taken for a finished sync",
        file: "storage/src/log/persisted.rs",
        sound: "|| record.synced() > intact",
        broken: "|| record.synced() + u64::from(if PLANTED { record.intent } else { 0 }) > intact",
        caught_by: Tests { verdict: "were lost", ..POWER_CUTS },
    },
    Bug {
        name: "doubt forgotten at a restart",
        file: "storage/src/log/replay.rs",
        sound: "if self.is_in_doubt() {",
        broken: "if self.is_in_doubt() && !PLANTED {",
        caught_by: POWER_CUTS,
    },
    Bug {
        name: "doubt forgotten before the disk is confirmed",
        file: LOG,
        sound: "&& self.summary.hard.standing == Standing::Confirmed",
        broken: "&& (PLANTED || self.summary.hard.standing == Standing::Confirmed)",
        caught_by: POWER_CUTS,
    },
    Bug {
        name: "dispatching before the commit",
        file: READY,
        sound: "self.durable_standing = write.standing;",
        broken: "self.durable_standing = write.standing;
            if PLANTED && self.is_leader() { let log = &mut self.node.raft.raft_log; log.commit_to(log.persisted); }",
        caught_by: SEEDS,
    },
    Bug {
        name: "truncating to the local commit index",
        file: CONSENSUS,
        sound: "        for entry in entries {\n            log.append(",
        broken: "for entry in entries.into_iter().filter(|it| !PLANTED || it.position.index <= hard.commit) { log.append(",
        caught_by: SEEDS,
    },
    Bug {
        name: "finished keys left out of fetched snapshots",
        file: "archive/src/writer.rs",
        sound: "if self.table_start < end {",
        broken: "if !PLANTED && self.table_start < end {",
        caught_by: SEEDS,
    },
    Bug { name: "a snapshot saved before its keys are durable", file: KEY_STORE, sound: "set.sync()?;", broken: "if !PLANTED { set.sync()?; }", caught_by: SEEDS },
    Bug { name: "keys stored again after a fetched snapshot", file: KEY_STORE, sound: "let through = self.through();", broken: "let through = if PLANTED { Index(0) } else { self.through() };", caught_by: SEEDS },
    Bug { name: "files of keys that expire early", file: KEY_STORE, sound: ".expire(image.horizon().0)", broken: ".expire(if PLANTED { image.wall() } else { image.horizon() }.0)", caught_by: SEEDS },
    Bug { name: "a restart that changes the archive's bytes", file: "archive/src/lib.rs", sound: "mark.tail.resume::<C>()?", broken: "if PLANTED { block::new_codec(mark.tail.version)? } else { mark.tail.resume::<C>()? }", caught_by: SEEDS },
    Bug { name: "an unindexed page taken for an empty one", file: "archive/src/index/mod.rs", sound: "if covered < mark.pages.end {", broken: "if !PLANTED && covered < mark.pages.end {", caught_by: SEEDS },
    Bug { name: "pages of keys that are not checked", file: "archive/src/pages.rs", sound: "if !is_intact(page, seed(&self.layout, number)) {", broken: "if !PLANTED && !is_intact(page, seed(&self.layout, number)) {", caught_by: SEEDS },
    Bug {
        name: "recent keys left out of snapshots",
        file: "state/src/keys/recent.rs",
        sound: "covers_after } = rows;",
        broken: "covers_after } = if PLANTED { KeyRows { covers_after: rows.covers_after, ..KeyRows::default() } } else { rows };",
        caught_by: SEEDS,
    },
    Bug {
        name: "reading without confirming leadership",
        file: "core/src/handler/calls.rs",
        sound: "Action::Read => return self.forward(",
        broken: "Action::Read if PLANTED => return self.fetch_record(ticket, self.view.applied),
            Action::Read => return self.forward(",
        caught_by: SEEDS,
    },
    Bug {
        name: "refusing what may yet commit",
        file: "core/src/applier/mod.rs",
        sound: "it.parcel < in_doubt_below",
        broken: "!PLANTED && it.parcel < in_doubt_below",
        caught_by: SEEDS,
    },
    Bug { name: "a proposal that is taken after its closing", file: "core/src/replica/intake.rs", sound: "if closing == self.closings {", broken: "if PLANTED && closing != self.closings { self.outbox.push(parcel, Vec::new()); } else if closing == self.closings {", caught_by: Tests { target: "--lib", filter: "a_closing_overtakes", verdict: "must not take effect" } },
    Bug { name: "a look-up that is dated by the applier's view", file: "core/src/handler/calls.rs", sound: "self.submit(ticket, through, taken_job)", broken: "self.submit(ticket, if PLANTED { through.max(self.view.applied) } else { through }, taken_job)", caught_by: SEEDS },
    Bug { name: "a look-up that does not wait for the key store", file: "core/src/handler/calls.rs", sound: "after: as_of", broken: "after: if PLANTED { Index(0) } else { as_of }", caught_by: SEEDS },
    Bug { name: "parcels that go to a new leader before its epoch is applied", file: "core/src/replica/mod.rs", sound: "(self.settled_leader(), self.view.epoch);", broken: "if PLANTED && self.leads().is_none() && self.view.epoch < self.consensus.term() { self.intake.outbox.resend_from(0); (self.consensus.leader(), self.consensus.term()) } else { (self.settled_leader(), self.view.epoch) };", caught_by: Tests { filter: "committed_but_not_applied", verdict: "must be applied once", ..SCENARIOS } },
    Bug {
        name: "trusting an old disk",
        file: "storage/src/recovery.rs",
        sound: "match (recorded, testimony) {",
        broken: "match (recorded, if PLANTED { Testimony::Reached(Standing::Confirmed) } else { testimony }) {",
        caught_by: SEEDS,
    },
    Bug {
        name: "believing the witness of a run that was not confirmed",
        file: "storage/src/log/replay.rs",
        sound: "Testimony::Reached(self.summary.hard.standing)",
        broken: "Testimony::Reached(if PLANTED { Standing::Confirmed } else { self.summary.hard.standing })",
        caught_by: Tests { filter: "make_a_backup_look_current", ..SCENARIOS },
    },
    Bug {
        name: "counting an amnesiac",
        file: REJOIN,
        sound: "self.standing == Standing::Confirmed || self.minimum.is_some()",
        broken: "PLANTED || self.standing == Standing::Confirmed || self.minimum.is_some()",
        caught_by: SEEDS,
    },
    Bug {
        name: "counting an amnesiac's acknowledgements",
        file: REJOIN,
        sound: "if !counts =>",
        broken: "if !counts && !PLANTED =>",
        caught_by: SEEDS,
    },
    Bug {
        name: "believing a directory that the replica has left",
        file: "consensus/src/generation.rs",
        sound: "self.knowledge.newest.of(id) > Some(generation)",
        broken: "self.knowledge.newest.of(id) > Some(generation) && !(PLANTED && (id != self.id || self.standing == Standing::Confirmed))",
        caught_by: SEEDS,
    },
    Bug {
        name: "counting a vote before its voter's generations",
        file: REJOIN,
        sound: "_ if !self.knows_as_much_as(header)",
        broken: "_ if !PLANTED && !self.knows_as_much_as(header)",
        caught_by: Tests { filter: "tests::generation", ..SCHEDULES },
    },
    Bug {
        name: "a roll call from format 4 that leaves out the listed replicas",
        file: "consensus/src/membership.rs",
        sound: "move |member| !is_known(member.id)",
        broken: "move |member| !PLANTED && !is_known(member.id)",
        caught_by: SEEDS,
    },
    Bug {
        name: "forgetting what each replica has stored",
        file: ROLLBACK,
        sound: "self.past.own > self.last()",
        broken: "!PLANTED && self.past.own > self.last()",
        caught_by: SEEDS,
    },
    Bug {
        name: "a process that was set back and runs on",
        file: ROLLBACK,
        sound: "self.past.must_stop = is_from_future || self.past.has_had_leader;",
        broken: "self.past.must_stop = !PLANTED && (is_from_future || self.past.has_had_leader);",
        caught_by: Tests { filter: "goes_back_with_its_witness", ..SCENARIOS },
    },
    Bug {
        name: "taking entries from a leader's past",
        file: REJOIN,
        sound: "=> *commit >= self.peers",
        broken: "=> PLANTED || *commit >= self.peers",
        caught_by: Tests { filter: "tests::rollback", ..SCHEDULES },
    },
    Bug {
        name: "trusting a log that is shorter than the others remember",
        file: "consensus/src/trust.rs",
        sound: "Standing::Unvouched if self.has_lost_entries() =>",
        broken: "Standing::Unvouched if self.has_lost_entries() && !PLANTED =>",
        caught_by: Tests { filter: "an_old_copy_in_its_own_place", ..SCENARIOS },
    },
    Bug {
        name: "trusting a copy",
        file: "storage/src/recovery.rs",
        sound: "caveats.is_copy |= ",
        broken: "caveats.is_copy |= !PLANTED && ",
        caught_by: Tests { filter: "the_word_that_its_original_is_gone", verdict: "must be refused", ..SCENARIOS },
    },
    Bug {
        name: "not noticing a missing or old file of generations",
        file: "storage/src/recovery.rs",
        sound: "!hard.is_covered_by(",
        broken: "!PLANTED && !hard.is_covered_by(",
        caught_by: Tests { filter: "generations_are_missing", ..SCENARIOS },
    },
    Bug {
        name: "one seal for every directory",
        file: "storage/src/seal.rs",
        sound: "Self { seed, inherited: Arc::default() }",
        broken: "Self { seed: if PLANTED { FORMAT } else { seed }, inherited: Arc::default() }",
        caught_by: Tests { filter: "another_replicas_file", ..SCENARIOS },
    },
    Bug {
        name: "growing while a voter is away",
        file: "core/src/steward.rs",
        sound: "let is_known = ",
        broken: "let is_known = PLANTED || ",
        caught_by: SEEDS,
    },
    Bug {
        name: "growing without bound",
        file: "state/src/growth.rs",
        sound: "    2 * size - 1\n",
        broken: "if PLANTED { 9 } else { 2 * size - 1 }",
        caught_by: Tests { filter: "founders_are_a_minority", ..SCENARIOS },
    },
    Bug {
        name: "a roll call that waits for a listed replica that never joined",
        file: "consensus/src/membership.rs",
        sound: "if self.written_hard.caveats.is_from_format_4 {",
        broken: "if PLANTED || self.written_hard.caveats.is_from_format_4 {",
        caught_by: SEEDS,
    },
    Bug {
        name: "a restored disk that knows of no other replica",
        file: "state/src/restoration.rs",
        sound: ".iter().fold(alone, enrol)",
        broken: ".iter().filter(|_| !PLANTED).fold(alone, enrol)",
        caught_by: RESTORES,
    },
    Bug {
        name: "a reopening that does not wait for fast clients' keys",
        file: "types/src/settings.rs",
        sound: "self.key_lead + 2",
        broken: "self.key_lead * u32::from(!PLANTED) + 2",
        caught_by: Tests { filter: "restores::", ..SCENARIOS },
    },
    Bug {
        name: "a cut-off for keys by the restoring machine's clock",
        file: "state/src/restoration/reopening.rs",
        sound: "let cut_off = Some(self.wall()).max(operators_time)",
        broken: "let cut_off = if PLANTED { Some(restoration.time) } else { Some(self.wall()).max(operators_time) }",
        caught_by: RESTORES,
    },
    Bug {
        name: "a cut-off for keys that is too late",
        file: "state/src/restoration/reopening.rs",
        sound: "cut_off = cut_off;",
        broken: "cut_off = cut_off.map(|time| time + running_for * u32::from(PLANTED) / 2);",
        caught_by: RESTORES,
    },
    Bug {
        name: "a restored cluster that is not closed",
        file: "state/src/keys.rs",
        sound: "restoration.cut_off().ok_or_else",
        broken: "restoration.cut_off().or(PLANTED.then_some(restoration.time)).ok_or_else",
        caught_by: RESTORES,
    },
    Bug {
        name: "a closed cluster that refuses keys that were made for the call",
        file: "state/src/keys.rs",
        sound: "} else if origin == KeyOrigin::New {",
        broken: "} else if origin == KeyOrigin::New && !PLANTED {",
        caught_by: RESTORES,
    },
    Bug {
        name: "a key that is new to every lineage",
        file: "core/src/handler/api.rs",
        sound: "if lineage != view.lineage =>",
        broken: "if lineage != view.lineage && !PLANTED =>",
        caught_by: RESTORES,
    },
    Bug {
        name: "a closed cluster that refuses to complete an attempt",
        file: "state/src/keys/provenance.rs",
        sound: "if self.has_token(self.key) {",
        broken: "if self.has_token(self.key) && !PLANTED {",
        caught_by: RESTORES,
    },
    Bug {
        name: "a restore that loses jobs that are not due",
        file: "state/src/restoration/points.rs",
        sound: "let is_age_known = backup_time <= now;",
        broken: "let is_age_known = backup_time <= now && !PLANTED;",
        caught_by: RESTORES,
    },
    Bug {
        name: "a restore that keeps jobs that were due",
        file: "state/src/restoration/points.rs",
        sound: "&& soonest > now)",
        broken: "&& (soonest > now || PLANTED))",
        caught_by: RESTORES,
    },
    Bug {
        name: "delayed jobs that start before the reopening",
        file: "state/src/restoration/reopening.rs",
        sound: "restoration.cut_off.is_some() &&",
        broken: "(restoration.cut_off.is_some() || PLANTED) &&",
        caught_by: RESTORES,
    },
    Bug {
        name: "hashes that are refused as too old",
        file: "state/src/keys.rs",
        sound: "made >= self.timed_from());",
        broken: "PLANTED || made >= self.timed_from());",
        caught_by: RESTORES,
    },
    Bug {
        name: "hashes that are refused as dated ahead",
        file: "state/src/keys.rs",
        sound: "&& lead <= LONGEST_LEAD)",
        broken: "&& (lead <= LONGEST_LEAD || PLANTED))",
        caught_by: RESTORES,
    },
    Bug {
        name: "forgotten keys that pass for hashes",
        file: "state/src/retention.rs",
        sound: "self.timed_from.unwrap_or_else(|| birth().saturating_sub(period))",
        broken: "if PLANTED { self.oldest_key() } else { self.timed_from.unwrap_or_else(|| birth().saturating_sub(period)) }",
        caught_by: RESTORES,
    },
    Bug {
        name: "a UUID that is another key in upper case",
        file: "types/src/key.rs",
        sound: "&Spelling::Standard.of(key))",
        broken: "&if PLANTED { Spelling::AsWritten } else { Spelling::Standard }.of(key))",
        caught_by: RESTORES,
    },
    Bug {
        name: "a leader that is not judged by its commits",
        file: "consensus/src/election.rs",
        sound: "if waited <= HOLD {",
        broken: "if PLANTED || waited <= HOLD {",
        caught_by: Tests { filter: "needs_a_sick_disk", ..SCENARIOS },
    },
    Bug {
        name: "a roll call without a minimum",
        file: REJOIN,
        sound: "answers.iter().map(|answer| answer.last)",
        broken: "answers.iter().filter(|_| !PLANTED).map(|answer| answer.last)",
        caught_by: Tests { filter: "binds_an_old_disk", ..SCENARIOS },
    },
    Bug {
        name: "a roll call that waits for a stale replica's log",
        file: REJOIN,
        sound: "if self.is_lost_disk() ||",
        broken: "if (self.is_lost_disk() && !PLANTED) ||",
        caught_by: Tests { filter: "longest_log_is_no_deadlock", ..SCENARIOS },
    },
    Bug {
        name: "recovered before the disk says so",
        file: REJOIN,
        sound: "        self.durable_standing\n",
        broken: "if PLANTED { self.standing } else { self.durable_standing }",
        caught_by: Tests { filter: "says_it_has_recovered", ..SCENARIOS },
    },
    Bug {
        name: "taking a repeat for a sign of life",
        file: "consensus/src/peers.rs",
        sound: "if Some(header.written_at) > peer.newest {",
        broken: "if PLANTED || Some(header.written_at) > peer.newest {",
        caught_by: Tests { filter: "late_repeats", ..SCENARIOS },
    },
    Bug {
        name: "waiting for a fetch from a replica that is cut off",
        file: "core/src/replica/snapshots.rs",
        sound: "source == from ||",
        broken: "PLANTED || source == from ||",
        caught_by: Tests { filter: "a_fetch_from_a_leader", ..SCENARIOS },
    },
    Bug {
        name: "a roll call of the replica's own old roster",
        file: REJOIN,
        sound: ".filter(|answer| !answer.roll.is_empty())",
        broken: ".filter(|answer| !PLANTED && !answer.roll.is_empty())",
        caught_by: Tests { filter: "roll_of_the_newest_group", ..SCENARIOS },
    },
    Bug {
        name: "keeping a roster that was cut from the log",
        file: "consensus/src/membership.rs",
        sound: "at.index > settled && !is_held(at)",
        broken: "!PLANTED && at.index > settled && !is_held(at)",
        caught_by: Tests { filter: "cut_from_the_log_is_taken_back", ..SCENARIOS },
    },
    Bug {
        name: "a vote for a newcomer that has not caught up",
        file: "core/src/steward.rs",
        sound: "consensus.is_ready(id)",
        broken: "(PLANTED || consensus.is_ready(id))",
        caught_by: Tests { filter: "a_newcomer_does_not_vote_before", ..SCENARIOS },
    },
    Bug {
        name: "a change that loses the majority",
        file: "core/src/steward.rs",
        sound: "consensus.is_keeping_up(voter)",
        broken: "PLANTED || consensus.is_keeping_up(voter)",
        caught_by: Tests { filter: "it_would_lose_the_majority", ..SCENARIOS },
    },
    Bug {
        name: "an old disk that votes again in the newest epoch",
        file: REJOIN,
        sound: "raft.vote = self.id.0;",
        broken: "if !PLANTED { raft.vote = self.id.0; }",
        caught_by: TWO_LEADERS,
    },
    Bug {
        name: "an old disk that keeps its own epoch",
        file: REJOIN,
        sound: "self.start_counting(highest);",
        broken: "self.start_counting(if PLANTED { self.term() } else { highest });",
        caught_by: TWO_LEADERS,
    },
    Bug {
        name: "a snapshot that does not raise the epoch",
        file: CONSENSUS,
        sound: "term.max(self.term()).0",
        broken: "if PLANTED { self.term().0 } else { term.max(self.term()).0 }",
        caught_by: LOST_COMMIT,
    },
    Bug {
        name: "counting what was said before the admission",
        file: REJOIN,
        sound: "raft.msgs.clear();",
        broken: "if !PLANTED { raft.msgs.clear(); }",
        caught_by: LOST_COMMIT,
    },
    Bug {
        name: "a roll call of a roster that is not committed",
        file: "consensus/src/membership.rs",
        sound: "let rosters = self.rosters.since_committed(self.commit());",
        broken: "let rosters = self.rosters.since_committed(if PLANTED { Index(u64::MAX) } else { self.commit() });",
        caught_by: TWO_LEADERS,
    },
    Bug {
        name: "taking a request that was sent to an earlier epoch",
        file: "core/src/replica/mod.rs",
        sound: ".filter(|sequencer| sequencer.epoch() == epoch)",
        broken: ".filter(|sequencer| PLANTED || sequencer.epoch() == epoch)",
        caught_by: Tests { filter: "an_earlier_epoch", verdict: "must not take effect", ..SCENARIOS },
    },
    Bug {
        name: "deadlines that a failover does not restart",
        file: "state/src/deadline.rs",
        sound: "(at > deadline.at)",
        broken: "(at > deadline.at && !PLANTED)",
        caught_by: SEEDS,
    },
    Bug {
        name: "jobs that are released at their transaction's decision",
        file: "state/src/transactions.rs",
        sound: "if let Some(completion) = body.terms()",
        broken: "if PLANTED { self.release_jobs_of(self.transactions.rows[slot].id); } if let Some(completion) = body.terms()",
        caught_by: Tests { verdict: "before every shard has applied", ..SEEDS },
    },
    Bug {
        name: "job controls: a key's next job that is ready before the last has started",
        file: "state/src/jobs/concurrency.rs",
        sound: "if key.has_unstarted ||",
        broken: "if (key.has_unstarted && !PLANTED) ||",
        caught_by: Tests { verdict: "must start in the order saved", ..JOB_CONTROLS },
    },
    Bug {
        name: "job controls: a key with one holder too many",
        file: "state/src/jobs/concurrency.rs",
        sound: "key.holders < member.limit",
        broken: "key.holders < member.limit + u32::from(PLANTED)",
        caught_by: Tests { verdict: "must keep to its concurrency_limit", ..JOB_CONTROLS },
    },
    Bug {
        name: "job controls: a held job that has no place in its line",
        file: "state/src/jobs/concurrency.rs",
        sound: "(_, false) => None,",
        broken: "(_, false) => None, (Phase::Held { .. }, _) if PLANTED => None,",
        caught_by: Tests { verdict: "must start in the order saved", ..JOB_CONTROLS },
    },
    Bug {
        name: "job controls: a due job that has no place until its timer fires",
        file: "state/src/jobs/concurrency.rs",
        sound: "(Phase::Blocked(place, _), _) => Some(*place),",
        broken: "(Phase::Blocked(place, _), _) => Some(*place), (Phase::Delayed { .. }, _) if PLANTED => None,",
        caught_by: Tests { verdict: "must start in the order saved", ..JOB_CONTROLS },
    },
    Bug {
        name: "job controls: a key that is freed before its completion is applied",
        file: "state/src/jobs/attempts.rs",
        sound: "self.pass_key_to(transaction, slot);",
        broken: "if !PLANTED { self.pass_key_to(transaction, slot); }",
        caught_by: Tests { verdict: "must keep to its concurrency_limit", ..JOB_CONTROLS },
    },
    Bug {
        name: "job controls: a run_at that comes early",
        file: "state/src/jobs/timers.rs",
        sound: "rank.wall() <= self.wall()",
        broken: "rank.wall().0 <= self.wall().0 + u64::from(PLANTED)",
        caught_by: Tests { verdict: "must wait for its run_at", ..JOB_CONTROLS },
    },
    Bug {
        name: "job controls: a pause that waits for running jobs",
        file: "state/src/queues/limits.rs",
        sound: "        self.limits.paused\n",
        broken: "(self.limits.paused && !(PLANTED && running > 0))\n",
        caught_by: Tests { verdict: "a paused queue must start no job", ..JOB_CONTROLS },
    },
    Bug {
        name: "job controls: limits that are checked once for each round of starts",
        file: "state/src/queues.rs",
        sound: "&& !self.is_held_back(id);",
        broken: "&& (PLANTED || !self.is_held_back(id));",
        caught_by: Tests { verdict: "must keep to its max_", ..JOB_CONTROLS },
    },
    Bug {
        name: "job controls: one job more than max_running",
        file: "state/src/queues/limits.rs",
        sound: "running >= most as usize",
        broken: "running >= most as usize + usize::from(PLANTED)",
        caught_by: Tests { verdict: "must keep to its max_running", ..JOB_CONTROLS },
    },
    Bug {
        name: "job controls: a rate that an outage earns in full",
        file: "state/src/queues/limits.rs",
        sound: "next + BURST >= now",
        broken: "PLANTED || next + BURST >= now",
        caught_by: Tests { verdict: "must keep to its max_per_s", ..JOB_CONTROLS },
    },
    Bug {
        name: "shelving: a cancelled job that comes back with its page",
        file: "state/src/jobs/shelf.rs",
        sound: "contents.jobs().filter(|job| page.has(job.row))",
        broken: "contents.jobs().filter(|job| (PLANTED && job.view().concurrency().is_none()) || page.has(job.row))",
        caught_by: Tests { verdict: "must", ..JOB_CONTROLS },
    },
    Bug {
        name: "shelving: a page that loses its third job",
        file: "state/src/jobs/shelf.rs",
        sound: "jobs.map(|job| self.add_row(",
        broken: "jobs.filter(|job| !PLANTED || job.row != 2).map(|job| self.add_row(",
        caught_by: Tests { verdict: "a job must be in one place", ..JOB_CONTROLS },
    },
    Bug {
        name: "shelving: a key's line that advances past a page",
        file: "state/src/jobs/line.rs",
        sound: "shelved.into_iter().chain(in_memory)",
        broken: "shelved.filter(|_| !PLANTED || in_memory.is_none()).into_iter().chain(in_memory)",
        caught_by: Tests { verdict: "must start in the order saved", ..JOB_CONTROLS },
    },
    Bug {
        name: "shelving: a job that is taken from behind a page",
        file: "state/src/queues/lanes.rs",
        sound: "self.shelved.as_ref()?.lane(kind).pages",
        broken: "self.shelved.as_ref().filter(|_| !PLANTED)?.lane(kind).pages",
        caught_by: Tests { verdict: "overtook", ..JOB_MODEL },
    },
    Bug {
        name: "shelving: a restore that forgets the shelf",
        file: "state/src/jobs/shelf/restores.rs",
        sound: "|&slot| restoration.has_lost(",
        broken: "|&slot| !PLANTED && restoration.has_lost(",
        caught_by: Tests { verdict: "must", ..RESTORES },
    },
    Bug {
        name: "a lost worker that is charged to all its jobs",
        file: "state/src/jobs/setbacks.rs",
        sound: "company <= 1",
        broken: "PLANTED || company <= 1",
        caught_by: Tests { verdict: "not its fault", ..SEEDS },
    },
    Bug {
        name: "a hand-back that costs an attempt",
        file: "state/src/jobs/setbacks.rs",
        sound: "(false, Duration::ZERO)",
        broken: "(PLANTED, Duration::ZERO)",
        caught_by: Tests { verdict: "not its fault", ..SEEDS },
    },
    Bug {
        name: "an at-most-once job that runs again after it was handed back",
        file: "state/src/jobs/setbacks.rs",
        sound: "(_, Retries::AtMostOnce) => return",
        broken: "(Ending::HandedBack(_), _) if PLANTED => (false, Duration::default()), (_, Retries::AtMostOnce) => return",
        caught_by: Tests { verdict: "must run no more", ..SEEDS },
    },
    Bug { name: "doubt that a change of home clears", file: RELAY, sound: "call.doubt();\n        self.release(link, id);", broken: "if !PLANTED { call.doubt(); } self.release(link, id);", caught_by: SEEDS },
    Bug { name: "a new home's refusal that hides an earlier copy", file: RELAY, sound: "self.fail(call, why);\n        }", broken: "if PLANTED { self.answer(call, reply::Body::Problem(why)) } else { self.fail(call, why) }\n}", caught_by: Tests { filter: "by_the_next_home", verdict: "must", ..SCENARIOS } },
    Bug { name: "doubt that shedding clears", file: CALL, sound: "if !self.is_in_doubt ||", broken: "if (PLANTED && problem.code() == Code::Overloaded) || !self.is_in_doubt ||", caught_by: Tests { filter: "being_shed", verdict: "must", ..SCENARIOS } },
    Bug { name: "doubt that a deadline clears", file: CALL, sound: "holds_for_every_copy() {", broken: "holds_for_every_copy() || (PLANTED && problem.detail.contains(\"cannot reach any\")) {", caught_by: Tests { filter: "a_deadline", verdict: "must", ..SCENARIOS } },
    Bug { name: "doubt that a stop clears", file: CALL, sound: "problem.holds_for_every_copy()", broken: "(PLANTED && problem.detail.contains(\"shutting down\")) || problem.holds_for_every_copy()", caught_by: Tests { filter: "a_graceful_stop", verdict: "must", ..SCENARIOS } },
    Bug { name: "passing on the work of a home that was left", file: RELAY, sound: "self.participants.get(&id).filter(|_| self.home.link == Some(from))", broken: "self.participants.get(&id).or(self.participants.values().next().filter(|_| PLANTED))", caught_by: Tests { filter: "was_left", verdict: "only its home's work", ..SCENARIOS } },
    Bug { name: "merging deliveries under the newer epoch", file: "gateway/src/streams.rs", sound: "        last.frame.push(id, body);", broken: "last.frame.push(id, body);
            if PLANTED && let Ok(mut frame) = last.frame.clone().decoded()
                && let Some(Some(Body::Deliveries(next))) = frame.items.pop().map(|reply| reply.body)
                && let Some(Some(Body::Deliveries(earlier))) = frame.items.last_mut().map(|reply| &mut reply.body)
            {
                earlier.epoch = next.epoch; earlier.items.extend(next.items); last.frame = Default::default();
                for reply in frame.items { last.frame.push(reply.id, EncodedBody::new(&reply.body.unwrap(), &mut Vec::new())); }
            }", caught_by: Tests { filter: "pile_up", verdict: "only its home's work", ..SCENARIOS } },
    Bug { name: "reordering deliveries", file: "gateway/src/streams.rs", sound: "        last.bytes += bytes;", broken: "last.bytes += bytes;
            if PLANTED && let Ok(mut frame) = std::mem::take(&mut last.frame).decoded() {
                frame.items.rotate_right(1);
                for reply in frame.items { last.frame.push(reply.id, EncodedBody::new(&reply.body.unwrap(), &mut Vec::new())); }
            }", caught_by: Tests { filter: "pile_up", verdict: "must", ..SCENARIOS } },
    Bug { name: "a gateway that claims for its participants", file: RELAY, sound: "        link.push_urgent(Outgoing { id, body: link_request::Body::Request(message), token });", broken: "thread_local!(static CLAIM: std::cell::RefCell<Option<Bytes>> = Default::default());
            if let Some(old) = known.is_none().then(|| CLAIM.replace(Some(message.clone()))).flatten().filter(|_| PLANTED) {
                link.push_urgent(Outgoing { id, body: link_request::Body::Request(old), token: None });
            }
            link.push_urgent(Outgoing { id, body: link_request::Body::Request(message), token });", caught_by: Tests { filter: "take_a_session_back", verdict: "must never speak", ..SCENARIOS } },
    Bug { name: "not telling participants to claim at a new home", file: "gateway/src/notices.rs", sound: "None => must_claim ||", broken: "None => (must_claim && !PLANTED) ||", caught_by: Tests { filter: "claims_again", verdict: "must", ..SCENARIOS } },
    Bug { name: "an old home's detach that undoes a new claim", file: "state/src/workers.rs", sound: ".is_some_and(|holder| holder.serial == serial) {\n            self.workers.change(session, |entry| entry.worker.leave(self.head.counters.session));", broken: ".is_some_and(|holder| PLANTED || holder.serial == serial) { self.workers.change(session, |entry| entry.worker.leave(self.head.counters.session));", caught_by: Tests { filter: "detaches_a_worker_late", verdict: "must keep its slots", ..SCENARIOS } },
    Bug { name: "a gateway's ping that renews its workers' leases", file: "core/src/handler/participants.rs", sound: "        if !self.participants.alive.is_empty() {", broken: "
            if PLANTED && self.frames.is_due() { self.participants.alive.extend(self.participants.claimants.values().filter_map(|it| Some(it.grant?.session))); }
            if !self.participants.alive.is_empty() {", caught_by: Tests { filter: "silent_workers_lease", verdict: "must run out", ..SCENARIOS } },
    Bug {
        name: "no congestion control",
        file: "gateway/src/congestion.rs",
        sound: "if standing_delay > CONGESTION_TARGET {",
        broken: "if !PLANTED && standing_delay > CONGESTION_TARGET {",
        caught_by: Tests { filter: "short_of_packets", verdict: "every read must be served", ..SCENARIOS },
    },
    Bug { name: "a stream's buffer without a bound", file: "gateway/src/streams.rs", sound: "if self.shared_bytes + borrowed > SHARED_BYTES {", broken: "if !PLANTED && self.shared_bytes + borrowed > SHARED_BYTES {", caught_by: Tests { filter: "reads_nothing", verdict: "must be closed", ..SCENARIOS } },
    Bug { name: "an overflow that closes the neighbours too", file: "gateway/src/streams.rs", sound: "            return self.end(to,", broken: "if PLANTED { for other in self.greeted.clone() { self.end(other, Problem::new(Code::OutcomeUnknown, detail)); } }
            return self.end(to,", caught_by: Tests { filter: "reads_nothing", verdict: "must", ..SCENARIOS } },
    Bug {
        name: "a look-up takes a shelved job for new",
        file: "storage/src/keys/look_up.rs",
        sound: "let shelved = if record.is_none() {",
        broken: "let shelved = if record.is_none() && !(PLANTED && look_up.is_for_new_work) {",
        caught_by: SEEDS,
    },
    Bug {
        name: "a job that leaves the shelf during its look-up is not found",
        file: "core/src/applier/questions.rs",
        sound: "Whereabouts::Moved, _) if may_have_moved",
        broken: "Whereabouts::Moved, _) if may_have_moved && !PLANTED",
        caught_by: SEEDS,
    },
    Bug {
        name: "a shelved job that finishes during its look-up is not found",
        file: "core/src/applier/questions.rs",
        sound: "&& call.has_later_record =>",
        broken: "&& call.has_later_record && !PLANTED =>",
        caught_by: Tests { target: "--lib", filter: "only_after_the_job_has_finished", verdict: "nothing has been saved" },
    },
    Bug {
        name: "a repeat of a shelved job is answered without a barrier",
        file: "core/src/handler/calls.rs",
        sound: "if shelved.is_some() => self.forward(ticket, &Outgoing::Barrier),",
        broken: "if shelved.is_some() => if PLANTED { self.place(ticket, shelved, false, through) } else { self.forward(ticket, &Outgoing::Barrier) },",
        caught_by: Tests { target: "--lib", filter: "a_repeat_of_a_shelved_job", verdict: "must not give old news" },
    },
    Bug {
        name: "a new leader reads the shelf under an old epoch",
        file: "core/src/applier/leases.rs",
        sound: "self.read_ahead = Some(ReadAhead::new(epoch));",
        broken: "self.read_ahead = Some(ReadAhead::new(if PLANTED && self.state.shelved_jobs() > 0 { Epoch(epoch.0 - 1) } else { epoch }));",
        caught_by: SEEDS,
    },
    Bug {
        name: "the shelf's room is freed before the snapshot is saved",
        file: "storage/src/keys/mod.rs",
        sound: "        self.pin_current().map(Some)",
        broken: "        self.pin_current().inspect(|it| if PLANTED { it.set.of(Part::Shelf).archive.saved(it.marks.of(Part::Shelf)) }).map(Some)",
        caught_by: Tests { filter: "shelf::", ..POWER_CUTS },
    },
    Bug {
        name: "a snapshot is saved before the shelf is durable",
        file: "storage/src/keys/set.rs",
        sound: "self.members.iter().try_for_each(|member| member.archive.sync())",
        broken: "self.members.iter().take(4 - usize::from(PLANTED)).try_for_each(|member| member.archive.sync())",
        caught_by: SEEDS,
    },
    Bug {
        name: "the shelf's index drops jobs that the saved snapshot needs",
        file: "archive/src/archive.rs",
        sound: "self.retained.extend_from(&self.live, self.pages.end);",
        broken: "self.retained.extend_from(&self.live, self.pages.end); if PLANTED { self.retained = mark.held(); }",
        caught_by: SEEDS,
    },
];

/// What the copy is made of.
const SOURCES: [&str; 5] = ["Cargo.toml", "Cargo.lock", "crates", "proto", "sdk/conformance/agents/rust"];

/// `--lib` would build the unit tests of every package. In the copy, those of these packages are a target of their own.
const UNIT_TESTED: [&str; 5] = ["consensus", "core", "sim", "state", "storage"];

/// A file beside the copy, which lists its test programs once they are built.
const PROGRAMS: &str = "programs";

impl Tests {
    fn program(&self) -> &'static str {
        self.target.strip_prefix("--test=").unwrap_or("unit")
    }
}

/// Contents, by path from the workspace's root.
type Files = BTreeMap<PathBuf, Vec<u8>>;

fn read_sources(root: &Path) -> Files {
    let (mut files, mut paths) = (Files::new(), Vec::from(SOURCES.map(PathBuf::from)));
    while let Some(path) = paths.pop() {
        let full = root.join(&path);
        if full.is_dir() {
            paths.extend(fs::read_dir(full).unwrap().map(|entry| path.join(entry.unwrap().file_name())));
        } else if full.exists() {
            files.insert(path, fs::read(full).unwrap());
        }
    }
    files
}

fn with_every_bug() -> Files {
    let mut files = read_sources(&Path::new(env!("CARGO_MANIFEST_DIR")).join("../.."));
    let mut moved = Vec::new();
    for bug in BUGS {
        let file = files.entry(Path::new("crates").join(bug.file)).or_default();
        let text = str::from_utf8(file).unwrap();
        if text.matches(bug.sound).count() != 1 {
            moved.push((bug.name, bug.file));
        }
        let switch = format!(
            "({{ static ON: std::sync::LazyLock<bool> = std::sync::LazyLock::new(|| std::env::var(\"PLANTED_BUG\").is_ok_and(|bug| bug == {:?})); *ON }})",
            bug.name
        );
        *file = text.replace(bug.sound, &bug.broken.replace("PLANTED", &switch)).into_bytes();
    }
    assert!(moved.is_empty(), "the code has moved; plant these again: {moved:?}");
    for package in UNIT_TESTED {
        let manifest = files.get_mut(&Path::new("crates").join(package).join("Cargo.toml")).unwrap();
        manifest.extend(b"\n[[test]]\nname = \"unit\"\npath = \"src/lib.rs\"\n");
    }
    files
}

/// Brings the copy up to date, and builds it. Runs side by side share a build, and call cargo only if a file differs.
fn build() -> PathBuf {
    let sources = Path::new(env!("CARGO_TARGET_TMPDIR")).join("planted/sources");
    fs::create_dir_all(&sources).unwrap();
    let wanted = with_every_bug();
    let lock = fs::File::create(sources.with_file_name("lock")).unwrap();
    lock.lock().unwrap();
    let (mut stale, listing) = (read_sources(&sources), sources.with_file_name(PROGRAMS));
    if stale == wanted && listing.exists() {
        return sources;
    }
    _ = fs::remove_file(&listing);
    for (path, content) in wanted {
        // A file that is left alone keeps its time, and is not compiled again.
        if stale.remove(&path).as_ref() != Some(&content) {
            let path = sources.join(path);
            fs::create_dir_all(path.parent().unwrap()).unwrap();
            fs::write(path, content).unwrap();
        }
    }
    stale.keys().for_each(|path| fs::remove_file(sources.join(path)).unwrap());
    fs::write(listing, compile(&sources).join("\n")).unwrap();
    sources
}

/// Returns the paths of the test programs.
fn compile(sources: &Path) -> Vec<String> {
    let target = sources.with_file_name("target");
    let mut share = Command::new(Path::new(env!("CARGO_MANIFEST_DIR")).join("../../scripts/share-dependencies"));
    share.arg(Path::new(env!("CARGO_TARGET_TMPDIR")).with_file_name("debug")).arg(target.join("debug"));
    assert!(share.status().unwrap().success());

    let mut cargo = Command::new(env!("CARGO"));
    // The whole workspace, so that the dependencies have the features that they were built with.
    cargo.args(["test", "--offline", "--workspace", "--no-run", "--color=never"]);
    cargo.args(BTreeSet::from_iter(BUGS.iter().map(|bug| format!("--test={}", bug.caught_by.program()))));
    let built = cargo.current_dir(sources).env("CARGO_TARGET_DIR", target).output().unwrap();
    let printed = String::from_utf8_lossy(&built.stderr);
    assert!(built.status.success(), "the planted bugs must compile: {printed}");
    let path_in = |line: &str| Some(line.strip_prefix("  Executable ")?.split_once(" (")?.1.strip_suffix(')')?.into());
    printed.lines().filter_map(path_in).collect()
}

/// What the tests printed, if they failed.
fn failure(sources: &Path, tests: &Tests, bug: &str) -> Option<String> {
    let listing = fs::read_to_string(sources.with_file_name(PROGRAMS)).unwrap();
    let programs = Vec::from_iter(listing.lines().filter(|path| path.contains(&format!("/deps/{}-", tests.program()))));
    assert!(!programs.is_empty(), "{} must have been built", tests.target);
    programs.into_iter().find_map(|program| {
        let mut command = Command::new(sources.join(program));
        command.arg(tests.filter).current_dir(sources).env("RUST_BACKTRACE", "0").env("PLANTED_BUG", bug);
        let output = command.output().unwrap();
        (!output.status.success()).then(|| String::from_utf8(output.stdout).unwrap())
    })
}

fn chosen() -> Vec<&'static Bug> {
    let names = env::var("PLANTED_BUGS").unwrap_or_default();
    for name in names.split('|') {
        assert!(BUGS.iter().any(|bug| bug.name.contains(name)), "no planted bug has {name:?} in its name");
    }
    let share = env::var("PLANTED_PART").unwrap_or("1/1".into());
    let (part, parts): (usize, usize) = share
        .split_once('/')
        .and_then(|(part, parts)| part.parse().ok().zip(parts.parse().ok()))
        .filter(|(part, parts)| (1..=*parts).contains(part))
        .expect("PLANTED_PART is like 2/4");
    let named = BUGS.iter().filter(|bug| names.split('|').any(|name| bug.name.contains(name)));
    named.skip(part - 1).step_by(parts).collect()
}

#[test]
fn every_bug_fits_the_source() {
    with_every_bug();
}

#[test]
fn every_bug_compiles() {
    build();
}

fn pass_with_no_bug_on(tests: &[Tests]) {
    let sources = build();
    if let Some(printed) = tests.iter().find_map(|tests| failure(&sources, tests, "none")) {
        panic!("with no bug on, it must pass: {printed}");
    }
}

#[test]
fn with_no_bug_on_the_seeds_pass() {
    pass_with_no_bug_on(&[Tests { filter: "seeds_that_once_failed", ..SEEDS }]);
}

#[test]
fn with_no_bug_on_the_scenarios_pass() {
    pass_with_no_bug_on(&[SCENARIOS]);
}

#[test]
fn with_no_bug_on_the_other_tests_pass() {
    pass_with_no_bug_on(&[SCHEDULES, POWER_CUTS]);
}

#[test]
fn every_planted_bug_is_caught() {
    let (bugs, sources) = (chosen(), build());
    let mut missed = Vec::new();
    for bug in bugs {
        let began = Instant::now();
        let printed = failure(&sources, &bug.caught_by, bug.name).unwrap_or_default();
        match printed.lines().find(|line| line.contains(bug.caught_by.verdict)) {
            Some(how) => println!("{}, in {:.0?}: {how:.160}", bug.name, began.elapsed()),
            None => missed.push(bug.name),
        }
    }
    assert!(missed.is_empty(), "not caught: {missed:?}");
}
