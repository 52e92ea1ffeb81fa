//! The requests that go in the record of actions: operators', and those on a root that are not routine.

use vatkeep_abi::Rejection;
use vatkeep_wire::Token;

use super::ClientStep;
use crate::{
    Lookup, Request, RequestId, StreamId,
    admin::UrlId,
    graph::Way,
    mail::ToKernel,
    operate::{Deed, describe_call},
    state::{Call, PromiseId},
    without_secrets,
};

/// It follows who made an open call, if that has private arguments.
const PRIVATE: &str = " (private)";

#[derive(Default)]
pub(super) struct Deeds {
    /// Who made each request of an operator's that has yet to be served.
    operators: Lookup<RequestId, String>,
    /// Who made each recorded call that is open.
    pub watched: Lookup<PromiseId, String>,
    /// The open calls of operators, whose results take no [source](super::sources).
    operators_calls: Lookup<PromiseId, ()>,
}

impl Deeds {
    #[inline]
    pub fn watches(&self, promise: PromiseId) -> bool {
        !self.watched.is_empty() && self.watched.contains_key(&promise)
            || !self.operators_calls.is_empty() && self.operators_calls.contains_key(&promise)
    }

    #[inline]
    pub fn take_operators_call(&mut self, promise: PromiseId) -> bool {
        !self.operators_calls.is_empty() && self.operators_calls.remove(&promise).is_some()
    }

    pub fn is_operators(&self, id: RequestId) -> bool {
        self.operators.contains_key(&id)
    }

    #[inline]
    pub fn take_operator(&mut self, id: RequestId) -> Option<String> {
        if self.operators.is_empty() { None } else { self.operators.remove(&id) }
    }
}

impl ClientStep<'_> {
    pub fn request_by(&mut self, operator: String, stream: StreamId, id: RequestId, mut request: Request) {
        if let Request::Call { target, .. }
        | Request::Outcome { target, .. }
        | Request::Promise { promise: target, .. }
        | Request::Pin(target)
        | Request::Revoke(target) = &mut request
            && let Some(url) = self.root_urls().find(|url| UrlId::of(*url).stand_in() == *target)
        {
            *target = url;
        }
        self.clients.deeds.operators.insert(id, operator);
        self.request(stream, id, request);
    }

    fn root_urls(&self) -> impl Iterator<Item = Token> {
        self.vats.by_name.values().map(|vat| self.vats[*vat].row.url)
    }

    fn post_deed(&mut self, deed: Deed) {
        self.mail.kernel.push_back(ToKernel::Deed(deed.into()));
    }

    /// The call has been admitted.
    #[inline]
    pub(super) fn note_call(
        &mut self,
        operator: Option<String>,
        url: Token,
        way: Way,
        call: &Call,
        result: PromiseId,
    ) {
        if operator.is_some() && self.clients.is_any_shown {
            self.clients.deeds.operators_calls.insert(result, ());
        }
        let is_recorded = match (way, &operator) {
            (Way::Vat(_, object), None) => self.routines.is_notable(object, &call.method),
            (Way::Vat(_, object), Some(_)) => !self.routines.only_reads(object, &call.method),
            (_, operator) => operator.is_some(),
        };
        if is_recorded {
            self.record_call(operator, url, way, call, result);
        }
    }

    #[cold]
    fn record_call(
        &mut self,
        operator: Option<String>,
        url: Token,
        way: Way,
        call: &Call,
        result: PromiseId,
    ) {
        let target = match way {
            Way::Vat(vat, object) if self.vats[vat].row.root == object => self.vats[vat].row.name.clone(),
            _ => UrlId::of(url).to_string(),
        };
        let is_private = matches!(way, Way::Vat(vat, _) if self.routines.is_private(self.vats[vat].row.root, &call.method));
        let what = format!("call {}: {target}.{}", result.0, describe_call(call, is_private));
        let by = operator.unwrap_or_else(|| holder_of(url));
        let watched = format!("{by}{}", if is_private { PRIVATE } else { "" });
        self.mail.kernel.push_back(ToKernel::Watch(result, Some(watched.as_str().into())));
        self.clients.deeds.watched.insert(result, watched);
        self.post_deed(Deed { by, what });
    }

    #[inline]
    pub(super) fn note_end(&mut self, result: PromiseId, failure: Option<&Rejection>) {
        if !self.clients.deeds.watches(result) {
            return;
        }
        self.mail.kernel.push_back(ToKernel::Watch(result, None));
        if let Some((by, error)) = self.clients.deeds.watched.remove(&result).zip(failure) {
            let (by, why) = match by.strip_suffix(PRIVATE) {
                Some(by) => (by.to_owned(), format!("{:?}", error.code)),
                None => (by, without_secrets(&error.to_string(), "")),
            };
            self.post_deed(Deed { by, what: format!("call {} failed: {why}", result.0) });
        }
    }

    /// The URL has been pinned or revoked.
    pub(super) fn note_change_of_url(&mut self, operator: Option<String>, verb: &str, url: Token) {
        if let Some(by) =
            operator.or_else(|| self.root_urls().any(|root| root == url).then(|| holder_of(url)))
        {
            self.post_deed(Deed { by, what: format!("{verb} {}", UrlId::of(url)) });
        }
    }
}

fn holder_of(url: Token) -> String {
    format!("a holder of {}", UrlId::of(url))
}
