//! A replica whose disk is empty or old has forgotten revocations, so an older token may be one that it used to refuse.

use std::sync::{
    Arc,
    atomic::{AtomicU64, Ordering::SeqCst},
};

use gavel_proto::{Code, Problem};
use gavel_trust::token::Claims;

/// When it began, in milliseconds since 1970, or zero if there is none.
#[derive(Clone, Default)]
pub(crate) struct Amnesia(Arc<AtomicU64>);

impl Amnesia {
    pub(crate) fn begin(&self) {
        self.0.store(crate::machine::wall_clock().0.max(1), SeqCst);
    }

    pub(crate) fn end(&self) {
        self.0.store(0, SeqCst);
    }

    pub(crate) fn lasts(&self) -> bool {
        self.0.load(SeqCst) != 0
    }

    /// Fails if the token's revocation could have been forgotten.
    pub(crate) fn check(&self, token: &Claims) -> Result<(), Problem> {
        let since = self.0.load(SeqCst);
        if since == 0 || token.made_at_ms.is_some_and(|made| made > since) {
            return Ok(());
        }
        let detail = "this replica's disk is empty or old, and no other has yet told it which tokens are revoked; start \
                      the others, or use a new token from `gavel token create`";
        Err(Problem::new(Code::Recovering, detail))
    }
}
