//! What a kernel signs. Each statement is made of its own answers, which have passed the gate, so none can be undone by a crash.

use serde_json::{Value, json};
use vatkeep_api::{Code, Error, transcode};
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

pub(crate) async fn at_root(context: &Context, vat: String, id: &str) -> Result<String, Error> {
    let root = context.command(Command::Root { vat, for_key: false, stand_in: false }).await?;
    let Answer::Url(root) = root else { unreachable!("asked for a URL") };
    of_settlement(context, root, id).await
}

/// What the object at `target` says of a settlement.
pub(crate) async fn evidence(context: &Context, target: Token, id: &str) -> Result<Value, Error> {
    let call = requests::call(target, EVIDENCE, &json!([id]).to_string(), None)?;
    match context.ask(call).await?.reply.map_err(|error| *error)? {
        Reply::Outcome(outcome) => {
            let value = outcome?;
            transcode::to_json(&value.body, &[])?.decode()
        }
        Reply::Refused(refusal) => Err(refusal.into()),
        other => unreachable!("the kernel answered a call with {other:?}"),
    }
}

async fn of_settlement(context: &Context, target: Token, id: &str) -> Result<String, Error> {
    let settlement = evidence(context, target, id).await?;
    match settlement["status"]["outcome"].as_str() {
        Some("committed" | "refunded") => {}
        Some(_) => {
            return Err(Error {
                retry: true,
                ..Error::refused(Code::UnknownKey, "that settlement has no outcome yet")
            });
        }
        None => return Err(Error::refused(Code::UnknownKey, "no settlement there has that ID")),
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
    match &Vec::from_iter(form_urlencoded::parse(query.as_bytes()))[..] {
        [(name, id)] if name == "id" => {
            Ok(format!("{}\n", json!({ "proof": of_settlement(context, target, id).await? })))
        }
        _ => Err(bad("the only query parameter is `id`, a settlement's")),
    }
}
