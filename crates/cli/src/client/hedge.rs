//! A call to the best replica, which is sent to another as well if that one stalls and is replaced.
//!
//! The first copy is never given up, since its replica may only be busy. None goes to a cluster that has been
//! restored since, which cannot know what the first did.

use std::{cell::Cell, time::Duration};

use gavel_sdk::{Admin, Code, Problem};
use tokio::time::sleep;

use super::{
    Common,
    survey::{Sighting, best_replica, survey},
};
use crate::output;

const LOOK_ELSEWHERE_EVERY: Duration = Duration::from_millis(500);
/// This doubles with each further copy.
const FIRST_PATIENCE: Duration = Duration::from_secs(2);

impl Common {
    pub async fn ask<T>(&self, call: impl AsyncFn(Admin) -> Result<T, Problem>) -> Result<T, Problem> {
        self.hedge(call, &Cell::new(false)).await
    }

    /// For a list that any replica can give. If none serves, it comes from the one that has applied most.
    pub async fn list<T>(&self, call: impl AsyncFn(Admin) -> Result<T, Problem>) -> Result<T, Problem> {
        let trouble = match self.ask(&call).await {
            Err(trouble) if matches!(trouble.code(), Code::NoQuorum | Code::Recovering | Code::Overloaded) => trouble,
            answer => return answer,
        };
        let sightings = survey(&self.endpoints, |_| false).await?;
        let answers = sightings.iter().filter_map(|seen| Some((&seen.address, seen.status.as_ref()?)));
        // An empty replica would say that there is nothing.
        let informed = answers.filter(|(_, status)| status.applied_index > 0);
        let Some((address, status)) = informed.max_by_key(|(_, status)| (status.lineage, status.applied_index)) else {
            return Err(trouble);
        };
        let admin = self.endpoints.admin(address, self.timeout())?;
        let list = call(admin.allowing_stale()).await?;
        output::warn(format_args!("this is what {} knows, which may be out of date ({trouble})", status.name));
        Ok(list)
    }

    /// For a call that has an effect. It must be safe to repeat.
    pub async fn order<T>(&self, call: impl AsyncFn(Admin) -> Result<T, Problem>) -> Result<T, Problem> {
        let is_in_doubt = Cell::new(false);
        self.hedge(call, &is_in_doubt).await.map_err(|problem| {
            // A refusal speaks for one copy only.
            if !is_in_doubt.get() || problem.holds_for_every_copy() {
                return problem;
            }
            let detail = format!("it was sent to two replicas, and may yet take effect; run it again ({problem})");
            Problem::new(Code::OutcomeUnknown, detail)
        })
    }

    /// `is_in_doubt` says whether a copy besides the one that was answered may take effect.
    async fn hedge<T>(
        &self,
        call: impl AsyncFn(Admin) -> Result<T, Problem>,
        is_in_doubt: &Cell<bool>,
    ) -> Result<T, Problem> {
        let first = self.best_replica().await?;
        let is_alternative = |best: &Sighting| best.address != first.address && best.lineage() == first.lineage();
        let elsewhere = async {
            let mut patience = FIRST_PATIENCE;
            loop {
                sleep(LOOK_ELSEWHERE_EVERY).await;
                let best = best_replica(&self.endpoints, Duration::ZERO).await.ok();
                let Some(other) = best.filter(is_alternative) else { continue };
                let was_in_doubt = is_in_doubt.replace(true);
                match call(self.endpoints.admin(&other.address, patience)?).await {
                    Err(problem) if problem.code() == Code::OutcomeUnknown => {
                        patience = (2 * patience).min(self.timeout());
                    }
                    Err(problem) if problem.code().is_retryable() => is_in_doubt.set(was_in_doubt),
                    // A gateway says this of the calls that only a replica takes.
                    Err(problem) if problem.code() == Code::Invalid && other.of_replica().is_none() => {
                        is_in_doubt.set(was_in_doubt);
                    }
                    answer => return answer,
                }
            }
        };
        tokio::select! {
            biased;
            answer = call(self.endpoints.admin(&first.address, self.timeout())?) => answer,
            answer = elsewhere => answer,
        }
    }
}
