//! One copy whose disk is lost, old or copied.

use std::path::{Path, PathBuf};

use anyhow::{Context, Result};
use serde_json::json;
use vatkeep_abi::{
    Code,
    Effect::{DidNotRun, InDoubt},
};
use vatkeep_client::node::NodeCommand;
use vatkeep_kernel::admin::{Command, Mode};

use super::{A, B, C, EVERY_ROW, HOUR_MS, Stage, open, plan, rejection, sending};
use crate::{
    Promise::{Disks, Keys},
    record::{Answer, Deed, End, Form, Outcome},
    site::until,
};

const STATE_LOST: Code = Code::PeerRestarted { state_lost: true };

impl Stage {
    /// Leaves A with three calls to B: 1 is open there, and 2 and the one-way 3 have never left. C is told of 1.
    async fn strand_calls(&self) -> Result<vatkeep_proxy::Fault> {
        let mut told = sending(B, false, plan(1, open(Some(HOUR_MS))));
        told.errands[0].tell = Some(C);
        self.begin(A, told).await?;
        self.wait_until_ran(B, 1).await?;
        let acknowledged = || async {
            let peers = self.site.network.admin(A).peers().await.ok()?;
            peers.iter().all(|peer| peer.outbox_entries == 0).then_some(())
        };
        until("an empty outbox", acknowledged).await?;
        let cut = self.part(A, B).await?;
        self.begin(A, sending(B, false, plan(2, End::Return))).await?;
        self.begin(A, sending(B, true, plan(3, End::Return))).await?;
        Ok(cut)
    }

    async fn expect_stranded(&mut self, code: Code) -> Result<()> {
        for (kernel, id, effect, claim) in [
            (A, 1, InDoubt, "a call that had left is in doubt"),
            (C, 1, InDoubt, "it is in doubt through a relay too"),
            (A, 2, DidNotRun, "a call that never left did not run"),
            (A, 3, DidNotRun, "a one-way send that never left is reported"),
        ] {
            let got = self.outcome(kernel, id).await?;
            self.expect(Disks, claim, got, Outcome::Rejected(code, effect));
        }
        self.site.restart(A).await?;
        let listed = self.command(A, Command::DeadLetters { export: true, paging: EVERY_ROW }).await?;
        let letters = listed["dead_letters"]["rows"].as_array().context("a listing")?.iter();
        let letters =
            letters.map(|it| json!([it["entry"]["method"], it["error"]["effect"], it["body"].is_string()]));
        let wanted = vec![json!(["act", "did_not_run", true]); 2];
        self.expect(Disks, "they are kept as dead letters, with their arguments", letters.collect(), wanted);
        Ok(())
    }

    pub(super) async fn back_up(&self, kernel: usize) -> Result<PathBuf> {
        let to = self.site.network.root().join("backup");
        self.site.network.admin(kernel).node(NodeCommand::Backup { to: to.clone() }).await?;
        Ok(to)
    }

    fn image(&self, kernel: usize, name: &str) -> Result<PathBuf> {
        let image = self.site.network.root().join(name);
        self.site.network.save_disk(kernel, &image)?;
        Ok(image)
    }

    /// Starts an earlier incarnation as on its old machine, whose directory never heard of the new one.
    async fn bring_back(&self, kernel: usize, disk: &Path) -> Result<()> {
        self.site.network.roll_back_disk(kernel, disk)?;
        std::fs::remove_file(self.site.network.dir(kernel).join("incarnation"))?;
        self.site.restart(kernel).await
    }

    async fn expect_silent(&mut self, kernel: usize, claim: &'static str) {
        let answer = self.knock(kernel).await;
        let refused = answer == Answer::Unsent || rejection(&answer) == Some(("Unavailable", DidNotRun));
        self.verdict.require(Disks, claim, refused, || format!("{answer:?}"));
    }

    async fn expect_arrives(&mut self, id: u64, claim: &'static str) -> Result<()> {
        let heard = self.outcome(A, id).await?;
        let ran = self.deeds(B, id).await?.into_iter().map(|deed| match deed {
            Deed::Ran { nonce } => Some(Outcome::Value(nonce)),
            _ => None,
        });
        self.expect(Disks, claim, ran.collect(), vec![Some(heard)]);
        Ok(())
    }
}

fn is_fenced(mode: &Mode) -> bool {
    matches!(mode, Mode::Fenced { .. })
}

pub async fn a_wiped_peer(stage: &mut Stage) -> Result<()> {
    let cut = stage.strand_calls().await?;
    stage.site.network.kill(B);
    let (old_disk, old_actor) = (stage.image(B, "old")?, stage.actors[B].clone());
    stage.site.wipe(B).await?;
    stage.actors[B] = stage.site.deploy_actor(B).await?;
    drop(cut);
    stage.expect_stranded(STATE_LOST).await?;
    let diary = stage.site.diary(&stage.actors[B]).await?;
    stage.expect(Disks, "nothing for an old incarnation reaches the new", diary, Vec::new());

    stage.bring_back(B, &old_disk).await?;
    stage.actors[B] = old_actor;
    let line = stage.act_line(B, &sending(A, true, plan(4, End::Return)));
    stage.site.door(B).send(0, Form::Call, &line).await;
    let turned_away = || async {
        let links = stage.site.network.admin(B).links().await.ok()?;
        let error = links.into_iter().find(|link| link.id == stage.site.network.id(A))?.last_error?;
        (error.contains("incarnation") || error.contains("fenced")).then_some(())
    };
    until("the old incarnation to be turned away", turned_away).await?;
    let deeds = stage.deeds(A, 4).await?;
    stage.expect(Disks, "an earlier incarnation that returns is refused", deeds, Vec::new());
    Ok(())
}

/// Only A has met the later incarnation, and C cannot be asked.
pub async fn an_incarnation_that_is_proved_old(stage: &mut Stage) -> Result<()> {
    let _from_c = stage.part(B, C).await?;
    stage.site.network.kill(B);
    let old_disk = stage.image(B, "old")?;
    stage.site.wipe(B).await?;
    let later = stage.site.deploy_actor(B).await?;
    stage.site.meet(&stage.actors[A], &later).await?;
    stage.site.meet(&later, &stage.actors[A]).await?;
    stage.act(A, sending(B, false, plan(1, End::Return))).await?;

    stage.bring_back(B, &old_disk).await?;
    stage.wait_for_mode(B, is_fenced).await?;
    stage.expect_silent(B, "one peer's proof of a later incarnation fences an earlier one").await;
    Ok(())
}

/// The sends ran, but the one kernel forgets that it let them out, and the other that they came.
pub async fn a_rolled_back_sender_and_a_wiped_peer(stage: &mut Stage) -> Result<()> {
    let _from_c = stage.part(A, C).await?;
    let cut = stage.part(A, B).await?;
    stage.begin(A, sending(B, false, plan(1, End::Return))).await?;
    stage.begin(A, sending(B, true, plan(2, End::Return))).await?;
    let old = stage.image(A, "old")?;
    drop(cut);
    stage.wait_until_ran(B, 2).await?;
    let cut = stage.part(A, B).await?;
    stage.site.network.roll_back_disk(A, &old)?;
    stage.site.restart(A).await?;
    stage.site.wipe(B).await?;
    drop(cut);
    for id in [1, 2] {
        let (got, wanted) = (stage.outcome(A, id).await?, Outcome::Rejected(STATE_LOST, InDoubt));
        stage.expect(Disks, "what a lost history may have sent is in doubt", got, wanted);
    }
    Ok(())
}

pub async fn a_retired_peer(stage: &mut Stage) -> Result<()> {
    let cut = stage.strand_calls().await?;
    stage.command(A, Command::RetirePeer { peer: stage.site.network.id(B) }).await?;
    drop(cut);
    stage.expect_stranded(Code::PeerRetired).await?;
    for id in [2, 3] {
        let deeds = stage.deeds(B, id).await?;
        stage.expect(Disks, "a dead letter is never delivered", deeds, Vec::new());
    }
    Ok(())
}

pub async fn an_empty_store(stage: &mut Stage) -> Result<()> {
    let network = &stage.site.network;
    network.wipe(B)?;
    network.start(B)?;
    let status = until("the kernel to exit", || async { network.exit_status(B) }).await?;
    stage.expect(Disks, "an empty store is refused", status.success(), false);
    Ok(())
}

/// C has seen more than the backup holds. A has not, and its word alone must not be enough.
pub async fn a_backup(stage: &mut Stage) -> Result<()> {
    let from_a = stage.part(A, B).await?;
    let backup = stage.back_up(B).await?;
    stage.act(B, sending(C, false, plan(1, End::Return))).await?;
    stage.begin(A, sending(B, false, plan(2, End::Return))).await?;
    let from_c = stage.part(B, C).await?;
    let newer = stage.image(B, "newer")?;
    stage.site.restore(B, &backup)?;
    stage.site.restart(B).await?;
    stage.expect_silent(B, "a backup answers no one at first").await;
    drop(from_a);
    stage
        .wait_for_mode(B, |mode| matches!(mode, Mode::Unconfirmed { waiting_for } if waiting_for.len() == 1))
        .await?;
    stage.site.restart(B).await?;
    stage.expect_silent(B, "one peer's word is not enough, even after a restart").await;
    drop(from_c);
    stage.wait_for_mode(B, is_fenced).await?;
    stage.expect_silent(B, "an old backup is fenced").await;
    let deeds = stage.deeds(A, 2).await?;
    stage.expect(Disks, "its peers wait, and reject nothing", deeds, vec![Deed::Sent]);

    stage.site.network.roll_back_disk(B, &newer)?;
    stage.site.restart(B).await?;
    stage.expect_arrives(2, "the newer store carries on where it was").await
}

pub async fn a_rolled_back_disk(stage: &mut Stage) -> Result<()> {
    let cut = stage.part(B, C).await?;
    let old = stage.image(B, "old")?;
    stage.act(B, sending(A, false, plan(1, End::Return))).await?;
    let from_a = stage.part(A, B).await?;
    stage.site.network.roll_back_disk(B, &old)?;
    stage.site.restart(B).await?;
    // It writes many more records than it lost, and numbers other messages as it had numbered call 1.
    for id in 2..40 {
        stage.act(B, sending(A, true, plan(id, End::Return))).await?;
    }
    drop(from_a);
    stage.wait_for_mode(B, is_fenced).await?;
    let _still_parted = stage.part(A, B).await?;
    drop(cut);
    stage.site.restart(B).await?;
    stage.expect_silent(B, "a disk that was rolled back is fenced, and stays fenced").await;
    let diary = stage.site.diary(&stage.actors[A]).await?;
    let taken = diary.iter().filter(|line| (2..40).contains(&line.id)).count();
    stage.expect(Disks, "the peer that knows takes nothing from it", taken, 0);
    Ok(())
}

pub async fn a_copied_store(stage: &mut Stage) -> Result<()> {
    let answer = stage.act(B, plan(1, End::Return)).await?;
    let cut = stage.part(A, B).await?;
    stage.begin(A, sending(B, false, plan(2, End::Return))).await?;
    stage.site.copy_store(B)?;
    stage.site.restart(B).await?;
    stage.expect_silent(B, "a copied store answers no one at first").await;
    drop(cut);
    stage.expect_arrives(2, "a copy that is up to date carries on once it is confirmed").await?;
    let again = stage.act(B, plan(1, End::Return)).await?;
    stage.expect(Keys, "a key's outcome moves with the store", again, answer);
    Ok(())
}

pub async fn a_new_incarnation_from_a_backup(stage: &mut Stage) -> Result<()> {
    stage.begin(B, sending(C, false, plan(1, open(Some(HOUR_MS))))).await?;
    let cut = stage.part(A, B).await?;
    stage.begin(B, sending(A, false, plan(2, End::Return))).await?;
    let (diary, backup) = (stage.site.diary(&stage.actors[B]).await?, stage.back_up(B).await?);
    drop(cut);
    stage.wait_until_ran(A, 2).await?;
    stage.site.restore(B, &backup)?;
    stage.site.network.new_incarnation(B)?;
    stage.site.restart(B).await?;

    let kept = stage.site.diary(&stage.actors[B]).await?.starts_with(&diary);
    stage.expect(Disks, "a new incarnation from a backup keeps its vats' state", kept, true);
    for id in [1, 2] {
        let (got, wanted) = (stage.outcome(B, id).await?, Outcome::Rejected(STATE_LOST, InDoubt));
        stage.expect(Disks, "what the backup had yet to send or hear is in doubt", got, wanted);
    }
    let listed = || async {
        let breaks = stage.command(B, Command::Breaks { paging: EVERY_ROW }).await.ok()?;
        let count = |kind| {
            breaks["breaks"]["rows"].as_array()?.iter().filter(|it| it["kind"] == kind).nth(1).map(drop)
        };
        ["import", "export", "promise"].into_iter().try_for_each(count)
    };
    until("the list of what broke", listed).await?;
    stage.begin(A, sending(B, false, plan(3, End::Return))).await?;
    let broken = matches!(stage.outcome(A, 3).await?, Outcome::Rejected(STATE_LOST, _));
    let runs = (stage.deeds(B, 3).await?.len(), stage.deeds(A, 2).await?.len());
    stage.expect(
        Disks,
        "old references are broken, and nothing is sent again",
        (broken, runs),
        (true, (0, 1)),
    );
    Ok(())
}
