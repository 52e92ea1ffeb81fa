//! The HTTP client for what is not a kernel's own protocol.

use std::sync::Arc;

use anyhow::Result;
use reqwest::{Client, Url};
use rustls::{ClientConfig, crypto::CryptoProvider};

/// Without `trust`, it trusts the system's authorities. A machine needs none to use plain HTTP.
pub fn http_client(url: &Url, trust: Option<Arc<ClientConfig>>) -> Result<Client> {
    // It fails only if that has been done.
    let _ = CryptoProvider::clone(&super::provider()).install_default();
    let builder = Client::builder().no_proxy().referer(false).https_only(url.scheme() == "https");
    let builder = match trust {
        Some(config) => builder.tls_backend_preconfigured(Arc::unwrap_or_clone(config)),
        None if url.scheme() == "http" => builder.tls_certs_only([]),
        None => builder,
    };
    Ok(builder.build()?)
}
