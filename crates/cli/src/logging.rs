//! How a `gavel` process logs.

use std::{
    collections::HashMap,
    env, fmt,
    io::{self, IsTerminal},
    sync::{Arc, Mutex},
    thread,
    time::Duration,
};

use anyhow::Context as _;
use tracing::{Event, Level, Subscriber, callsite::Identifier, field::Field};
use tracing_subscriber::{
    EnvFilter, Layer,
    layer::{Context, SubscriberExt},
    util::SubscriberInitExt,
};

use crate::stderr;

const DEFAULT_FILTER: &str = "info,fjall=warn,lsm_tree=warn";
const LINES_PER_PERIOD: u64 = 10;
const PERIOD: Duration = Duration::from_secs(10);

#[derive(Clone, Copy, PartialEq, clap::ValueEnum)]
pub enum Format {
    Text,
    /// One object on each line
    Json,
}

/// A replica's log is `throttled`, because thousands of clients or workers can all give it the same thing to say.
pub fn start(format: Format, throttled: bool) -> anyhow::Result<()> {
    let filter = env::var("GAVEL_LOG").unwrap_or_else(|_| DEFAULT_FILTER.into());
    let filter = EnvFilter::try_new(filter).context("GAVEL_LOG is not a filter; try `debug` or `warn`")?;
    let lines =
        tracing_subscriber::fmt::layer().with_writer(|| stderr::Lossy).with_target(false).log_internal_errors(false);
    let lines = match format {
        Format::Text => lines.with_ansi(io::stderr().is_terminal()).boxed(),
        Format::Json => lines.json().flatten_event(true).with_span_list(false).boxed(),
    };
    tracing_subscriber::registry().with(lines).with(filter).with(throttled.then(Throttle::start)).init();
    Ok(())
}

/// Lets each line of code log only so often, and then says how much was left out. Errors are never left out.
#[derive(Clone, Default)]
struct Throttle(Arc<Mutex<HashMap<Identifier, Repeats>>>);

#[derive(Default)]
struct Repeats {
    count: u64,
    message: String,
}

impl Throttle {
    fn start() -> Self {
        let throttle = Self::default();
        let shared = throttle.0.clone();
        thread::spawn(move || {
            loop {
                thread::sleep(PERIOD);
                let period = std::mem::take(&mut *shared.lock().expect("nothing panics under this lock"));
                for Repeats { count, message } in period.into_values().filter(|it| it.count > LINES_PER_PERIOD) {
                    tracing::warn!(lines = count - LINES_PER_PERIOD, like = message, "left out of the log");
                }
            }
        });
        throttle
    }
}

impl<S: Subscriber> Layer<S> for Throttle {
    fn event_enabled(&self, event: &Event<'_>, _: Context<'_, S>) -> bool {
        if !matches!(*event.metadata().level(), Level::WARN | Level::INFO) {
            return true;
        }
        let mut period = self.0.lock().expect("nothing panics under this lock");
        let repeats = period.entry(event.metadata().callsite()).or_default();
        repeats.count += 1;
        if repeats.count == LINES_PER_PERIOD + 1 {
            event.record(&mut |field: &Field, value: &dyn fmt::Debug| {
                if field.name() == "message" {
                    repeats.message = format!("{value:?}");
                }
            });
        }
        repeats.count <= LINES_PER_PERIOD
    }
}
