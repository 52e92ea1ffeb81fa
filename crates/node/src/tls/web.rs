//! The HTTP client for what is not a kernel's own protocol.

use std::sync::Arc;

use anyhow::Result;
use reqwest::{Client, ClientBuilder, Url};
use rustls::{ClientConfig, crypto::CryptoProvider};

/// Without `trust`, it trusts the system's authorities. A machine needs none to use plain HTTP.
pub fn http_client(url: &Url, trust: Option<Arc<ClientConfig>>) -> Result<Client> {
    Ok(http_builder(url, trust).no_proxy().build()?)
}

/// Unlike [`http_client`], it heeds the environment's proxies.
pub fn http_builder(url: &Url, trust: Option<Arc<ClientConfig>>) -> ClientBuilder {
    // It fails only if that has been done.
    let _ = CryptoProvider::clone(&super::provider()).install_default();
    // With HTTP/2, a request that times out would leave its dead connection in use.
    let builder = Client::builder().http1_only().referer(false).https_only(url.scheme() == "https");
    match trust {
        Some(config) => builder.tls_backend_preconfigured(Arc::unwrap_or_clone(config)),
        None if url.scheme() == "http" => builder.tls_certs_only([]),
        None => builder,
    }
}
