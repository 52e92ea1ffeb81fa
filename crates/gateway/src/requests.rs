//! Checks what a client sent, by either form, and makes the kernel's request from it.

use vatkeep_abi::MAX_METHOD_BYTES;
use vatkeep_api::{
    Code, Error, MAX_REQUEST_BYTES, Ref,
    stream::{Op, RequestLine},
    transcode,
};
use vatkeep_kernel::{MAX_IDEMPOTENCY_KEY_BYTES, Request, plain_key};
use vatkeep_wire::Token;

pub(crate) fn bad(message: impl Into<String>) -> Error {
    Error::refused(Code::BadRequest, message)
}

pub(crate) fn too_large() -> Error {
    Error::refused(Code::TooLarge, format!("a request may take {MAX_REQUEST_BYTES} bytes of JSON"))
}

fn check_length(what: &str, text: &str, limit: usize) -> Result<(), Error> {
    match text.len() {
        0 => Err(bad(format!("{what} cannot be empty"))),
        length if length > limit => {
            Err(bad(format!("{what} may take {limit} bytes, and this takes {length}")))
        }
        _ => Ok(()),
    }
}

fn key(key: &str) -> Result<String, Error> {
    check_length("an idempotency key", &plain_key(key), MAX_IDEMPOTENCY_KEY_BYTES)?;
    check_length("an idempotency key with its quotes", key, 2 * MAX_IDEMPOTENCY_KEY_BYTES + 2)?;
    Ok(key.to_owned())
}

pub(crate) fn call(
    target: Token,
    method: &str,
    args: &str,
    with_key: Option<&str>,
    predates_restore: bool,
) -> Result<Request, Error> {
    check_length("a method's name", method, MAX_METHOD_BYTES)?;
    Ok(Request::Call {
        target,
        method: method.to_owned(),
        key: with_key.map(key).transpose()?,
        args: transcode::arguments(args)?,
        predates_restore,
    })
}

/// With no key, `target` is a promise.
pub(crate) fn look_up(target: Token, with_key: Option<&str>, wait: bool) -> Result<Request, Error> {
    Ok(match with_key {
        Some(text) => Request::Outcome { target, key: key(text)?, wait },
        None => Request::Promise { promise: target, wait },
    })
}

pub(crate) fn target_of(line: &RequestLine<'_>) -> Result<Token, Error> {
    line.target.as_ref().ok_or_else(|| bad("the request has no `ref`"))?.0.parse().map(|Ref(token)| token)
}

pub(crate) fn of_line(
    target: Token,
    line: &RequestLine<'_>,
    predates_restore: bool,
) -> Result<Request, Error> {
    let key = line.key.as_ref().map(|key| &*key.0);
    match line.op {
        Op::Call => {
            let method = line.method.as_ref().ok_or_else(|| bad("the call has no `method`"))?;
            call(target, &method.0, line.args.map_or("", |args| args.get()), key, predates_restore)
        }
        Op::Outcome => look_up(target, key, line.wait),
        Op::Pin => Ok(Request::Pin(target)),
        Op::Revoke => Ok(Request::Revoke(target)),
        Op::Cancel | Op::Ping => unreachable!("the gateway answers these"),
    }
}
