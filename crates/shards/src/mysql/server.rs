//! Where the database is, and how the connection to it is protected.

use std::{collections::BTreeMap, fs, net::IpAddr, str::FromStr};

use mysql_async::{Opts, OptsBuilder, SslOpts};
use percent_encoding::percent_decode_str;
use url::Url;

const SHAPE: &str = "it must look like mysql://user:password@host:3306/database";
const DEFAULT_PORT: u16 = 3306;

/// Parsed from a URL, whose settings have the names that they have in the `mysql` client.
#[derive(Clone)]
pub struct Server {
    pub(super) options: Opts,
}

impl FromStr for Server {
    /// Never quotes the URL, which may hold a password.
    type Err = String;

    fn from_str(url: &str) -> Result<Self, String> {
        let url =
            Url::parse(url).ok().filter(|url| url.scheme() == "mysql" && url.fragment().is_none()).ok_or(SHAPE)?;
        let decode = |text| percent_decode_str(text).decode_utf8().map(String::from).map_err(|_| SHAPE);
        let host = url.host_str().ok_or(SHAPE)?.trim_matches(['[', ']']);
        let database = url.path().strip_prefix('/').filter(|name| !name.is_empty() && !name.contains(['/', '@']));

        let mut settings: BTreeMap<_, _> = url.query_pairs().into_owned().collect();
        let [mode, authority, socket] = ["ssl-mode", "ssl-ca", "socket"].map(|name| settings.remove(name));
        if !settings.is_empty() {
            return Err("its only settings are ssl-mode, ssl-ca and socket".into());
        }
        let is_local = host == "localhost" || host.parse().is_ok_and(|ip: IpAddr| ip.to_canonical().is_loopback());
        let tls = if socket.is_some() { None } else { tls(mode, authority, is_local)? };

        let options = OptsBuilder::default()
            .ip_or_hostname(host)
            .tcp_port(url.port().unwrap_or(DEFAULT_PORT))
            .user(Some(decode(url.username())?))
            .pass(url.password().map(decode).transpose()?)
            .db_name(Some(decode(database.ok_or(SHAPE)?)?))
            .socket(socket)
            // By default, the driver would move to whatever socket a server on loopback names.
            .prefer_socket(false)
            .ssl_opts(tls);
        Ok(Self { options: options.into() })
    }
}

/// A login gives the password away, so a server beyond loopback is checked unless a person has said otherwise.
fn tls(mode: Option<String>, authority: Option<String>, is_local: bool) -> Result<Option<SslOpts>, String> {
    let checked_by = |roots: Vec<Vec<u8>>| {
        let roots = roots.into_iter().map(Into::into).collect();
        Some(SslOpts::default().with_root_certs(roots).with_disable_built_in_roots(true))
    };
    match (mode.map(|mode| mode.to_uppercase()).as_deref(), authority) {
        (None | Some("VERIFY_IDENTITY"), Some(file)) => {
            Ok(checked_by(vec![fs::read(&file).map_err(|error| format!("cannot read ssl-ca: {error}"))?]))
        }
        (Some("VERIFY_IDENTITY"), None) => {
            Ok(checked_by(rustls_native_certs::load_native_certs().certs.iter().map(|root| root.to_vec()).collect()))
        }
        (Some("REQUIRED"), None) => Ok(Some(SslOpts::default().with_danger_accept_invalid_certs(true))),
        (Some("DISABLED"), None) => Ok(None),
        (None, None) if is_local => Ok(None),
        (None, None) => Err("the server is beyond loopback, so it must say how to check its certificate: end it with \
                             ?ssl-ca=FILE, or with ?ssl-mode=VERIFY_IDENTITY for a public CA. On a network that you \
                             trust, ?ssl-mode=REQUIRED checks nothing"
            .into()),
        _ => Err("ssl-mode must be VERIFY_IDENTITY or, without ssl-ca, REQUIRED or DISABLED".into()),
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_server_beyond_loopback_is_checked_unless_a_person_says_otherwise() {
        let is_unchecked = |place: &str| {
            let server = format!("mysql://me:secret@{place}").parse::<Server>();
            server.map(|server| server.options.ssl_opts().is_none_or(SslOpts::accept_invalid_certs))
        };
        for place in ["localhost/shop", "[::1]:1/shop", "db/shop?ssl-mode=required", "db/shop?socket=/run/mysql"] {
            assert_eq!(is_unchecked(place), Ok(true), "{place}");
        }
        assert_eq!(is_unchecked("db/shop?ssl-mode=VERIFY_IDENTITY"), Ok(false));
        let refused = ["db/shop", "db/shop?ssl-mode=PREFERRED", "db/shop?ssl-mode=REQUIRED&ssl-ca=/dev/null"];
        for place in refused.into_iter().chain(["localhost", "localhost/shop?secret=secret", "localhost:secret/shop"]) {
            assert!(!is_unchecked(place).unwrap_err().contains("secret"), "{place}");
        }
    }

    #[test]
    fn a_url_is_decoded() {
        let options = "mysql://m%40e:p%2F%3F@127.0.0.1/my%20shop".parse::<Server>().unwrap().options;
        let found = (options.user(), options.pass(), options.db_name(), options.tcp_port());
        assert_eq!(found, (Some("m@e"), Some("p/?"), Some("my shop"), 3306));
    }
}
