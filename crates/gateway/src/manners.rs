//! What HTTP itself asks of a server, whatever the route: RFC 9110 and RFC 9112.

use hyper::{
    HeaderMap, Method, StatusCode, Version,
    header::{self, HeaderName},
    http::request::Parts,
};
use vatkeep_api::{Code, Error, REFS_PATH, stream};

use crate::requests::bad;

/// A refusal for which HTTP has a status of its own.
pub(crate) struct Objection {
    pub status: StatusCode,
    pub error: Error,
    pub allow: Option<&'static str>,
}

pub(crate) fn no_route() -> Error {
    let help = "call a method with POST URL/METHOD; look up, pin or revoke with GET, PUT or DELETE URL";
    Error::refused(Code::NoSuchRoute, help)
}

pub(crate) fn objection(head: &Parts) -> Option<Objection> {
    let object = |status, why: &str| Some(Objection { status, error: bad(why), allow: None });
    let has_other = |name, plain: &[u8]| list(&head.headers, name).any(|it| !it.eq_ignore_ascii_case(plain));
    if head.headers.get_all(header::HOST).iter().nth(1).is_some() {
        return object(StatusCode::BAD_REQUEST, "the request has two `Host` headers");
    }
    if has_other(header::TRANSFER_ENCODING, b"chunked") {
        return object(StatusCode::NOT_IMPLEMENTED, "the only `Transfer-Encoding` is `chunked`");
    }
    if has_other(header::CONTENT_ENCODING, b"identity") {
        return object(StatusCode::UNSUPPORTED_MEDIA_TYPE, "send the body with no `Content-Encoding`");
    }
    let allow = methods(head.uri.path())?;
    let is_allowed = allow.split(", ").any(|method| head.method == method);
    (!is_allowed).then(|| Objection {
        status: StatusCode::METHOD_NOT_ALLOWED,
        error: no_route(),
        allow: Some(allow),
    })
}

fn methods(path: &str) -> Option<&'static str> {
    Some(match path {
        _ if let Some(rest) = path.strip_prefix(REFS_PATH) => match rest.split_once('/') {
            Some((_, "proof")) => "GET, HEAD, POST",
            Some(_) => "POST",
            None => "GET, HEAD, PUT, DELETE",
        },
        _ if path.starts_with("/health/") => "GET, HEAD, OPTIONS",
        "/metrics" | "/v1/leader" => "GET, HEAD",
        stream::PATH => "GET",
        _ => return None,
    })
}

/// `OPTIONS` is how some balancers check health.
pub(crate) fn reads(head: &Parts) -> bool {
    matches!(head.method, Method::GET | Method::HEAD | Method::OPTIONS)
}

pub(crate) fn offers_stream<B>(request: &hyper::Request<B>) -> bool {
    request.version() != Version::HTTP_10
        && list(request.headers(), header::UPGRADE)
            .any(|it| it.eq_ignore_ascii_case(stream::PROTOCOL.as_bytes()))
}

/// The `HOST:PORT` that was asked, if it is fit for a URL.
pub(crate) fn host(head: &Parts) -> Option<&str> {
    let host = match head.uri.authority() {
        Some(authority) => authority.as_str(),
        None => head.headers.get(header::HOST)?.to_str().ok()?,
    };
    let is_plain = host.bytes().all(|byte| byte.is_ascii_alphanumeric() || b".-_:[]".contains(&byte));
    (is_plain && (1..=260).contains(&host.len())).then_some(host)
}

fn list(headers: &HeaderMap, name: HeaderName) -> impl Iterator<Item = &[u8]> {
    let items =
        headers.get_all(name).into_iter().flat_map(|line| line.as_bytes().split(|&byte| byte == b','));
    items.map(<[u8]>::trim_ascii).filter(|item| !item.is_empty())
}
