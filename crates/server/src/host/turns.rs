//! Lets whichever thread has input for a state machine step it, as in flat combining (Hendler and others, 2010).
//!
//! A *guest* never waits for the lock, and takes only a few steps, since it has work of its own to get back to.

use std::sync::{
    Mutex,
    atomic::{AtomicBool, Ordering::SeqCst, fence},
};

/// One for its own input, and one for whatever came meanwhile.
const STEPS_PER_GUEST: usize = 2;

pub(super) struct Turns<T> {
    machine: Mutex<T>,
    /// Input has come since the last step began. Whoever holds the lock looks at this after releasing it.
    is_wanted: AtomicBool,
}

impl<T> Turns<T> {
    pub(super) fn new(machine: T) -> Self {
        Self { machine: Mutex::new(machine), is_wanted: false.into() }
    }

    /// To be called once the input is queued. Returns whether the owner must be woken to step it.
    pub(super) fn step_as_guest(&self, mut step: impl FnMut(&mut T)) -> bool {
        self.is_wanted.store(true, SeqCst);
        for _ in 0..STEPS_PER_GUEST {
            let Some(Ok(mut machine)) = self.is_wanted().then(|| self.machine.try_lock()) else { return false };
            self.is_wanted.swap(false, SeqCst);
            step(&mut machine);
        }
        self.is_wanted()
    }

    /// The owner must not sleep afterwards while the machine [`Turns::is_wanted`].
    pub(super) fn step_as_owner<R>(&self, step: impl FnOnce(&mut T) -> R) -> R {
        let mut machine = self.machine.lock().expect("a panic ends the process");
        self.is_wanted.swap(false, SeqCst);
        step(&mut machine)
    }

    pub(super) fn is_wanted(&self) -> bool {
        // So that a guest sees the lock free, or else its holder sees the guest's mark.
        fence(SeqCst);
        self.is_wanted.load(SeqCst)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn input_that_comes_during_a_step_gets_another_and_a_guest_is_not_kept_for_long() {
        let turns = Turns::new(0);
        let arrive = || assert!(!turns.step_as_guest(|_| unreachable!("another has the lock")));
        for (arrivals, steps, wakes_owner) in [(0, 1, false), (1, 2, false), (100, STEPS_PER_GUEST, true)] {
            let step = |taken: &mut usize| {
                *taken += 1;
                (*taken <= arrivals).then(arrive);
            };
            assert_eq!(turns.step_as_guest(step), wakes_owner);
            assert_eq!(turns.step_as_owner(std::mem::take), steps);
            assert!(!turns.is_wanted());
        }
        turns.step_as_owner(|_| arrive());
        assert!(turns.is_wanted());
    }
}
