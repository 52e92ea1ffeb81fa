//! `why`: what an open call is waiting for, found by its idempotency key or by an ID in its arguments; or what a
//! settlement that has ended waited for.

use std::time::{Duration, SystemTime};

use anyhow::Result;
use serde_json::{Value, json};
use vatkeep_abi::Time;
use vatkeep_api::timeline::{NO_OUTCOME_YET, Step};
use vatkeep_client::{Code, Error};
use vatkeep_kernel::admin::{Answer, CallInfo, Command, PromiseInfo};
use vatkeep_node::Statement;

use crate::Exit;
use crate::console::Console;
use crate::operator::ask;
use crate::output::{comes, date, printable, span, time};
use crate::paging::Pages;
use crate::proof;

/// Text that many calls share, such as a currency, names no one call.
const MOST_CALLS: u64 = 10;
const VAT_PATIENCE: Duration = Duration::from_secs(10);

#[derive(clap::Args)]
pub struct Why {
    /// An idempotency key, or text that the call was given, such as a settlement's ID
    #[arg(value_name = "KEY_OR_ID")]
    text: String,
    /// The paying account, if the ID is its own, as that of a bank's payment is
    #[arg(long, value_name = "LEDGER:ACCOUNT")]
    payer: Option<String>,
}

impl Why {
    pub async fn run(self, operator: &Console) -> Result<Exit> {
        let find =
            async |paging| ask!(operator, Command::Find { text: self.text.clone(), paging } => Promises);
        let (mut calls, mut lines) = (Vec::new(), Vec::new());
        for call in Pages::first(MOST_CALLS).collect(find).await? {
            let chain = chain(operator, call.id).await?;
            if chain.is_empty() {
                continue;
            }
            // The kernel finds a call by its text alone.
            lines.push(printable(&match self.payer {
                Some(_) => {
                    format!("A call with {}, by this payer or another, is open {}.", self.text, since(&call))
                }
                None => format!("{} has been open {}.", self.text, since(&call)),
            }));
            lines.extend(chain.iter().map(|promise| describe(operator, promise)));
            calls.push(chain);
        }
        let find = async |paging| ask!(operator, Command::FindUnawaited { text: self.text.clone(), paging } => Calls);
        let unawaited = Pages::first(MOST_CALLS).collect(find).await?;
        for call in &unawaited {
            let mut waits = Vec::new();
            for id in &call.waits_on {
                waits.extend(chain(operator, *id).await?);
            }
            let whose = if self.payer.is_some() { ", of this payer or another," } else { "" };
            lines.push(printable(&format!("{}{whose} is open in {}.", self.text, describe_call(call))));
            lines.extend(waits.iter().map(|promise| describe(operator, promise)));
            calls.push(waits);
        }
        let (ended, is_pending) = ended(operator, &self.text, self.payer.as_ref()).await?;
        lines.extend(ended.iter().flat_map(describe_ended));
        let is_found = !ended.is_empty() || is_pending || !calls.is_empty() && self.payer.is_none();
        if is_pending && calls.is_empty() {
            // A hub's list shares one call, which names none of its payments.
            lines.push(printable(&format!(
                "An escrow here has {}, with no outcome yet. `vatkeep status` says which peers are holding things up.",
                self.text
            )));
        } else if !is_found && !calls.is_empty() {
            lines.insert(0, "No escrow here has that ID from that payer.".into());
        } else if !is_found {
            let advice = "If it has ended, `vatkeep outcome URL KEY` gives its outcome, and a bank's payment needs --payer. \
                Otherwise ask at the kernel that took the call: for a settlement, the escrow's.";
            lines.push(format!(
                "No open call has that key, and no suspended call was given that text. {advice}"
            ));
        }
        let blocked = if calls.is_empty() { Vec::new() } else { operator.admin.status().await?.blocked };
        lines.extend(
            blocked.iter().map(|it| format!("At this kernel, {} waits for {}.", it.what, it.waits_for)),
        );
        operator.output.either(
            &json!({ "calls": calls, "unawaited": unawaited, "blocked": blocked, "ended": ended }),
            lines.join("\n"),
        )?;
        Ok(if is_found { Exit::Success } else { Exit::Failure })
    }
}

/// What each escrow or bank has of a settlement with this ID and an outcome, and whether one has it with none.
async fn ended(console: &Console, id: &str, payer: Option<&String>) -> Result<(Vec<Value>, bool)> {
    let (mut found, mut is_pending) = (Vec::new(), false);
    for vat in console.admin.vats().await?.iter().filter(|vat| vat.has_evidence) {
        match tokio::time::timeout(VAT_PATIENCE, proof::by_name(console, &vat.name, id, payer.cloned())).await
        {
            Ok(Ok(proof)) => found.push(Statement::read(&proof)?.claims["settlement"].take()),
            Ok(Err(ref error))
                if let Some(Error { code: Code::UnknownKey, message, .. }) = error.downcast_ref() =>
            {
                is_pending |= message == NO_OUTCOME_YET
            }
            Ok(Err(error)) => eprintln!(
                "The vat {} cannot say if it has ended: {}",
                vat.name,
                printable(&error.to_string())
            ),
            Err(_) => eprintln!("The vat {} has not said if it has ended.", vat.name),
        }
    }
    Ok((found, is_pending))
}

/// A bank has only the long waits of a payment, longest first.
fn describe_at_bank(payment: &Value, waits: &[Value]) -> Vec<String> {
    let mut lines =
        vec![format!("{}, by the bank of account {}.", proof::outcome(payment), payment["account"])];
    for wait in waits {
        let [whom, what] = ["whom", "what"].map(|field| wait[field].as_str().unwrap_or_default());
        lines.push(printable(&format!("  It waited {} ms for {whom} to {what}.", wait["ms"])));
    }
    lines.push("The escrow's kernel says how long each ledger took to settle it.".into());
    lines
}

/// A hub uses up an ID by a settlement with this reference, to an account that cannot exist.
fn is_void(settlement: &Value) -> bool {
    settlement["reference"] == "voided" && settlement["legs"][1]["account"] == u64::MAX
}

fn describe_ended(settlement: &Value) -> Vec<String> {
    if let Some(waits) = settlement["waits"].as_array() {
        return describe_at_bank(settlement, waits);
    }
    let submitted =
        settlement["submitted"].as_u64().map(|ms| format!(" It was submitted at {}.", time(Time(ms))));
    if is_void(settlement) {
        let Value::Object(mut status) = settlement["status"].clone() else { return Vec::new() };
        status.insert(
            "reason".into(),
            "its bank voided it, as for one that is cancelled or declined, or has expired".into(),
        );
        let outcome = proof::outcome(&json!({ "status": status }));
        let advice = "The escrow has none of its terms. That bank's `payment` gives those, and the reason.";
        return vec![format!("{outcome}.{}", submitted.unwrap_or_default()), advice.into()];
    }
    let mut lines = vec![format!("{}.{}", proof::outcome(settlement), submitted.unwrap_or_default())];
    let steps = Step::all_of(settlement);
    for leg in settlement["legs"].as_array().into_iter().flatten() {
        let own = steps.iter().filter(|step| leg["ledger"] == step.ledger);
        let times = own.map(|it| format!("; its {} was answered by {} ms", it.step, it.ms));
        lines.push(format!("{}{}.", proof::leg(leg), String::from_iter(times)));
    }
    lines.push(match steps.iter().max_by_key(|step| step.ms.saturating_sub(step.began_ms)) {
        _ if let Some(ledgers) = settlement["awaits"].as_array() => {
            let names = Vec::from_iter(ledgers.iter().filter_map(Value::as_str));
            printable(&format!("It still waits for {} to answer.", names.join(" and ")))
        }
        None => "It has no timeline; the escrow keeps one only for those that take 250 ms.".into(),
        Some(Step { ledger, step, ms, began_ms }) => printable(&format!(
            "The longest wait was {} ms, for {ledger} to answer the {step}.",
            ms.saturating_sub(*began_ms)
        )),
    });
    if settlement["status"].get("payer").is_some() {
        lines.push("If a bank sent it, that bank's kernel says what it spent before its submission.".into());
    }
    lines
}

/// The promise and those that it waits on; none if it has settled since it was found.
async fn chain(operator: &Console, id: u64) -> Result<Vec<PromiseInfo>> {
    match operator.admin.kernel(Command::Promise { id }).await {
        Ok(Answer::Promises(page)) => Ok(page.rows),
        Err(error) if error.code != Code::AdminRefused => Err(error.into()),
        _ => Ok(Vec::new()),
    }
}

fn describe_call(call: &CallInfo) -> String {
    let state = match (&call.trapped, call.deadline.filter(comes)) {
        (Some(error), _) => format!("has trapped: {error}"),
        (None, Some(deadline)) if date(deadline).is_some() => {
            format!("is suspended until {} at most", time(deadline))
        }
        (None, _) => "is suspended".into(),
    };
    format!("call {} ({}) of vat {}, which {state}", call.id, call.label, call.vat)
}

fn since(promise: &PromiseInfo) -> String {
    let now_ms = SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default().as_millis() as u64;
    format!("for {}, since {}", span(promise.age_s), time(Time(now_ms.saturating_sub(1000 * promise.age_s))))
}

fn describe(operator: &Console, promise: &PromiseInfo) -> String {
    let place = match (promise.peer, &promise.vat) {
        (Some(peer), _) => format!(", on peer {} {},", operator.name(peer), since(promise)),
        (None, Some(vat)) => format!(", in vat {vat},"),
        (None, None) => String::new(),
    };
    let until = promise
        .deadline
        .filter(comes)
        .map(|deadline| format!(", until {}", time(deadline)))
        .unwrap_or_default();
    format!(
        "  Promise {}{} waits for {}{until}.",
        promise.id,
        printable(&place),
        printable(&promise.waits_for)
    )
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_banks_evidence_names_whom_it_waited_for() {
        let waits = json!([{ "whom": "south", "what": "look up the alias", "ms": 4000 }]);
        let evidence =
            json!({ "status": { "id": "rent", "outcome": "committed" }, "account": 1, "waits": waits });
        assert_eq!(describe_ended(&evidence)[1], "  It waited 4000 ms for south to look up the alias.");
    }

    #[test]
    fn a_void_is_not_shown_as_a_payment() {
        let status = json!({ "id": "rent", "outcome": "refunded", "reason": "leg 1: there is no account" });
        let legs = json!([{ "account": 1, "amount": -1 }, { "account": u64::MAX, "amount": 1 }]);
        let shown =
            describe_ended(&json!({ "status": status, "reference": "voided", "legs": legs })).join("\n");
        assert!(
            shown.starts_with("rent was refunded (its bank voided it") && !shown.contains("account"),
            "{shown}"
        );
    }

    #[test]
    fn a_wait_until_never_has_no_deadline() {
        let shown = |ms| {
            let (vat, label, deadline) = ("shop".into(), "buy".into(), Some(Time(ms)));
            describe_call(&CallInfo {
                id: 1,
                vat,
                label,
                old_code: false,
                waits_on: vec![],
                deadline,
                trapped: None,
            })
        };
        assert!(shown(0).contains("until 1970"));
        assert!(shown(u64::MAX - 1).ends_with("is suspended"));
    }
}
