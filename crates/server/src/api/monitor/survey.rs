//! Shares one look at the core among everybody who asks at about the same time.

use std::{sync::Arc, time::Duration};

use gavel_core::state::State;
use tokio::{
    sync::Mutex,
    time::{Instant, sleep_until},
};

use crate::api::service::{Result, Service};

/// However many are watching, the core is asked each kind of question no more often than this.
const GAP: Duration = Duration::from_millis(100);

pub(super) struct Survey<T, Query = ()> {
    latest: Mutex<Option<(Query, Instant, Arc<T>)>>,
    gap: Duration,
}

impl<T> Survey<T> {
    /// For a question that is quick, and whose answer is wanted at once.
    pub(super) fn without_gap() -> Self {
        Self { gap: Duration::ZERO, ..Self::default() }
    }
}

impl<T, Query> Default for Survey<T, Query> {
    fn default() -> Self {
        Self { latest: Mutex::default(), gap: GAP }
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
        let asked = Instant::now();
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
