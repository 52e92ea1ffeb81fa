//! Listings that are whole or fail. Those of `object_store` leave out what they cannot read.

use std::{fs, io, path::Path, time::SystemTime};

use object_store::{
    ClientOptions,
    client::{
        HttpClient, HttpConnector, HttpError, HttpErrorKind, HttpRequest, HttpResponse, HttpService,
        ReqwestConnector,
    },
};
use serde::Deserialize;
use walkdir::WalkDir;

use crate::Time;

/// The paths in `folder` of the directory `root`, down to `depth`, and when each was written.
pub(crate) fn walk(root: &Path, folder: &str, depth: usize) -> io::Result<Vec<(String, Time)>> {
    let describe = |entry: walkdir::Result<walkdir::DirEntry>| -> io::Result<_> {
        let path = entry?.into_path();
        let since = fs::symlink_metadata(&path)?.modified()?.duration_since(SystemTime::UNIX_EPOCH);
        let name = path.strip_prefix(root).expect("it was found there").to_string_lossy().into();
        Ok((name, Time(since.unwrap_or_default().as_millis() as u64)))
    };
    let entries = WalkDir::new(root.join(folder)).follow_links(true).min_depth(1).max_depth(depth);
    let has_gone =
        |found: &io::Result<_>| found.as_ref().is_err_and(|it| it.kind() == io::ErrorKind::NotFound);
    entries.into_iter().map(describe).filter(|found| !has_gone(found)).collect()
}

/// A bucket may send an error with the status 200, which `object_store` would take for an empty listing.
#[derive(Debug)]
pub(crate) struct Checked<T>(pub T);

#[derive(Deserialize)]
enum Listing {
    #[serde(rename_all = "PascalCase")]
    ListBucketResult {
        #[serde(default)]
        is_truncated: bool,
        #[serde(default)]
        next_continuation_token: String,
    },
}

impl HttpConnector for Checked<ReqwestConnector> {
    fn connect(&self, options: &ClientOptions) -> object_store::Result<HttpClient> {
        Ok(HttpClient::new(Checked(self.0.connect(options)?)))
    }
}

#[async_trait::async_trait]
impl HttpService for Checked<HttpClient> {
    async fn call(&self, request: HttpRequest) -> Result<HttpResponse, HttpError> {
        let is_listing = request.uri().query().is_some_and(|query| query.contains("list-type="));
        let response = self.0.execute(request).await?;
        if !is_listing || !response.status().is_success() {
            return Ok(response);
        }
        let (head, body) = response.into_parts();
        let body = body.bytes().await?;
        match quick_xml::de::from_reader(&body[..]) {
            Ok(Listing::ListBucketResult { is_truncated, next_continuation_token: next })
                if !is_truncated || !next.is_empty() =>
            {
                Ok(HttpResponse::from_parts(head, body.into()))
            }
            _ => Err(HttpError::new_boxed(HttpErrorKind::Interrupted, "it sent no whole listing".into())),
        }
    }
}
