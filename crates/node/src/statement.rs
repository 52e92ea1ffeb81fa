//! What a kernel signs for others to check: a JSON Web Signature in compact form (RFC 7515), with Ed25519 (RFC 8037).
//!
//! The signed text begins with a JSON header in base64, as nothing else that the same key signs does.

use anyhow::{Context, Result, ensure};
use base64::{Engine, prelude::BASE64_URL_SAFE_NO_PAD as BASE64};
use serde_json::{Value, json};
use vatkeep_charter::{Signature, Signer};

use crate::{Key, PublicKey, shared::Shared};

const ALGORITHM: &str = "EdDSA";

/// Claims whose signature is good. Whose key that is, is for the reader to check.
#[derive(Debug)]
pub struct Statement {
    pub key: PublicKey,
    pub claims: Value,
}

impl Statement {
    pub fn sign(key: &Key, claims: &Value) -> String {
        let header = json!({ "alg": ALGORITHM, "kid": key.public() });
        let text = [&header, claims].map(|part| BASE64.encode(part.to_string())).join(".");
        format!("{text}.{}", BASE64.encode(key.sign(text.as_bytes()).0))
    }

    pub fn read(text: &str) -> Result<Self> {
        let decode = |part: &str| serde_json::from_slice::<Value>(&BASE64.decode(part).ok()?).ok();
        let parse = || {
            let (signed, signature) = text.rsplit_once('.')?;
            let (header, claims) = signed.split_once('.')?;
            let key: PublicKey =
                decode(header).filter(|it| it["alg"] == ALGORITHM)?["kid"].as_str()?.parse().ok()?;
            Some((
                signed,
                Signature(BASE64.decode(signature).ok()?.try_into().ok()?),
                Self { key, claims: decode(claims)? },
            ))
        };
        let (signed, signature, statement) =
            parse().context("it is not a kernel's signed statement, or is damaged")?;
        ensure!(
            statement.key.verifies(signed.as_bytes(), &signature),
            "its signature is wrong, so it has been changed"
        );
        Ok(statement)
    }
}

impl Shared {
    pub fn sign(&self, mut claims: Value) -> String {
        claims["iss"] = json!(self.config.id);
        claims["iat"] = json!(self.now().wall.0 / 1000);
        Statement::sign(&self.members().key, &claims)
    }
}
