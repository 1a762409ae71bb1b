//! Compares the state with a copy from before its layout was rewritten.

use super::*;

pub(super) struct Oracle {
    state: gavel_state_oracle::State,
    ids: std::collections::BTreeSet<KeyId>,
}

impl Oracle {
    pub(super) fn of(image: gavel_state_oracle::Image, ours: &State) -> Self {
        use crate::collections::Row;
        let jobs = ours.jobs.rows().table().iter().map(|(_, row)| row.id());
        let ids = ours.transactions.rows().table().iter().map(|(_, row)| row.id()).chain(jobs).collect();
        Self { state: gavel_state_oracle::State::restore(image), ids }
    }

    pub(super) fn restored(
        backup: gavel_state_oracle::Image,
        plan: RestorePlan,
        ours: &State,
        lost: &[(KeyId, Record)],
    ) -> Self {
        let (snapshot, expected) = backup.restore_from_backup(gavel_state_oracle::plan!(plan));
        assert_eq!(lost, expected);
        Self::of(snapshot.image, ours)
    }

    pub(super) fn image(&self) -> gavel_state_oracle::Image {
        self.state.image()
    }

    pub(super) fn follow(&mut self, ours: &State, entry: &Entry, listener: BootId, applied: &Applied) {
        gavel_state_oracle::follow!(self.state, self.ids, ours, entry, listener, applied);
    }
}
