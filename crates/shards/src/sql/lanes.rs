//! Shares the connections among kinds of work, so that however much of one kind is stuck, the others carry on.

#[derive(Clone, Copy)]
pub enum Lane {
    /// A decision's first try.
    Decision,
    Prepare,
    /// A decision that has failed before.
    Retry,
}

/// Indexed by lane.
pub struct Lanes {
    running: [usize; 3],
    limits: [usize; 3],
}

impl Lanes {
    pub fn new(connections: usize) -> Self {
        let most = connections * 3 / 4;
        Self { running: [0; 3], limits: [most, most, connections.div_ceil(8)] }
    }

    /// Starts a task from the least busy lane that has both room and work.
    pub fn start<T>(&mut self, mut next_in: impl FnMut(Lane) -> Option<T>) -> Option<(Lane, T)> {
        let mut lanes = [Lane::Decision, Lane::Prepare, Lane::Retry];
        lanes.sort_by_key(|&lane| self.running[lane as usize]);
        let (lane, task) = (lanes.into_iter())
            .filter(|&lane| self.running[lane as usize] < self.limits[lane as usize])
            .find_map(|lane| Some((lane, next_in(lane)?)))?;
        self.running[lane as usize] += 1;
        Some((lane, task))
    }

    pub fn is_running(&self, lane: Lane) -> bool {
        self.running[lane as usize] > 0
    }

    pub fn end(&mut self, lane: Lane) {
        self.running[lane as usize] -= 1;
    }
}
