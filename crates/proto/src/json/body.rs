//! The JSON bodies of submissions. A field that is not known here is refused, so a misspelt one is never ignored.

use std::fmt;

use serde::{
    Deserialize, Deserializer,
    de::{Error, SeqAccess, Visitor},
};
use serde_json::value::RawValue;

use crate::{self as proto, Code, Problem, json, limits};

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Transaction {
    #[serde(default, deserialize_with = "even_if_null")]
    key: Option<Option<String>>,
    parts: Option<Few<Part, { limits::PARTS }>>,
    jobs: Option<Few<Job, { limits::BATCH_JOBS }>>,
    completes: Option<Completion>,
    vote_timeout_ms: Option<u64>,
}

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
struct Part {
    shard: String,
    payload: Box<RawValue>,
}

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
struct Completion {
    job_key: String,
    token: u64,
    #[serde(default, deserialize_with = "even_if_null")]
    result: Option<Box<RawValue>>,
}

/// Tells `null` from a field that is left out.
pub(super) fn even_if_null<'de, D: Deserializer<'de>, T: Deserialize<'de>>(value: D) -> Result<Option<T>, D::Error> {
    Deserialize::deserialize(value).map(Some)
}

macro_rules! job {
    ($($doc:literal $name:ident $constant:ident: $type:ty,)*) => {
        #[derive(Deserialize)]
        #[serde(deny_unknown_fields)]
        pub struct Job {
            #[serde(default, deserialize_with = "even_if_null")]
            key: Option<Option<String>>,
            queue: String,
            payload: Box<RawValue>,
            run_at: Option<String>,
            $($name: Option<$type>,)*
        }

        impl Job {
            /// The name, the JSON type and the description of each member that is just as in the protocol.
            pub fn plain_options() -> impl Iterator<Item = [&'static str; 3]> {
                [$([stringify!($name), json_type(stringify!($type)), $doc]),*].into_iter()
            }

            fn take_plain_options(&mut self) -> proto::JobSpec {
                proto::JobSpec { $($name: self.$name.take().map(Into::into).unwrap_or_default(),)* ..Default::default() }
            }
        }
    };
}
with_plain_job_options!(job);

fn json_type(rust_type: &str) -> &'static str {
    match rust_type {
        "bool" => "boolean",
        "String" => "string",
        _ => "integer",
    }
}

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Schedule {
    cron: String,
    timezone: Option<String>,
    job: Job,
    missed: Option<String>,
    missed_after_ms: Option<u64>,
}

impl Schedule {
    pub fn spec(self) -> Result<proto::ScheduleSpec, Problem> {
        use proto::MissedTicks::{All, Latest, Skip};
        let Self { cron, timezone, job, missed, missed_after_ms } = self;
        let missed = missed.map_or(Some(Latest), |name| [Latest, Skip, All].into_iter().find(|it| it.name() == name));
        let missed = missed.ok_or_else(|| Problem::new(Code::Invalid, "missed must be latest, skip or all"))?.into();
        Ok(proto::ScheduleSpec { cron, timezone, job: Some(job.spec()?), missed, missed_after_ms })
    }
}

/// Parts or jobs. Too many are refused as soon as that shows, since each takes more memory than its text.
struct Few<T, const MOST: usize>(Vec<T>);

impl<'de, T: Deserialize<'de>, const MOST: usize> Deserialize<'de> for Few<T, MOST> {
    fn deserialize<D: Deserializer<'de>>(list: D) -> Result<Self, D::Error> {
        list.deserialize_seq(Self(Vec::new()))
    }
}

impl<'de, T: Deserialize<'de>, const MOST: usize> Visitor<'de> for Few<T, MOST> {
    type Value = Self;

    fn expecting(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str("a list")
    }

    fn visit_seq<A: SeqAccess<'de>>(mut self, mut list: A) -> Result<Self, A::Error> {
        while let Some(entry) = list.next_element()? {
            if self.0.len() == MOST {
                return Err(Error::custom(limits::of_transaction()));
            }
            self.0.push(entry);
        }
        Ok(self)
    }
}

/// The key on a line of a batch, or an empty one if that is left out. `null` is what `jq` makes of a missing id.
fn key_on_line(key: Option<Option<String>>) -> Result<String, Problem> {
    key.map_or(Ok(String::new()), |given| given.filter(|key| !key.is_empty()).ok_or_else(Problem::empty_key))
}

impl Transaction {
    /// For a line of a batch, which has its own key.
    pub fn spec_on_line(mut self) -> Result<proto::TransactionSpec, Problem> {
        let key = key_on_line(self.key.take())?;
        self.spec(key)
    }

    pub fn spec(self, key: String) -> Result<proto::TransactionSpec, Problem> {
        if self.key.is_some() {
            return Err(Problem::new(Code::Invalid, "the key belongs in the path; leave it out of the body"));
        }
        let part = |part: Part| Ok(proto::Part { shard: part.shard, payload: json::payload(&part.payload)? });
        Ok(proto::TransactionSpec {
            key,
            parts: self.parts.into_iter().flat_map(|parts| parts.0).map(part).collect::<Result<_, Problem>>()?,
            jobs: self.jobs.into_iter().flat_map(|jobs| jobs.0).map(Job::spec).collect::<Result<_, _>>()?,
            completes: self.completes.map(Completion::spec),
            vote_timeout_ms: self.vote_timeout_ms,
            traceparent: String::new(),
            branch: String::new(),
        })
    }
}

impl Completion {
    fn spec(self) -> proto::Completion {
        proto::Completion { job_key: self.job_key, token: self.token, result: json::result(self.result) }
    }
}

impl Job {
    /// For a line of a batch, which has its own key.
    pub fn spec_on_line(mut self) -> Result<proto::JobSpec, Problem> {
        let key = key_on_line(self.key.take())?;
        Ok(proto::JobSpec { key, ..self.spec()? })
    }

    /// For a job whose key is in the path.
    pub fn spec_at(self, key: String, is_same_key: fn(&str, &str) -> bool) -> Result<proto::JobSpec, Problem> {
        if self.key.iter().flatten().any(|own| !is_same_key(own, &key)) {
            return Err(Problem::new(Code::Invalid, "key differs from the key in the path; leave it out"));
        }
        Ok(self.spec()?.key(key))
    }

    fn spec(mut self) -> Result<proto::JobSpec, Problem> {
        let options = self.take_plain_options();
        let key = self.key.flatten();
        if key.as_deref() == Some("") {
            return Err(Problem::empty_key());
        }
        let run_at = self.run_at.as_deref().map(json::run_at).transpose()?;
        let spec = proto::JobSpec {
            key: key.unwrap_or_default(),
            queue: self.queue,
            payload: json::payload(&self.payload)?,
            ..options
        };
        Ok(run_at.into_iter().fold(spec, proto::JobSpec::run_at))
    }
}

/// A change to a queue. What is left out stays as it is, and `null` lifts a limit.
#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Queue {
    paused: Option<bool>,
    #[serde(default, deserialize_with = "even_if_null")]
    max_running: Option<Option<u32>>,
    #[serde(default, deserialize_with = "even_if_null")]
    max_per_s: Option<Option<f64>>,
}

impl Queue {
    pub fn request(self, name: String) -> proto::UpdateQueueRequest {
        proto::UpdateQueueRequest::new(name, self.paused, self.max_running, self.max_per_s)
    }
}
