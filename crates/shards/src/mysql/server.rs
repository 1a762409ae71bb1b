//! Where the database may be, and how the connection to it is protected.

use std::{fs, str::FromStr};

use mysql_async::{Opts, OptsBuilder, SslOpts, UrlError};
use url::Url;

const SHAPE: &str = "it must look like mysql://user:password@host/database";

/// Parsed from one or more URLs, separated by spaces.
#[derive(Clone)]
pub struct Server {
    pub(super) addresses: Vec<Opts>,
}

impl FromStr for Server {
    /// Never quotes a URL, which may hold a password.
    type Err = String;

    fn from_str(urls: &str) -> Result<Self, String> {
        let addresses: Vec<_> = urls.split_whitespace().map(parse).collect::<Result<_, _>>()?;
        if addresses.is_empty() { Err(SHAPE.into()) } else { Ok(Self { addresses }) }
    }
}

fn parse(url: &str) -> Result<Opts, String> {
    // The driver's URLs cannot name a CA, so that is taken out for it.
    let mut url = Url::parse(url).map_err(|_| SHAPE)?;
    let (authorities, others): (Vec<_>, Vec<_>) =
        url.query_pairs().into_owned().partition(|(name, _)| name == "ssl-ca");
    url.query_pairs_mut().clear().extend_pairs(others);
    let given = Opts::from_url(url.as_str()).map_err(|error| match error {
        UrlError::UnknownParameter { .. } | UrlError::InvalidParamValue { .. } => {
            "a setting is not supported, or not with that value; for TLS, use ssl-ca=FILE or require_ssl=true"
        }
        _ => SHAPE,
    })?;
    given.db_name().ok_or(SHAPE)?;

    // By default, the driver would move to whatever socket a server on loopback names.
    let mut options = OptsBuilder::from_opts(given).prefer_socket(false);
    if let Some((_, file)) = authorities.last() {
        let roots = fs::read(file).map_err(|error| format!("cannot read {file}: {error}"))?;
        options =
            options.ssl_opts(SslOpts::default().with_root_certs(vec![roots.into()]).with_disable_built_in_roots(true));
    }
    Ok(options.into())
}
