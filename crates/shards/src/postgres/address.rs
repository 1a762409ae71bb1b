//! The addresses that a URL stands for, and logging in to one of them.
//!
//! The driver can try a URL's hosts by itself, but its timeout covers only TCP, so a server that accepts a connection
//! and then says nothing would hold it for ever. It also chooses afresh for each connection, and all of the shard's
//! must reach one server.

use std::{fmt, future::poll_fn, net::IpAddr, time::Duration};

use tokio::{net::lookup_host, time::timeout};
use tokio_postgres::{
    AsyncMessage, Client, Config,
    config::{Host, TargetSessionAttrs},
};
use tokio_util::task::AbortOnDropHandle;

use super::{Error, Server};

const DEFAULT_PORT: u16 = 5432;
/// The URL's `connect_timeout` takes its place.
const LOGIN_TIMEOUT: Duration = Duration::from_secs(5);
const KEEPALIVE_INTERVAL: Duration = Duration::from_secs(5);

#[derive(Clone, Debug, PartialEq)]
pub struct Address {
    /// A socket's folder, or the name that a certificate must have.
    host: Host,
    ip: Option<IpAddr>,
    port: u16,
}

impl fmt::Display for Address {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        match &self.host {
            Host::Tcp(name) => write!(f, "{name}, port {}", self.port),
            Host::Unix(folder) => write!(f, "{}, port {}", folder.display(), self.port),
        }
    }
}

/// How long a server may take over a login or a probe before it counts as silent.
pub fn silence_timeout(server: &Server) -> Duration {
    *server.config.get_connect_timeout().unwrap_or(&LOGIN_TIMEOUT)
}

/// Every address of every host, in the URL's order. A name that cannot be resolved is kept, and fails at its login.
pub async fn resolve(server: &Server) -> Vec<Address> {
    let config = &server.config;
    let (hosts, ips, ports) = (config.get_hosts(), config.get_hostaddrs(), config.get_ports());
    let mut addresses = Vec::new();
    for index in 0..hosts.len().max(ips.len()) {
        let port = *ports.get(index).or(ports.first()).unwrap_or(&DEFAULT_PORT);
        let ip = ips.get(index).copied();
        let host = hosts.get(index).cloned().unwrap_or_else(|| Host::Tcp(ips[index].to_string()));
        if let (Host::Tcp(name), None) = (&host, ip)
            && let Ok(Ok(found)) = timeout(silence_timeout(server), lookup_host((name.as_str(), port))).await
        {
            addresses.extend(found.map(|found| Address { host: host.clone(), ip: Some(found.ip()), port }));
        } else {
            addresses.push(Address { host, ip, port });
        }
    }
    addresses
}

/// Connects to the first address with a server that takes writes, starting after the one that had to be `left`.
/// As with `psql`, a server that refuses the login ends the search.
pub async fn search<T, Login: Future<Output = Result<T, Error>>>(
    server: &Server,
    left: Option<&Address>,
    connect: impl Fn(Address) -> Login,
) -> Result<T, Error> {
    let mut addresses = resolve(server).await;
    // All of them, or the mistake would show only in a failover.
    addresses.iter().filter(|address| address.ip.is_some()).try_for_each(|address| address.check_trust(server))?;
    if let Some(left) = addresses.iter().position(|address| Some(address) == left) {
        addresses.rotate_left(left + 1);
    }
    let mut failure = Error::Setup("--url names no host; give one, or a socket's folder with ?host=".into());
    for address in addresses {
        match connect(address).await {
            Err(error) if error.may_pass() => failure = error,
            ended => return ended,
        }
    }
    Err(failure)
}

impl Address {
    /// Fails if the server could be anybody, and no person has accepted that. A login gives away the password.
    fn check_trust(&self, server: &Server) -> Result<(), Error> {
        match (&self.host, self.ip.map(|ip| ip.to_canonical())) {
            _ if server.has_chosen_check => Ok(()),
            (_, Some(ip)) if ip.is_loopback() || ip.is_unspecified() => Ok(()),
            (Host::Unix(_), None) => Ok(()),
            // The driver would look the name up again, and connect to whatever it found.
            (Host::Tcp(name), None) => Err(Error::Unresolved(name.clone())),
            (_, Some(_)) => Err(Error::Setup(format!(
                "PostgreSQL at {self} is beyond loopback, so --url must say how to check its certificate: end it with \
                 ?sslmode=verify-full&sslrootcert=FILE, or with ?sslrootcert=system for a public CA. On a network that \
                 you trust, ?sslmode=prefer checks nothing"
            ))),
        }
    }

    /// The URL's settings, for this address alone. The driver cannot take hosts out of a configuration.
    fn config(&self, server: &Server) -> Config {
        let (given, mut config) = (&server.config, Config::new());
        match &self.host {
            Host::Tcp(name) => config.host(name),
            Host::Unix(folder) => config.host_path(folder),
        };
        if let Some(ip) = self.ip {
            config.hostaddr(ip);
        }
        if let Some(user) = given.get_user() {
            config.user(user);
        }
        if let Some(password) = given.get_password() {
            config.password(password);
        }
        if let Some(database) = given.get_dbname() {
            config.dbname(database);
        }
        if let Some(options) = given.get_options() {
            config.options(options);
        }
        if let Some(retries) = given.get_keepalives_retries() {
            config.keepalives_retries(retries);
        }
        config
            .port(self.port)
            .application_name(given.get_application_name().unwrap_or("gavel"))
            .ssl_mode(given.get_ssl_mode())
            .ssl_negotiation(given.get_ssl_negotiation())
            .channel_binding(given.get_channel_binding())
            .target_session_attrs(TargetSessionAttrs::ReadWrite)
            .tcp_user_timeout(*given.get_tcp_user_timeout().unwrap_or(&(2 * KEEPALIVE_INTERVAL)))
            .keepalives(given.get_keepalives())
            .keepalives_idle(KEEPALIVE_INTERVAL)
            .keepalives_interval(KEEPALIVE_INTERVAL);
        config
    }

    /// A connection to a server that takes writes. It never reconnects, and is closed when the handle is dropped.
    pub async fn log_in(&self, server: &Server) -> Result<(Client, AbortOnDropHandle<()>), Error> {
        self.check_trust(server)?;
        let config = self.config(server);
        let login = timeout(silence_timeout(server), config.connect(server.tls.clone())).await;
        let (client, mut connection) = login.map_err(|_| Error::Silent(self.to_string()))??;
        let task = tokio::spawn(async move {
            while let Some(Ok(message)) = poll_fn(|context| connection.poll_message(context)).await {
                // A commit whose wait for the standby is cancelled is reported as a success, after this warning.
                // Dropping the connection here makes it an error.
                if let AsyncMessage::Notice(notice) = message
                    && notice.routine() == Some("SyncRepWaitForLSN")
                {
                    tracing::warn!("a commit may not have reached the standby; starting over: {}", notice.message());
                    break;
                }
            }
        });
        Ok((client, AbortOnDropHandle::new(task)))
    }
}
