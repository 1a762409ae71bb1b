//! Bearer tokens: JSON Web Tokens that are signed with Ed25519, whatever their header may say.

use std::{fmt, str::FromStr, time::Duration};

use aws_lc_rs::signature::{ED25519, UnparsedPublicKey};
use base64::{Engine, engine::general_purpose::URL_SAFE_NO_PAD as BASE64};
use rcgen::{KeyPair, SigningKey};
use serde::{Deserialize, Serialize};

use crate::since_1970;

const HEADER: &str = r#"{"alg":"EdDSA","typ":"JWT"}"#;

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "lowercase")]
pub enum Role {
    Client,
    Shard,
    Worker,
    Gateway,
    Viewer,
    Backup,
    Admin,
}

impl Role {
    pub const ALL: [Self; 7] =
        [Self::Client, Self::Shard, Self::Worker, Self::Gateway, Self::Viewer, Self::Backup, Self::Admin];
}

impl fmt::Display for Role {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.serialize(f)
    }
}

impl FromStr for Role {
    type Err = &'static str;

    fn from_str(text: &str) -> Result<Self, Self::Err> {
        let named = Self::ALL.into_iter().find(|role| role.to_string() == text);
        named.ok_or("the roles are client, shard, worker, gateway, viewer, backup and admin")
    }
}

/// What a token says. None of it is secret.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Claims {
    /// What it is revoked by.
    #[serde(rename = "jti")]
    pub id: String,
    #[serde(rename = "aud")]
    pub cluster: String,
    pub role: Role,
    /// If it ends in `*`, it stands for every name that starts with the rest.
    #[serde(rename = "sub")]
    pub name: String,
    /// In seconds since 1970.
    #[serde(rename = "exp", default, skip_serializing_if = "Option::is_none")]
    pub expires: Option<u64>,
    /// In milliseconds since 1970. Release 0.2.0 did not record it.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub made_at_ms: Option<u64>,
    /// The only queues that it may use, each written like `name`. Empty for every queue.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub queues: Vec<String>,
}

impl Claims {
    pub(crate) fn new(cluster: &str, role: Role, name: &str, lifetime: Option<Duration>) -> Self {
        let (high, low) = uuid::Uuid::new_v4().as_u64_pair();
        let expires = lifetime.map(|lifetime| since_1970().saturating_add(lifetime).as_secs());
        Self {
            id: format!("{:016x}", high ^ low),
            cluster: cluster.into(),
            role,
            name: name.into(),
            expires,
            made_at_ms: Some(since_1970().as_millis() as u64),
            queues: Vec::new(),
        }
    }

    pub fn has_expired(&self) -> bool {
        self.expires.is_some_and(|expires| since_1970().as_secs() >= expires)
    }

    pub(crate) fn sign(&self, key: &KeyPair) -> anyhow::Result<Token> {
        let signed = format!("{}.{}", BASE64.encode(HEADER), BASE64.encode(serde_json::to_vec(self)?));
        let text = format!("{signed}.{}", BASE64.encode(key.sign(signed.as_bytes())?));
        Ok(Token { claims: self.clone(), text })
    }
}

/// Whether this could be a token's id, and so is not the token itself.
pub fn is_id(text: &str) -> bool {
    text.len() == 16 && text.bytes().all(|byte| matches!(byte, b'0'..=b'9' | b'a'..=b'f'))
}

/// It has no `Debug`, so that it cannot be logged by accident.
pub struct Token {
    pub claims: Claims,
    /// The secret.
    pub text: String,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct PublicKey(pub(crate) [u8; 32]);

/// Never quotes the token.
#[derive(Debug, PartialEq, Eq, thiserror::Error)]
pub enum Flaw {
    #[error("this is not a token; get one from `gavel token create`")]
    Malformed,
    #[error("this token was not signed by a key that the replica trusts; get one from this cluster's authority")]
    Unsigned,
}

/// Returns what the token says, and which key vouches for that. It may have expired, or be for another cluster.
pub fn verify(text: &str, keys: &[PublicKey]) -> Result<(Claims, PublicKey), Flaw> {
    let decode = |part| BASE64.decode(part).map_err(|_| Flaw::Malformed);
    let (signed, signature) = text.rsplit_once('.').ok_or(Flaw::Malformed)?;
    let (_header, claims) = signed.split_once('.').ok_or(Flaw::Malformed)?;
    let signature = decode(signature)?;
    let signed_it =
        |key: &&PublicKey| UnparsedPublicKey::new(&ED25519, key.0).verify(signed.as_bytes(), &signature).is_ok();
    let key = *keys.iter().find(signed_it).ok_or(Flaw::Unsigned)?;
    Ok((serde_json::from_slice(&decode(claims)?).map_err(|_| Flaw::Malformed)?, key))
}

#[cfg(test)]
mod tests {
    use super::*;

    fn key_pair() -> (KeyPair, PublicKey) {
        let pair = KeyPair::generate_for(&rcgen::PKCS_ED25519).unwrap();
        let public = PublicKey(pair.public_key_raw().try_into().unwrap());
        (pair, public)
    }

    #[test]
    fn a_token_holds_only_as_it_was_signed() {
        let ((pair, public), (_, other)) = (key_pair(), key_pair());
        let Token { claims, text } = Claims::new("c", Role::Viewer, "ann", None).sign(&pair).unwrap();
        assert!(is_id(&claims.id) && !is_id(&text));
        assert_eq!(verify(&text, &[other, public]), Ok((claims.clone(), public)));
        assert_eq!(verify(&text, &[other]), Err(Flaw::Unsigned));

        let [header, body, signature] = text.split('.').collect::<Vec<_>>()[..] else { panic!("it has three parts") };
        let promoted = BASE64.encode(serde_json::to_vec(&Claims { role: Role::Admin, ..claims }).unwrap());
        assert_eq!(verify(&format!("{header}.{promoted}.{signature}"), &[public]), Err(Flaw::Unsigned));
        let no_algorithm = BASE64.encode(r#"{"alg":"none"}"#);
        assert_eq!(verify(&format!("{no_algorithm}.{body}."), &[public]), Err(Flaw::Unsigned));
        assert!((0..text.len()).all(|length| verify(&text[..length], &[public]).is_err()));
    }
}
