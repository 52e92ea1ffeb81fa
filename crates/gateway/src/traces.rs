//! A span for each call whose client sent a sampled `traceparent` (W3C Trace Context). No other call costs anything here.
//!
//! A slow settlement also gets a span for each of its escrow's waits, which are asked for after its client has been answered.

use std::time::{Duration, Instant, SystemTime};

use serde_json::Value;
use vatkeep_api::{Code, Error, timeline::Step, transcode};
use vatkeep_kernel::{Reply, Request, admin::UrlId};
use vatkeep_wire::Token;

use crate::{answer::Outcome, proofs, session::Context};

const SETTLE: &str = "settle";
/// An escrow keeps no timeline of one that was quicker.
const SLOW: Duration = Duration::from_millis(250);

/// IDs are in hex.
#[derive(Clone, Debug)]
pub struct Span {
    pub trace: String,
    pub id: String,
    pub parent: String,
    pub name: String,
    /// Otherwise it is a wait within one.
    pub is_call: bool,
    pub began: SystemTime,
    pub length: Duration,
    pub attributes: Vec<(&'static str, String)>,
    pub error: Option<Code>,
}

/// The trace and the span that a header names, if it is well formed and says that they are sampled.
fn parent_of(header: &str) -> Option<(&str, &str)> {
    let mut parts = header.trim().split('-');
    let is_hex = |part: &str| part.bytes().all(|byte| matches!(byte, b'0'..=b'9' | b'a'..=b'f'));
    let mut next = |digits: usize| parts.next().filter(|part| part.len() == digits && is_hex(part));
    let (version, trace, span, flags) = (next(2)?, next(32)?, next(16)?, next(2)?);
    let is_zero = |id: &str| id.bytes().all(|byte| byte == b'0');
    let is_valid =
        version != "ff" && (version != "00" || parts.next().is_none()) && !is_zero(trace) && !is_zero(span);
    (is_valid && u8::from_str_radix(flags, 16).ok()? & 1 == 1).then_some((trace, span))
}

fn new_id() -> String {
    format!("{:016x}", fastrand::u64(1..))
}

/// An open call's span, which is exported when this is dropped.
pub(crate) struct Trace {
    context: Context,
    target: Token,
    since: Instant,
    span: Span,
    /// Its ID, and its payer if the ID is that one's own.
    settlement: Option<(String, Option<Value>)>,
}

impl Trace {
    #[cold]
    pub fn begin(context: &Context, header: &str, request: &Request) -> Option<Box<Self>> {
        let (trace, parent) = context.backend.exports_spans().then(|| parent_of(header))??;
        let Request::Call { target, method, .. } = request else { return None };
        let span = Span {
            trace: trace.into(),
            id: new_id(),
            parent: parent.into(),
            name: method.clone(),
            is_call: true,
            began: SystemTime::now(),
            length: Duration::ZERO,
            attributes: vec![("vatkeep.url", UrlId::of(*target).to_string())],
            // Unless it is answered before its client stops waiting.
            error: Some(Code::TimedOut),
        };
        Some(Box::new(Self {
            context: context.clone(),
            target: *target,
            since: Instant::now(),
            span,
            settlement: None,
        }))
    }

    #[cold]
    pub fn end(&mut self, outcome: &Outcome) {
        self.span.error = match &outcome.reply {
            Ok(Reply::Outcome(Err(rejection))) => Some(Error::from(rejection.clone()).code),
            Ok(Reply::Refused(refusal)) => Some(Error::from(refusal.clone()).code),
            Ok(_) => None,
            Err(error) => Some(error.code),
        };
        if let (SETTLE, Ok(Reply::Outcome(Ok(value)))) = (&*self.span.name, &outcome.reply)
            && let Ok(status) = transcode::to_json(&value.body, &[]).and_then(|json| json.decode::<Value>())
        {
            let field = |name: &str| status[name].as_str().map(String::from);
            let fields = [("vatkeep.settlement", "id"), ("vatkeep.outcome", "outcome")];
            self.span
                .attributes
                .extend(fields.into_iter().filter_map(|(key, name)| Some((key, field(name)?))));
            self.settlement = field("id").map(|id| (id, status.get("payer").cloned()));
        }
    }
}

impl Drop for Trace {
    fn drop(&mut self) {
        self.span.length = self.since.elapsed();
        self.context.backend.export_span(self.span.clone());
        if let Some((id, payer)) = self.settlement.take().filter(|_| self.span.length >= SLOW) {
            tokio::spawn(export_waits(self.context.clone(), self.target, id, payer, self.span.clone()));
        }
    }
}

async fn export_waits(
    context: Context,
    target: Token,
    id: String,
    payer: Option<Value>,
    call: Span,
) -> Option<()> {
    let evidence = proofs::evidence(&context, target, &id, payer).await.ok()?;
    let submitted_ms = evidence["submitted"].as_u64()?;
    for Step { ledger, step, ms, began_ms } in Step::all_of(&evidence) {
        context.backend.export_span(Span {
            trace: call.trace.clone(),
            id: new_id(),
            parent: call.id.clone(),
            name: format!("{step} {ledger}"),
            is_call: false,
            began: SystemTime::UNIX_EPOCH + Duration::from_millis(submitted_ms.checked_add(began_ms)?),
            length: Duration::from_millis(ms.saturating_sub(began_ms)),
            attributes: vec![("vatkeep.ledger", ledger)],
            error: None,
        });
    }
    Some(())
}

#[cfg(test)]
mod tests {
    use super::parent_of;

    #[test]
    fn only_a_well_formed_sampled_parent_is_joined() {
        let (trace, span, zero) = ("ab".repeat(16), "cd".repeat(8), "0".repeat(16));
        for good in [format!("00-{trace}-{span}-03"), format!("01-{trace}-{span}-01-more")] {
            assert_eq!(parent_of(&good), Some((&*trace, &*span)));
        }
        for bad in
            ["00-T-S-00", "ff-T-S-01", "00-T-S-01-more", "00-T-Z-01", "00-ZZ-S-01", "00-T-S", "00-T-S-é", ""]
        {
            assert_eq!(
                parent_of(&bad.replace('T', &trace).replace('S', &span).replace('Z', &zero)),
                None,
                "{bad}"
            );
        }
    }
}
