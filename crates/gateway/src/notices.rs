//! What a gateway tells its streams of itself: whether it serves, where else they could go, and when they should.

use std::{collections::VecDeque, time::Duration};

use gavel_proto::{Addresses, Code, GoAway, Hello, PROTOCOL_VERSION, Problem, Unavailable, Welcome, reply::Body};

use crate::{
    Gateway, Life, StreamId, TICK,
    link::Link,
    retry_later,
    shared_search::{Conditions, Terms},
    streams::{Greeting, Told},
    tuning::{
        CONGESTION_TARGET, DRAIN_WITHIN, EMBEDDED_OUTAGE_NOTICE, LONGEST_OUTAGE_NOTICE, MOVE_AFTER, MOVE_SPACING,
        RETRY_AFTER,
    },
};

/// The cluster version from which a worker may declare that it ends its own attempts.
const WORKERS_END_ATTEMPTS_FROM: u32 = 7;

/// In an outage every stream tries the other gateways in vain, at a dozen packets a time, so it must do that seldom.
const SEARCH_SPACING: Duration = MOVE_SPACING.saturating_mul(20);
/// With the time to notice, this is what the promised 5 s leave for finding another gateway. A worker's lease leaves less.
const LONGEST_SEARCH_SPREAD: Duration = Duration::from_secs(3);
const EMBEDDED_NEWS_WAITS_FOR: Duration = Duration::from_millis(250);
/// A packet for each of so many streams fits in a network's queue.
const TOLD_AT_ONCE: usize = 200;
/// How long a turn to be told the news is kept for any stream that sends a frame.
const WAIT_FOR_A_FRAME: Duration = Duration::from_millis(20);

/// Sends streams away a few at a time, so that the other gateways see no storm of connections.
pub(crate) struct Drain {
    reason: &'static str,
    untold: VecDeque<StreamId>,
    /// The gateways that were underused when it began, for streams to try in turn. Streams that chose at random would
    /// pile up, in a rolling restart, on the gateways that are restarted last.
    destinations: VecDeque<String>,
    spacing: Duration,
    next_at: Duration,
}

/// Whether the gateway serves, and until when the others may not yet have seen the same change.
///
/// Gateways notice the start and the end of an outage at slightly different moments, and streams that looked around
/// just then would move for nothing. So for [`MOVE_AFTER`] after a change, a gateway neither lets its own streams
/// look elsewhere nor welcomes new ones. This is hysteresis, and calls are served or refused regardless.
#[derive(Default)]
pub(crate) struct Availability {
    is_serving: bool,
    /// Absent until it first serves, which is no recovery from an outage.
    settles_at: Option<Duration>,
}

impl Availability {
    fn note(&mut self, is_serving: bool, settles_in: Duration, now: Duration) {
        if std::mem::replace(&mut self.is_serving, is_serving) != is_serving {
            self.settles_at = Some(if self.settles_at.is_some() { now + settles_in } else { now });
        }
    }
}

impl Gateway {
    pub(crate) fn greet(&mut self, from: StreamId, id: u64, hello: Hello) {
        let wanted = (&hello).into();
        if let Err(why) = self.identity.check(wanted) {
            return self.refuse_stream(from, id, why);
        }
        // What the newcomer is told must have been announced, or its end would not be.
        self.announce_state(false);
        let Some(stream) = self.streams.live(from) else { return };
        stream.greeting = Some(Greeting {
            leader_only: hello.leader_only,
            told: Told::Unavailable,
            search: Terms::default(),
            wanted,
            cluster: [0; 2],
        });
        self.steering.greet(from, &hello, &self.settings.zone, self.now);
        let is_new = self.streams.greeted.insert(from);
        self.streams.never_welcomed.insert(from);
        if hello.shares_search {
            self.streams.sharing_search.insert(from);
        }
        // In an outage, streams would otherwise all move to whichever gateway is the last to give its links up.
        let silence = self.is_home_silent().then(crate::unreachable);
        let recovery =
            self.is_settling().then(|| retry_later(Code::Recovering, "this gateway has only just come back"));
        self.tell_state(from, id, self.unavailable_to(hello.leader_only).or(recovery).or(silence));
        if let Some(drain) = self.drain.as_mut().filter(|_| is_new) {
            drain.untold.push_back(from);
        }
    }

    pub(crate) fn check_hello(&self, Hello { protocol_version, cluster, zone, .. }: &Hello) -> Result<(), Problem> {
        let own = &self.settings.cluster;
        let detail = if *protocol_version != PROTOCOL_VERSION {
            format!("this gateway speaks protocol {PROTOCOL_VERSION}, not {protocol_version}; upgrade the older side")
        } else if !cluster.is_empty() && cluster != own {
            format!("this is cluster {own:?}, not \"{cluster:.200}\"; check the endpoints, and any data directory")
        } else if let Err(why) = gavel_proto::limits::check_zone(zone) {
            format!("the zone \"{zone:.200}\" {why}")
        } else {
            return Ok(());
        };
        Err(Problem::new(Code::Invalid, detail))
    }

    fn unavailable_to(&self, leader_only: bool) -> Option<Problem> {
        let not_leader = || Problem::new(Code::NoQuorum, "this is not the leader, which the stream asked for");
        self.unavailable().or_else(|| (leader_only && self.home_follows()).then(not_leader))
    }

    /// An embedded gateway usually fails alone, with its replica, so it waits only for the others to miss a heartbeat.
    fn settling_time(&self, is_serving: bool) -> Duration {
        match (self.settings.is_embedded, is_serving) {
            (false, _) => MOVE_AFTER,
            (true, false) => EMBEDDED_OUTAGE_NOTICE,
            (true, true) => Duration::ZERO,
        }
    }

    /// A gateway that is stopping fails alone.
    fn is_settling(&self) -> bool {
        self.availability.settles_at.is_some_and(|at| self.now < at) && self.life == Life::Running
    }

    fn home_follows(&self) -> bool {
        self.home_status().is_some_and(|status| status.follows)
    }

    fn what_to_tell(&self, is_unavailable: bool) -> Told {
        let has_just_failed = !self.availability.is_serving && self.is_settling();
        match (is_unavailable, has_just_failed) {
            (false, _) => Told::Welcome,
            (true, true) => Told::ProvisionallyUnavailable,
            (true, false) => Told::Unavailable,
        }
    }

    fn tell_state(&mut self, to: StreamId, id: u64, unavailable: Option<Problem>) {
        let (told, search) = (self.what_to_tell(unavailable.is_some()), self.search_terms_of(to));
        let (lineage, identity) = (self.lineage(), self.identity);
        let cluster_version = self.home_link().map_or(0, |link| link.directory.cluster_version);
        let Some(stream) = self.streams.live(to) else { return };
        let Some(greeting) = stream.greeting.as_mut() else { return };
        if told == Told::Welcome && lineage < greeting.wanted.lineage {
            return self.refuse_for_later_lineage(to, id);
        }
        (greeting.told, greeting.search, greeting.cluster) = (told, search, [lineage, identity.number]);
        if told == Told::Welcome {
            self.streams.never_welcomed.remove(&to);
        }
        let notice = match unavailable {
            None => Body::Welcome(Welcome {
                cluster: self.settings.cluster.clone(),
                gateway: self.settings.name.clone(),
                addresses: self.addresses.clone(),
                lineage,
                invites_to_end_attempts: cluster_version >= WORKERS_END_ATTEMPTS_FROM,
                identity: identity.number,
                is_drill: identity.is_drill,
            }),
            Some(problem) => {
                let rivals = self.streams.rivals_of(to);
                let has_participants = self.streams.live(to).is_some_and(|stream| stream.has_participants);
                let longest = if has_participants { MOVE_AFTER } else { LONGEST_SEARCH_SPREAD };
                let spread = (RETRY_AFTER + SEARCH_SPACING * rivals as u32).min(longest);
                let problem = Problem { retry_after_ms: spread.as_millis() as u32, ..problem };
                let is_newcomer = self.streams.never_welcomed.contains(&to);
                let watched = self.shared_search.watched_for(self.streams.searcher(to));
                Body::Unavailable(Unavailable {
                    problem: Some(problem),
                    is_provisional: told == Told::ProvisionallyUnavailable,
                    search_spacing_ms: search.spacing.as_millis() as u32,
                    watched: watched.filter(|_| !search.spacing.is_zero()),
                    addresses: if is_newcomer { self.addresses.clone() } else { Vec::new() },
                })
            }
        };
        self.streams.send_next_frame_now(to);
        self.streams.send(to, id, notice);
    }

    /// Tells each stream of any change in whether it is served. With a new home, participants must also claim again.
    pub(crate) fn announce_state(&mut self, has_new_home: bool) {
        let is_serving = self.unavailable().is_none();
        self.availability.note(is_serving, self.settling_time(is_serving), self.now);
        let conditions = Conditions {
            is_serving,
            is_provisional: self.is_settling(),
            is_congested: self.congestion.is_congested(),
            streams: self.streams.sharing_search.len(),
        };
        let searchers = self.streams.sharing_search.iter().map(|&id| self.streams.searcher(id));
        let has_new_terms = self.shared_search.review(conditions, searchers, self.now);
        let is_home_silent = self.is_home_silent();
        let state = (
            [is_serving, self.home_follows(), is_home_silent, self.is_settling()],
            [self.lineage(), self.identity.number],
        );
        if std::mem::replace(&mut self.announced, state) == state && !has_new_home && !has_new_terms {
            return;
        }
        self.waiting_for_news.clear();
        let is_paced = self.congestion.is_congested() && self.streams.greeted.len() > TOLD_AT_ONCE;
        for id in self.streams.greeted.clone() {
            let has_participants = self.streams.live(id).is_some_and(|stream| stream.has_participants);
            if has_participants || !is_paced {
                self.tell_any_news(id, has_new_home && has_participants);
            } else {
                self.waiting_for_news.push_back(id);
            }
        }
        // A newcomer may be a shard or a worker, which claims nothing until it is welcomed.
        self.waiting_for_news.make_contiguous().sort_by_cached_key(|id| !self.streams.never_welcomed.contains(id));
    }

    /// Returns whether there was any.
    fn tell_any_news(&mut self, id: StreamId, must_claim: bool) -> bool {
        let greeting = self.streams.live(id).and_then(|stream| stream.greeting.as_ref());
        let Some(&Greeting { leader_only, told, search, cluster, .. }) = greeting else { return false };
        let unavailable = self.unavailable_to(leader_only);
        let is_news = match unavailable {
            None if told != Told::Welcome => !self.is_home_silent(),
            None => must_claim || cluster != [self.lineage(), self.identity.number],
            Some(_) if search != self.search_terms_of(id) => true,
            Some(_) => told != Told::Unavailable && told != self.what_to_tell(true),
        };
        if is_news {
            self.tell_state(id, 0, unavailable);
        }
        is_news
    }

    /// A congested gateway tells a few clients at each tick, and of its state by then. Telling all at once would overflow
    /// its network, which costs it its replicas, which is more news for everybody.
    pub(crate) fn send_news(&mut self) {
        self.next_news_at = self.next_news_at.max(self.now.saturating_sub(2 * WAIT_FOR_A_FRAME));
        while self.next_news_at + WAIT_FOR_A_FRAME <= self.now
            && let Some(id) = self.waiting_for_news.pop_front()
        {
            self.give_turn(id);
        }
    }

    /// A stream's frame is answered in any case, so that stream may jump the queue for news.
    pub(crate) fn answer_frame(&mut self, id: StreamId) {
        self.streams.answer_frame(id);
        if self.waiting_for_news.is_empty() {
            return;
        }
        if !self.availability.is_serving {
            self.tell_any_news(id, false);
        } else if self.next_news_at <= self.now {
            self.give_turn(id);
        }
    }

    fn give_turn(&mut self, id: StreamId) {
        if !self.tell_any_news(id, false) {
            return;
        }
        let spacing = self.congestion.frame_spacing();
        let spread = match self.availability.is_serving {
            // The spacing is no guide: it suits only the streams that are busy, and these go to the idle ones too.
            false if self.congestion.is_congested() => LONGEST_OUTAGE_NOTICE,
            false => spacing,
            // Each welcome brings a frame of the calls that were held, so they slow down while a queue stands.
            true if self.network_delay() > Some(2 * CONGESTION_TARGET) => 4 * spacing,
            true => 2 * spacing,
        };
        self.next_news_at += spread / self.streams.greeted.len() as u32;
    }

    /// As an outage ends this gateway may only be a little later than another, and its streams should then stay.
    /// One that is not embedded need not wait, since the other has welcomed nobody for a while.
    pub(crate) fn note_move(&mut self) {
        let wait = if self.settings.is_embedded { EMBEDDED_NEWS_WAITS_FOR } else { Duration::ZERO };
        self.shared_search.hurry_from(self.now + wait);
    }

    pub(crate) fn note_reached(&mut self, address: String, by: StreamId) {
        if !self.search_terms_of(by).spacing.is_zero() {
            let is_listed = self.addresses.contains(&address);
            self.shared_search.watch.note_reached(address, is_listed, self.streams.searcher(by), self.now);
        }
    }

    fn search_terms_of(&self, stream: StreamId) -> Terms {
        let shares = self.streams.sharing_search.contains(&stream);
        if shares { self.shared_search.terms_for(self.streams.searcher(stream)) } else { Terms::default() }
    }

    /// Streams learn only of gateways like this one, so that those that were pointed away from the replicas stay away.
    pub(crate) fn announce_addresses(&mut self) {
        let Some(directory) = self.home_link().map(|link| &link.directory) else { return };
        let listed = if self.settings.is_embedded { &directory.replicas } else { &directory.gateways };
        if *listed == self.addresses {
            return;
        }
        self.addresses = listed.clone();
        self.with_old_addresses = self.streams.greeted.clone();
    }

    /// Tells a few streams at each tick. A packet for every stream at once would crowd out the links' packets, and so
    /// change the home, whose list may differ again.
    pub(crate) fn send_addresses(&mut self) {
        for _ in 0..TICK.div_duration_f64(MOVE_SPACING) as usize {
            let Some(id) = self.with_old_addresses.pop_first() else { return };
            self.streams.send(id, 0, Body::Addresses(Addresses { addresses: self.addresses.clone() }));
        }
    }

    fn reason_to_drain(&mut self) -> Option<&'static str> {
        let home = self.home_status();
        let is_replica_leaving = self.settings.is_embedded && home.is_some_and(|status| status.is_leaving);
        // What a stalled home said last is from before the stall.
        let latest = self.links.values().max_by_key(|link| link.status_since);
        let judge = if self.stall.length().is_some() { latest } else { self.home_link() };
        let is_marked = |link: &Link| link.status.as_ref().is_some_and(|status| status.is_outlier);
        let marked = judge.filter(|link| is_marked(link));
        let marked_at = marked.map(|link| link.status_since);
        self.outlier_since = marked_at.map(|at| self.outlier_since.unwrap_or(at));
        let has_lasted = self.outlier_since.zip(marked_at).is_some_and(|(since, latest)| latest > since + MOVE_AFTER);
        // Links that lose packets keep being replaced, and a new one brings no verdict. The stall shows that it has lasted.
        let is_marked_in_stall =
            |since| self.links.values().any(|it| is_marked(it) && it.status_since > since + MOVE_AFTER);

        if self.life != Life::Running || is_replica_leaving {
            Some("it is stopping")
        } else if has_lasted || self.stall.since().is_some_and(is_marked_in_stall) {
            Some("it is much slower than the others")
        } else {
            None
        }
    }

    pub(crate) fn drain_if_needed(&mut self) {
        let Some(reason) = self.reason_to_drain() else {
            if self.drain.take().is_some() {
                self.streams.note_staying();
            }
            return;
        };
        let is_alone = self.is_alone();
        let home = self.home.link.and_then(|home| self.links.get(&home)).filter(|_| !self.settings.is_embedded);
        let drain = self.drain.get_or_insert_with(|| {
            let underused = home.iter().flat_map(|link| &link.directory.underused);
            let destinations = underused.filter(|&address| *address != self.settings.address).cloned().collect();
            let streams = self.streams.greeted.len() as u32;
            tracing::info!(streams, reason, "asking streams to move to other gateways");
            // With no other gateway to go to, most streams would only dial this one again and again.
            let spacing = if is_alone { SEARCH_SPACING } else { MOVE_SPACING.min(DRAIN_WITHIN / 2 / streams.max(1)) };
            Drain { reason, untold: self.streams.by_urgency().into(), destinations, spacing, next_at: self.now }
        });
        while drain.next_at <= self.now
            && let Some(stream) = drain.untold.pop_front()
        {
            drain.next_at += drain.spacing;
            let try_first = drain.destinations.front().cloned().unwrap_or_default();
            drain.destinations.rotate_left(drain.destinations.len().min(1));
            self.streams.note_leaving(stream);
            self.streams.send(stream, 0, Body::GoAway(GoAway { reason: drain.reason.into(), try_first }));
        }
    }
}

#[cfg(test)]
mod tests {
    use std::task::Poll;

    use gavel_proto::{LinkReplies, LinkStatus, Moved, Reached, Request, request};

    use super::*;
    use crate::{LinkId, Settings, tuning::FAILOVER_DELAY};

    /// A gateway with a link to one replica.
    struct Fixture {
        gateway: Gateway,
        link: LinkId,
        clock: Duration,
    }

    impl Fixture {
        fn serving() -> Self {
            let mut gateway = Gateway::new(Settings::default(), 1, Duration::ZERO);
            let mut fixture = Self { link: gateway.open_link(), gateway, clock: Duration::ZERO };
            fixture.hear(None);
            fixture
        }

        fn hear(&mut self, unavailable: Option<Problem>) {
            let status = Some(LinkStatus { unavailable, ..LinkStatus::default() });
            self.gateway.take_frame(self.link, LinkReplies { status, ..LinkReplies::default() });
        }

        fn wait(&mut self, time: Duration) {
            let until = self.clock + time;
            while self.clock < until {
                self.clock += TICK;
                self.gateway.set_time(self.clock);
                self.gateway.tick();
            }
        }

        fn connect(&mut self) -> StreamId {
            self.connect_with(None)
        }

        fn connect_with(&mut self, token: Option<&str>) -> StreamId {
            let stream = self.gateway.open_stream(token.map(Into::into));
            let hello = Hello { protocol_version: PROTOCOL_VERSION, shares_search: true, ..Hello::default() };
            self.gateway.greet(stream, 0, hello);
            stream
        }

        /// What the stream has been told since it was last read.
        fn news(&mut self, stream: StreamId) -> Vec<&'static str> {
            let Poll::Ready(Ok(frame)) = self.gateway.poll_stream(stream) else { return Vec::new() };
            let name = |body| match body {
                Body::Welcome(_) => "welcome",
                Body::Unavailable(notice) if notice.is_provisional => "provisionally unavailable",
                Body::Unavailable(notice) if notice.search_spacing_ms > 0 => "look slowly",
                _ => "unavailable",
            };
            frame.decoded().unwrap().items.into_iter().filter_map(|reply| reply.body).map(name).collect()
        }
    }

    #[test]
    fn the_first_gateway_to_notice_an_outage_sends_no_stream_looking() {
        let mut fixture = Fixture::serving();
        let stream = fixture.connect();
        assert_eq!(fixture.news(stream), ["welcome"]);

        fixture.hear(Some(crate::unreachable()));
        let visitor = fixture.connect();
        assert_eq!(fixture.news(visitor), ["provisionally unavailable"]);
        fixture.wait(MOVE_AFTER / 2);
        assert_eq!(fixture.news(stream), ["provisionally unavailable"]);
        fixture.wait(MOVE_AFTER);
        assert_eq!(fixture.news(stream), ["unavailable"]);
    }

    /// A gateway that has been cut off for a while, and so many streams that have been told.
    fn cut_off_with(streams: usize) -> (Fixture, Vec<StreamId>) {
        let mut fixture = Fixture::serving();
        let streams = Vec::from_iter((0..streams).map(|_| fixture.connect()));
        fixture.hear(Some(crate::unreachable()));
        fixture.wait(2 * MOVE_AFTER);
        for &stream in &streams {
            let last = if streams.len() < 32 { "unavailable" } else { "look slowly" };
            assert_eq!(fixture.news(stream).last(), Some(&last));
        }
        (fixture, streams)
    }

    #[test]
    fn a_crowd_looks_slowly_except_just_after_one_of_it_has_moved() {
        let (mut fixture, streams) = cut_off_with(100);
        let moved = Request { id: 0, lineage: 0, is_key_new: false, body: Some(request::Body::Moved(Moved {})) };
        fixture.gateway.take_request(streams[0], moved);
        for (millis, news) in [(20, &["unavailable"][..]), (3900, &[]), (200, &["look slowly"])] {
            fixture.wait(Duration::from_millis(millis));
            assert_eq!(fixture.news(streams[99]), news);
        }
    }

    impl Fixture {
        fn report(&mut self, stream: StreamId, address: &str) {
            let reached = request::Body::Reached(Reached { address: address.into() });
            self.gateway.take_request(stream, Request { id: 0, lineage: 0, is_key_new: false, body: Some(reached) });
        }

        /// The last notice since the stream was read.
        fn notice(&mut self, stream: StreamId) -> Option<Unavailable> {
            let Poll::Ready(Ok(frame)) = self.gateway.poll_stream(stream) else { return None };
            if let Body::Unavailable(notice) = frame.decoded().unwrap().items.pop()?.body? {
                Some(notice)
            } else {
                None
            }
        }

        fn watched(&mut self, stream: StreamId) -> Option<Vec<String>> {
            Some(self.notice(stream)?.watched?.addresses)
        }
    }

    #[test]
    fn an_address_is_watched_while_somebody_reaches_it_and_the_first_to_do_so_goes_on_trying() {
        let (mut fixture, streams) = cut_off_with(100);
        fixture.report(streams[0], "a");
        fixture.wait(Duration::from_millis(300));
        fixture.report(streams[1], "a");
        assert_eq!(fixture.watched(streams[0]), Some(vec![]));
        assert_eq!(fixture.watched(streams[1]), Some(vec!["a".into()]));
        fixture.wait(Duration::from_millis(1900));
        assert_eq!(fixture.notice(streams[1]), None);
        fixture.wait(Duration::from_millis(400));
        assert_eq!(fixture.watched(streams[1]), Some(vec![]));
    }

    /// Whether the stream's last notice has it try this address every few seconds.
    fn is_told_to_try(fixture: &mut Fixture, stream: StreamId, address: &str) -> bool {
        let notice = fixture.notice(stream).expect("it has had news");
        notice.search_spacing_ms == 0 || notice.watched.is_some_and(|it| !it.addresses.contains(&address.into()))
    }

    /// P3. If every stream tried the addresses at which dials are lost, more would be.
    #[test]
    #[should_panic(expected = "a caller must try what its crowd cannot reach")]
    fn known_issue_a_congested_gateway_leaves_every_address_to_the_crowd() {
        let (mut fixture, _) = cut_off_with(100);
        let control = fixture.connect();
        assert!(is_told_to_try(&mut fixture, control, "a"));
        (0..10).for_each(|_| fixture.gateway.congestion.observe(Some(MOVE_AFTER), 1000, MOVE_AFTER));
        let caller = fixture.connect();
        assert!(is_told_to_try(&mut fixture, caller, "a"), "a caller must try what its crowd cannot reach");
    }

    #[test]
    fn a_token_that_poses_as_a_crowd_and_lies_does_not_slow_the_others_search() {
        let (mut fixture, honest) = cut_off_with(1);
        let hello = Hello { protocol_version: PROTOCOL_VERSION, shares_search: true, ..Hello::default() };
        let liars = [(); 320].map(|()| fixture.gateway.open_stream(Some("liar".into())));
        liars.iter().for_each(|&stream| fixture.gateway.greet(stream, 0, hello.clone()));
        fixture.wait(2 * MOVE_AFTER);
        assert!(is_told_to_try(&mut fixture, honest[0], "a"), "a crowd that reports nothing is the control");
        fixture.report(liars[0], "a");
        fixture.wait(MOVE_AFTER);
        assert!(is_told_to_try(&mut fixture, honest[0], "a"), "one token must not slow another's search");
    }

    #[test]
    fn two_tokens_that_lie_together_do_not_slow_the_search_of_a_few_others() {
        lie_beside(28);
    }

    /// P3. They look like two honest callers, whose word a crowd with a token each must be able to take.
    #[test]
    #[should_panic(expected = "two tokens must not slow another's search")]
    fn known_issue_two_tokens_that_lie_together_slow_the_search_of_a_crowd_of_tokens() {
        lie_beside(29);
    }

    fn lie_beside(other_tokens: usize) {
        let (mut fixture, honest) = cut_off_with(1);
        (0..other_tokens).for_each(|number| _ = fixture.connect_with(Some(&number.to_string())));
        let liars = Vec::from_iter(["one", "two"].repeat(160).into_iter().map(|it| fixture.connect_with(Some(it))));
        fixture.wait(2 * MOVE_AFTER);
        assert!(is_told_to_try(&mut fixture, honest[0], "a"), "a crowd that reports nothing is the control");
        liars.iter().for_each(|&liar| fixture.report(liar, "a"));
        fixture.wait(MOVE_AFTER);
        assert!(is_told_to_try(&mut fixture, honest[0], "a"), "two tokens must not slow another's search");
    }

    #[test]
    fn a_crowd_that_keeps_coming_and_going_does_not_slow_the_others_search() {
        let (mut fixture, honest) = cut_off_with(1);
        for _ in 0..3 {
            let crowd = [(); 320].map(|()| fixture.connect_with(Some("liar")));
            fixture.wait(MOVE_AFTER / 2);
            assert!(is_told_to_try(&mut fixture, honest[0], "a"));
            crowd.into_iter().for_each(|stream| fixture.gateway.close_stream(stream));
            fixture.wait(TICK);
        }
    }

    #[test]
    fn one_tokens_word_holds_for_its_own_streams_and_that_of_two_for_all() {
        let (mut fixture, _) = cut_off_with(0);
        (0..crate::shared_search::CROWD).for_each(|number| _ = fixture.connect_with(Some(&number.to_string())));
        let crowd = [(); 40].map(|()| fixture.connect_with(Some("crowd")));
        let [scout, third] = ["scout", "third"].map(|token| fixture.connect_with(Some(token)));
        fixture.wait(2 * MOVE_AFTER);
        let views_after = |fixture: &mut Fixture, reporters: &[StreamId], times| {
            for _ in 0..times {
                reporters.iter().for_each(|&stream| fixture.report(stream, "a"));
                fixture.wait(Duration::from_millis(300));
            }
            [crowd[1], scout, third].map(|stream| fixture.watched(stream).map(|addresses| addresses.len()))
        };
        assert_eq!(views_after(&mut fixture, &crowd[..1], 1), [Some(1), Some(0), Some(0)]);
        assert_eq!(views_after(&mut fixture, &[crowd[0], scout], 1), [None, None, Some(1)]);
        assert_eq!(views_after(&mut fixture, &[crowd[0], third, scout], 10), [None; 3], "more tokens are no news");
        assert_eq!(
            views_after(&mut fixture, &crowd, 8),
            [None, None, Some(0)],
            "it must not keep another's word alive"
        );
    }

    #[test]
    fn a_stream_that_stays_after_a_drain_has_its_frames_spaced_out_again() {
        let mut fixture = Fixture::serving();
        fixture.gateway.settings.is_embedded = true;
        let stream = fixture.connect();
        for is_leaving in [true, false] {
            let status = Some(LinkStatus { is_leaving, ..LinkStatus::default() });
            fixture.gateway.take_frame(fixture.link, LinkReplies { status, ..LinkReplies::default() });
            fixture.wait(TICK);
            assert_eq!(fixture.gateway.drain.is_some(), is_leaving);
        }
        (0..10).for_each(|_| fixture.gateway.congestion.observe(Some(MOVE_AFTER), 1000, MOVE_AFTER));
        assert!(fixture.gateway.poll_stream(stream).is_ready());
        fixture.gateway.take_ping(stream);
        assert!(fixture.gateway.poll_stream(stream).is_pending());
    }

    #[test]
    fn a_client_is_welcomed_again_by_a_home_of_another_lineage() {
        let mut fixture = Fixture::serving();
        let stream = fixture.connect();
        fixture.news(stream);

        let status = Some(LinkStatus { lineage: 7, ..LinkStatus::default() });
        let restored = fixture.gateway.open_link();
        fixture.gateway.take_frame(restored, LinkReplies { status, ..LinkReplies::default() });
        fixture.gateway.close_link(fixture.link);
        let Poll::Ready(Ok(frame)) = fixture.gateway.poll_stream(stream) else { panic!("it was not told") };
        assert!(matches!(&frame.decoded().unwrap().items[0].body, Some(Body::Welcome(Welcome { lineage: 7, .. }))));
    }

    #[test]
    fn only_a_stream_that_has_seen_a_later_lineage_is_refused() {
        let mut fixture = Fixture::serving();
        let status = Some(LinkStatus { lineage: 7, ..LinkStatus::default() });
        fixture.gateway.take_frame(fixture.link, LinkReplies { status, ..LinkReplies::default() });
        for (lineage, is_welcomed) in [(8, false), (7, true), (0, true)] {
            let stream = fixture.gateway.open_stream(None);
            fixture.gateway.greet(stream, 0, Hello { protocol_version: PROTOCOL_VERSION, lineage, ..Hello::default() });
            assert_eq!(fixture.news(stream) == ["welcome"], is_welcomed);
        }
    }

    #[test]
    fn a_congested_gateway_keeps_a_silent_link_for_longer_but_refuses_calls_as_soon() {
        for (is_congested, kept_ms) in [(false, 1000), (true, 3000)] {
            let mut fixture = Fixture::serving();
            if is_congested {
                (0..300).for_each(|_| _ = fixture.connect());
                (0..10).for_each(|_| fixture.gateway.congestion.observe(Some(MOVE_AFTER), 300, MOVE_AFTER));
                fixture.gateway.congestion.confirm(Some(MOVE_AFTER), true);
            }
            fixture.gateway.poll_link(fixture.link).unwrap();
            fixture.wait(Duration::from_millis(1000));
            for _ in (1000..kept_ms).step_by(100) {
                fixture.wait(Duration::from_millis(100));
                assert!(fixture.gateway.unavailable().is_some() && !fixture.gateway.has_timed_out(fixture.link));
            }
            fixture.wait(TICK);
            assert!(fixture.gateway.has_timed_out(fixture.link));
        }
    }

    #[test]
    fn a_few_streams_look_for_themselves() {
        cut_off_with(31);
        let (mut fixture, streams) = cut_off_with(32);
        streams[15..].iter().for_each(|&stream| fixture.gateway.close_stream(stream));
        fixture.wait(2 * TICK);
        assert_eq!(fixture.news(streams[0]), ["unavailable"]);
    }

    #[test]
    fn workers_in_their_hundreds_are_asked_to_leave_within_their_lease() {
        let mut fixture = Fixture::serving();
        let streams = [(); 300].map(|()| fixture.connect());
        streams.iter().for_each(|&stream| fixture.gateway.streams.note_participant(stream));
        fixture.news(streams[0]);

        fixture.hear(Some(crate::unreachable()));
        let Poll::Ready(Ok(frame)) = fixture.gateway.poll_stream(streams[0]) else { panic!("it was not told") };
        let Some(Body::Unavailable(notice)) = &frame.decoded().unwrap().items[0].body else {
            panic!("it was welcomed")
        };
        assert!(notice.problem.as_ref().unwrap().retry_after_ms <= 1000);
    }

    #[test]
    fn a_gateway_that_has_just_come_back_says_so_although_its_home_is_late() {
        let mut fixture = Fixture::serving();
        fixture.hear(Some(crate::unreachable()));
        fixture.wait(2 * MOVE_AFTER);
        fixture.hear(None);
        fixture.gateway.poll_link(fixture.link).unwrap();
        fixture.wait(MOVE_AFTER / 2);
        assert!(fixture.gateway.is_home_silent());

        let visitor = fixture.connect();
        let Poll::Ready(Ok(frame)) = fixture.gateway.poll_stream(visitor) else { panic!("it was not greeted") };
        let Some(Body::Unavailable(notice)) = &frame.decoded().unwrap().items[0].body else {
            panic!("it was welcomed")
        };
        assert_eq!(notice.problem.as_ref().unwrap().code(), Code::Recovering);
    }

    #[test]
    fn a_stream_that_is_told_of_a_silence_between_two_ticks_is_welcomed_when_that_ends() {
        let mut fixture = Fixture::serving();
        fixture.gateway.poll_link(fixture.link).unwrap();
        fixture.wait(FAILOVER_DELAY);
        fixture.gateway.set_time(fixture.clock + TICK / 2);
        let visitor = fixture.connect();
        assert_eq!(fixture.news(visitor), ["unavailable"]);

        let status = Some(LinkStatus { ping: u64::MAX, ..LinkStatus::default() });
        fixture.gateway.take_frame(fixture.link, LinkReplies { status, ..LinkReplies::default() });
        fixture.wait(TICK);
        assert_eq!(fixture.news(visitor), ["welcome"]);
    }

    #[test]
    fn the_first_gateway_to_recover_takes_no_stream_from_the_others() {
        let mut fixture = Fixture::serving();
        fixture.hear(Some(crate::unreachable()));
        fixture.wait(2 * MOVE_AFTER);
        let stream = fixture.connect();

        fixture.hear(None);
        assert_eq!(fixture.news(stream), ["unavailable", "welcome"]);
        let visitor = fixture.connect();
        fixture.wait(MOVE_AFTER / 2);
        assert_eq!(fixture.news(visitor), ["unavailable"]);
        fixture.wait(MOVE_AFTER);
        assert_eq!(fixture.news(visitor), ["welcome"]);
    }
}
