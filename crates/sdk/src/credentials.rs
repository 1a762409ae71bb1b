//! What it takes to reach a secured cluster.

use std::{
    env, fmt, fs,
    path::{Path, PathBuf},
    sync::{Arc, Mutex},
    time::{Duration, Instant},
};

use gavel_proto::{Code, Problem};
use rustls::{
    ClientConfig, RootCertStore,
    client::Resumption,
    crypto::{CryptoProvider, aws_lc_rs},
    pki_types::{CertificateDer, pem::PemObject},
    version::TLS13,
};
use tonic::{metadata::AsciiMetadataValue, service::Interceptor};

/// The open connections of a process share a reading of the CA file for this long.
const SHARE_READING_FOR: Duration = Duration::from_millis(100);

/// The cluster's CA, which shows that a replica is genuine, and a token, which shows the replica who is calling.
///
/// Files are read again at each connection, so they can be replaced while the program runs. An open connection is
/// closed within about a second if a CA leaves its file. Clones share their TLS settings. The default is for a cluster
/// without security.
///
/// ```no_run
/// use gavel_sdk::{Connection, Credentials, Options};
///
/// # fn connect() -> Result<Connection, gavel_sdk::Problem> {
/// let credentials = Credentials::trusting("ca.pem")?.token_file("shop.token")?;
/// Connection::with_options(Options { credentials, ..Options::new(["10.0.0.1:7401", "10.0.0.2:7401"]) })
/// # }
/// ```
#[derive(Clone, Default)]
pub struct Credentials {
    ca: Option<Arc<Watched<Arc<Authorities>>>>,
    token: Option<Token>,
}

#[derive(Clone)]
enum Token {
    Fixed(AsciiMetadataValue),
    File(Arc<Watched<AsciiMetadataValue>>),
}

impl Token {
    fn latest(&self) -> AsciiMetadataValue {
        match self {
            Self::Fixed(header) => header.clone(),
            Self::File(file) => file.latest(),
        }
    }
}

impl Credentials {
    /// From `GAVEL_CA_FILE`, and `GAVEL_TOKEN_FILE` or else `GAVEL_TOKEN`, as far as they are set.
    pub fn from_env() -> Result<Self, Problem> {
        let path = |name| env::var_os(name).filter(|value| !value.is_empty()).map(PathBuf::from);
        Self::from_files(path("GAVEL_CA_FILE").as_deref(), path("GAVEL_TOKEN_FILE").as_deref())
    }

    /// For a program's own options. With no token file, it takes `GAVEL_TOKEN` if that is set.
    pub fn from_files(ca_file: Option<&Path>, token_file: Option<&Path>) -> Result<Self, Problem> {
        let trusting = ca_file.map_or(Ok(Self::default()), Self::trusting)?;
        match (token_file, env::var("GAVEL_TOKEN")) {
            (Some(file), _) => trusting.token_file(file),
            (None, Ok(token)) if !token.is_empty() => trusting.token(&token),
            (None, _) => Ok(trusting),
        }
    }

    /// Uses TLS, and talks only to replicas that have a certificate from a CA in this file.
    pub fn trusting(ca_file: impl AsRef<Path>) -> Result<Self, Problem> {
        let ca = Watched::open(ca_file.as_ref(), authorities).map_err(|why| {
            invalid(format!("cannot use the CA file {}: {why}; name the cluster's ca.pem", ca_file.as_ref().display()))
        })?;
        Ok(Self { ca: Some(Arc::new(ca)), token: None })
    }

    pub fn token(&self, token: &str) -> Result<Self, Problem> {
        let header =
            header(token.as_bytes()).ok_or_else(|| invalid("that is no token; get one from `gavel token create`"));
        self.presenting(Token::Fixed(header?))
    }

    pub fn token_file(&self, file: impl AsRef<Path>) -> Result<Self, Problem> {
        // The path is not quoted, in case it is the token itself.
        let token = Watched::open(file.as_ref(), header).map_err(|why| {
            invalid(format!("cannot use the token file: {why}; name one that `gavel token create` wrote"))
        })?;
        self.presenting(Token::File(Arc::new(token)))
    }

    fn presenting(&self, token: Token) -> Result<Self, Problem> {
        let ca = self.ca.clone().ok_or_else(|| invalid("a token is never sent without TLS; give the CA file too"))?;
        Ok(Self { ca: Some(ca), token: Some(token) })
    }

    /// Reads the files. The result differs from an earlier one if the CAs or the token have changed since.
    #[doc(hidden)]
    pub fn edition(&self) -> impl PartialEq + Send + Sync + use<> {
        let token = self.token.as_ref().map(Token::latest);
        (self.ca.as_ref().map(|file| file.latest().certificates.clone()), token)
    }

    pub(crate) fn has_tls(&self) -> bool {
        self.ca.is_some()
    }

    pub(crate) fn trust(&self) -> Option<Trust> {
        self.ca.as_ref().map(|file| Trust { authorities: file.latest(), file: file.clone() })
    }
}

struct Authorities {
    certificates: Vec<CertificateDer<'static>>,
    config: Arc<ClientConfig>,
}

/// The CAs that one connection was made under.
pub(crate) struct Trust {
    authorities: Arc<Authorities>,
    file: Arc<Watched<Arc<Authorities>>>,
}

impl Trust {
    pub(crate) fn config(&self) -> Arc<ClientConfig> {
        self.authorities.config.clone()
    }

    /// Whether any of them has left the file. It may be the one that vouched for the other end.
    pub(crate) fn is_withdrawn(&self) -> bool {
        let now = self.file.no_older_than(SHARE_READING_FOR);
        self.authorities.certificates.iter().any(|ca| !now.certificates.contains(ca))
    }
}

impl Interceptor for Credentials {
    fn call(&mut self, mut request: tonic::Request<()>) -> Result<tonic::Request<()>, tonic::Status> {
        if let Some(token) = &self.token {
            request.metadata_mut().insert("authorization", token.latest());
        }
        Ok(request)
    }
}

impl fmt::Debug for Credentials {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.debug_struct("Credentials").field("ca_file", &self.ca.as_ref().map(|ca| &ca.path)).finish_non_exhaustive()
    }
}

fn invalid(detail: impl Into<String>) -> Problem {
    Problem::new(Code::Invalid, detail)
}

fn header(token: &[u8]) -> Option<AsciiMetadataValue> {
    let token = Some(token.trim_ascii()).filter(|token| !token.is_empty() && token.iter().all(u8::is_ascii_graphic))?;
    let mut header = AsciiMetadataValue::try_from([b"Bearer ", token].concat()).ok()?;
    header.set_sensitive(true);
    Some(header)
}

fn authorities(pem: &[u8]) -> Option<Arc<Authorities>> {
    // The parser would pass over the certificate that follows a byte order mark.
    let pem = String::from_utf8_lossy(pem).replace('\u{feff}', "");
    let certificates: Vec<_> = CertificateDer::pem_slice_iter(pem.as_bytes()).collect::<Result<_, _>>().ok()?;
    let mut roots = RootCertStore::empty();
    for ca in &certificates {
        roots.add(ca.clone()).ok()?;
    }
    let roots = Some(roots).filter(|roots| !roots.is_empty())?;
    // The cheapest exchange of keys, since thousands of connections are made at once when a replica fails.
    let provider = CryptoProvider { kx_groups: vec![aws_lc_rs::kx_group::X25519], ..aws_lc_rs::default_provider() };
    // A process's first random byte costs about 50 ms of seeding, which must not count against a replica's answer.
    let _ = provider.secure_random.fill(&mut [0]);
    let builder = ClientConfig::builder_with_provider(Arc::new(provider)).with_protocol_versions(&[&TLS13]).ok()?;
    let mut config = builder.with_root_certificates(roots).with_no_client_auth();
    (config.alpn_protocols, config.resumption) = (vec![b"h2".into()], Resumption::disabled());
    Some(Arc::new(Authorities { certificates, config: Arc::new(config) }))
}

/// What a file holds. While it is missing or makes no sense, as when half written, its last good contents stand.
struct Watched<T> {
    path: PathBuf,
    parse: fn(&[u8]) -> Option<T>,
    last: Mutex<Reading<T>>,
}

struct Reading<T> {
    bytes: Vec<u8>,
    value: T,
    at: Instant,
}

impl<T: Clone> Watched<T> {
    fn open(path: &Path, parse: fn(&[u8]) -> Option<T>) -> std::io::Result<Self> {
        let bytes = fs::read(path)?;
        let value = parse(&bytes).ok_or_else(|| std::io::Error::other("it holds something else"))?;
        Ok(Self {
            path: std::path::absolute(path)?,
            parse,
            last: Mutex::new(Reading { bytes, value, at: Instant::now() }),
        })
    }

    fn latest(&self) -> T {
        self.no_older_than(Duration::ZERO)
    }

    fn no_older_than(&self, age: Duration) -> T {
        // The file is read under the lock, so that an older reading never replaces a newer.
        let mut last = self.last.lock().expect("nothing panics under this lock");
        if last.at.elapsed() >= age {
            last.at = Instant::now();
            if let Ok(bytes) = fs::read(&self.path)
                && bytes != last.bytes
                && let Some(value) = (self.parse)(&bytes)
            {
                (last.bytes, last.value) = (bytes, value);
            }
        }
        last.value.clone()
    }
}
