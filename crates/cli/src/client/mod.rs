//! The commands that ask a cluster something, print the answer and exit.

mod backup;
mod batch;
mod bulk;
pub mod cluster;
mod disaster;
mod hedge;
mod history;
pub mod job;
mod job_list;
mod members;
mod payload;
pub mod queue;
pub mod schedule;
mod shard_removal;
mod status;
pub mod survey;
pub mod txn;

use std::time::Duration;

use gavel_sdk::{Admin, Client, Code, Connection, Options, Problem};
use serde_json::json;
use tokio::time::{sleep, timeout};

use crate::{
    endpoints::Endpoints,
    exit::Exit,
    output::{self, Format},
};

const DEFAULT_TIMEOUT: Duration = Duration::from_secs(40);

/// The options that all these commands share.
#[derive(clap::Args)]
pub struct Common {
    #[command(flatten)]
    pub format: Format,

    #[command(flatten)]
    endpoints: Endpoints,

    /// The longest that the command may take, waiting included [default: 40s; for a backup, 40s of silence]
    #[arg(long, value_name = "TIME", value_parser = humantime::parse_duration)]
    timeout: Option<Duration>,

    /// How long to keep trying while the cluster refuses or cannot be reached
    #[arg(long, value_name = "TIME", default_value = "1500ms", value_parser = humantime::parse_duration)]
    retry_for: Duration,
}

impl Common {
    fn timeout(&self) -> Duration {
        self.timeout.unwrap_or(DEFAULT_TIMEOUT)
    }

    fn client(&self) -> Result<Client, Problem> {
        let connection = Connection::with_options(Options { skip_stream_limit: true, ..self.endpoints.options()? })?;
        Ok(Client::new(connection).deadline(self.timeout()).retry_for(self.retry_for))
    }

    async fn best_replica(&self) -> Result<survey::Sighting, Problem> {
        survey::best_replica(&self.endpoints, self.retry_for.min(self.timeout())).await
    }

    /// For work that stays with one replica. A single call goes through [`Common::ask`] or [`Common::order`].
    async fn admin(&self) -> Result<Admin, Problem> {
        self.endpoints.admin(&self.best_replica().await?.address, self.timeout())
    }

    async fn admin_of(&self, replica: &str) -> Result<Admin, Problem> {
        let named = survey::replica_named(replica, &self.endpoints, self.retry_for.min(self.timeout())).await?;
        let named = named.ok_or_else(|| {
            let detail = format!("no replica called {replica:?} answers; give its own address, from `gavel cluster status`, as --endpoints");
            Problem::new(Code::NotFound, detail)
        })?;
        let admin = self.endpoints.admin(&named.address, self.timeout())?;
        // One that has just started on an empty or old disk needs a moment to hear which tokens are revoked.
        let takes_token = async {
            while admin.epochs().await.is_err_and(|problem| problem.code() == Code::Recovering) {
                sleep(Duration::from_millis(100)).await;
            }
        };
        let _ = timeout(self.retry_for.min(self.timeout()), takes_token).await;
        Ok(admin)
    }

    /// Reports a refusal with its code, so that `--json` prints JSON whatever the cluster says.
    pub fn conclude(&self, outcome: anyhow::Result<Exit>) -> anyhow::Result<Exit> {
        let (problem, key) = match outcome.map_err(anyhow::Error::downcast::<gavel_sdk::Error>) {
            Ok(exit) => return Ok(exit),
            Err(Ok(error)) => (error.problem, Some(error.key)),
            Err(Err(other)) => (other.downcast::<Problem>()?, None),
        };
        output::warn(format_args!("error: {problem}"));
        if let (Code::OutcomeUnknown, Some(key)) = (problem.code(), key.as_ref().filter(|key| !key.is_empty())) {
            output::warn(format_args!("the key to try again with is {key}"));
        }
        if self.format.json {
            output::say(json!({"code": problem.code().name(), "detail": problem.detail, "key": key}));
        }
        Ok(Exit::of_code(problem.code()))
    }
}

fn millis(duration: Duration) -> u64 {
    duration.as_millis().try_into().unwrap_or(u64::MAX)
}
