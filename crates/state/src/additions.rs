//! State that cluster version 5's snapshots have no place for, and that changes too often to be kept encoded.
//!
//! It is in [`Head::additions`](super::Head) only in an image, and only if there is any.

use gavel_types::{ClusterVersion, Tag, Tagged};
use serde::{Serialize, de::DeserializeOwned};

use super::{State, schedules::EditRows};

const SCHEDULE_EDITS: Tag<EditRows> = Tag::new(ClusterVersion::SIXTH, 20);

impl State {
    pub(super) fn all_additions(&self) -> Tagged {
        let edits = Some(self.head.schedules.edit_rows()).filter(|rows| !rows.is_empty());
        self.head.additions.clone().with(&SCHEDULE_EDITS, edits)
    }

    pub(super) fn restore_additions(&mut self) {
        let edits = self.take_addition(&SCHEDULE_EDITS);
        self.head.schedules.restore_edits(edits);
    }

    fn take_addition<T: Default + Serialize + DeserializeOwned>(&mut self, tag: &Tag<T>) -> T {
        let value = self.head.additions.get(tag).unwrap_or_default();
        self.head.additions = std::mem::take(&mut self.head.additions).with(tag, None);
        value
    }
}
