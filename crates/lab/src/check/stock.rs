//! Recomputes every item from the transactions that committed, and compares it with the shards' own data.

use std::sync::Mutex;

use foldhash::HashMap;

use super::{Promise, Tally};
use crate::script::{ITEM_PREFIX, PartPlan};

#[derive(Default)]
struct Item {
    expected_change: i64,
    found_change: i64,
    reserved: u64,
}

/// Each shard's items.
pub struct Stock(Vec<Mutex<HashMap<u32, Item>>>);

impl Stock {
    pub fn new(shards: u32) -> Self {
        Self((0..shards).map(|_| Mutex::default()).collect())
    }

    fn update(&self, shard: u32, item: u32, change: impl FnOnce(&mut Item)) {
        change(self.0[shard as usize].lock().expect("nothing panics under this lock").entry(item).or_default());
    }

    pub fn committed(&self, part: &PartPlan) {
        self.update(part.shard, part.item, |item| item.expected_change = item.expected_change.wrapping_add(part.add));
    }

    pub fn found(&self, shard: u32, item: u32, change: i64, reserved: u64) {
        self.update(shard, item, |item| (item.found_change, item.reserved) = (change, reserved));
    }

    pub fn check(&self, tally: &mut Tally) {
        for (shard, items) in self.0.iter().enumerate() {
            for (item, &Item { expected_change, found_change, reserved }) in
                &*items.lock().expect("nothing panics under this lock")
            {
                if expected_change != found_change || reserved != 0 {
                    let detail = format!(
                        "the commits add up to {expected_change:+}; the shard has {found_change:+}, with {reserved} reserved"
                    );
                    tally.violate(Promise::StockAddsUp, format!("shard-{shard}/{ITEM_PREFIX}{item}"), detail);
                }
            }
        }
    }
}
