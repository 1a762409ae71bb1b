//! Goes from one segment to the next, so that no write waits for more syncs in a row than any other.
//!
//! Each of three steps must be durable before the next begins. Each goes with a sync that the log makes anyway:
//!
//! 1. With the segment's last write: the next one's preamble, in a file whose name makes it no part of the log.
//! 2. With the next sync: that file's new name. If the sync is acknowledged at once, the old segment's record says so,
//!    as an intent would. Without the new segment, the log is then in doubt.
//! 3. With the sync after that: the old segment's closing record. Without the new segment, the log is then damaged.

use super::{
    Log, Segment,
    persisted::{Beyond, Persisted},
    segment::{Draft, Preamble},
    writer::SegmentFile,
};
use crate::{Disk, Result, Witness};

/// A full segment whose closing record is not durable yet.
pub(super) struct Closing<F> {
    segment: Segment,
    file: SegmentFile<F>,
    is_successor_durable: bool,
}

impl<D: Disk, W: Witness> Log<D, W> {
    pub(super) fn draft_next_segment(&mut self, beyond: Beyond) -> Result<Draft<D::File>> {
        let number = self.segments.back().expect("there is always a segment").number + 1;
        let is_closed = |spare: &mut Segment| self.closing.iter().all(|it| it.segment.number != spare.number);
        let spare = self.spares.ready.pop_front_if(is_closed);
        Draft::write(&self.disk, Preamble { number, before: self.summary }, beyond, spare)
    }

    /// The draft and every write before it must be durable.
    pub(super) fn rotate(&mut self, draft: Draft<D::File>) -> Result<()> {
        let (next, file) = draft.rename(&self.disk)?;
        let current = self.segments.back_mut().expect("there is always a segment");
        let segment = current.clone();
        current.bytes = self.file.file_bytes();
        self.closing.push(Closing { segment, file: self.file.switch_to(file), is_successor_durable: false });
        self.segments.push_back(next);
        Ok(())
    }

    /// How many segments a power cut is sure to leave. The last of those must not be trimmed.
    pub(super) fn durable_segments(&self) -> usize {
        self.segments.len() - self.closing.iter().filter(|it| !it.is_successor_durable).count()
    }

    /// Syncs the newest segment, together with the next step of each rotation that is under way.
    pub(super) fn sync_files(&mut self, draft: Option<&mut Draft<D::File>>, has_intent: bool) -> Result<()> {
        for Closing { segment, file, is_successor_durable } in &mut self.closing {
            if *is_successor_durable {
                file.write_record(&segment.closing_record())?;
            } else if has_intent {
                file.write_record(&Persisted::new(segment.bytes, 0, Beyond::Acknowledged).encode(segment.number))?;
            }
        }

        let has_new_name = self.durable_segments() < self.segments.len();
        let mut files = Vec::from_iter(draft.map(|draft| &mut draft.file));
        files.extend(self.closing.iter_mut().map(|it| &mut it.file.file));
        files.push(self.file.file());
        self.disk.sync_together(files, has_new_name)?;

        self.closing.retain(|it| !it.is_successor_durable);
        self.closing.iter_mut().for_each(|it| it.is_successor_durable = true);
        Ok(())
    }
}
