//! Tells one future's wake-ups from the others of its task.

use std::{
    sync::{
        Arc,
        atomic::{AtomicBool, Ordering::AcqRel},
    },
    task::{Context, Wake, Waker},
};

pub struct Bell {
    ring: Arc<Ring>,
    waker: Waker,
}

struct Ring {
    has_rung: AtomicBool,
    task: Waker,
}

impl Wake for Ring {
    fn wake(self: Arc<Self>) {
        self.has_rung.swap(true, AcqRel);
        self.task.wake_by_ref();
    }
}

impl Default for Bell {
    fn default() -> Self {
        Self::of(Waker::noop())
    }
}

impl Bell {
    fn of(task: &Waker) -> Self {
        let ring = Arc::new(Ring { has_rung: false.into(), task: task.clone() });
        Self { waker: ring.clone().into(), ring }
    }

    /// Has it wake this task from now on. If that is a change, the future must be polled, and this returns true.
    pub fn follow(&mut self, task: &Waker) -> bool {
        let has_moved = !self.ring.task.will_wake(task);
        if has_moved {
            *self = Self::of(task);
        }
        has_moved
    }

    /// Whether it has rung since this was last asked.
    pub fn take_ring(&self) -> bool {
        self.ring.has_rung.swap(false, AcqRel)
    }

    /// What to poll the future with.
    pub fn context(&self) -> Context<'_> {
        Context::from_waker(&self.waker)
    }
}
