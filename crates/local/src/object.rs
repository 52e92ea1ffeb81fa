//! Calling an object of one of the network's kernels.

use anyhow::{Context, Result};
use serde::Serialize;
use serde::de::DeserializeOwned;
use uuid::Uuid;
use vatkeep_client::{Client, Json, Ref, Request};

/// An object, and the client that reaches it.
#[derive(Clone)]
pub struct Object {
    pub kernel: usize,
    pub client: Client,
    pub url: Ref,
}

impl Object {
    /// Calls once, under a random idempotency key.
    pub async fn call<R: DeserializeOwned>(&self, method: &str, args: impl Serialize) -> Result<R> {
        let answer = self.client.call_with_key(self.url, method, &args, &Uuid::new_v4().to_string()).await;
        answer.with_context(|| format!("`{method}` on kernel {}", self.kernel))
    }

    /// Calls with no key, so that the kernel keeps no outcome. It is not retried once it may have run.
    pub async fn ask<R: DeserializeOwned>(&self, method: &str, args: impl Serialize) -> Result<R> {
        let request = Request::call(self.url, method, Json::of(&args)?, None);
        let answer = self.client.request(&request).await.and_then(|reply| reply.decode());
        answer.with_context(|| format!("`{method}` on kernel {}", self.kernel))
    }

    /// Calls a method that returns a new object.
    pub async fn make(&self, method: &str, args: impl Serialize) -> Result<Self> {
        Ok(Self { url: self.call(method, args).await?, ..self.clone() })
    }
}
