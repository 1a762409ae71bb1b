//! Deals events into piles by key, through temporary files, so that a history of any size is sorted a pile at a time.

use std::{
    fs::File,
    io::{self, Write},
    os::unix::fs::FileExt,
    path::Path,
    sync::Mutex,
};

use anyhow::{Context, Result};

use super::{Evidence, Survey, replay::replay, trail::Event};
use crate::clock::Micros;

/// A pile and its buffers are in memory once for each thread.
#[derive(Clone, Copy)]
pub struct Sizes {
    pub events_per_pile: u64,
    /// Shared among the piles.
    pub buffer_bytes: usize,
}

impl Default for Sizes {
    /// About 60 MiB for each thread.
    fn default() -> Self {
        Self { events_per_pile: 1 << 20, buffer_bytes: 8 << 20 }
    }
}

pub struct Piles {
    pub count: usize,
    spills: Vec<Spill>,
}

/// The events that one thread has dealt.
struct Spill {
    file: File,
    length: u64,
    piles: Vec<Pile>,
    chunk_bytes: usize,
    /// Times are stored from this moment, which makes them shorter.
    zero: Micros,
}

#[derive(Clone, Default)]
struct Pile {
    /// Each one's offset in the file, and its length.
    chunks: Vec<(u64, usize)>,
    unwritten: Vec<u8>,
}

impl Piles {
    pub fn deal(evidence: &Evidence, survey: &Survey, sizes: Sizes) -> Result<Self> {
        let count = (survey.events.div_ceil(sizes.events_per_pile) as usize).max(rayon::current_num_threads());
        let processes = Mutex::new(evidence.processes.iter());
        let next_process = || processes.lock().expect("nothing panics under this lock").next();
        let spills = rayon::broadcast(|_| {
            let mut spill = Spill::create(&evidence.directory, count, sizes, survey.began)?;
            let mut written = Ok(());
            while let Some((node, lives)) = next_process() {
                replay(lives, &survey.rollbacks[node], |event| {
                    if written.is_ok() {
                        written = spill.push(event);
                    }
                })?;
            }
            written.map(|()| spill).context("cannot sort the history; its disk needs as much room again")
        });
        Ok(Self { count, spills: spills.into_iter().collect::<Result<_>>()? })
    }

    /// Replaces `events` by those of one pile, in order of key and then of time.
    pub fn read(&self, pile: usize, events: &mut Vec<Event>) -> Result<()> {
        events.clear();
        let mut chunk = Vec::new();
        for spill in &self.spills {
            for &(offset, length) in &spill.piles[pile].chunks {
                chunk.resize(length, 0);
                spill.file.read_exact_at(&mut chunk, offset)?;
                spill.decode(&chunk, events)?;
            }
            spill.decode(&spill.piles[pile].unwritten, events)?;
        }
        events.sort_unstable_by_key(|event| (event.op, event.at));
        Ok(())
    }
}

impl Spill {
    fn create(directory: &Path, piles: usize, sizes: Sizes, zero: Micros) -> Result<Self> {
        let file =
            tempfile::tempfile_in(directory).with_context(|| format!("cannot write in {}", directory.display()))?;
        Ok(Self { file, length: 0, piles: vec![Pile::default(); piles], chunk_bytes: sizes.buffer_bytes / piles, zero })
    }

    fn push(&mut self, event: Event) -> io::Result<()> {
        let number = event.op.submitted().hash(0) as usize % self.piles.len();
        let pile = &mut self.piles[number];
        postcard::to_io(&Event { at: event.at - self.zero, ..event }, &mut pile.unwritten)
            .expect("events always encode");
        if pile.unwritten.len() >= self.chunk_bytes {
            self.file.write_all(&pile.unwritten)?;
            pile.chunks.push((self.length, pile.unwritten.len()));
            self.length += pile.unwritten.len() as u64;
            pile.unwritten.clear();
        }
        Ok(())
    }

    fn decode(&self, mut bytes: &[u8], events: &mut Vec<Event>) -> Result<()> {
        while !bytes.is_empty() {
            let (event, rest): (Event, _) = postcard::take_from_bytes(bytes)?;
            events.push(Event { at: event.at + self.zero, ..event });
            bytes = rest;
        }
        Ok(())
    }
}
