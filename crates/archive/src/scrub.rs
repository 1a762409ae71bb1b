//! Reads through the pages, and then the index, to find damage before anybody needs them.

use crate::{Error, Result, archive::Shared, index::Part};

/// What is checked next. A round leaves out whatever comes after its first step, or a load could keep it from ending.
#[derive(Clone, Copy)]
pub(crate) enum Scrub {
    Pages {
        next: u64,
        end: Option<u64>,
    },
    /// A slice of the first run that ends after a page.
    Run {
        after: u64,
        slice: u64,
        end: u64,
    },
}

impl Scrub {
    pub fn from(page: u64) -> Self {
        Self::Pages { next: page, end: None }
    }

    /// Returns true at the end of a round.
    pub fn step(&mut self, shared: &Shared) -> Result<bool> {
        let (step, view) = (shared.settings.step_pages, shared.view());
        match *self {
            Self::Pages { next, end } => {
                let (end, live) = (end.unwrap_or(view.pages.end), view.live.clone());
                let (mut next, mut left) = (next.max(view.pages.start).min(end), step);
                drop(view);
                loop {
                    let run = live.first_run(next..end, left);
                    next = run.end;
                    left -= run.end - run.start;
                    *self = if next < end {
                        Self::Pages { next, end: Some(end) }
                    } else {
                        Self::Run { after: 0, slice: 0, end }
                    };
                    let result = shared.pages.read(run);
                    if let Err(Error::Damaged { page }) = result {
                        *self = Self::Pages { next: page + 1, end: Some(end) };
                    }
                    if result.is_err() || left == 0 || next == end {
                        return result.map(|_| false);
                    }
                }
            }
            Self::Run { after, slice, end } => {
                let mut parts = view.parts.iter().filter(|part| part.pages.end > after && part.pages.start < end);
                let run = parts.find_map(Part::run).cloned();
                drop(view);
                let Some(run) = run else {
                    *self = Self::from(0);
                    return Ok(true);
                };
                *self = match run.check_slice(slice, step) {
                    Ok(true) => Self::Run { after, slice: slice + 1, end },
                    Ok(false) | Err(Error::Indexing) => Self::Run { after: run.shape.pages.end, slice: 0, end },
                    Err(error) => return Err(error),
                };
                Ok(false)
            }
        }
    }
}
