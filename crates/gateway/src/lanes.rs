//! What a gateway's lanes tell each other.
//!
//! Each lane has its own streams, calls and links, and needs no other to relay anything. What concerns them all goes
//! on a [`Board`], which each visits once a tick, so it is a tick or two old:
//!
//! - what each holds, so that limits and paces are the gateway's, however many lanes it has;
//! - the first lane's [`Verdicts`] on the home, on congestion and on sending streams away, which the others follow;
//! - what streams have reported of a shared search.

use std::{collections::BTreeMap, mem, sync::Arc, time::Duration};

use crate::{
    Gateway, Life, StreamId, TICK,
    congestion::Congestion,
    home::Choice,
    tuning::{CONGESTION_TARGET, PING_EVERY},
};

/// One for each gateway. The host lends it to each lane in turn.
#[derive(Default)]
pub struct Board {
    /// By lane.
    posts: Vec<Post>,
    verdicts: Verdicts,
    highest_lineage: u64,
    called_lineage: u64,
}

#[derive(Default)]
struct Post {
    tally: Tally,
    /// What the other lanes have heard, and this one has yet to.
    search_news: SearchNews,
}

/// What one lane holds, or several together.
#[derive(Clone, Copy, Default)]
pub(crate) struct Tally {
    pub(crate) lanes_with_streams: usize,
    /// Streams, as `Streams` sorts them.
    pub(crate) greeted: usize,
    pub(crate) with_participants: usize,
    pub(crate) never_welcomed: usize,
    pub(crate) sharing_search: usize,
    pub(crate) unread_bytes: usize,
    pub(crate) shared_bytes: usize,

    pub(crate) participants: usize,
    pub(crate) call_bytes: usize,
    pub(crate) read_bytes: usize,
    pub(crate) backlog_bytes: usize,
    /// The most that one of them delays its traffic.
    pub(crate) delay: Duration,
}

impl Tally {
    fn with(self, other: Self) -> Self {
        Self {
            lanes_with_streams: self.lanes_with_streams + other.lanes_with_streams,
            greeted: self.greeted + other.greeted,
            with_participants: self.with_participants + other.with_participants,
            never_welcomed: self.never_welcomed + other.never_welcomed,
            sharing_search: self.sharing_search + other.sharing_search,
            unread_bytes: self.unread_bytes + other.unread_bytes,
            shared_bytes: self.shared_bytes + other.shared_bytes,
            participants: self.participants + other.participants,
            call_bytes: self.call_bytes + other.call_bytes,
            read_bytes: self.read_bytes + other.read_bytes,
            backlog_bytes: self.backlog_bytes + other.backlog_bytes,
            delay: self.delay.max(other.delay),
        }
    }

    /// Of the other lanes' tally: among how many lanes something is shared out.
    pub(crate) fn sharers(&self) -> usize {
        self.lanes_with_streams + 1
    }

    /// Of the other lanes' tally, given what they hold: how much of a limit this lane may use before it ends its fullest
    /// stream. That is all that they leave, and its even share in any case, so that the lane that holds most makes way.
    pub(crate) fn leaves(&self, limit: usize, held: usize) -> usize {
        limit.saturating_sub(held).max(limit / self.sharers())
    }
}

/// What the first lane has judged for the whole gateway.
#[derive(Clone, Default)]
pub(crate) struct Verdicts {
    choice: Choice,
    congestion: Congestion,
    /// It has a home that answers promptly.
    is_calm: bool,
    pub(crate) network_delay: Option<Duration>,
    pub(crate) reason_to_drain: Option<&'static str>,
    pub(crate) rebalance_to: Option<String>,
}

#[derive(Clone, Default)]
pub(crate) struct SearchNews {
    pub(crate) has_one_moved: bool,
    /// For each address and token, the first stream to have reached it.
    pub(crate) reached: BTreeMap<(String, Option<Arc<str>>), StreamId>,
}

impl SearchNews {
    fn add(&mut self, news: &Self) {
        self.has_one_moved |= news.has_one_moved;
        for (what, &stream) in &news.reached {
            self.reached.entry(what.clone()).or_insert(stream);
        }
    }
}

impl Gateway {
    pub(crate) fn is_first_lane(&self) -> bool {
        self.settings.lane == 0
    }

    /// Tells the other lanes of this one, and hears of them. The host calls it after each tick. It only copies, so
    /// the board is soon free again.
    pub fn confer(&mut self, board: &mut Board) {
        let own = self.settings.lane;
        if board.posts.len() <= own {
            board.posts.resize_with(own + 1, Post::default);
        }
        board.posts[own].tally = self.tally();
        self.news_from_lanes.add(&mem::take(&mut board.posts[own].search_news));
        let (news, mut others) = (mem::take(&mut self.news_for_lanes), Tally::default());
        for (_, post) in board.posts.iter_mut().enumerate().filter(|&(lane, _)| lane != own) {
            post.search_news.add(&news);
            others = others.with(post.tally);
        }
        self.streams.other_lanes = others;

        board.highest_lineage = board.highest_lineage.max(self.highest_lineage);
        board.called_lineage = board.called_lineage.max(self.called_lineage);
        self.note_serving_lineage(board.highest_lineage);
        self.called_lineage = board.called_lineage;

        if !self.is_first_lane() {
            self.verdicts.clone_from(&board.verdicts);
            self.congestion = board.verdicts.congestion;
            self.home.follow(&board.verdicts.choice);
        } else if board.posts.len() > 1 {
            board.verdicts = Verdicts {
                choice: self.home.choice(&self.links),
                congestion: self.congestion,
                is_calm: self.is_calm(),
                network_delay: self.network_delay(),
                reason_to_drain: self.drain.as_ref().map(|drain| drain.reason),
                rebalance_to: self.rebalance_to().cloned(),
            };
        }
    }

    fn tally(&self) -> Tally {
        Tally {
            participants: self.participants.len(),
            call_bytes: self.call_bytes.all,
            read_bytes: self.call_bytes.reads,
            backlog_bytes: self.backlog.messages.bytes(),
            delay: self.lane_delay(),
            ..self.streams.tally()
        }
    }

    /// How long a link may queue while all is as well as the network allows.
    fn usual_queueing(&self) -> Duration {
        CONGESTION_TARGET + self.congestion.slack() / 2
    }

    fn is_calm(&self) -> bool {
        self.home_link().is_some_and(|home| home.queueing_delay_now(self.now) <= self.usual_queueing())
    }

    /// Whether its streams have no home, although the first lane's have.
    pub(crate) fn is_cut_off_alone(&self) -> bool {
        self.home.link.is_none() && self.verdicts.is_calm && !self.streams.greeted.is_empty()
    }

    /// The first lane watches the replicas for all. The others need to only once something is late.
    pub(crate) fn rest_links(&mut self) {
        let (may_rest, usual) = (self.verdicts.is_calm && self.is_calm(), self.usual_queueing());
        for link in self.links.values_mut() {
            link.is_resting = may_rest && link.calls == 0 && link.queueing_delay_now(self.now) <= usual;
        }
    }

    /// With nothing in hand, it has only its pings to send.
    pub(crate) fn time_to_next_tick(&self) -> Duration {
        let has_work = self.call_bytes.all > 0 || !self.backlog.messages.is_empty() || self.may_have_notices_due();
        if has_work || self.life != Life::Running || !self.is_calm() || !self.congestion.frame_spacing().is_zero() {
            return TICK;
        }
        // One that is due already leaves now, and is next due a whole interval later.
        let pings = self.links.values().filter_map(|link| link.ping_due_at().checked_sub(self.now));
        pings.filter(|wait| !wait.is_zero()).min().map_or(PING_EVERY, |wait| wait.clamp(TICK, PING_EVERY))
    }
}

#[cfg(test)]
mod tests;
