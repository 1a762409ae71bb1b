//! Whose word is taken for a branch, and for how many more. Nothing here does I/O.

use std::{
    collections::{HashMap, HashSet, VecDeque},
    time::{Duration, Instant},
};

use gavel_core::{KeyId, Name, state::Crowding};
use gavel_proto::{Code, Problem};

use crate::api::service::Result;

/// For each token. Without security, all callers count as one.
const CHORES_AT_ONCE: usize = 64;
const FINDINGS_KEPT: usize = 1024;
/// A look at a shard's backlog allows this fraction of its limit, while less than half is used. So all the replicas
/// together cannot fill it.
const ALLOWED_FRACTION: usize = 16;
/// What is allowed until the first look.
const FIRST_ALLOWANCE: Amount = Amount { parts: 256, bytes: 1 << 20 };
/// How soon an adapter that knows no such question is asked again.
const ASK_AGAIN_AFTER: Duration = Duration::from_secs(10);

pub struct Submission<'a> {
    /// Absent without security, where every caller may do anything.
    pub token: Option<&'a str>,
    pub name: KeyId,
    pub shards: &'a [&'a Name],
    pub bytes: usize,
}

/// A look at the shard's backlog and then, if it `asks`, a question about the submission's branch.
#[derive(Debug, PartialEq)]
pub struct Chore {
    pub shard: Name,
    pub asks: bool,
}

pub enum Finding {
    Prepared,
    /// The log will refuse the name, or find that the call is a repeat.
    Spent,
    /// The adapter is of an earlier release.
    Unaskable,
}

#[derive(Clone, Copy, Default)]
struct Amount {
    parts: usize,
    bytes: usize,
}

struct Shard {
    allowed: Amount,
    used: Amount,
    is_looking: bool,
    /// A look has found that it takes branches.
    is_seen: bool,
    unaskable_until: Option<Instant>,
}

#[derive(Default)]
struct Token {
    /// The shards that have confirmed one of its branches.
    known_to: HashSet<Name>,
    chores: usize,
    asking: HashSet<(KeyId, Name)>,
    findings: HashMap<(KeyId, Name), Result<()>>,
    /// The keys of those, oldest first.
    found: VecDeque<(KeyId, Name)>,
}

#[derive(Default)]
pub struct Credit {
    /// Only those that take branches, or are being looked at.
    shards: HashMap<Name, Shard>,
    tokens: HashMap<String, Token>,
}

impl Shard {
    fn new(allowed: Amount) -> Self {
        Self { allowed, used: Amount::default(), is_looking: false, is_seen: false, unaskable_until: None }
    }

    fn has_used(&self, halves: usize) -> bool {
        2 * self.used.parts >= halves * self.allowed.parts || 2 * self.used.bytes >= halves * self.allowed.bytes
    }

    fn believes(&self, is_known: bool, now: Instant) -> bool {
        (is_known || self.unaskable_until.is_some_and(|until| now < until)) && !self.has_used(2)
    }
}

impl Credit {
    /// Each chore must be followed by [`Self::note_crowding`], and then by [`Self::finish`].
    pub fn judge(&mut self, submission: &Submission, now: Instant) -> (Result<()>, Vec<Chore>) {
        let token = self.tokens.entry(submission.token.unwrap_or_default().into()).or_default();
        let (mut verdict, mut chores) = (Ok(()), Vec::new());
        for &name in submission.shards {
            let key = (submission.name, name.clone());
            let finding = token.findings.get(&key);
            if let Some(Ok(())) = finding {
                continue;
            }
            let is_known = submission.token.is_none() || token.known_to.contains(name);
            let may_start = token.chores + chores.len() < CHORES_AT_ONCE;
            let is_new = is_known && may_start && !self.shards.contains_key(name);
            if is_new {
                self.shards.insert(name.clone(), Shard::new(FIRST_ALLOWANCE));
            }

            if let Some(shard) = self.shards.get_mut(name).filter(|shard| shard.believes(is_known, now)) {
                shard.used.parts += 1;
                shard.used.bytes += submission.bytes;
                if (is_new || shard.has_used(1)) && may_start && !shard.is_looking {
                    shard.is_looking = true;
                    chores.push(Chore { shard: name.clone(), asks: false });
                }
                continue;
            }
            let unconfirmed = || {
                let detail = format!("shard {name:?} has yet to confirm this branch; try again");
                Err(Problem::new(Code::ShardUnavailable, detail))
            };
            verdict = verdict.and_then(|()| finding.cloned().unwrap_or_else(unconfirmed));
            if may_start && token.asking.insert(key) {
                chores.push(Chore { shard: name.clone(), asks: true });
            }
        }
        token.chores += chores.len();
        (verdict, chores)
    }

    /// `crowding` is absent if the shard takes no branches, or nothing could be learned. Returns whether the token's next
    /// branch there would be taken on its word.
    pub fn note_crowding(
        &mut self,
        token: Option<&str>,
        name: &Name,
        crowding: Option<&Crowding>,
        now: Instant,
    ) -> bool {
        let Some(&Crowding { parts, most_parts, bytes, most_bytes }) = crowding else {
            if self.shards.get(name).is_some_and(|shard| !shard.is_seen) {
                self.shards.remove(name);
            }
            return false;
        };
        let allow = |held: usize, most: usize| if held < most / 2 { most.div_ceil(ALLOWED_FRACTION) } else { 0 };
        let shard = self.shards.entry(name.clone()).or_insert_with(|| Shard::new(Amount::default()));
        shard.allowed = Amount { parts: allow(parts, most_parts), bytes: allow(bytes, most_bytes) };
        (shard.used, shard.is_seen) = (Amount::default(), true);
        shard.believes(token.is_none_or(|token| self.tokens[token].known_to.contains(name)), now)
    }

    pub fn finish(
        &mut self,
        token: Option<&str>,
        name: KeyId,
        chore: Chore,
        finding: Option<Result<Finding>>,
        now: Instant,
    ) {
        let token = self.tokens.get_mut(token.unwrap_or_default()).expect("it began the chore");
        token.chores -= 1;
        let key = (name, chore.shard);
        let shard = self.shards.get_mut(&key.1);
        if !chore.asks {
            return shard.into_iter().for_each(|shard| shard.is_looking = false);
        }
        token.asking.remove(&key);
        let Some(finding) = finding else { return };
        match (&finding, shard) {
            (Ok(Finding::Prepared), _) => _ = token.known_to.insert(key.1.clone()),
            (Ok(Finding::Unaskable), Some(shard)) => shard.unaskable_until = Some(now + ASK_AGAIN_AFTER),
            _ => {}
        }
        if token.findings.insert(key.clone(), finding.map(drop)).is_none() {
            token.found.push_back(key);
        }
        if token.found.len() > FINDINGS_KEPT {
            token.findings.remove(&token.found.pop_front().expect("it has some"));
        }
    }
}

#[cfg(test)]
mod tests {
    use gavel_core::Kind;

    use super::*;

    const LIMIT: usize = 10_000;

    /// A replica, and a shard that finishes nothing.
    #[derive(Default)]
    struct Rig {
        credit: Credit,
        backlog: usize,
        questions: usize,
    }

    impl Rig {
        /// Returns whether it passed. Its chores are then done.
        fn submit(&mut self, token: Option<&str>, shard: &str, number: usize, is_prepared: bool) -> bool {
            let (name, now) = (KeyId::new(Kind::Transaction, &number.to_string()), Instant::now());
            let (verdict, chores) =
                self.credit.judge(&Submission { token, name, shards: &[&shard.into()], bytes: 1 }, now);
            self.backlog += usize::from(verdict.is_ok());
            for chore in chores {
                let crowding = Crowding { parts: self.backlog, most_parts: LIMIT, bytes: 0, most_bytes: 1 << 30 };
                let crowding = Some(&crowding).filter(|_| !shard.starts_with("none"));
                let asks = !self.credit.note_crowding(token, &chore.shard, crowding, now) && chore.asks;
                self.questions += usize::from(asks);
                let finding =
                    if is_prepared { Ok(Finding::Prepared) } else { Err(Problem::new(Code::ShardUnavailable, "")) };
                self.credit.finish(token, name, chore, asks.then_some(finding), now);
            }
            verdict.is_ok()
        }
    }

    #[test]
    fn a_token_is_believed_only_by_a_shard_that_has_confirmed_one_of_its_branches() {
        let mut rig = Rig::default();
        assert!(!rig.submit(Some("shop"), "stock", 0, true));
        assert!((0..1000).all(|number| rig.submit(Some("shop"), "stock", number, true)));
        assert_eq!(rig.questions, 1);
        for number in [2000, 2000, 2001] {
            assert!(!rig.submit(Some("intern"), "stock", number, false));
            assert!(!rig.submit(Some("shop"), "payroll", number, false));
        }
    }

    #[test]
    fn a_caller_that_is_believed_cannot_fill_a_shard() {
        let mut rig = Rig::default();
        (0..2 * LIMIT).for_each(|number| _ = rig.submit(None, "stock", number, false));
        assert!((LIMIT / 2..LIMIT * 9 / 16).contains(&rig.backlog), "{}", rig.backlog);
        assert_eq!([(); 2].map(|()| rig.submit(None, "stock", 3 * LIMIT, true)), [false, true]);
    }

    #[test]
    fn made_up_shards_and_branches_take_no_lasting_memory() {
        let mut rig = Rig::default();
        for number in 0..3 * FINDINGS_KEPT {
            rig.submit(None, &format!("none-{number}"), number, false);
            rig.submit(Some("intern"), &format!("none-{number}"), number, false);
        }
        assert_eq!((rig.credit.shards.len(), rig.credit.tokens["intern"].findings.len()), (0, FINDINGS_KEPT));
    }
}
