//! Which of a submission's keys no other lineage can have taken.

use gavel_types::{JobSpec, KeyId, Keyed, Refusal, Token, derived_job_key};

use crate::{KeyOrigin, State, encoding::Text};

/// What is known of where a submission's keys come from.
pub(crate) struct Provenance<'a> {
    /// Its own key, and what the caller says of that.
    pub(crate) key: Text<'a>,
    pub(crate) origin: KeyOrigin,
    /// That of the attempt which it completes, in a restored cluster. Only this lineage has had it.
    pub(crate) token: Option<Token>,
}

impl Provenance<'_> {
    fn has_token(&self, key: Text) -> bool {
        self.token.is_some_and(|token| key.as_str().contains(&token.to_string()))
    }

    pub(crate) fn of_own_key(&self) -> KeyOrigin {
        if self.has_token(self.key) { KeyOrigin::New } else { self.origin }
    }

    pub(crate) fn of_job(&self, position: usize, key: Text) -> KeyOrigin {
        let is_derived = || derived_job_key(self.key.as_str(), position) == key.as_str();
        let is_new = self.has_token(key) || (self.origin == KeyOrigin::New && is_derived());
        if is_new { KeyOrigin::New } else { KeyOrigin::Unknown }
    }
}

impl State {
    /// Refuses the keys that version 5 would take from the log although they could run twice, so that a handler can
    /// keep them out of it. They must not be on record. `token` is that of the attempt which the submission completes.
    pub fn screen_keys(
        &self,
        (id, key): (KeyId, &str),
        origin: KeyOrigin,
        token: Option<Token>,
        jobs: &[Keyed<JobSpec>],
    ) -> Result<(), Refusal> {
        let provenance = Provenance { key: key.into(), origin, token: token.filter(|_| self.restoration().is_some()) };
        // Until a new leader's first batch, the time is that from before any outage.
        let knows_the_time = self.reigns().last().is_none_or(|reign| reign.epoch == self.epoch());
        let check = |id, key, origin| {
            self.check_past(id, key, origin)?;
            if knows_the_time { self.check_lead(id, key, origin) } else { Ok(()) }
        };
        check(id, key.into(), provenance.of_own_key())?;
        jobs.iter().enumerate().try_for_each(|(position, job)| {
            let key = job.key.as_str().into();
            check(job.id, key, provenance.of_job(position, key))
        })
    }
}
