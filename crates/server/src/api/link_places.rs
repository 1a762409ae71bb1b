//! Bounds the links from gateways, and the participants on them.
//!
//! A newcomer is never refused, or whoever came first could keep every other gateway out. An older link makes way.

use std::{
    sync::{Arc, Mutex, Weak},
    time::Instant,
};

use foldhash::HashMap;
use gavel_core::{Name, handler::GatewayId};
use tokio::sync::{Notify, OwnedSemaphorePermit, Semaphore};

/// From gateways' first lanes, and from their further lanes, which so take no place from another gateway.
const MOST_LINKS: [usize; 2] = [256, 768];
/// A gateway may know a replica by several addresses, and links that it has given up may still seem open.
const LINKS_PER_LANE: usize = 4;
/// Each link may have this many participants, and all share [`SHARED_PARTICIPANTS`] more.
pub(super) const OWN_PARTICIPANTS: usize = 4096;
const SHARED_PARTICIPANTS: usize = 1 << 19;

pub(super) struct LinkPlaces {
    /// Those that have a place, or will as soon as the links that were told to make way have gone.
    holders: Mutex<Vec<Holder>>,
    places: [Arc<Semaphore>; 2],
    pub(super) participants: Arc<Semaphore>,
}

struct Holder {
    name: Name,
    lane: usize,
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
        let room = |count| Arc::new(Semaphore::new(count));
        Self { holders: Mutex::default(), places: MOST_LINKS.map(room), participants: room(SHARED_PARTICIPANTS) }
    }
}

impl LinkPlaces {
    pub(super) async fn take(
        &self,
        from: &GatewayId,
        token: Option<Arc<str>>,
        link: &Arc<Presence>,
    ) -> OwnedSemaphorePermit {
        {
            let mut holders = self.holders.lock().expect("nothing panics under this lock");
            holders.retain(|holder| holder.presence.strong_count() > 0);
            if let Some(presence) = must_make_way(&holders, from).and_then(|at| holders.remove(at).presence.upgrade()) {
                presence.must_leave.notify_one();
            }
            holders.push(Holder { name: from.name.clone(), lane: from.lane, token, presence: Arc::downgrade(link) });
        }
        self.places[pool(from.lane)].clone().acquire_owned().await.expect("it is never closed")
    }
}

fn pool(lane: usize) -> usize {
    lane.min(1)
}

/// The link that has been silent longest: of the same lane if that has its fill, or else of the token that has most.
fn must_make_way(holders: &[Holder], from: &GatewayId) -> Option<usize> {
    let is_rival = |holder: &Holder| pool(holder.lane) == pool(from.lane);
    let is_same = |holder: &Holder| (&holder.name, holder.lane) == (&from.name, from.lane);
    let rivals = || holders.iter().filter(|holder| is_rival(holder));
    let quietest = |is_candidate: &dyn Fn(&Holder) -> bool| {
        let candidates = (0..holders.len()).filter(|&at| is_rival(&holders[at]) && is_candidate(&holders[at]));
        candidates.min_by_key(|&at| holders[at].presence.upgrade().map(|presence| presence.heard_at()))
    };
    if rivals().filter(|holder| is_same(holder)).count() >= LINKS_PER_LANE {
        return quietest(&is_same);
    } else if rivals().count() < MOST_LINKS[pool(from.lane)] {
        return None;
    }
    let mut links = HashMap::<_, usize>::default();
    rivals().for_each(|holder| *links.entry(&holder.token).or_default() += 1);
    let most = links.values().max();
    quietest(&|holder| links.get(&holder.token) == most)
}
