//! Copies snapshots and the archive's pages between replicas, and checks that the replicas' pages are equal.

use gavel_core::Input;
use gavel_storage::{Error, KeyStore, Part, Result, Span, snapshot};

use crate::{
    group::{self, id},
    world::World,
};

impl World {
    pub(crate) fn fetch(&mut self, to: usize, from: usize) {
        if self.machines[to].process.is_some() && self.try_fetch(to, from).is_none() {
            self.post(to, Input::SnapshotFetched(id(from), None));
        }
    }

    fn try_fetch(&mut self, to: usize, from: usize) -> Option<()> {
        let loaded = self.can_reach(to, from).then(|| snapshot::load(&self.machines[from].storage.root))?;
        let (snapshot, marks) = self.outcome(from, loaded)?;
        let incoming = self.outcome(to, self.machines[to].storage.key_store().expect(marks?))?;

        let pieces = Vec::from_iter(incoming.missing().iter().flat_map(Span::pieces));
        let breaks = self.env.profile.loss > 0.0 && self.env.chance(0.3);
        let breaks_in = breaks.then(|| self.env.random.usize(..=pieces.len()));
        for (nth, mut piece) in pieces.into_iter().enumerate().take(breaks_in.map_or(usize::MAX, |nth| nth + 1)) {
            if breaks_in == Some(nth) {
                piece.pages.end = self.env.random.u64(piece.pages.start + 1..=piece.pages.end);
            }
            let bytes = self.outcome(from, self.machines[from].storage.key_store().pages(&piece))?;
            self.outcome(to, incoming.receive(&piece, &bytes))?;
        }
        if breaks {
            self.env.referee.count("transfers broken");
            return None;
        }
        self.machines[to].process.as_mut()?.take_fetched(id(from), snapshot?, incoming, &mut self.env);
        Some(())
    }

    fn can_reach(&self, to: usize, from: usize) -> bool {
        self.machines[from].process.is_some() && !self.is_silent(from, to)
    }

    /// A failure of the disk ends the process. Any other ends only the transfer.
    fn outcome<T>(&mut self, machine: usize, result: Result<T>) -> Option<T> {
        match &result {
            Err(Error::Unusable(why)) => assert!(!why.contains("another history"), "pages must be equal: {why}"),
            Ok(_) | Err(Error::Unavailable(_)) => {}
            Err(error) => self.machines[machine].fail(error, &mut self.env),
        }
        result.ok()
    }

    pub(crate) fn repair(&mut self, to: usize) {
        if self.machines[to].process.is_some() {
            let repaired = self.try_repair(to);
            self.outcome(to, repaired);
        }
    }

    fn try_repair(&mut self, to: usize) -> Result<()> {
        let store = self.machines[to].storage.key_store();
        for span in store.damage()? {
            let mut peers = (0..self.machines.len()).filter(|&from| from != to && self.can_reach(to, from));
            if let Some(bytes) = peers.find_map(|from| self.machines[from].storage.key_store().pages(&span).ok()) {
                store.repair(&span, &bytes)?;
                self.env.referee.count("pages repaired");
            }
        }
        Ok(())
    }

    fn archives(&self) -> Vec<(usize, KeyStore)> {
        let members = self.env.referee.log.roster().ids().map(group::machine);
        members.map(|machine| (machine, self.machines[machine].storage.key_store().clone())).collect()
    }

    /// Lets each scrub finish. The cluster must be idle, and free of faults.
    ///
    /// As in the server, a replica with a damaged page that another has deleted takes a snapshot, which frees it.
    /// Returns false while one has yet to.
    pub(crate) fn mend_archives(&mut self) -> Result<bool> {
        let archives = self.archives();
        for (machine, store) in &archives {
            for part in [Part::ALL; 2].concat() {
                while !store.scrub(part)? {}
            }
            self.try_repair(*machine)?;
            while store.tidy()? {}

            let is_obsolete = |span| archives.iter().any(|(_, it)| matches!(it.pages(span), Err(Error::Unusable(_))));
            if store.damage()?.iter().any(is_obsolete) {
                self.post(*machine, Input::SnapshotWanted);
                return Ok(false);
            }
        }
        Ok(true)
    }

    pub(crate) fn compare_archives(&mut self) -> Result<()> {
        let stores = Vec::from_iter(self.archives().into_iter().map(|(_, store)| store));
        let first = stores[0].pin_current()?;
        for store in &stores[1..] {
            let other = store.pin_current()?;
            assert_eq!(first.marks.digest(), other.marks.digest(), "replicas' archives must be equal");
            // Each expires keys at its own snapshots, so one holds all the pages that the other does.
            let count = |it: &gavel_storage::Pinned| it.spans(Part::Expiring, 0).flat_map(|span| span.pages).count();
            let smaller = if count(&first) < count(&other) { &first } else { &other };
            for span in Part::ALL.into_iter().flat_map(|part| smaller.spans(part, 0)) {
                assert!(stores[0].pages(&span)? == store.pages(&span)?, "replicas' pages must be equal");
            }
        }
        if first.span(Part::Expiring).pages.start > 0 {
            self.env.referee.count("files of keys expired");
        }
        Ok(())
    }
}
