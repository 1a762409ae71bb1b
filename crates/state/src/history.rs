//! Gives each reign its id, and the state the [`History`] that those make.

use std::collections::BTreeMap;

use gavel_types::{ClusterVersion, Entry, Epoch, History, ReignId, Tag, Token};

use crate::{BatchView, Directive, Head, Image, Reign, State};

/// The random number of each reign that is remembered, and had one.
const DRAWS: Tag<BTreeMap<Epoch, u64>> = Tag::new(ClusterVersion::EIGHTH, 220);
/// More than a cluster issues on average. A restore allows for twice as many, and so stays above these.
const TOKENS_PER_MS: u64 = 500;

impl Head {
    fn ids(&self) -> impl Fn(&Reign) -> ReignId {
        let draws = self.additions.get(&DRAWS).unwrap_or_default();
        move |reign| ReignId::new(reign.epoch, &reign.leader, reign.from, draws.get(&reign.epoch).copied())
    }

    pub(super) fn reign_id(&self) -> ReignId {
        self.annals.reigns.last().map(self.ids()).unwrap_or_default()
    }

    fn history(&self) -> History {
        let (reigns, id) = (&self.annals.reigns, self.ids());
        let reign_of = |epoch| reigns.binary_search_by_key(&epoch, |reign| reign.epoch).ok();
        History::new(&self.epochs, self.applied.index, |epoch| Some(id(&reigns[reign_of(epoch)?])))
    }
}

impl Image {
    pub fn history(&self) -> History {
        self.head.history()
    }
}

impl State {
    /// Names the reign whose batch is being applied. No other history has it, and it is random from cluster version 8.
    pub fn reign_id(&self) -> ReignId {
        self.reign_id
    }

    pub(super) fn take_draw(&mut self, draw: u64) {
        let mut draws = self.head.additions.get(&DRAWS).unwrap_or_default();
        draws.insert(self.epoch(), draw);
        let oldest = self.reigns().first().map_or(self.epoch(), |reign| reign.epoch);
        self.head.additions = std::mem::take(&mut self.head.additions).with(&DRAWS, Some(draws.split_off(&oldest)));
        self.reign_id = self.head.reign_id();
    }

    /// Passes the fencing tokens that another history can have issued by now.
    pub(super) fn skip_tokens(&mut self) {
        // Until it is reopened, a restored cluster may go by one fast clock, which the next restore would not pass.
        if self.is_closed() {
            return;
        }
        let since = self.restoration().map_or(0, |restoration| restoration.numbered_from);
        let by_clock = self.wall().0.saturating_sub(since).saturating_mul(TOKENS_PER_MS).saturating_add(since * 1000);
        self.head.counters.token = self.head.counters.token.max(Token(by_clock));
    }
}

/// The id that applying this entry would give its reign, if it is the leader's first batch.
pub fn reign_named_by(entry: &Entry) -> Option<ReignId> {
    let Ok(BatchView { wall, directives, .. }) = BatchView::decode(&entry.data) else {
        let (leader, wall) = crate::upgrade::leader_introduced_in(&entry.data)?;
        return Some(ReignId::new(entry.position.epoch, &leader, wall, None));
    };
    let (mut leader, mut draw) = (None, None);
    for directive in directives {
        match directive {
            Directive::Introduce(name) => leader = Some(name),
            Directive::Draw(number) => draw = Some(number),
            _ => {}
        }
    }
    Some(ReignId::new(entry.position.epoch, &leader?, wall, draw))
}
