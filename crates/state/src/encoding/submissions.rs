//! Transactions and jobs as they lie in an entry, and in the rows that keep those bytes.

use std::time::Duration;

use bytes::Bytes;
use gavel_types::{
    BranchName, Completion, Concurrency, Fingerprint, JobSpec, KeyId, Keyed, Lineage, PartSpec, Retries, Spelling,
    Tagged, Token, Trace, TransactionSpec, UnixMillis,
};

use super::{Decode, Encode, List, Section, Text, Trailer, encode_as, encode_fields, write_list, write_section};

/// All of a [`Keyed`] but its spec.
#[derive(Clone)]
pub(crate) struct Header<'a> {
    pub(crate) id: KeyId,
    pub(crate) fingerprint: Fingerprint,
    pub(crate) key: Text<'a>,
    pub(crate) trace: Option<Trace>,
}

pub(crate) struct TransactionView<'a> {
    pub(crate) header: Header<'a>,
    pub(crate) body: Section<'a, TransactionBody<'a>>,
    branch: Trailer<BranchView<'a>>,
}

#[derive(Clone, Copy)]
pub(crate) struct BranchView<'a> {
    text: Text<'a>,
    id: KeyId,
    lineage: u64,
}

/// What a transaction's row keeps until the decision.
pub(crate) struct TransactionBody<'a> {
    pub(crate) terms: Terms<'a>,
    pub(crate) parts: List<'a, PartView<'a>>,
}

/// The start of a body, which can be read without touching its parts.
pub(crate) struct Terms<'a> {
    pub(crate) vote_timeout: Duration,
    pub(crate) completes: Option<CompletionView<'a>>,
    pub(crate) jobs: List<'a, Section<'a, JobView<'a>>>,
}

pub(crate) struct PartView<'a> {
    pub(crate) shard: Text<'a>,
    pub(crate) payload: &'a [u8],
}

#[derive(Clone, Copy)]
pub(crate) struct CompletionView<'a> {
    pub(crate) job: KeyId,
    pub(crate) token: Token,
    pub(crate) result: &'a [u8],
}

#[derive(Clone)]
pub(crate) struct JobView<'a> {
    pub(crate) header: Header<'a>,
    /// Whether its key is a UUID or a ULID in an unusual letter case. The writer works that out, to spare every replica.
    pub(crate) has_unusual_case: bool,
    pub(crate) queue: Text<'a>,
    pub(crate) priority: i32,
    pub(crate) delay: Duration,
    pub(crate) timeout: Option<Duration>,
    pub(crate) retries: Retries,
    pub(crate) retry_of: Option<Text<'a>>,
    pub(crate) payload: &'a [u8],
    controls: Trailer<Controls<'a>>,
}

/// The options that few jobs have.
#[derive(Clone, Copy)]
struct Controls<'a> {
    run_at: Option<UnixMillis>,
    concurrency: Option<(Text<'a>, u32)>,
    /// The bytes of a [`Tagged`], unless it is empty.
    options: Trailer<&'a [u8]>,
}

encode_fields!(Controls<'a> { run_at, concurrency, options });
encode_fields!(Header<'a> { id, fingerprint, key, trace });
encode_fields!(Trace { id, parent, flags });
encode_fields!(TransactionView<'a> { header, body, branch });
encode_fields!(BranchView<'a> { text, id, lineage });
encode_fields!(TransactionBody<'a> { terms, parts });
encode_fields!(Terms<'a> { vote_timeout, completes, jobs });
encode_fields!(PartView<'a> { shard, payload });
encode_fields!(CompletionView<'a> { job, token, result });
encode_fields!(JobView<'a> {
    header, has_unusual_case, queue, priority, delay, timeout, retries, retry_of, payload, controls
});
encode_as!(
    Retries,
    Option<(u32, Duration)>,
    |retries| match retries {
        Retries::AtMostOnce => None,
        Retries::UpTo { attempts, backoff } => Some((attempts, backoff)),
    },
    |limit| Some(limit.map_or(Retries::AtMostOnce, |(attempts, backoff)| Retries::UpTo { attempts, backoff }))
);

/// What admission reads of a transaction, which a handler has as a spec, and the state as a view.
pub(crate) trait Contents {
    fn payloads(&self) -> impl Iterator<Item = &[u8]>;
    fn jobs(&self) -> impl Iterator<Item = JobView<'_>>;
    fn completes(&self) -> Option<CompletionView<'_>>;
}

impl Contents for TransactionSpec {
    fn payloads(&self) -> impl Iterator<Item = &[u8]> {
        self.parts.iter().map(|part| &part.payload[..])
    }

    fn jobs(&self) -> impl Iterator<Item = JobView<'_>> {
        self.jobs.iter().map(JobView::of)
    }

    fn completes(&self) -> Option<CompletionView<'_>> {
        self.completes.as_deref().map(CompletionView::of)
    }
}

impl Contents for TransactionBody<'_> {
    fn payloads(&self) -> impl Iterator<Item = &[u8]> {
        self.parts.iter().map(|part| part.payload)
    }

    fn jobs(&self) -> impl Iterator<Item = JobView<'_>> {
        self.terms.jobs.iter().map(Section::open)
    }

    fn completes(&self) -> Option<CompletionView<'_>> {
        self.terms.completes
    }
}

/// A view that starts with a [`Header`].
pub(crate) trait Submission {}
impl Submission for TransactionView<'_> {}
impl Submission for JobView<'_> {}

impl<T: Submission> Section<'_, T> {
    pub(crate) fn id(self) -> KeyId {
        Section::<KeyId>::of(self.bytes).open()
    }
}

impl<'a> Header<'a> {
    fn of<T>(Keyed { key, id, fingerprint, trace, spec: _ }: &'a Keyed<T>) -> Self {
        Self { id: *id, fingerprint: *fingerprint, key: key.as_str().into(), trace: trace.as_deref().cloned() }
    }

    fn with<T>(self, spec: T) -> Option<Keyed<T>> {
        let Self { id, fingerprint, key, trace } = self;
        Some(Keyed { key: key.checked()?.into(), id, fingerprint, spec, trace: trace.map(Box::new) })
    }
}

impl<'a> CompletionView<'a> {
    pub(crate) fn of(Completion { job, token, result }: &'a Completion) -> Self {
        Self { job: *job, token: *token, result }
    }
}

impl<'a> JobView<'a> {
    pub(crate) fn of(job: &'a Keyed<JobSpec>) -> Self {
        let JobSpec {
            ref queue,
            ref payload,
            priority,
            delay,
            timeout,
            retries,
            ref retry_of,
            run_at,
            ref concurrency,
            ref options,
        } = job.spec;
        let concurrency = concurrency.as_ref().map(|it| (it.key.as_str().into(), it.limit));
        let options = Trailer(Some(options.bytes()).filter(|bytes| !bytes.is_empty()));
        let has_controls = run_at.is_some() || concurrency.is_some() || options.0.is_some();
        let controls = has_controls.then_some(Controls { run_at, concurrency, options });
        Self {
            header: Header::of(job),
            has_unusual_case: Spelling::Standard.of(&job.key) != job.key.as_str(),
            queue: queue.as_str().into(),
            priority,
            delay,
            timeout,
            retries,
            retry_of: retry_of.as_ref().map(|key| key.as_str().into()),
            payload,
            controls: Trailer(controls),
        }
    }

    pub(crate) fn run_at(&self) -> Option<UnixMillis> {
        self.controls.0?.run_at
    }

    /// The job's concurrency key and limit.
    pub(crate) fn concurrency(&self) -> Option<(Text<'a>, u32)> {
        self.controls.0?.concurrency
    }

    /// What a [`JobOption`](gavel_types::job_options::JobOption)'s tag is read from.
    pub(crate) fn options(&self) -> &'a [u8] {
        self.controls.0.and_then(|controls| controls.options.0).unwrap_or_default()
    }

    /// For a job that no entry holds in this form.
    pub(crate) fn to_bytes(&self) -> Bytes {
        let mut out = Vec::new();
        self.write(&mut out);
        out.into_boxed_slice().into()
    }

    /// `keep` copies or shares the payload.
    pub(crate) fn into_owned(self, keep: impl FnOnce(&[u8]) -> Bytes) -> Option<Keyed<JobSpec>> {
        let run_at = self.controls.0.and_then(|controls| controls.run_at);
        let options = Tagged::from_bytes(self.options());
        let concurrency = match self.concurrency() {
            Some((key, limit)) => Some(Box::new(Concurrency { key: key.checked()?.into(), limit })),
            None => None,
        };
        let Self { header, queue, priority, delay, timeout, retries, retry_of, payload, .. } = self;
        let retry_of = match retry_of {
            Some(key) => Some(Box::new(key.checked()?.into())),
            None => None,
        };
        let queue = queue.checked()?.into();
        let payload = keep(payload);
        header.with(JobSpec {
            queue,
            payload,
            priority,
            delay,
            timeout,
            retries,
            retry_of,
            run_at,
            concurrency,
            options,
        })
    }
}

impl BranchView<'_> {
    pub(crate) fn into_owned(self) -> Option<BranchName> {
        Some(BranchName { text: self.text.checked()?.into(), id: self.id, lineage: Lineage(self.lineage) })
    }
}

impl<'a> TransactionView<'a> {
    pub(crate) fn branch(&self) -> Option<BranchView<'a>> {
        self.branch.0
    }

    pub(super) fn write_from(transaction: &Keyed<TransactionSpec>, out: &mut Vec<u8>) {
        Header::of(transaction).write(out);
        write_section(out, |out| TransactionBody::write_from(&transaction.spec, out));
        if let Some(BranchName { text, id, lineage }) = transaction.spec.branch.as_deref() {
            BranchView { text: text.as_str().into(), id: *id, lineage: lineage.0 }.write(out);
        }
    }

    pub(super) fn into_owned(self) -> Option<Keyed<TransactionSpec>> {
        let branch = match self.branch.0 {
            Some(name) => Some(Box::new(name.into_owned()?)),
            None => None,
        };
        self.header.with(TransactionSpec { branch, ..self.body.checked()?.into_owned()? })
    }
}

impl TransactionBody<'_> {
    pub(crate) fn into_owned(self) -> Option<TransactionSpec> {
        let TransactionBody { terms: Terms { vote_timeout, completes, jobs }, parts } = self;
        let parts = parts.checked_items().map(|part| {
            let PartView { shard, payload } = part?;
            Some(PartSpec { shard: shard.checked()?.into(), payload: Bytes::copy_from_slice(payload) })
        });
        let jobs = jobs.checked_items().map(|job| job?.checked()?.into_owned(Bytes::copy_from_slice));
        let completes = completes.map(|CompletionView { job, token, result }| {
            Box::new(Completion { job, token, result: Bytes::copy_from_slice(result) })
        });
        let (parts, jobs) = (parts.collect::<Option<_>>()?, jobs.collect::<Option<_>>()?);
        Some(TransactionSpec { parts, jobs, completes, vote_timeout, branch: None })
    }

    pub(crate) fn write_from(
        TransactionSpec { parts, jobs, completes, vote_timeout, branch: _ }: &TransactionSpec,
        out: &mut Vec<u8>,
    ) {
        vote_timeout.write(out);
        completes.as_deref().map(CompletionView::of).write(out);
        write_section(out, |out| {
            for job in jobs {
                write_section(out, |out| JobView::of(job).write(out));
            }
        });
        write_list(
            out,
            parts.iter().map(|part| PartView { shard: part.shard.as_str().into(), payload: &part.payload }),
        );
    }
}
