//! Where an archive is, and the secrets that open it.

use std::{os::unix::fs::MetadataExt, path::PathBuf, str::FromStr, sync::Arc};

use age::secrecy::ExposeSecret;
use anyhow::{Context, Result, ensure};
use object_store::{
    Certificate, ClientOptions, ObjectStore, RetryConfig, StaticCredentialProvider,
    aws::{AmazonS3Builder, AwsCredential},
    client::ReqwestConnector,
    local::LocalFileSystem,
    prefix::PrefixStore,
};
use serde::{Deserialize, Serialize};

use crate::listing::Checked;

/// What an archive leaves free on a disk that it shares with the kernel's store, besides the size of that store.
const SPARED_BYTES: u64 = 1 << 30;

#[derive(Clone)]
pub enum Place {
    Directory { path: PathBuf, kernel_store: PathBuf },
    S3(S3),
}

#[derive(Clone)]
pub struct S3 {
    pub endpoint: String,
    pub region: String,
    pub bucket: String,
    pub prefix: String,
    /// Never optional: without any, `object_store` would ask a cloud's metadata address for the machine's own.
    pub credentials: Credentials,
    /// PEM certificates to trust in place of the system's.
    pub authorities: Option<String>,
}

#[derive(Clone, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Credentials {
    pub access_key_id: String,
    pub secret_access_key: String,
    pub session_token: Option<String>,
}

impl Place {
    pub(crate) fn connect(&self) -> Result<Arc<dyn ObjectStore>> {
        match self {
            Self::Directory { path, .. } => {
                ensure!(path.is_dir(), "there is no such directory");
                Ok(Arc::new(
                    LocalFileSystem::new_with_prefix(path)?.with_fsync(true).with_automatic_cleanup(true),
                ))
            }
            Self::S3(s3) => s3.connect(),
        }
    }

    /// Keeps a directory from filling the kernel's disk, or the one under a volume that is no longer mounted.
    pub(crate) fn check_room(&self) -> Result<()> {
        let Self::Directory { path, kernel_store } = self else { return Ok(()) };
        let label = path.join("label").metadata().context("it is no longer there")?;
        if kernel_store.metadata().is_ok_and(|store| store.dev() == label.dev()) {
            let volume = rustix::fs::statvfs(path)?;
            let rows_bytes = kernel_store.join("rows").metadata().map_or(0, |rows| rows.len());
            ensure!(
                volume.f_bavail.saturating_mul(volume.f_frsize) > SPARED_BYTES + rows_bytes,
                "it shares a disk with the kernel's store, which needs the space that is left"
            );
        }
        Ok(())
    }
}

impl S3 {
    fn connect(&self) -> Result<Arc<dyn ObjectStore>> {
        // It fails only if that has been done.
        #[allow(deprecated, reason = "ring has no post-quantum key exchange, but what it carries is sealed")]
        let _ = rustls::crypto::ring::default_provider().install_default();
        let endpoint = reqwest::Url::parse(&self.endpoint).context("its endpoint is no URL")?;
        let is_plain = endpoint.scheme() == "http";
        let mut options = ClientOptions::new()
            .with_allow_http(is_plain)
            .with_no_system_certificates(is_plain || self.authorities.is_some())
            .with_timeout_disabled();
        if let Some(pem) = &self.authorities {
            let certificates = Certificate::from_pem_bundle(pem.as_bytes())?;
            ensure!(!certificates.is_empty(), "its `ca` file holds no PEM certificate");
            options = certificates.into_iter().fold(options, ClientOptions::with_root_certificate);
        }
        let Credentials { access_key_id: key_id, secret_access_key: secret_key, session_token: token } =
            self.credentials.clone();
        let is_word = |text: &String| !text.is_empty() && text.bytes().all(|byte| byte.is_ascii_graphic());
        ensure!(
            [&key_id, &secret_key].into_iter().chain(&token).all(is_word),
            "a credential is empty, or has a space or another character that none can have"
        );
        let bucket = AmazonS3Builder::new()
            .with_endpoint(endpoint)
            .with_region(&self.region)
            .with_bucket_name(&self.bucket)
            .with_credentials(Arc::new(StaticCredentialProvider::new(AwsCredential {
                key_id,
                secret_key,
                token,
            })))
            .with_unsigned_payload(!is_plain)
            .with_client_options(options)
            .with_http_connector(Checked(ReqwestConnector::default()))
            .with_retry(RetryConfig { max_retries: 3, ..RetryConfig::default() })
            .build()?;
        Ok(Arc::new(PrefixStore::new(bucket, self.prefix.as_str())))
    }
}

/// An `age` identity. Its public half is never stored or shown, so only a holder of the key can write an object too.
#[derive(Clone)]
pub struct Key(pub(crate) Arc<(age::pq::Identity, age::pq::Recipient)>);

impl Key {
    fn of(identity: age::pq::Identity) -> Self {
        let recipient = identity.to_public();
        Self(Arc::new((identity, recipient)))
    }

    pub fn generate() -> Self {
        Self::of(age::pq::Identity::generate())
    }

    /// As an identity file.
    pub fn to_text(&self) -> String {
        format!("{}\n", self.0.0.to_string().expose_secret())
    }
}

impl FromStr for Key {
    type Err = anyhow::Error;

    fn from_str(text: &str) -> Result<Self> {
        let line = text.lines().map(str::trim).find(|line| !line.is_empty() && !line.starts_with('#'));
        line.and_then(|line| line.parse().ok())
            .map(Self::of)
            .context("it is not a whole post-quantum `age` key")
    }
}
