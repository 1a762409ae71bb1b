//! One replica's or gateway's certificate, whom it trusts, and the TLS settings that follow.

use std::{fs, path::Path, sync::Arc, time::Duration};

use anyhow::{Context, Result, anyhow};
use rustls::{
    CertificateError, ClientConfig, RootCertStore, ServerConfig,
    client::{Resumption, WebPkiServerVerifier, danger::ServerCertVerifier},
    crypto::aws_lc_rs::{cipher_suite, default_provider},
    pki_types::{CertificateDer, PrivateKeyDer, ServerName, SubjectPublicKeyInfoDer, UnixTime, pem::PemObject},
    server::{ParsedCertificate, WebPkiClientVerifier, danger::ClientCertVerifier},
    version::TLS13,
};

use crate::{CA_FILE, Holder, TOKEN_KEYS_FILE, certificate::own_name, since_1970, token::PublicKey};

/// What comes before the 32 bytes of an Ed25519 key in its `PUBLIC KEY` block.
const ED25519_PREFIX: [u8; 12] = [0x30, 0x2a, 0x30, 0x05, 0x06, 0x03, 0x2b, 0x65, 0x70, 0x03, 0x21, 0x00];

/// A node's folder, as it was read at one moment.
#[derive(PartialEq)]
pub struct Files {
    cas: Vec<u8>,
    token_keys: Vec<u8>,
    holder: Holder,
    own: Vec<u8>,
}

impl Files {
    /// Reads a replica's folder.
    pub fn read(folder: &Path) -> Result<Self> {
        Self::read_for(Holder::Replica, folder)
    }

    pub fn read_for(holder: Holder, folder: &Path) -> Result<Self> {
        let read = |name| fs::read(folder.join(name)).with_context(|| format!("cannot read {name}"));
        Ok(Self { cas: read(CA_FILE)?, token_keys: read(TOKEN_KEYS_FILE)?, holder, own: read(holder.file())? })
    }
}

pub struct Identity {
    /// For the API port, which asks for no certificate.
    pub api: Arc<ServerConfig>,
    /// For the peer port, which does. Replicas refuse these two if they are a gateway's.
    pub answering: Arc<ServerConfig>,
    pub dialling: Arc<ClientConfig>,
    pub token_keys: Vec<PublicKey>,
    certificate: CertificateDer<'static>,
    own_name: ServerName<'static>,
    peer_verifier: Arc<dyn ClientCertVerifier>,
    own_verifier: Arc<WebPkiServerVerifier>,
}

impl Identity {
    /// Fails unless others, trusting the same CAs, would take the certificate as that of the node called `name`.
    pub fn new(files: &Files, name: &str) -> Result<Self> {
        let holder = files.holder;
        let own_file = holder.file();
        let mut provider = default_provider();
        provider.cipher_suites.sort_by_key(|suite| *suite != cipher_suite::TLS13_AES_128_GCM_SHA256);
        // A process's first random byte costs about 50 ms of seeding, which must not count against a greeting.
        let _ = provider.secure_random.fill(&mut [0]);
        let provider = Arc::new(provider);

        let mut roots = RootCertStore::empty();
        for ca in blocks::<CertificateDer>(&files.cas, CA_FILE, "certificate")? {
            roots.add(ca).with_context(|| format!("{CA_FILE} is damaged"))?;
        }
        let roots = Arc::new(roots);
        let own_verifier = WebPkiServerVerifier::builder_with_provider(roots.clone(), provider.clone()).build()?;
        let peer_verifier = WebPkiClientVerifier::builder_with_provider(roots.clone(), provider.clone()).build()?;
        let certificate = blocks::<CertificateDer>(&files.own, own_file, "certificate")?.remove(0);
        let key = blocks::<PrivateKeyDer>(&files.own, own_file, "private key")?.remove(0);

        // Nothing is resumed: a session would be of no use at another replica, and would outlive a retired CA.
        let server = |verifier, protocols: &[&str]| {
            let builder = ServerConfig::builder_with_provider(provider.clone()).with_protocol_versions(&[&TLS13])?;
            let builder = builder.with_client_cert_verifier(verifier);
            let mut config = builder.with_single_cert(vec![certificate.clone()], key.clone_key())?;
            config.alpn_protocols = protocols.iter().map(|&protocol| protocol.into()).collect();
            (config.send_tls13_tickets, config.ignore_client_order) = (0, true);
            anyhow::Ok(Arc::new(config))
        };
        let api = server(WebPkiClientVerifier::no_client_auth(), &["h2", "http/1.1"])
            .with_context(|| format!("the key in {own_file} does not go with its certificate"))?;
        let answering = server(peer_verifier.clone(), &[])?;
        let builder = ClientConfig::builder_with_provider(provider).with_protocol_versions(&[&TLS13])?;
        let mut dialling =
            builder.with_root_certificates(roots).with_client_auth_cert(vec![certificate.clone()], key)?;
        dialling.resumption = Resumption::disabled();

        let token_keys = token_keys(&files.token_keys)?;
        let own_name = (names_that_cover(holder, name).map(|name| server_name(holder, &name)))
            .find(|own_name| is_made_out_to(&certificate, own_name))
            .with_context(|| format!("{own_file} is not {name}'s, but another {holder}'s"))?;
        let dialling = Arc::new(dialling);
        let identity =
            Self { api, answering, dialling, token_keys, certificate, own_name, peer_verifier, own_verifier };
        identity
            .check_own(Duration::ZERO)
            .with_context(|| format!("{own_file} has expired, or is not from a CA in {CA_FILE}"))?;
        Ok(identity)
    }

    /// What to ask for when dialling a replica, so that no other can answer.
    pub fn server_name(replica: &str) -> ServerName<'static> {
        server_name(Holder::Replica, replica)
    }

    /// Whether a certificate is made out to this replica. A handshake has to show that it is genuine.
    pub fn names(certificate: &CertificateDer, replica: &str) -> bool {
        is_made_out_to(certificate, &Self::server_name(replica))
    }

    /// Whether a replica's certificate that passed a handshake earlier would pass one now.
    pub fn trusts(&self, certificate: &CertificateDer) -> bool {
        self.peer_verifier.verify_client_cert(certificate, &[], UnixTime::now()).is_ok()
    }

    /// In seconds since 1970. Rustls tells it only in a complaint, so it is asked about a day after any CA's end.
    pub fn expiry(&self) -> u64 {
        match self.check_own(Duration::from_secs(1000 * 365 * 86_400)) {
            Err(rustls::Error::InvalidCertificate(CertificateError::ExpiredContext { not_after, .. })) => {
                not_after.as_secs()
            }
            _ => u64::MAX,
        }
    }

    pub fn expires_within(&self, time: Duration) -> bool {
        (since_1970() + time).as_secs() > self.expiry()
    }

    fn check_own(&self, from_now: Duration) -> Result<(), rustls::Error> {
        let then = UnixTime::since_unix_epoch(since_1970() + from_now);
        self.own_verifier.verify_server_cert(&self.certificate, &[], &self.own_name, &[], then).map(drop)
    }
}

fn server_name(holder: Holder, name: &str) -> ServerName<'static> {
    own_name(holder, name).try_into().expect("hexadecimal digits make a host name")
}

/// As with a token, a gateway's certificate whose name ends in `*` is for every name that starts with the rest.
fn names_that_cover(holder: Holder, name: &str) -> impl Iterator<Item = String> {
    let starts = (1..=name.len()).filter(move |_| holder == Holder::Gateway).filter_map(|end| name.get(..end));
    [name.to_owned()].into_iter().chain(starts.map(|start| format!("{start}*")))
}

fn is_made_out_to(certificate: &CertificateDer, name: &ServerName) -> bool {
    ParsedCertificate::try_from(certificate)
        .is_ok_and(|parsed| rustls::client::verify_server_name(&parsed, name).is_ok())
}

/// At least one. The parser's own words could quote a key, so they are left out.
fn blocks<T: PemObject>(pem: &[u8], file: &str, what: &str) -> Result<Vec<T>> {
    // The parser would pass over the block that follows a byte order mark, as where two files have been joined.
    let pem = String::from_utf8_lossy(pem).replace('\u{feff}', "");
    let blocks =
        T::pem_slice_iter(pem.as_bytes()).collect::<Result<Vec<_>, _>>().ok().filter(|blocks| !blocks.is_empty());
    blocks.ok_or_else(|| anyhow!("{file} is damaged, or holds no {what}"))
}

fn token_keys(pem: &[u8]) -> Result<Vec<PublicKey>> {
    let key = |der: &SubjectPublicKeyInfoDer| Some(PublicKey(der.strip_prefix(&ED25519_PREFIX)?.try_into().ok()?));
    let keys: Option<_> = blocks(pem, TOKEN_KEYS_FILE, "public key")?.iter().map(key).collect();
    keys.with_context(|| format!("{TOKEN_KEYS_FILE} holds a key that is not Ed25519"))
}
