//! A secured cluster: each forbidden thing is tried on each port.

mod actors;
mod bounds;
mod browsers;
mod console;
mod decoding;
mod gateways;
mod hoarding;
mod hostile;
mod lapsing;
mod links;
mod peer_port;
mod queues;
mod roles;
mod setup;
mod sizes;
mod stolen_keys;
mod strangers;

use std::{fs, process::Command, time::Duration};

use gavel_sdk::{Client, Code, Connection, Credentials, Options, Problem};
use gavel_trust::{Authority, token::Role};

use crate::harness::*;

const YEAR: Duration = Duration::from_secs(365 * 86_400);

impl Cluster {
    fn authority(&self) -> Authority {
        Authority::open(&self.site.path("dev/authority")).unwrap()
    }

    fn token(&self, role: Role, name: &str) -> String {
        self.authority().sign_token(role, name, None).unwrap().text
    }

    fn options_with(&self, credentials: Credentials) -> Options {
        Options { credentials, ..Options::new(self.endpoints()) }
    }

    fn connect_with(&self, token: &str) -> Connection {
        Connection::with_options(self.options_with(self.credentials().token(token).unwrap())).unwrap()
    }

    fn client_with(&self, token: &str) -> Client {
        Client::new(self.connect_with(token))
    }

    fn log(&self, name: &str) -> String {
        fs::read_to_string(self.site.path(&format!("dev/logs/{name}.log"))).unwrap()
    }

    /// The status and the whole answer, from a TLS library other than ours.
    async fn curl(&self, method: &str, path: &str, token: Option<&str>, body: &str) -> (u16, String) {
        let mut curl = Command::new("curl");
        curl.args(["-sSi", "--noproxy", "*", "-X", method, "--cacert"]).arg(self.authority().ca_file());
        curl.args(["-d", body].iter().filter(|_| !body.is_empty()));
        curl.args(token.iter().flat_map(|token| ["--oauth2-bearer", token])).arg(self.http("replica-1").0 + path);
        let answer = run(curl).await.exits(0).stdout;
        (answer.split(' ').nth(1).unwrap().parse().unwrap(), answer)
    }
}

#[track_caller]
fn assert_problem(problem: &Problem, code: Code, words: &[&str]) {
    assert_eq!(problem.code(), code, "{problem}");
    assert_mentions(&problem.detail, words);
}
