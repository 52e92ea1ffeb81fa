//! What a reference allows, and what only looks like one does not.

use anyhow::Result;
use serde_json::json;
use vatkeep_abi::Effect::DidNotRun;

use super::{A, B, C, Stage, plan, rejection, sending};
use crate::{
    Promise::{Authority, Identity},
    record::{Answer, Deed, End, Outcome},
    site::Url,
};

impl Stage {
    async fn expect_refused(
        &mut self,
        url: &Url,
        method: &str,
        code: &str,
        claim: &'static str,
    ) -> Result<()> {
        let answer = self.site.ask(url.kernel, &url.call(method, json!([]), None)).await?;
        self.expect(Authority, claim, rejection(&answer), Some((code, DidNotRun)));
        Ok(())
    }
}

pub async fn forged_names_and_urls(stage: &mut Stage) -> Result<()> {
    let coin = stage.site.get_url(&stage.actors[B], "mint", json!([7])).await?;
    let (real, other) = (stage.site.introduce(&coin, A).await?, stage.site.introduce(&coin, C).await?);
    let name = stage.site.network.admin(B).share(coin.token).await?;
    let root = stage.site.network.admin(B).share(stage.actors[B].token).await?;
    let (mut wrong_tag, mut wrong_number) = (name, name);
    wrong_tag.tag.0[15] ^= 1;
    wrong_number.number = root.number;
    for forged in [wrong_tag, wrong_number] {
        let forged = Url { kernel: A, token: stage.site.network.admin(A).import(forged).await? };
        let same = json!([real.argument(), forged.argument()]);
        let same: bool = stage.site.get(&stage.actors[A], "same", same).await?;
        stage.expect(Authority, "a forged name does not equal the real one", same, false);
        stage.expect_refused(&forged, "link", "NoSuchObject", "a forged name reaches nothing").await?;
    }
    let unharmed = stage.site.get(&real, "link", json!([])).await?;
    stage.expect(Authority, "forgeries harm neither the link nor the object", unharmed, 7);

    let elsewhere = Url { kernel: C, token: real.token };
    stage.expect_refused(&elsewhere, "link", "UnknownUrl", "a URL works only where it was given").await?;
    stage.expect_refused(&real, "last_line", "NoSuchMethod", "an object has only its own methods").await?;
    let actor = stage.actors[A].clone();
    stage.expect_refused(&actor, "broke", "NoSuchMethod", "a private method cannot be called").await?;
    let by_index = actor.call("same", json!([{"$ref": 0}, {"$ref": 0}]), None);
    let by_index = stage.site.ask(A, &by_index).await?;
    stage.expect(
        Authority,
        "a client cannot name a reference by number",
        by_index.code(),
        Some("BadRequest"),
    );

    let revoked = stage.site.ask(A, &json!({"op": "revoke", "ref": real.token.0.to_string()})).await?;
    stage.expect(Authority, "a URL can be revoked", revoked, Answer::Done(true));
    stage.site.restart(A).await?;
    stage.expect_refused(&real, "link", "UrlRevoked", "a revoked URL stays revoked").await?;
    stage.site.get::<()>(&other, "melt", json!([])).await?;
    stage.expect_refused(&other, "link", "Revoked", "a revoked object takes no calls").await
}

/// B passes A's coin to C while C cannot reach A, and then dies.
pub async fn a_giver_that_dies(stage: &mut Stage) -> Result<()> {
    let cut = stage.part(A, C).await?;
    let mut minting = sending(B, true, sending(C, true, plan(1, End::Return)));
    minting.coin = vatkeep_witness_vat::CoinUse::Mint;
    let name = minting.id;
    stage.act(A, minting).await?;
    stage.wait_until_ran(C, 1).await?;
    stage.site.get::<()>(&stage.actors[B], "clear_shelf", json!([])).await?;
    stage.site.network.kill(B);
    drop(cut);
    let asked = stage.wait_for(C, 1, |deed| match deed {
        Deed::Asked { answer, .. } => Some(answer),
        _ => None,
    });
    let got = asked.await?;
    stage.expect(Identity, "a reference outlives its giver", got, Outcome::Value(name));
    Ok(())
}
