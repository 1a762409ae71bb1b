//! Where the database is, and how the connection to it is protected.

use std::{fmt, str::FromStr, sync::Arc};

use percent_encoding::percent_decode_str;
use rustls::{ClientConfig, crypto::aws_lc_rs};
use tokio_postgres::{Config, config::SslMode};
use tokio_postgres_rustls::MakeRustlsConnect;

use super::verifier::{Roots, Verifier};

/// Parsed from a connection URL, in which `sslmode` and `sslrootcert` mean what they do to `psql`.
#[derive(Clone)]
pub struct Server {
    pub config: Config,
    pub(super) tls: MakeRustlsConnect,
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
        // The driver knows neither the modes that verify nor `sslrootcert`, so these two are taken out for it.
        let (place, query) = url.rsplit_once('?').filter(|_| url.contains("://")).unwrap_or((url, ""));
        let (mut mode, mut root_file, mut others) = (None, None, Vec::new());
        for parameter in query.split_terminator('&') {
            match parameter.split_once('=') {
                Some(("sslmode", value)) => mode = Some(value),
                Some(("sslrootcert", value)) => root_file = Some(percent_decode_str(value).decode_utf8_lossy()),
                // The adapter always looks for a server that takes writes, speaks UTF-8, and uses no GSSAPI.
                Some(
                    ("target_session_attrs", "primary") | ("client_encoding", _) | ("gssencmode", "disable" | "prefer"),
                ) => {}
                Some(("target_session_attrs", "read-only" | "standby")) => {
                    return Err("target_session_attrs must allow a server that takes writes".into());
                }
                Some(("keepalives_count", count)) => others.push(format!("keepalives_retries={count}")),
                // The driver would take a list for one name.
                Some(("host", list)) => {
                    others.push(format!("host={}", list.replace("%2C", ",").replace(',', "&host=")));
                }
                _ => others.push(parameter.into()),
            }
        }
        let rest = if others.is_empty() { place.into() } else { format!("{place}?{}", others.join("&")) };
        let mut config: Config = rest.parse().map_err(|_| complaint(&others))?;
        config.ssl_mode(match mode {
            // Unlike `psql`, which would let anybody in between avoid the check by offering no TLS.
            None if root_file.is_some() => SslMode::Require,
            None => config.get_ssl_mode(),
            Some("disable") => SslMode::Disable,
            Some("prefer") => SslMode::Prefer,
            Some("verify-ca" | "verify-full") if root_file.is_none() => {
                return Err("that sslmode needs sslrootcert=FILE, with the CA of the server's certificate".into());
            }
            Some("require" | "verify-ca" | "verify-full") => SslMode::Require,
            Some(_) => return Err("sslmode must be disable, prefer, require, verify-ca or verify-full".into()),
        });

        let provider = aws_lc_rs::default_provider();
        let verifier = Verifier {
            roots: root_file.map(|file| Roots::read(&file)).transpose()?,
            checks_name: mode == Some("verify-full"),
            algorithms: provider.signature_verification_algorithms,
        };
        let builder = ClientConfig::builder_with_provider(Arc::new(provider)).with_safe_default_protocol_versions();
        let builder = builder.expect("the provider has them").dangerous();
        let mut tls = builder.with_custom_certificate_verifier(Arc::new(verifier)).with_no_client_auth();
        tls.alpn_protocols = vec![b"postgresql".into()];
        Ok(Self { config, tls: MakeRustlsConnect::new(tls) })
    }
}

/// Names the setting that the driver does not take, if that is what is wrong.
fn complaint(parameters: &[String]) -> String {
    let refused = parameters.iter().find(|parameter| format!("postgres://?{parameter}").parse::<Config>().is_err());
    let name = refused.and_then(|parameter| parameter.split_once('=')).map(|(name, _)| name);
    // Anything else may be the tail of a password.
    match name.filter(|name| name.bytes().all(|byte| byte.is_ascii_lowercase() || byte == b'_')) {
        Some(name) => format!("the setting {name} is not supported, or not with that value; take it out"),
        None => "it must look like postgres://user:password@host/database".into(),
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
