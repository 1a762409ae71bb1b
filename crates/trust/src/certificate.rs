//! What goes into certificates.

use std::time::Duration;

use anyhow::{Context, Result};
use gavel_proto::TLS_NAME;
use rcgen::{
    BasicConstraints, CertificateParams, DnType, ExtendedKeyUsagePurpose, IsCa, Issuer, KeyPair, KeyUsagePurpose,
    PKCS_ECDSA_P256_SHA256,
};
use serde::{Deserialize, Serialize};

use crate::{Holder, since_1970};

const CA_LIFETIME: Duration = Duration::from_secs(20 * 365 * 86_400);
/// A new certificate must also work on a machine whose clock is behind.
const BACKDATED_BY: Duration = Duration::from_secs(86_400);

/// The host name that only this node's certificate has. It is a digest because host names ignore case, and cannot
/// spell every node's name. A gateway's differs from that of a replica of the same name, which it cannot answer for.
pub(crate) fn own_name(holder: Holder, name: &str) -> String {
    let digest = &blake3::hash(name.as_bytes()).to_hex()[..32];
    match holder {
        Holder::Replica => format!("{digest}.{TLS_NAME}"),
        Holder::Gateway => format!("{digest}.gateway.{TLS_NAME}"),
    }
}

#[derive(Serialize, Deserialize)]
pub(crate) struct Ca {
    subject: String,
    pub(crate) certificate: String,
    key: String,
}

impl Ca {
    pub(crate) fn new(cluster: &str) -> Result<Self> {
        let key = KeyPair::generate_for(&PKCS_ECDSA_P256_SHA256)?;
        // Some verifiers try only the first CA of a name, so two in one bundle must differ.
        let subject = format!("Gavel CA {} of {cluster:.40}", &blake3::hash(key.public_key_raw()).to_hex()[..8]);
        let certificate = ca_params(&subject)?.self_signed(&key)?.pem();
        Ok(Self { subject, certificate, key: key.serialize_pem() })
    }

    /// A new key, after a certificate for it.
    pub(crate) fn issue(&self, holder: Holder, name: &str, hosts: &[String], lifetime: Duration) -> Result<String> {
        let names = [&[TLS_NAME.into(), own_name(holder, name)], hosts].concat();
        let mut params = params(name, names, lifetime.min(CA_LIFETIME))?;
        params.is_ca = IsCa::ExplicitNoCa;
        params.key_usages = vec![KeyUsagePurpose::DigitalSignature];
        params.extended_key_usages = match holder {
            Holder::Replica => vec![ExtendedKeyUsagePurpose::ServerAuth, ExtendedKeyUsagePurpose::ClientAuth],
            // The peer port demands a client certificate, which this then cannot be.
            Holder::Gateway => vec![ExtendedKeyUsagePurpose::ServerAuth],
        };
        params.use_authority_key_identifier_extension = true;
        let issuer = Issuer::new(ca_params(&self.subject)?, KeyPair::from_pem(&self.key)?);
        let key = KeyPair::generate_for(&PKCS_ECDSA_P256_SHA256)?;
        Ok(params.signed_by(&key, &issuer)?.pem() + &key.serialize_pem())
    }
}

fn ca_params(subject: &str) -> Result<CertificateParams> {
    let mut params = params(subject, Vec::new(), CA_LIFETIME)?;
    params.is_ca = IsCa::Ca(BasicConstraints::Constrained(0));
    params.key_usages = vec![KeyUsagePurpose::KeyCertSign];
    Ok(params)
}

fn params(subject: &str, names: Vec<String>, lifetime: Duration) -> Result<CertificateParams> {
    let mut params = CertificateParams::new(names).context("a host must be an IP address, or a name in ASCII")?;
    params.distinguished_name.push(DnType::CommonName, subject);
    let now = rcgen::date_time_ymd(1970, 1, 1) + since_1970();
    (params.not_before, params.not_after) = (now - BACKDATED_BY, now + lifetime);
    Ok(params)
}
