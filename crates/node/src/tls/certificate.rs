//! The client port's certificate, an ordinary one for curl's sake.
//!
//! Its files are read again every few seconds, since whatever renews them may tell no one. Files that cannot be used,
//! as between the writing of one and of the other, leave the old certificate in force.

use std::{
    path::{Path, PathBuf},
    sync::{Arc, Mutex},
    time::Duration,
};

use anyhow::{Context, Result};
use rustls::{
    ServerConfig,
    pki_types::{CertificateDer, PrivateKeyDer, pem::PemObject},
    server::{ClientHello, ResolvesServerCert},
    sign::CertifiedKey,
    version::TLS13,
};
use vatkeep_abi::Time;
use x509_parser::{certificate::Validity, parse_x509_certificate};

use super::provider;
use crate::{
    ClientTls, files,
    shared::{Condition, Shared, lock},
};

const READ_EVERY: Duration = Duration::from_secs(10);
/// It is expiring once this long is left, or this share of its life if that is less.
const WARNING_S: i64 = 14 * 86_400;
const WARNING_SHARE: i64 = 4;

#[derive(Debug)]
pub(crate) struct Certificate {
    chain_path: PathBuf,
    key_path: PathBuf,
    current: Mutex<(Arc<CertifiedKey>, Validity)>,
}

fn read(chain_path: &Path, key_path: &Path) -> Result<(Arc<CertifiedKey>, Validity)> {
    let not_a_chain = || format!("{} is not a PEM certificate chain", chain_path.display());
    let chain = CertificateDer::pem_slice_iter(files::read_text(chain_path)?.as_bytes())
        .collect::<Result<Vec<_>, _>>()
        .with_context(not_a_chain)?;
    let leaf = chain.first().and_then(|leaf| parse_x509_certificate(leaf).ok());
    let validity = leaf.with_context(not_a_chain)?.1.validity().clone();
    // The parser's error can quote the file.
    let key = PrivateKeyDer::from_pem_slice(files::read_secret(key_path)?.as_bytes()).ok();
    let key = key.with_context(|| format!("{} is not a PEM private key", key_path.display()))?;
    let certified = CertifiedKey::from_der(chain, key, &provider())
        .with_context(|| format!("cannot use {} with {}", chain_path.display(), key_path.display()))?;
    Ok((Arc::new(certified), validity))
}

fn fault(validity: &Validity, now: Time) -> Option<&'static str> {
    let now_s = (now.0 / 1000) as i64;
    let early = (now_s < validity.not_before.timestamp()).then_some("is not valid yet");
    early.or((now_s > validity.not_after.timestamp()).then_some("has expired"))
}

impl Certificate {
    pub fn open(dir: &Path, files: &ClientTls) -> Result<Arc<Self>> {
        let (chain_path, key_path) = (dir.join(&files.certificate), dir.join(&files.key));
        Ok(Arc::new(Self { current: read(&chain_path, &key_path)?.into(), chain_path, key_path }))
    }

    pub fn server_config(self: &Arc<Self>) -> Result<Arc<ServerConfig>> {
        let config = ServerConfig::builder_with_provider(provider()).with_protocol_versions(&[&TLS13])?;
        Ok(Arc::new(config.with_no_client_auth().with_cert_resolver(self.clone())))
    }

    /// In seconds since the Unix epoch.
    pub fn expiry_s(&self) -> i64 {
        lock(&self.current).1.not_after.timestamp()
    }

    /// Why clients would refuse it.
    pub fn fault(&self, now: Time) -> Option<&'static str> {
        fault(&lock(&self.current).1, now)
    }

    pub fn is_expiring(&self, now: Time) -> bool {
        let Validity { not_before, not_after } = lock(&self.current).1.clone();
        let warning_s = WARNING_S.min((not_after.timestamp() - not_before.timestamp()) / WARNING_SHARE);
        (now.0 / 1000) as i64 + warning_s > not_after.timestamp()
    }

    /// Returns what an operator should know. This blocks.
    fn refresh(&self, now: Time) -> Option<String> {
        let unusable = match read(&self.chain_path, &self.key_path) {
            Ok((_, validity)) if let (Some(fault), None) = (fault(&validity, now), self.fault(now)) => {
                Some(format!(
                    "the clients' old certificate is still in use: {} {fault}",
                    self.chain_path.display()
                ))
            }
            Ok((certified, validity)) => {
                let until = validity.not_after;
                let (old, _) = std::mem::replace(&mut *lock(&self.current), (certified.clone(), validity));
                if old.cert != certified.cert {
                    tracing::info!("loaded the clients' new certificate, which is good until {until}");
                }
                None
            }
            Err(error) => Some(format!("the clients' old certificate is still in use: {error:#}")),
        };
        let expiring = self.is_expiring(now).then(|| {
            let verb = if self.fault(now).is_some() { "expired" } else { "expires" };
            let (until, path) = (lock(&self.current).1.not_after, self.chain_path.display());
            format!("the clients' certificate {verb} at {until}; put a new one in {path}")
        });
        let early = self.fault(now).filter(|_| expiring.is_none());
        [expiring, early.map(|fault| format!("the clients' certificate {fault}")), unusable]
            .into_iter()
            .flatten()
            .reduce(|one, other| format!("{one}; {other}"))
    }
}

/// For a server that is no kernel. It reads its files again as a kernel does, and prints what is amiss.
pub fn server_tls(files: &ClientTls) -> Result<Arc<ServerConfig>> {
    let certificate = Certificate::open(Path::new(""), files)?;
    let (config, mut said) = (certificate.server_config()?, None);
    std::thread::spawn(move || {
        loop {
            let now = std::time::UNIX_EPOCH.elapsed().unwrap_or_default().as_millis() as u64;
            let warning = certificate.refresh(Time(now));
            warning.iter().filter(|_| warning != said).for_each(|it| eprintln!("{it}"));
            said = warning;
            std::thread::sleep(READ_EVERY);
        }
    });
    Ok(config)
}

impl ResolvesServerCert for Certificate {
    fn resolve(&self, _: ClientHello<'_>) -> Option<Arc<CertifiedKey>> {
        Some(lock(&self.current).0.clone())
    }
}

impl Shared {
    /// This blocks.
    pub fn refresh_certificate(&self) {
        if let Some(certificate) = &self.certificate {
            self.alarm(Condition::Certificate, certificate.refresh(self.now().wall));
        }
    }

    pub async fn watch_certificate(self: Arc<Self>) {
        while self.certificate.is_some() {
            let shared = self.clone();
            drop(tokio::task::spawn_blocking(move || shared.refresh_certificate()).await);
            tokio::time::sleep(READ_EVERY).await;
        }
    }
}
