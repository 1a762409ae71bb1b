//! The stock as plain counters in memory, for shards whose disks nothing would ever read again.
//!
//! The cluster gets the same votes, with the same details, as from the real stock shard.

use std::io;

use foldhash::HashMap;
use gavel_sdk::{
    Bytes, Vote,
    shard::{Backend, Ledger, Part, Shard, Store, Writes},
};

use super::{Audited, Level, Recorded};
use crate::script::{INITIAL_STOCK, ITEM_PREFIX, PartPlan, append, cut_payload};

const DETAIL_BYTES: usize = 40;

/// A backend that keeps nothing. A ledger reads its own records only when it is opened.
pub(super) struct Discard;

impl Backend for Discard {
    fn get(&self, _: &[u8]) -> io::Result<Option<Bytes>> {
        Ok(None)
    }

    fn scan(&self, _: &[u8]) -> io::Result<Vec<(Vec<u8>, Bytes)>> {
        Ok(Vec::new())
    }

    fn write(&mut self, _: Writes) -> io::Result<()> {
        Ok(())
    }

    fn write_lazily(&mut self, _: &mut dyn FnMut() -> Writes) -> io::Result<()> {
        Ok(())
    }
}

#[derive(Default)]
pub(super) struct Counters(HashMap<u32, Level>);

impl Counters {
    /// The part's item, that item's level, and how much the part adds to it.
    fn movement(&mut self, part: &Part) -> io::Result<(u32, &mut Level, i64)> {
        let unknown = || io::Error::other(format!("no client sent this payload of {:?}", part.transaction_key));
        let (item, add) = PartPlan::movement_in(&part.payload).ok_or_else(unknown)?;
        Ok((item, self.0.entry(item).or_insert(Level { count: INITIAL_STOCK, reserved: 0 }), add))
    }
}

fn taken_by(add: i64) -> u64 {
    add.min(0).unsigned_abs()
}

impl Shard for Counters {
    fn prepare(&mut self, _: &mut Store, part: &Part) -> io::Result<Vote> {
        let (item, level, add) = self.movement(part)?;
        let (available, taken) = (level.count - level.reserved, taken_by(add));
        let Some(left) = available.checked_add_signed(add) else {
            return Ok(Vote::no(format!("{ITEM_PREFIX}{item} has {available} available, and {taken} were asked for")));
        };
        level.reserved += taken;
        Ok(Vote::yes(cut_payload(DETAIL_BYTES, |json| {
            append(json, [r#"{"available":"#, itoa::Buffer::new().format(left), "}"])
        })))
    }

    fn commit(&mut self, _: &mut Store, part: &Part) -> io::Result<()> {
        let (_, level, add) = self.movement(part)?;
        level.reserved -= taken_by(add);
        level.count = level.count.wrapping_add_signed(add);
        Ok(())
    }

    fn abort(&mut self, _: &mut Store, part: &Part) -> io::Result<()> {
        let (_, level, add) = self.movement(part)?;
        level.reserved -= taken_by(add);
        Ok(())
    }
}

impl Audited for Counters {
    fn levels(ledger: &Ledger<Recorded<Self>, impl Backend>) -> io::Result<Vec<(u32, Level)>> {
        Ok(ledger.shard().stock.0.iter().map(|(&item, &level)| (item, level)).collect())
    }
}

#[cfg(test)]
mod tests {
    use gavel_sdk::{
        proto::{Deliveries, Delivery, SessionOpened, ShardReport, delivery::Step},
        shard::Memory,
    };
    use gavel_shards::stock::Stock;

    use super::*;
    use crate::{
        history::{Header, Recorder},
        script::{Op, Origin, Script},
        workload::{Node, Workload},
    };

    /// Prepares 300 parts, and decides each a little later. The last few stay reserved.
    fn reports_and_levels<S: Audited>(stock: S, backend: impl Backend) -> (Vec<ShardReport>, Vec<(u32, Level)>) {
        let text = "transactions = { rate = 1, keys_per_shard = 20, vote_no = 0.2, payload_bytes = { 1 = 1, 99 = 1 } }";
        let script = Script::new(Workload::parse(text, &[], 1.0).unwrap());
        let folder = tempfile::tempdir().unwrap();
        let history = Recorder::create(folder.path(), Header { node: Node::replica(0), started: 0, clock_error: 0 });
        let logic = Recorded { stock, shard: 0, keys: script.keys, history: history.unwrap() };
        let mut ledger = Ledger::open("shard", logic, backend).unwrap();
        ledger.open_session(&SessionOpened::default()).unwrap();

        let mut reports = Vec::new();
        let mut deliver = |part: Option<u64>, step| {
            let number = ledger.position() + 1;
            let delivery = Delivery { number, part: part.unwrap_or(number), step: Some(step), ..Default::default() };
            ledger.receive(Deliveries { items: vec![delivery], ..Default::default() }).unwrap().unwrap();
            reports.extend(ledger.save().unwrap());
            number
        };
        let mut undecided = Vec::new();
        for part in (0..150).flat_map(|serial| script.transaction(Op::new(Origin::Load, 0, serial, false)).parts) {
            let number = deliver(None, Step::Prepare(part.payload()));
            undecided.push((number, !part.must_be_refused() && number % 3 != 0));
            if undecided.len() > 10 {
                let (number, commit) = undecided.remove(0);
                deliver(Some(number), Step::Commit(commit));
            }
        }
        let mut levels = S::levels(&ledger).unwrap();
        levels.retain(|(_, level)| *level != Level { count: INITIAL_STOCK, reserved: 0 });
        levels.sort_by_key(|&(item, _)| item);
        (reports, levels)
    }

    #[test]
    fn counters_vote_and_count_as_the_real_stock_does() {
        let (reports, levels) = reports_and_levels(Counters::default(), Discard);
        assert!(reports.iter().flat_map(|report| &report.votes).any(|vote| !vote.vote.as_ref().unwrap().yes));
        assert!(levels.iter().any(|(_, level)| level.reserved > 0));
        assert_eq!((reports, levels), reports_and_levels(Stock { initial_count: INITIAL_STOCK }, Memory::default()));
    }
}
