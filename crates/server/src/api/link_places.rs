//! Bounds the links from gateways, and the participants on them.
//!
//! A newcomer is never refused, or whoever came first could keep every other gateway out. An older link makes way.

use std::{
    sync::{Arc, Mutex, Weak},
    time::Instant,
};

use foldhash::HashMap;
use gavel_core::Name;
use tokio::sync::{Notify, OwnedSemaphorePermit, Semaphore};

const MOST_LINKS: usize = 256;
/// A gateway may know a replica by several addresses, and links that it has given up may still seem open.
const LINKS_PER_NAME: usize = 4;
/// Each link may have this many participants, and all share [`SHARED_PARTICIPANTS`] more.
pub(super) const OWN_PARTICIPANTS: usize = 4096;
const SHARED_PARTICIPANTS: usize = 1 << 19;

pub(super) struct LinkPlaces {
    /// Those that have a place, or will as soon as the links that were told to make way have gone.
    holders: Mutex<Vec<Holder>>,
    places: Arc<Semaphore>,
    pub(super) participants: Arc<Semaphore>,
}

struct Holder {
    name: Name,
    token: Option<Arc<str>>,
    presence: Weak<Presence>,
}

/// What a link shares with those that may need its place.
pub(super) struct Presence {
    heard_at: Mutex<Instant>,
    pub(super) must_leave: Notify,
}

impl Presence {
    pub(super) fn new() -> Arc<Self> {
        Arc::new(Self { heard_at: Mutex::new(Instant::now()), must_leave: Notify::new() })
    }

    pub(super) fn note_heard(&self) {
        *self.heard_at.lock().expect("nothing panics under this lock") = Instant::now();
    }

    fn heard_at(&self) -> Instant {
        *self.heard_at.lock().expect("nothing panics under this lock")
    }
}

impl Default for LinkPlaces {
    fn default() -> Self {
        let [places, participants] = [MOST_LINKS, SHARED_PARTICIPANTS].map(|count| Arc::new(Semaphore::new(count)));
        Self { holders: Mutex::default(), places, participants }
    }
}

impl LinkPlaces {
    pub(super) async fn take(&self, name: Name, token: Option<Arc<str>>, link: &Arc<Presence>) -> OwnedSemaphorePermit {
        {
            let mut holders = self.holders.lock().expect("nothing panics under this lock");
            holders.retain(|holder| holder.presence.strong_count() > 0);
            if let Some(presence) = must_make_way(&holders, &name).and_then(|at| holders.remove(at).presence.upgrade())
            {
                presence.must_leave.notify_one();
            }
            holders.push(Holder { name, token, presence: Arc::downgrade(link) });
        }
        self.places.clone().acquire_owned().await.expect("it is never closed")
    }
}

/// The link that has been silent longest: of the same name if that has its fill, or else of the token that has most.
fn must_make_way(holders: &[Holder], name: &str) -> Option<usize> {
    let quietest = |is_candidate: &dyn Fn(&Holder) -> bool| {
        let candidates = (0..holders.len()).filter(|&at| is_candidate(&holders[at]));
        candidates.min_by_key(|&at| holders[at].presence.upgrade().map(|presence| presence.heard_at()))
    };
    if holders.iter().filter(|holder| holder.name == name).count() >= LINKS_PER_NAME {
        return quietest(&|holder| holder.name == name);
    } else if holders.len() < MOST_LINKS {
        return None;
    }
    let mut links = HashMap::<_, usize>::default();
    holders.iter().for_each(|holder| *links.entry(&holder.token).or_default() += 1);
    let most = links.values().max();
    quietest(&|holder| links.get(&holder.token) == most)
}
