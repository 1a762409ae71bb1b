//! Writes the newest segment in whole blocks, so that it can bypass the page cache.
//!
//! The block in which the frames end is written again with the next ones, as the page cache would. So is the first block,
//! which holds the persist record.

use std::io;

use gavel_core::consensus::Write;

use super::persisted::RECORD_BYTES;
use crate::{DiskFile, aligned::Aligned, frame};

/// A segment's file, with what has been written at its start.
pub(super) struct NewFile<F> {
    pub(super) file: F,
    pub(super) contents: Vec<u8>,
    pub(super) file_bytes: u64,
}

/// A segment's file, with a copy of its first block.
pub(super) struct SegmentFile<F> {
    pub(super) file: F,
    head: Aligned,
}

impl<F: DiskFile> SegmentFile<F> {
    fn new(file: F, contents: &[u8], block: usize) -> Self {
        let mut head = Aligned::zeros(RECORD_BYTES.next_multiple_of(block));
        let in_head = contents.len().min(head.len());
        head[..in_head].copy_from_slice(&contents[..in_head]);
        Self { file, head }
    }

    pub(super) fn write_record(&mut self, record: &[u8]) -> io::Result<()> {
        self.head[..RECORD_BYTES].copy_from_slice(record);
        self.file.write(0, &self.head)
    }
}

pub(super) struct Writer<F> {
    segment: SegmentFile<F>,
    block: usize,
    /// From the start of the block in which the written frames end, to the end of the queued ones.
    tail: Aligned,
    tail_at: u64,
    written: u64,
    /// How much of the file has been written at all, if only with zeros or as an earlier segment.
    file_bytes: u64,
}

impl<F: DiskFile> Writer<F> {
    pub(super) fn new(NewFile { file, contents, file_bytes }: NewFile<F>, block: usize) -> Self {
        let segment = SegmentFile::new(file, &contents, block);
        let mut writer = Self { segment, block, tail: Aligned::zeros(0), tail_at: 0, written: 0, file_bytes };
        writer.follow(&contents);
        writer
    }

    /// Goes on to the next segment with the same buffer, whose pages are dear to touch for the first time.
    /// Returns the file that it leaves.
    pub(super) fn switch_to(&mut self, next: NewFile<F>) -> SegmentFile<F> {
        self.file_bytes = next.file_bytes;
        self.follow(&next.contents);
        std::mem::replace(&mut self.segment, SegmentFile::new(next.file, &next.contents, self.block))
    }

    fn follow(&mut self, contents: &[u8]) {
        let (full_blocks, rest) = contents.split_at(contents.len() / self.block * self.block);
        self.tail.keep(0..0);
        self.tail.grow(rest.len()).copy_from_slice(rest);
        self.tail_at = full_blocks.len() as u64;
        self.written = contents.len() as u64;
    }

    /// Queues a frame, and returns its checksum.
    pub(super) fn append(&mut self, seed: u32, write: &Write) -> u32 {
        frame::place(|length| self.tail.grow(length), seed, write)
    }

    /// Writes the queued frames, and returns where they end. If the file must grow, a small write adds `room` for more.
    pub(super) fn write_frames(&mut self, room: u64) -> io::Result<u64> {
        let length = self.tail.len();
        let end = self.tail_at + length as u64;
        let zeros = if end <= self.file_bytes {
            // In place of the next header, they show that what follows is no torn write.
            (self.file_bytes - end).min(frame::HEADER_BYTES as u64)
        } else if end - self.written < room / 64 {
            room
        } else {
            0
        };
        self.tail.grow((length + zeros as usize).next_multiple_of(self.block) - length).fill(0);
        let SegmentFile { file, head } = &mut self.segment;
        if self.tail_at == 0 {
            self.tail[..RECORD_BYTES].copy_from_slice(&head[..RECORD_BYTES]);
            head.copy_from_slice(&self.tail[..self.block]);
        }
        file.write(self.tail_at, &self.tail)?;

        self.file_bytes = self.file_bytes.max(self.tail_at + self.tail.len() as u64);
        let full_blocks = length / self.block * self.block;
        self.tail.keep(full_blocks..length);
        self.tail_at += full_blocks as u64;
        self.written = end;
        Ok(end)
    }

    pub(super) fn write_record(&mut self, record: &[u8]) -> io::Result<()> {
        self.segment.write_record(record)
    }

    pub(super) fn file(&mut self) -> &mut F {
        &mut self.segment.file
    }

    pub(super) fn file_bytes(&self) -> u64 {
        self.file_bytes
    }
}
