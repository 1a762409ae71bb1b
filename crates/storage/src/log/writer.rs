//! Writes the newest segment in whole blocks, so that it can bypass the page cache.
//!
//! The block in which the frames end is written again with the next ones, as the page cache would. So is the first block,
//! which holds the persist record.

use std::io;

use gavel_core::consensus::Write;

use super::persisted::RECORD_BYTES;
use crate::{DiskFile, aligned::Aligned, frame};

pub(super) struct Writer<F> {
    file: F,
    block: usize,
    head: Aligned,
    /// From the start of the block in which the written frames end, to the end of the queued ones.
    tail: Aligned,
    tail_at: u64,
    written: u64,
    /// How much of the file has been written at all, if only with zeros or as an earlier segment.
    file_bytes: u64,
}

impl<F: DiskFile> Writer<F> {
    /// Continues a file that starts with `contents`.
    pub(super) fn new(file: F, block: usize, contents: Vec<u8>, file_bytes: u64) -> Self {
        let written = contents.len() as u64;
        let tail_at = contents.len() / block * block;
        let tail = Aligned::from(contents[tail_at..].to_vec());
        let mut head = Aligned::from(contents);
        head.resize(RECORD_BYTES.next_multiple_of(block), block);
        Self { file, block, head, tail, tail_at: tail_at as u64, written, file_bytes }
    }

    /// Queues a frame, and returns its checksum.
    pub(super) fn append(&mut self, seed: u32, write: &Write) -> u32 {
        self.tail.extend_with(|bytes| frame::append(bytes, seed, write))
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
        self.tail.resize((length + zeros as usize).next_multiple_of(self.block), self.block);
        if self.tail_at == 0 {
            self.tail[..RECORD_BYTES].copy_from_slice(&self.head[..RECORD_BYTES]);
            self.head.copy_from_slice(&self.tail[..self.block]);
        }
        self.file.write(self.tail_at, &self.tail)?;

        self.file_bytes = self.file_bytes.max(self.tail_at + self.tail.len() as u64);
        let full_blocks = length / self.block * self.block;
        self.tail.keep(full_blocks..length);
        self.tail_at += full_blocks as u64;
        self.written = end;
        Ok(end)
    }

    pub(super) fn write_record(&mut self, record: &[u8]) -> io::Result<()> {
        self.head[..RECORD_BYTES].copy_from_slice(record);
        self.file.write(0, &self.head)
    }

    pub(super) fn sync(&mut self) -> io::Result<()> {
        self.file.sync()
    }

    pub(super) fn file_bytes(&self) -> u64 {
        self.file_bytes
    }
}
