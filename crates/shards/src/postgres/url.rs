//! Reads a connection URL as libpq does. The driver's own reading can lead to another server: it adds a `host` or a
//! `port` in the query to those before it, where libpq replaces them, and takes any `@` for the end of a password.

use std::collections::BTreeMap;

use percent_encoding::{NON_ALPHANUMERIC, percent_decode_str, percent_encode};
use tokio_postgres::Config;

const MALFORMED: &str = "it must look like postgres://user:password@host/database";
const SLASH_IN_LOGIN: &str = "a slash in the user or the password must be written as %2F";
/// The settings that choose the database or check who it is, and the variables that give them if the URL does not.
const VARIABLES: [(&str, &str); 7] = [
    ("host", "PGHOST"),
    ("hostaddr", "PGHOSTADDR"),
    ("port", "PGPORT"),
    ("dbname", "PGDATABASE"),
    ("user", "PGUSER"),
    ("sslmode", "PGSSLMODE"),
    ("channel_binding", "PGCHANNELBINDING"),
];

/// By libpq's names for them. A value is decoded, and need not be UTF-8.
#[derive(Default)]
pub struct Parameters(BTreeMap<String, Vec<u8>>);

impl Parameters {
    /// Takes a URL or keywords, and a way to read the environment.
    pub fn parse(text: &str, variable: impl Fn(&str) -> Option<String>) -> Result<Self, String> {
        let mut parameters = match text.strip_prefix("postgres://").or(text.strip_prefix("postgresql://")) {
            Some(url) => Self::of_url(url)?,
            None => Self::of_keywords(text).ok_or(MALFORMED)?,
        };
        for (name, value) in VARIABLES.into_iter().filter_map(|(name, source)| Some((name, variable(source)?))) {
            parameters.0.entry(name.into()).or_insert(value.into());
        }
        // An empty value asks for the default.
        parameters.0.retain(|_, value| !value.is_empty());
        Ok(parameters)
    }

    /// As in `host=db password='it\'s'`.
    fn of_keywords(mut text: &str) -> Option<Self> {
        let mut parameters = Self::default();
        while !text.trim_ascii().is_empty() {
            let (name, rest) = text.split_once('=')?;
            let quoted = rest.trim_ascii_start().strip_prefix('\'');
            let (mut characters, mut value) = (quoted.unwrap_or(rest.trim_ascii_start()).chars(), String::new());
            loop {
                match (characters.next(), quoted) {
                    (None, None) | (Some('\''), Some(_)) => break,
                    (Some(space), None) if space.is_ascii_whitespace() => break,
                    (Some('\\'), _) => value.extend(characters.next()),
                    (other, _) => value.push(other?),
                }
            }
            parameters.set(name.trim_ascii(), value.into());
            text = characters.as_str();
        }
        Some(parameters)
    }

    /// Takes what follows the `://`.
    fn of_url(url: &str) -> Result<Self, String> {
        let (login, rest) = url.split_once('@').filter(|(login, _)| !login.contains('/')).unwrap_or(("", url));
        let (user, password) = split(login, ':');
        let (place, query) = split(rest, '?');
        let (authority, database) = split(place, '/');
        let (hosts, ports): (Vec<_>, Vec<_>) =
            authority.split(',').map(host_and_port).collect::<Option<_>>().ok_or(MALFORMED)?;
        let (hosts, ports) = (hosts.join(","), ports.join(","));

        let mut parameters = Self::default();
        let given = [("user", user), ("password", password), ("host", &hosts), ("port", &ports), ("dbname", database)];
        for (name, value) in given.into_iter().filter(|(_, value)| !value.is_empty()) {
            parameters.set(name, percent_decode_str(value).collect());
        }
        for parameter in query.split_terminator('&') {
            let (name, value) = parameter.split_once('=').ok_or(MALFORMED)?;
            parameters.set(&percent_decode_str(name).decode_utf8_lossy(), percent_decode_str(value).collect());
        }
        // What comes before such a slash has been taken for a host and a port.
        let is_bad = |ports: &Vec<u8>| !ports.iter().all(|&byte| byte.is_ascii_digit() || byte == b',');
        if login.is_empty() && database.contains('@') && parameters.0.get("port").is_some_and(is_bad) {
            return Err(SLASH_IN_LOGIN.into());
        }
        Ok(parameters)
    }

    pub fn set(&mut self, name: &str, value: Vec<u8>) {
        self.0.insert(name.into(), value);
    }

    pub fn take(&mut self, name: &str) -> Option<String> {
        self.0.remove(name).map(|value| String::from_utf8_lossy(&value).into())
    }

    /// An error names the setting that the driver does not take.
    pub fn into_config(self) -> Result<Config, String> {
        let mut query = Vec::new();
        for (name, value) in &self.0 {
            // Anything else may be the tail of a password.
            if !name.bytes().all(|byte| byte.is_ascii_lowercase() || byte == b'_') {
                return Err(MALFORMED.into());
            }
            // The driver would take a list of hosts for one name.
            for value in value.split(|&byte| name == "host" && byte == b',') {
                let parameter = format!("{name}={}", percent_encode(value, NON_ALPHANUMERIC));
                read(&parameter).map_err(|_| unsupported(name))?;
                query.push(parameter);
            }
        }
        read(&query.join("&"))
    }
}

pub fn unsupported(name: &str) -> String {
    format!("the setting {name} is not supported, or not with that value; take it out")
}

fn read(query: &str) -> Result<Config, String> {
    format!("postgres://?{query}").parse().map_err(|_| MALFORMED.into())
}

fn split(text: &str, separator: char) -> (&str, &str) {
    text.split_once(separator).unwrap_or((text, ""))
}

fn host_and_port(text: &str) -> Option<(&str, &str)> {
    let Some(bracketed) = text.strip_prefix('[') else { return Some(split(text, ':')) };
    bracketed.split_once("]:").or_else(|| Some((bracketed.strip_suffix(']')?, "")))
}
