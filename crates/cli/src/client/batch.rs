//! `gavel job batch` and `gavel txn batch`: a submission for each line of JSON, and a line of JSON for each result.

use std::{
    fs::File,
    future::poll_fn,
    io::{self, BufRead, BufReader, Read},
    path::PathBuf,
    pin::pin,
    task::Poll,
    thread,
};

use gavel_sdk::{
    Answer, Batch, Call, Code, Problem,
    proto::{json::without_byte_order_mark, limits},
};
use serde::{Serialize, de::DeserializeOwned};
use serde_json::json;
use tokio::sync::mpsc;

use super::Common;
use crate::{exit::Exit, output};

pub const HELP: &str = "\
Each line is the body that HTTP takes, with its \"key\". Give every line one, so that the batch can be run again. \
Lines are independent, and --timeout is for each.

Each result is printed as it comes, as a line of JSON with the number of its \"line\". The exit code is 0 if `submit` \
would have exited with 0 for every line, and otherwise 1.";

const LINES_READ_AHEAD: usize = 256;
const UTF_16_MARKS: [&[u8]; 2] = [b"\xff\xfe", b"\xfe\xff"];

#[derive(clap::Args)]
pub struct Input {
    /// A file with a JSON object on each line, or - for standard input
    #[arg(default_value = "-")]
    file: PathBuf,
}

/// A line's number, and the call on it.
type Line = (u64, Result<Call, Problem>);

/// Reads a line's object.
pub fn parse<T: DeserializeOwned>(line: &[u8]) -> Result<T, Problem> {
    let invalid = |why: String| Problem::new(Code::Invalid, format!("each line must be one JSON object: {why:.500}"));
    serde_json::from_slice(line).map_err(|why| invalid(why.to_string()))
}

/// `verdict` is told whether the line completes a job.
pub async fn run(
    input: Input,
    common: &Common,
    call_on: impl Fn(&[u8]) -> Result<Call, Problem> + Send + 'static,
    verdict: impl Fn(Answer, bool) -> Option<Exit>,
) -> anyhow::Result<Exit> {
    let source = input.open()?;
    let mut batch = common.client()?.batch();
    if common.timeout.is_none() {
        batch = batch.ending_with_attempts();
    }
    let (sender, mut lines) = mpsc::channel(LINES_READ_AHEAD);
    let reader = thread::Builder::new().name("input".into()).spawn(move || read(source, call_on, &sender))?;

    let mut report = Report::default();
    loop {
        let is_reading = wants_more(&batch);
        tokio::select! {
            Some((line, call)) = lines.recv(), if is_reading => match call {
                Ok(call) => {
                    let completes_a_job = matches!(&call, Call::SubmitTransaction(spec, _) if spec.completes.is_some());
                    batch.push((line, completes_a_job), call);
                }
                Err(problem) => report.add_problem(line, &problem, None),
            },
            Some(first) = next_result_or_room(&mut batch) => {
                for ((line, completes_a_job), result) in std::iter::successors(first, |_| batch.try_next()) {
                    match result {
                        Ok(answer) => report.add_answer(line, answer, |answer| verdict(answer, completes_a_job)),
                        Err(error) => report.add_problem(line, &error.problem, Some(&error.key)),
                    }
                }
            }
            else => break,
        }
        report.print();
        // Or the rest would be submitted with no record of their results, or of the keys that were made for them.
        output::check()?;
    }

    let Report { lines, failures, .. } = report;
    if let Err(error) = reader.join().expect("a panic ends the process") {
        anyhow::bail!("cannot read the input, after {lines} lines: {error}");
    }
    anyhow::ensure!(failures == 0, "{failures} of {lines} lines did not end as asked; the others did");
    Ok(Exit::Success)
}

/// A line's time counts from when it is pushed, so it is read only when it can be sent.
fn wants_more<T>(batch: &Batch<T>) -> bool {
    batch.has_room() && !batch.has_queued_calls()
}

/// Like [`Batch::next`], but gives `Some(None)` if room is made with no result, as by a job that now waits for a worker.
async fn next_result_or_room<T>(batch: &mut Batch<T>) -> Option<Option<(T, Result<Answer, gavel_sdk::Error>)>> {
    let was_full = !wants_more(batch);
    poll_fn(|cx| {
        let polled = pin!(batch.next()).poll(cx);
        match polled {
            Poll::Pending if was_full && wants_more(batch) => Poll::Ready(Some(None)),
            polled => polled.map(|result| result.map(Some)),
        }
    })
    .await
}

impl Input {
    fn open(&self) -> Result<Box<dyn Read + Send>, Problem> {
        if self.file.as_os_str() == "-" {
            return Ok(Box::new(io::stdin()));
        }
        let unreadable = |error| Problem::new(Code::Invalid, format!("cannot read {}: {error}", self.file.display()));
        Ok(Box::new(File::open(&self.file).map_err(unreadable)?))
    }
}

fn read(
    source: impl Read,
    call_on: impl Fn(&[u8]) -> Result<Call, Problem>,
    to: &mpsc::Sender<Line>,
) -> io::Result<()> {
    let mut source = BufReader::new(source);
    let mut line = Vec::new();
    for number in 1.. {
        line.clear();
        if source.by_ref().take(limits::FRAME_BYTES as u64).read_until(b'\n', &mut line)? == 0 {
            break;
        }
        if UTF_16_MARKS.iter().any(|mark| line.starts_with(mark)) {
            return Err(io::Error::other("it is in UTF-16; save it as UTF-8"));
        }

        let text = without_byte_order_mark(&line).trim_ascii();
        let call = if line.len() == limits::FRAME_BYTES && !line.ends_with(b"\n") {
            source.skip_until(b'\n')?;
            Err(Problem::new(Code::TooLarge, format!("a line may have {} bytes; send less", limits::FRAME_BYTES)))
        } else if text.is_empty() {
            continue;
        } else {
            call_on(text)
        };
        if to.blocking_send((number, call)).is_err() {
            break;
        }
    }
    Ok(())
}

/// The results so far. Those that arrive together are printed with one write.
#[derive(Default)]
struct Report {
    unprinted: Vec<String>,
    lines: u64,
    failures: u64,
}

#[derive(Serialize)]
struct Numbered<T> {
    line: u64,
    #[serde(flatten)]
    result: T,
}

impl Report {
    fn add(&mut self, line: u64, result: impl Serialize) {
        self.lines += 1;
        self.unprinted.push(serde_json::to_string(&Numbered { line, result }).expect("keys are strings"));
    }

    fn add_answer(&mut self, line: u64, answer: Answer, verdict: impl Fn(Answer) -> Option<Exit>) {
        match &answer {
            Answer::Transaction(transaction) => self.add(line, transaction),
            Answer::Job(job) => self.add(line, job),
        }
        self.failures += u64::from(verdict(answer) != Some(Exit::Success));
    }

    fn add_problem(&mut self, line: u64, problem: &Problem, key: Option<&str>) {
        self.add(line, json!({"code": problem.code().name(), "detail": problem.detail, "key": key}));
        self.failures += 1;
    }

    fn print(&mut self) {
        if !self.unprinted.is_empty() {
            output::say(self.unprinted.join("\n"));
            self.unprinted.clear();
        }
    }
}
