//! Where the database is, and how the connection to it is protected.

use std::{env, fmt, net::IpAddr, path::Path, str::FromStr, sync::Arc};

use rustls::{ClientConfig, crypto::aws_lc_rs};
use tokio_postgres::{
    Config,
    config::{Host, SslMode},
};
use tokio_postgres_rustls::MakeRustlsConnect;

use super::{
    url::{Parameters, unsupported},
    verifier::{Roots, SYSTEM_ROOTS, Verifier},
};

/// Parsed from a connection URL, which means what it does to `psql`.
#[derive(Clone)]
pub struct Server {
    pub config: Config,
    pub(super) tls: MakeRustlsConnect,
    is_checked: bool,
    /// A person has said how far to check the server, with `sslmode` or `sslrootcert`.
    pub(super) has_chosen_check: bool,
}

impl fmt::Debug for Server {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.debug_struct("Server").field("hosts", &self.config.get_hosts()).finish_non_exhaustive()
    }
}

impl FromStr for Server {
    /// Never quotes the URL, which may hold a password.
    type Err = String;

    fn from_str(url: &str) -> Result<Self, String> {
        Self::parse(url, |name| env::var(name).ok())
    }
}

impl Server {
    fn parse(url: &str, variable: impl Fn(&str) -> Option<String>) -> Result<Self, String> {
        let mut parameters = Parameters::parse(url, &variable)?;
        // The adapter always looks for a server that takes writes, speaks UTF-8, and uses no GSSAPI.
        if parameters.take("target_session_attrs").is_some_and(|it| !["any", "read-write", "primary"].contains(&&*it)) {
            return Err("target_session_attrs must allow a server that takes writes".into());
        }
        parameters.take("client_encoding");
        if parameters.take("gssencmode").is_some_and(|it| !["disable", "prefer"].contains(&&*it)) {
            return Err(unsupported("gssencmode"));
        }
        if let Some(count) = parameters.take("keepalives_count") {
            parameters.set("keepalives_retries", count.into());
        }
        // The driver knows neither the modes that verify nor `sslrootcert`.
        let (mode, root_file) = (parameters.take("sslmode"), parameters.take("sslrootcert"));
        let named_file = variable("PGSSLROOTCERT").filter(|file| !file.is_empty());
        // To `psql` that is no file, but a demand for a check, so it must not be passed over.
        let root_file = root_file.or(named_file.clone().filter(|file| file == SYSTEM_ROOTS));
        let has_chosen_check = mode.is_some() || root_file.is_some();
        let mode = match (mode.as_deref(), root_file.as_deref()) {
            // Anybody can get some certificate from a public CA, so only the name proves anything.
            (None | Some("verify-full"), Some(SYSTEM_ROOTS)) => "verify-full",
            (_, Some(SYSTEM_ROOTS)) => return Err("sslrootcert=system needs sslmode=verify-full".into()),
            (Some(mode), _) => mode,
            // Unlike `psql`, which would let anybody in between avoid the check by offering no TLS.
            (None, Some(_)) => "require",
            (None, None) => "prefer",
        };
        let usual_file = variable("HOME").map(|home| format!("{home}/.postgresql/root.crt"));
        // The environment's CA may be another database's. In the weaker modes `psql` connects whatever that says.
        let applies = |file: &String| mode.starts_with("verify-") || (mode == "require" && Path::new(file).exists());
        let usual_file = usual_file.filter(|file| Path::new(file).exists());
        let root_file = root_file.or(named_file.or(usual_file).filter(applies));
        let server = Self::new(parameters.into_config()?, mode, root_file.filter(|_| mode != "disable"))?;
        Ok(Self { has_chosen_check, ..server })
    }

    fn new(mut config: Config, mode: &str, root_file: Option<String>) -> Result<Self, String> {
        check_lists(&config)?;
        // As in `psql`, no mode applies to a Unix socket.
        let is_socket = |host: &Host| matches!(host, Host::Unix(_));
        let has_only_sockets = config.get_hostaddrs().is_empty() && config.get_hosts().iter().all(is_socket);
        config.ssl_mode(match mode {
            "disable" => SslMode::Disable,
            "allow" | "prefer" => SslMode::Prefer,
            "require" | "verify-ca" | "verify-full" if has_only_sockets => SslMode::Disable,
            "verify-ca" | "verify-full" if root_file.is_none() => {
                return Err("that sslmode needs sslrootcert=FILE, with the server's CA, or sslrootcert=system".into());
            }
            "require" | "verify-ca" | "verify-full" => SslMode::Require,
            _ => return Err("sslmode must be disable, allow, prefer, require, verify-ca or verify-full".into()),
        });
        let is_checked = root_file.is_some() && config.get_ssl_mode() == SslMode::Require;

        let provider = aws_lc_rs::default_provider();
        let verifier = Verifier {
            roots: root_file.map(|file| Roots::read(&file)).transpose()?,
            checks_name: mode == "verify-full",
            algorithms: provider.signature_verification_algorithms,
        };
        let builder = ClientConfig::builder_with_provider(Arc::new(provider)).with_safe_default_protocol_versions();
        let builder = builder.expect("the provider has them").dangerous();
        let mut tls = builder.with_custom_certificate_verifier(Arc::new(verifier)).with_no_client_auth();
        tls.alpn_protocols = vec![b"postgresql".into()];
        Ok(Self { config, tls: MakeRustlsConnect::new(tls), is_checked, has_chosen_check: true })
    }

    /// Says so if a server beyond this machine could be anybody.
    pub(super) fn warn_if_unchecked(&self) {
        let is_local = |name: &str| name == "localhost" || name.parse().is_ok_and(|ip: IpAddr| ip.is_loopback());
        let is_remote = self.config.get_hosts().iter().any(|host| matches!(host, Host::Tcp(name) if !is_local(name)))
            || !self.config.get_hostaddrs().iter().all(IpAddr::is_loopback);
        if is_remote && self.has_chosen_check && !self.is_checked {
            tracing::warn!(
                "PostgreSQL's certificate is not checked; end --url with ?sslmode=verify-full&sslrootcert=FILE"
            );
        }
    }
}

fn check_lists(config: &Config) -> Result<(), &'static str> {
    let (hosts, ips, ports) = (config.get_hosts().len(), config.get_hostaddrs().len(), config.get_ports().len());
    if ports > 1 && ports != hosts.max(ips) {
        Err("it must have one port, or one for each host")
    } else if hosts > 0 && ips > 0 && hosts != ips {
        Err("it must have one hostaddr for each host")
    } else if ips == 0 && config.get_hosts().contains(&Host::Tcp(String::new())) {
        Err("one of its hosts is empty; give a name, or a socket's folder")
    } else {
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn hosts_may_be_listed_in_the_query() {
        let hosts = |url: &str| url.parse::<Server>().unwrap().config.get_hosts().to_vec();
        assert_eq!(hosts("postgres:///shop?host=a,b%2C/run/c"), hosts("postgres://a,b,%2Frun%2Fc/shop"));
    }

    #[test]
    fn a_url_leads_where_it_leads_psql() {
        let environment = |name: &str| (name == "PGPORT").then(|| "7".into());
        for (url, meaning) in [
            ("me@a/shop?port=1", "user=me dbname=shop host=a port=1"),
            ("a:1,b:2?port=3&port=4", "host=a,b port=4"),
            ("a:1?host=b", "host=b port=1"),
            ("?host=a&host=b", "host=b port=7"),
            (":1/?host=/run/a", "host=/run/a port=1"),
            ("a,[::1]:2", "host=a,::1 port=5432,2"),
            ("a/shop?port=&dbname=", "host=a"),
            ("a/shop?user=me@b", "host=a port=7 dbname=shop user=me@b"),
            ("me:p?w%40@a?options=x?y", "user=me password=p?w@ host=a port=7 options=x?y"),
        ] {
            let server = Server::parse(&format!("postgres://{url}"), environment).unwrap();
            assert_eq!(server.config, meaning.parse().unwrap(), "{url}");
        }
        for url in ["a?port=1,2", "a:1,b:2?host=c", "a,b?hostaddr=127.0.0.1", "a,/shop", "[::1", "a?port"] {
            assert!(Server::parse(&format!("postgres://{url}"), environment).is_err(), "{url}");
        }
    }

    #[test]
    fn a_missing_file_in_the_environment_matters_only_where_psql_demands_a_check() {
        let is_taken = |query: &str, file: &str| {
            Server::parse(&format!("postgres://a?{query}"), |name| (name == "PGSSLROOTCERT").then(|| file.into()))
                .is_ok()
        };
        assert!(["", "sslmode=prefer", "sslmode=require"].iter().all(|query| is_taken(query, "/missing")));
        assert!(!is_taken("sslmode=verify-ca", "/missing") && !is_taken("sslmode=require", "system"));
    }

    #[test]
    fn keywords_are_read_and_filled_in_as_a_url_is() {
        let parse = |text| Server::parse(text, |name| (name == "PGPORT").then(|| "7".into())).map(|it| it.config);
        let keywords = parse(r" host = a,b password='it\'s = '  dbname=my\ shop").unwrap();
        assert_eq!(keywords, parse("postgres://:it's%20=%20@/my%20shop?host=a,b&port=7").unwrap());
        assert!(parse("host").is_err() && parse("host='a").is_err());
    }

    #[test]
    fn a_setting_of_psqls_is_taken_or_named_and_no_value_is_shown() {
        let parse = |query: &str| format!("postgres://me:secret@host/shop?{query}").parse::<Server>();
        let server = parse("target_session_attrs=primary&gssencmode=disable&client_encoding=UTF8&keepalives_count=3");
        assert_eq!(server.unwrap().config.get_keepalives_retries(), Some(3));
        for refused in ["gssencmode=require", "target_session_attrs=read-only", "sslpassword=secret", "port=secret"] {
            let why = parse(&format!("connect_timeout=1&{refused}")).unwrap_err();
            assert!(why.contains(refused.split('=').next().unwrap()) && !why.contains("secret"), "{why}");
        }
    }
}
