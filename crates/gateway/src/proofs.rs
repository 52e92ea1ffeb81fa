//! What a kernel signs. Each statement is made of its own answers, which have passed the gate, so none can be undone by a crash.

use serde_json::{Value, json};
use vatkeep_api::{Code, Error, timeline::NO_OUTCOME_YET, transcode};
use vatkeep_kernel::{
    Reply,
    admin::{Answer, Command, EVIDENCE, ObjectInfo},
};
use vatkeep_wire::Token;

use crate::{
    requests::{self, bad},
    session::Context,
};

pub(crate) async fn of_record(context: &Context) -> Result<String, Error> {
    let Answer::Head(head) = context.command(Command::Head).await? else {
        unreachable!("asked for the head")
    };
    Ok(context.backend.sign(json!({ "actions": head })).await)
}

pub(crate) async fn at_root(
    context: &Context,
    vat: String,
    id: &str,
    payer: Option<&str>,
) -> Result<String, Error> {
    let Answer::Vats(vats) = context.command(Command::Vats).await? else { unreachable!("asked for vats") };
    // An auditor may ask for this, and may change nothing.
    if vats.iter().any(|it| it.name == vat && !it.has_evidence) {
        return Err(bad(format!(
            "the vat {vat} is no escrow: it does not list `{EVIDENCE}` among its reads"
        )));
    }
    let root = context.command(Command::Root { vat, for_key: false, stand_in: false }).await?;
    let Answer::Url(root) = root else { unreachable!("asked for a URL") };
    of_settlement(context, root, id, payer).await
}

/// What the object at `target` says of a settlement. It has a `payer` if its ID is that account's own.
pub(crate) async fn evidence(
    context: &Context,
    target: Token,
    id: &str,
    payer: Option<Value>,
) -> Result<Value, Error> {
    let args = Value::from_iter([json!(id)].into_iter().chain(payer));
    let call = requests::call(target, EVIDENCE, &args.to_string(), None, false)?;
    match context.ask(call).await?.reply.map_err(|error| *error)? {
        Reply::Outcome(outcome) => {
            let value = outcome?;
            transcode::to_json(&value.body, &[])?.decode()
        }
        Reply::Refused(refusal) => Err(refusal.into()),
        other => unreachable!("the kernel answered a call with {other:?}"),
    }
}

fn account(text: &str) -> Result<Value, Error> {
    let parts =
        text.rsplit_once(':').and_then(|(ledger, account)| Some((ledger, account.parse::<u64>().ok()?)));
    let (ledger, account) = parts.ok_or_else(|| bad("write a payer as LEDGER:ACCOUNT, such as north:1"))?;
    Ok(json!({ "ledger": ledger, "account": account }))
}

async fn of_settlement(
    context: &Context,
    target: Token,
    id: &str,
    payer: Option<&str>,
) -> Result<String, Error> {
    let settlement = evidence(context, target, id, payer.map(account).transpose()?).await?;
    match settlement["status"]["outcome"].as_str() {
        Some("committed" | "refunded") => {}
        Some(_) => {
            return Err(Error { retry: true, ..Error::refused(Code::UnknownKey, NO_OUTCOME_YET) });
        }
        None => {
            let more =
                if payer.is_some() { " and payer" } else { "; for a bank's payment, give its payer too" };
            return Err(Error::refused(Code::UnknownKey, format!("no settlement there has that ID{more}")));
        }
    }
    let (object, vats) =
        tokio::try_join!(context.command(Command::Identify { url: target }), context.command(Command::Vats))?;
    let (Answer::Object(Some(ObjectInfo { vat: Some(vat), .. })), Answer::Vats(vats)) = (object, vats) else {
        return Err(bad("a kernel signs only for its own vats; ask the one that runs the escrow"));
    };
    let code = vats.into_iter().find(|it| it.name == vat).map(|it| it.code);
    Ok(context.backend.sign(json!({ "vat": vat, "code": code, "settlement": settlement })).await)
}

/// The body of the answer to `GET URL/proof?id=ID`.
pub(crate) async fn for_client(context: &Context, target: Token, query: &str) -> Result<String, Error> {
    percent_encoding::percent_decode_str(query).decode_utf8().map_err(|_| bad("the ID is not UTF-8"))?;
    let mut parameters = Vec::from_iter(form_urlencoded::parse(query.as_bytes()));
    parameters.sort();
    let (id, payer) = match &parameters[..] {
        [(name, id)] if name == "id" => (id, None),
        [(name, id), (other, payer)] if name == "id" && other == "payer" => (id, Some(&**payer)),
        _ => return Err(bad("the only query parameters are a settlement's `id`, and perhaps its `payer`")),
    };
    Ok(format!("{}\n", json!({ "proof": of_settlement(context, target, id, payer).await? })))
}
