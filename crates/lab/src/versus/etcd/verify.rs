//! Reads every key back from etcd, and compares it with what the clients were told.

use std::time::Duration;

use anyhow::{Context, Result};
use foldhash::HashMap;
use tokio::time::timeout;

use super::{
    api::{Entry, Member},
    load::{Begun, DECISION, Outcome, payload},
};
use crate::script::Script;

/// The decision overwrites the payload, which then takes a call for each key to read. So it is sampled.
const PAYLOADS_READ: usize = 200;
const MOST_VIOLATIONS: usize = 50;
const READ_WITHIN: Duration = Duration::from_secs(120);

/// Returns the violations.
pub async fn check(member: &Member, script: &Script, outcomes: &[Outcome]) -> Result<Vec<String>> {
    let checked = timeout(READ_WITHIN, read_and_judge(member, script, outcomes)).await;
    checked.map_err(Into::into).flatten().context("cannot read the keys back from etcd")
}

async fn read_and_judge(member: &Member, script: &Script, outcomes: &[Outcome]) -> Result<Vec<String>> {
    let (mut stored, mut last) = (HashMap::default(), String::new());
    while let page = member.page_after(&last).await?
        && let Some(entry) = page.last()
    {
        last = entry.key.clone();
        stored.extend(page.into_iter().map(|entry| (entry.key.clone(), entry)));
    }
    let mut violations = Vec::new();
    for (number, outcome) in outcomes.iter().enumerate() {
        let key = script.keys.key(outcome.op, outcome.due);
        let entry = stored.remove(&key);
        violations.extend(judge(outcome, entry.as_ref()).map(|wrong| format!("{key} {wrong}")));
        if let Some(entry) = entry.filter(|_| number % outcomes.len().div_ceil(PAYLOADS_READ) == 0)
            && member.get(&key, entry.create_revision).await?.map(|it| it.value) != Some(payload(script, outcome.op))
        {
            violations.push(format!("{key} was created with another payload"));
        }
    }
    violations.extend(stored.keys().map(|key| format!("{key} was never sent")));
    violations.truncate(MOST_VIOLATIONS);
    Ok(violations)
}

fn judge(outcome: &Outcome, entry: Option<&Entry>) -> Option<&'static str> {
    let (Some(Begun { revision, was_retried }), Some(_)) = (outcome.begun, outcome.decided) else {
        return Some("was not answered by the end of the drain");
    };
    let Some(entry) = entry else { return Some("was acknowledged, and is absent") };
    match revision {
        None if !was_retried => Some("was said to exist before it had been sent"),
        Some(revision) if revision != entry.create_revision => Some("was not created when its client was told"),
        _ => (entry.value != DECISION).then_some("lacks its acknowledged decision"),
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::script::Op;

    #[test]
    fn only_an_entry_that_matches_the_answers_passes() {
        let told = |revision, was_retried| {
            let begun = Some(Begun { revision, was_retried });
            Outcome { op: Op::FOREIGN, due: 0, launched: 0, begun, decided: Some(1) }
        };
        let decided = Entry { key: "key".into(), create_revision: 7, value: DECISION.into() };
        let undecided = Entry { key: "key".into(), create_revision: 7, value: b"payload".into() };
        for (outcome, entry, passes) in [
            (told(Some(7), false), Some(&decided), true),
            (told(None, true), Some(&decided), true),
            (told(None, false), Some(&decided), false),
            (told(Some(6), true), Some(&decided), false),
            (told(Some(7), false), Some(&undecided), false),
            (told(Some(7), false), None, false),
            (Outcome { decided: None, ..told(Some(7), false) }, Some(&decided), false),
        ] {
            assert_eq!(judge(&outcome, entry).is_none(), passes);
        }
    }
}
