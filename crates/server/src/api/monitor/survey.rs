//! Shares one look at the core among everybody who asks at about the same time.

use std::{sync::Arc, time::Duration};

use gavel_core::state::State;
use tokio::{
    sync::{Mutex, MutexGuard},
    time::{Instant, sleep_until},
};

use crate::api::service::{Result, Service};

/// However many are watching, the core is asked each kind of question no more often than this.
const GAP: Duration = Duration::from_millis(100);

pub(super) struct Survey<T, Query = ()> {
    latest: Mutex<Option<(Query, Instant, Arc<T>)>>,
    gap: Duration,
    /// Held by whoever keeps an answer while it waits for something else.
    keeper: Mutex<()>,
}

impl<T> Survey<T> {
    /// For a question that is quick, and whose answer is wanted at once.
    pub(super) fn without_gap() -> Self {
        Self { gap: Duration::ZERO, ..Self::default() }
    }
}

impl<T, Query> Default for Survey<T, Query> {
    fn default() -> Self {
        Self { latest: Mutex::default(), gap: GAP, keeper: Mutex::default() }
    }
}

impl<T: Send + 'static, Query: PartialEq> Survey<T, Query> {
    pub(super) async fn take_from_state(
        &self,
        service: &Service,
        query: Query,
        look: impl FnOnce(&State) -> T + Send + 'static,
    ) -> Result<Arc<T>> {
        self.take(query, service.inspect_state(look)).await
    }

    /// The answer is from a look that began after this call did, so it is never stale.
    pub(super) async fn take(&self, query: Query, look: impl Future<Output = Result<T>>) -> Result<Arc<T>> {
        self.take_since(Instant::now(), query, look).await
    }

    /// Likewise, for a caller that must then wait. Such callers go one at a time, or each would keep an answer of its own.
    pub(super) async fn keep(
        &self,
        query: Query,
        look: impl Future<Output = Result<T>>,
    ) -> Result<(Arc<T>, MutexGuard<'_, ()>)> {
        let asked = Instant::now();
        let turn = self.keeper.lock().await;
        Ok((self.take_since(asked, query, look).await?, turn))
    }

    /// The answer is from a look that began at `asked`, or later.
    pub(super) async fn take_since(
        &self,
        asked: Instant,
        query: Query,
        look: impl Future<Output = Result<T>>,
    ) -> Result<Arc<T>> {
        let mut latest = self.latest.lock().await;
        match &*latest {
            Some((answered, began, answer)) if *answered == query && *began >= asked => return Ok(answer.clone()),
            Some((_, began, _)) if began.elapsed() < self.gap => sleep_until(*began + self.gap).await,
            _ => {}
        }
        let began = Instant::now();
        let answer = Arc::new(look.await?);
        *latest = Some((query, began, answer.clone()));
        Ok(answer)
    }
}

#[cfg(test)]
mod tests {
    use tokio::{task::JoinSet, time::sleep};

    use super::*;

    #[tokio::test]
    async fn callers_that_come_faster_than_they_are_served_do_not_keep_an_answer_each() {
        let (survey, answers, mut callers) = (Arc::new(Survey::without_gap()), Arc::new(()), JoinSet::new());
        for _ in 0..20 {
            let (survey, answers) = (survey.clone(), Arc::downgrade(&answers));
            callers.spawn(async move {
                let _kept = survey.keep((), async { Ok(answers.upgrade()) }).await;
                std::future::pending::<()>().await;
            });
            sleep(Duration::from_millis(1)).await;
        }
        assert_eq!(Arc::strong_count(&answers), 2);
    }
}
