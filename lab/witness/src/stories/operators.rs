//! What an operator does to three copies, and what a follower tells a client.

use std::{cell::RefCell, collections::BTreeMap, time::Duration};

use anyhow::Result;
use futures::future::join_all;
use serde_json::json;
use tokio::time::sleep;
use vatkeep_abi::{Code, Effect::InDoubt};
use vatkeep_client::node::NodeCommand;
use vatkeep_local::Slot;

use super::{A, B, HOUR_MS, Stage, open, plan, sending};
use crate::{
    Promise::{Copies, Disks},
    record::{Answer, End, Outcome},
    site::until,
    storm::until_whole,
};

/// The nonce that each call was answered with.
pub(super) type Confirmed = BTreeMap<u64, u64>;

impl Stage {
    /// Keeps eight calls open at A, while `work` lasts.
    pub(super) async fn under_load<T>(
        &self,
        confirmed: &RefCell<Confirmed>,
        work: impl Future<Output = Result<T>>,
    ) -> Result<T> {
        let caller = async |first: u64| {
            for id in (10_000 + first..).step_by(8) {
                if let Ok(Answer::Result(nonce)) = self.act(A, plan(id, End::Return)).await {
                    confirmed.borrow_mut().insert(id, nonce.as_u64().unwrap_or_default());
                }
                sleep(Duration::from_millis(2)).await;
            }
        };
        tokio::select! {
            done = work => done,
            _ = join_all((0..8).map(caller)) => unreachable!("they never end"),
        }
    }

    pub(super) async fn expect_kept(&mut self, claim: &'static str, confirmed: Confirmed) -> Result<()> {
        anyhow::ensure!(!confirmed.is_empty(), "no call was confirmed");
        let runs = self.runs(A).await?;
        for (id, nonce) in confirmed {
            let runs = runs.get(&id).map_or(&[][..], Vec::as_slice);
            let is_kept = matches!(runs, [(_, ran)] if *ran == nonce);
            self.verdict.require(Copies, claim, is_kept, || format!("{id} got {nonce}, and ran {runs:?}"));
        }
        Ok(())
    }

    /// The status and `Location` that a copy of A gives a plain HTTP call.
    async fn post(&self, slot: Slot, id: u64) -> Result<(u16, Option<String>)> {
        let request = format!("POST /v1/refs/{}/act", self.actors[A].token.0);
        let (status, reply) =
            self.site.http(slot, &request, &json!([plan(id, End::Return)]).to_string()).await?;
        let mut headers = reply.lines().filter_map(|line| line.split_once(": "));
        let location = headers.find(|(name, _)| name.eq_ignore_ascii_case("location"));
        Ok((status, location.map(|(_, to)| to.to_owned())))
    }

    pub(super) async fn leader_of_all(&self) -> Result<Slot> {
        until_whole(&self.site, A).await?;
        self.site.network.ready(A).await
    }
}

pub(super) fn next(slot: Slot) -> Slot {
    Slot { copy: (slot.copy + 1) % 3, ..slot }
}

/// The leader's disk is the slowest, so calls are confirmed by the followers alone. Then all three disks are lost.
pub async fn a_backup_at_a_busy_leader(stage: &mut Stage) -> Result<()> {
    let (leader, confirmed) = (stage.leader_of_all().await?, RefCell::new(Confirmed::new()));
    stage.site.disk(leader).set_sync_delay(Duration::from_millis(200)).await?;
    let back_up = async {
        let mut backups = Vec::new();
        for number in 0..3 {
            sleep(Duration::from_millis(500)).await;
            let to = stage.site.network.root().join(format!("backup-{number}"));
            backups.push((to.clone(), Confirmed::clone(&confirmed.borrow())));
            stage.site.network.admin(leader).node(NodeCommand::Backup { to }).await?;
        }
        Ok(backups)
    };
    for (backup, confirmed) in stage.under_load(&confirmed, back_up).await? {
        stage.site.slots(A).try_for_each(|slot| stage.site.network.wipe(slot))?;
        stage.site.restore(A, &backup)?;
        stage.site.network.new_incarnation(A)?;
        stage.site.network.start_all().await?;
        stage.site.network.wipe(stage.leader_of_all().await?)?;
        stage.expect_kept("a leader's backup holds all that was confirmed when it began", confirmed).await?;
    }
    Ok(())
}

/// The leader is replaced by a copy with a new number. Then one of the two old disks is lost.
pub async fn a_replaced_copy(stage: &mut Stage) -> Result<()> {
    let (old, confirmed) = (stage.leader_of_all().await?, RefCell::new(Confirmed::new()));
    let replace = async {
        sleep(Duration::from_millis(500)).await;
        stage.site.replace_copy(old).await?;
        let leader = stage.leader_of_all().await?;
        stage.site.network.wipe(if leader == old { next(old) } else { leader })?;
        let before = confirmed.borrow().len();
        until("more calls", || async { (confirmed.borrow().len() > before + 100).then_some(()) }).await
    };
    stage.under_load(&confirmed, replace).await?;
    stage.expect_kept("replacing a copy under load loses and repeats nothing", confirmed.into_inner()).await
}

/// Each copy is asked, and only one can act on it. The other two requests must not begin further incarnations.
pub async fn a_new_incarnation_of_three_copies(stage: &mut Stage) -> Result<()> {
    stage.begin(B, sending(A, false, plan(1, open(Some(HOUR_MS))))).await?;
    stage.wait_until_ran(A, 1).await?;
    stage.leader_of_all().await?;
    let before = stage.site.network.status(A).await?.incarnation;
    let diary = stage.site.diary(&stage.actors[A]).await?;
    stage.site.slots(A).for_each(|slot| stage.site.network.kill(slot));
    stage.site.slots(A).try_for_each(|slot| stage.site.network.new_incarnation(slot))?;
    stage.site.network.start_all().await?;
    let begun = stage.site.network.status(A).await?.incarnation;
    let kept = stage.site.diary(&stage.actors[A]).await?.starts_with(&diary);
    let claim = "three copies begin a new incarnation, with their vats";
    stage.expect(Disks, claim, (begun > before, kept), (true, true));
    let lost = Outcome::Rejected(Code::PeerRestarted { state_lost: true }, InDoubt);
    let heard = stage.outcome(B, 1).await?;
    stage.expect(Disks, "their peer's open call is then in doubt", heard, lost);
    for all in [false, false, true, false, true] {
        let leader = stage.leader_of_all().await?;
        stage.site.slots(A).filter(|slot| all || *slot == leader).for_each(|it| stage.site.network.kill(it));
        stage.site.network.start_all().await?;
        let now = stage.site.network.status(A).await?.incarnation;
        stage.expect(Disks, "asking at each copy begins only one incarnation", now, begun);
    }
    Ok(())
}

pub async fn redirects(stage: &mut Stage) -> Result<()> {
    let leader = stage.leader_of_all().await?;
    let (address, token) = (stage.site.network.addresses(leader).client, stage.actors[A].token.0);
    let got = (stage.post(next(leader), 1).await?, stage.post(leader, 2).await?.0);
    let wanted = ((307, Some(format!("http://{address}/v1/refs/{token}/act"))), 200);
    stage.expect(Copies, "a follower redirects a call to the leader", got, wanted);

    // As between machines, each copy finds its own address listed for all three.
    for slot in stage.site.slots(A) {
        stage.site.network.kill(slot);
        stage.site.network.configure(slot, |config| {
            let own = config.client_url();
            let members = config.copies.iter_mut().flat_map(|copies| &mut copies.members);
            members.for_each(|member| member.client_url = own.clone());
        })?;
    }
    stage.site.network.start_all().await?;
    let got = stage.post(next(stage.leader_of_all().await?), 3).await?;
    stage.expect(Copies, "a follower never redirects a call to itself", got, (503, None));
    let runs = stage.runs(A).await?;
    let runs = [1, 2, 3].map(|id| runs.get(&id).map_or(0, Vec::len));
    stage.expect(Copies, "a call that a follower turns away does not run", runs, [0, 1, 0]);
    Ok(())
}
