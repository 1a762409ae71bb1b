//! The tokens that have been checked, and when they stop being good.

use std::{
    collections::{BTreeMap, BTreeSet},
    sync::{
        Arc, Mutex, MutexGuard, OnceLock,
        atomic::{AtomicU64, Ordering},
    },
    time::Duration,
};

use foldhash::HashMap;
use gavel_core::{CallerId, Index, Name, Names, QueueScope};
use gavel_proto::{Code, Problem};
use gavel_trust::token::{self, Claims, PublicKey};
use tokio::{
    sync::{Semaphore, watch},
    time::timeout,
};
use tokio_util::sync::CancellationToken;

use crate::{amnesia::Amnesia, trust::Trust};

/// Beyond this many, those that nobody is using are forgotten.
const REMEMBERED: usize = 1 << 16;
/// A revocation is acted on at once. Expiry and retired keys wait for a sweep.
const SWEEP_EVERY: Duration = Duration::from_millis(500);

/// A token that has fewer connections than this may take a spare place.
const FIRST_CONNECTIONS: usize = 4;

/// A genuine token, shared by all who present it.
pub(super) struct Pass {
    pub(super) token: Arc<str>,
    pub(super) caller: CallerId,
    pub(super) claims: Claims,
    pub(super) names: Names,
    /// Absent if it may use every queue.
    pub(super) queues: Option<Arc<QueueScope>>,
    signed_by: PublicKey,
    /// That of the node which checked it.
    pub(super) amnesia: Amnesia,
    pub(super) first_connections: Arc<Semaphore>,
    pub(super) why_lapsed: OnceLock<Problem>,
    pub(super) lapsed: CancellationToken,
}

pub(crate) struct Passes {
    cluster: String,
    trust: Trust,
    revoked: watch::Receiver<BTreeSet<Name>>,
    suspended: Suspended,
    amnesia: Amnesia,
    known: Mutex<Known>,
    last_caller: AtomicU64,
}

/// The tokens that a replica may have refused before it was restarted, each with the entry that will tell.
pub(crate) type Suspended = watch::Sender<BTreeMap<Name, Index>>;

/// By a digest of the token, so that how long a look-up takes says nothing about any.
type Known = HashMap<blake3::Hash, Arc<Pass>>;

pub(super) fn unauthenticated(detail: impl Into<String>) -> Problem {
    Problem::new(Code::Unauthenticated, detail)
}

impl Passes {
    pub(crate) fn start(
        cluster: String,
        trust: Trust,
        mut revoked: watch::Receiver<BTreeSet<Name>>,
        suspended: Suspended,
        amnesia: Amnesia,
    ) -> Arc<Self> {
        let passes = Arc::new(Self {
            cluster,
            trust,
            revoked: revoked.clone(),
            suspended,
            amnesia,
            known: Mutex::default(),
            last_caller: AtomicU64::default(),
        });
        let swept = passes.clone();
        tokio::spawn(async move {
            while !matches!(timeout(SWEEP_EVERY, revoked.changed()).await, Ok(Err(_))) {
                swept.sweep();
            }
        });
        passes
    }

    fn known(&self) -> MutexGuard<'_, Known> {
        self.known.lock().expect("nothing panics under this lock")
    }

    pub(super) fn check(&self, text: &str) -> Result<Arc<Pass>, Problem> {
        let (digest, identity) = (blake3::hash(text.as_bytes()), self.trust.current());
        let remembered = self.known().get(&digest).cloned();
        let pass = remembered.map_or_else(|| self.verify(text, &identity.token_keys), Ok)?;
        // Before the revoked ones, which it joins before it leaves these.
        self.why_suspended(&pass).map_or(Ok(()), Err)?;
        let mut known = self.known();
        if let Some(why) = why_not(&pass, &self.revoked.borrow(), &identity.token_keys) {
            return Err(why);
        }
        Ok(known.entry(digest).or_insert(pass).clone())
    }

    fn why_suspended(&self, Pass { claims: Claims { id, .. }, .. }: &Pass) -> Option<Problem> {
        self.suspended.borrow().contains_key(id.as_str()).then(|| {
            let detail = format!(
                "this replica has yet to apply its log again, in which token {id} is revoked; use another token"
            );
            Problem::new(Code::Recovering, detail)
        })
    }

    fn verify(&self, text: &str, keys: &[PublicKey]) -> Result<Arc<Pass>, Problem> {
        let (claims, signed_by) = token::verify(text, keys).map_err(|flaw| unauthenticated(flaw.to_string()))?;
        if claims.cluster != self.cluster {
            let Claims { id, cluster, .. } = claims;
            return Err(unauthenticated(format!(
                "token {id} is for cluster {cluster:?}, and this is {:?}; check the endpoints",
                self.cluster
            )));
        }
        let names = Names(claims.name.as_str().into());
        let queues = QueueScope(claims.queues.iter().map(|queue| Names(queue.into())).collect());
        Ok(Arc::new(Pass {
            token: text.into(),
            caller: CallerId(self.last_caller.fetch_add(1, Ordering::Relaxed) + 1),
            claims,
            names,
            queues: (!queues.0.is_empty()).then(|| Arc::new(queues)),
            signed_by,
            amnesia: self.amnesia.clone(),
            first_connections: Arc::new(Semaphore::new(FIRST_CONNECTIONS)),
            why_lapsed: OnceLock::new(),
            lapsed: CancellationToken::new(),
        }))
    }

    /// Ends the calls and streams of the tokens that are no longer good.
    fn sweep(&self) {
        let (identity, mut ended) = (self.trust.current(), Vec::new());
        {
            let (mut passes, revoked) = (self.known(), self.revoked.borrow());
            let has_room = passes.len() <= REMEMBERED;
            passes.retain(|_, pass| {
                match why_not(pass, &revoked, &identity.token_keys).or_else(|| self.why_suspended(pass)) {
                    None => has_room || Arc::strong_count(pass) > 1,
                    Some(why) => {
                        ended.push((pass.clone(), why));
                        false
                    }
                }
            });
        }
        for (pass, why) in ended {
            if Arc::strong_count(&pass) > 1 {
                tracing::info!(role = %pass.claims.role, name = pass.claims.name, why = why.detail, "ending a token's calls");
            }
            pass.why_lapsed.get_or_init(|| why);
            pass.lapsed.cancel();
        }
    }
}

fn why_not(Pass { claims, signed_by, .. }: &Pass, revoked: &BTreeSet<Name>, keys: &[PublicKey]) -> Option<Problem> {
    let what = if revoked.contains(claims.id.as_str()) {
        "has been revoked"
    } else if claims.has_expired() {
        "has expired"
    } else if !keys.contains(signed_by) {
        "was signed by a key that has been retired"
    } else {
        return None;
    };
    Some(unauthenticated(format!("token {} {what}; get another from `gavel token create`", claims.id)))
}

#[cfg(test)]
mod tests {
    use gavel_core::handler::Request;
    use gavel_proto::request::Body;
    use gavel_trust::{
        Authority, Files, Identity,
        token::{Role, Token},
    };

    use super::{super::Caller, *};

    #[test]
    fn a_list_of_parts_is_marked_with_its_token() {
        let folder = tempfile::tempdir().unwrap();
        let mut authority = Authority::create(&folder.path().join("authority"), "c").unwrap();
        authority.issue_certificate("a", &[], Duration::from_secs(3600)).unwrap();
        let identity = Identity::new(&Files::read(&authority.folder_of("a")).unwrap(), "a").unwrap();
        let Token { claims, text } = authority.sign_token(Role::Shard, "*", None).unwrap();
        let pass = Pass {
            token: text.into(),
            caller: CallerId(1),
            claims: claims.clone(),
            names: Names("*".into()),
            queues: None,
            signed_by: identity.token_keys[0],
            amnesia: Amnesia::default(),
            first_connections: Arc::new(Semaphore::new(FIRST_CONNECTIONS)),
            why_lapsed: OnceLock::new(),
            lapsed: CancellationToken::new(),
        };
        let request = Caller(Some(Arc::new(pass))).request(Some(Body::Inventory(Default::default())), "c");
        assert!(matches!(request, Ok(Request::Inventory(list)) if list.token.as_deref() == Some(&*claims.id)));
    }
}
