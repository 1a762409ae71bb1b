//! One replica's certificate, whom it trusts, and the TLS settings that follow.

use std::{fs, path::Path, sync::Arc, time::Duration};

use anyhow::{Context, Result, anyhow, ensure};
use rustls::{
    CertificateError, ClientConfig, RootCertStore, ServerConfig,
    client::Resumption,
    crypto::aws_lc_rs::{cipher_suite, default_provider},
    pki_types::{CertificateDer, PrivateKeyDer, ServerName, SubjectPublicKeyInfoDer, UnixTime, pem::PemObject},
    server::{ParsedCertificate, WebPkiClientVerifier, danger::ClientCertVerifier},
    version::TLS13,
};

use crate::{CA_FILE, REPLICA_FILE, TOKEN_KEYS_FILE, certificate::own_name, since_1970, token::PublicKey};

/// What comes before the 32 bytes of an Ed25519 key in its `PUBLIC KEY` block.
const ED25519_PREFIX: [u8; 12] = [0x30, 0x2a, 0x30, 0x05, 0x06, 0x03, 0x2b, 0x65, 0x70, 0x03, 0x21, 0x00];

/// A replica's folder, as it was read at one moment.
#[derive(PartialEq)]
pub struct Files {
    cas: Vec<u8>,
    token_keys: Vec<u8>,
    replica: Vec<u8>,
}

impl Files {
    pub fn read(folder: &Path) -> Result<Self> {
        let read = |name| fs::read(folder.join(name)).with_context(|| format!("cannot read {name}"));
        Ok(Self { cas: read(CA_FILE)?, token_keys: read(TOKEN_KEYS_FILE)?, replica: read(REPLICA_FILE)? })
    }
}

pub struct Identity {
    /// For the API port, which asks for no certificate.
    pub api: Arc<ServerConfig>,
    /// For the peer port, which does.
    pub answering: Arc<ServerConfig>,
    pub dialling: Arc<ClientConfig>,
    pub token_keys: Vec<PublicKey>,
    certificate: CertificateDer<'static>,
    verifier: Arc<dyn ClientCertVerifier>,
}

impl Identity {
    /// Fails unless the other replicas, trusting the same CAs, would take the certificate as this replica's.
    pub fn new(files: &Files, replica: &str) -> Result<Self> {
        let mut provider = default_provider();
        provider.cipher_suites.sort_by_key(|suite| *suite != cipher_suite::TLS13_AES_128_GCM_SHA256);
        let provider = Arc::new(provider);

        let mut roots = RootCertStore::empty();
        for ca in blocks::<CertificateDer>(&files.cas, CA_FILE, "certificate")? {
            roots.add(ca).with_context(|| format!("{CA_FILE} is damaged"))?;
        }
        let roots = Arc::new(roots);
        let verifier = WebPkiClientVerifier::builder_with_provider(roots.clone(), provider.clone()).build()?;
        let certificate = blocks::<CertificateDer>(&files.replica, REPLICA_FILE, "certificate")?.remove(0);
        let key = blocks::<PrivateKeyDer>(&files.replica, REPLICA_FILE, "private key")?.remove(0);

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
            .with_context(|| format!("the key in {REPLICA_FILE} does not go with its certificate"))?;
        let answering = server(verifier.clone(), &[])?;
        let builder = ClientConfig::builder_with_provider(provider).with_protocol_versions(&[&TLS13])?;
        let mut dialling =
            builder.with_root_certificates(roots).with_client_auth_cert(vec![certificate.clone()], key)?;
        dialling.resumption = Resumption::disabled();

        let token_keys = token_keys(&files.token_keys)?;
        let identity = Self { api, answering, dialling: Arc::new(dialling), token_keys, certificate, verifier };
        ensure!(
            Self::names(&identity.certificate, replica),
            "{REPLICA_FILE} is not {replica}'s, but another replica's"
        );
        identity
            .check(&identity.certificate, Duration::ZERO)
            .with_context(|| format!("{REPLICA_FILE} has expired, or is not from a CA in {CA_FILE}"))?;
        Ok(identity)
    }

    /// What to ask for when dialling a replica, so that no other can answer.
    pub fn server_name(replica: &str) -> ServerName<'static> {
        own_name(replica).try_into().expect("hexadecimal digits make a host name")
    }

    /// Whether a certificate is made out to this replica. A handshake has to show that it is genuine.
    pub fn names(certificate: &CertificateDer, replica: &str) -> bool {
        let parsed = ParsedCertificate::try_from(certificate);
        parsed.is_ok_and(|parsed| rustls::client::verify_server_name(&parsed, &Self::server_name(replica)).is_ok())
    }

    /// Whether a certificate that passed a handshake earlier would pass one now.
    pub fn trusts(&self, certificate: &CertificateDer) -> bool {
        self.check(certificate, Duration::ZERO).is_ok()
    }

    /// In seconds since 1970. Rustls tells it only in a complaint, so it is asked about a day after any CA's end.
    pub fn expiry(&self) -> u64 {
        match self.check(&self.certificate, Duration::from_secs(1000 * 365 * 86_400)) {
            Err(rustls::Error::InvalidCertificate(CertificateError::ExpiredContext { not_after, .. })) => {
                not_after.as_secs()
            }
            _ => u64::MAX,
        }
    }

    pub fn expires_within(&self, time: Duration) -> bool {
        (since_1970() + time).as_secs() > self.expiry()
    }

    fn check(&self, certificate: &CertificateDer, from_now: Duration) -> Result<(), rustls::Error> {
        let then = UnixTime::since_unix_epoch(since_1970() + from_now);
        self.verifier.verify_client_cert(certificate, &[], then).map(drop)
    }
}

/// At least one. The parser's own words could quote a key, so they are left out.
fn blocks<T: PemObject>(pem: &[u8], file: &str, what: &str) -> Result<Vec<T>> {
    let blocks = T::pem_slice_iter(pem).collect::<Result<Vec<_>, _>>().ok().filter(|blocks| !blocks.is_empty());
    blocks.ok_or_else(|| anyhow!("{file} is damaged, or holds no {what}"))
}

fn token_keys(pem: &[u8]) -> Result<Vec<PublicKey>> {
    let key = |der: &SubjectPublicKeyInfoDer| Some(PublicKey(der.strip_prefix(&ED25519_PREFIX)?.try_into().ok()?));
    let keys: Option<_> = blocks(pem, TOKEN_KEYS_FILE, "public key")?.iter().map(key).collect();
    keys.with_context(|| format!("{TOKEN_KEYS_FILE} holds a key that is not Ed25519"))
}
