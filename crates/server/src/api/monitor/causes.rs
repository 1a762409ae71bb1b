//! Answers "why is this stuck?" in words, from what shards have reported and from what the cluster sees of them.

use foldhash::HashMap;
use gavel_core::{
    KeyId, Kind, Name, UnixMillis,
    state::{Awaited, Hindrance, State},
};

use super::{Monitor, listings::attachments};
use crate::api::{access::Caller, service::Result};

impl Monitor {
    /// For an open transaction, or a job that is held for one.
    pub(super) async fn causes_of(&self, caller: &Caller, id: KeyId, awaited: &Awaited) -> Result<Vec<String>> {
        let Awaited::Shards(shards) = awaited.clone() else { return Ok(Vec::new()) };
        let look = move |state: &State| {
            let hindrances = match id.kind() {
                Kind::Transaction => Vec::from_iter(state.hindrances_to(id)),
                Kind::Job => shards.iter().filter_map(|shard| state.hindrance_at(shard)).collect(),
            };
            (hindrances, state.wall())
        };
        let (hindrances, now) = self.service.inspect_state(look).await?;
        let hindrances = if caller.queues().is_some() { without_words(hindrances) } else { hindrances };
        Ok(explain(&hindrances, &self.attached_sessions().await?, now))
    }

    pub(super) async fn attached_sessions(&self) -> Result<HashMap<u64, Name>> {
        let glance = self.glance().await?;
        Ok(attachments(&self.bulletins(&glance)))
    }
}

/// A shard's words may quote any team's data, so a token that is limited to some queues learns only that there are some.
fn without_words(mut hindrances: Vec<Hindrance>) -> Vec<Hindrance> {
    for (words, _) in hindrances.iter_mut().flat_map(|hindrance| &mut hindrance.report) {
        *words = "a trouble that this token may not read".into();
    }
    hindrances
}

pub(super) fn explain(hindrances: &[Hindrance], attached: &HashMap<u64, Name>, now: UnixMillis) -> Vec<String> {
    let mut causes = Vec::new();
    for Hindrance { shard, session, is_quarantined, report } in hindrances {
        let reported =
            report.as_ref().map(|(words, at)| format!("{shard} reported {} s ago: {words}", now.since(*at).as_secs()));
        let seen = if *is_quarantined {
            Some(format!("{shard} is quarantined; see its log"))
        } else if attached.contains_key(&session.0) {
            None
        } else {
            Some(format!("{shard} is not attached; start it or, if it is gone for good, remove it"))
        };
        for cause in reported.into_iter().chain(seen) {
            if !causes.contains(&cause) {
                causes.push(cause);
            }
        }
    }
    causes
}

#[test]
fn a_limited_token_is_not_shown_what_a_shard_has_said() {
    let report = Some(("cannot charge the card 4111".into(), UnixMillis(0)));
    let hindrance = Hindrance { shard: "db".into(), session: gavel_core::SessionId(1), is_quarantined: false, report };
    let causes = explain(&without_words(vec![hindrance]), &HashMap::default(), UnixMillis(0)).concat();
    assert!(causes.starts_with("db reported") && !causes.contains("4111"), "{causes}");
}
