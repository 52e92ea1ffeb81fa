//! A planned move of kernel 1's store. Its own directory is the target, and the source is set aside.

use std::{fs, process::Command};

use vatkeep_kernel::admin::Mode;
use vatkeep_node::Dir;

use crate::support::{Bank, options, refusal, until};

fn verb(dir: &Dir, words: &[&str]) -> Result<String, String> {
    let output = Command::new(options(1).program.path)
        .arg("-d")
        .arg(dir.path())
        .arg("move")
        .args(words)
        .output()
        .unwrap();
    let text = |bytes| String::from_utf8(bytes).unwrap();
    if output.status.success() { Ok(text(output.stdout)) } else { Err(text(output.stderr)) }
}

fn assert_refused(dir: &Dir, words: &[&str], why: &str) {
    let said = verb(dir, words).unwrap_err();
    assert!(said.contains(why), "{said}");
}

fn copy(from: &Dir, to: &Dir) {
    fs::create_dir_all(to.path()).unwrap();
    assert!(
        Command::new("cp")
            .arg("-Rp")
            .arg(from.store_path())
            .arg(from.config_path())
            .arg(to.path())
            .status()
            .unwrap()
            .success()
    );
}

fn beside(bank: &Bank, name: &str) -> Dir {
    Dir::new(bank.network.root().join(name))
}

/// Stops every kernel, and returns the source and the target.
async fn copied(bank: &Bank) -> (Dir, Dir) {
    bank.pay().await;
    bank.network.stop_all().await.unwrap();
    let (source, target) = (beside(bank, "source"), bank.dir(1));
    fs::create_dir(source.path()).unwrap();
    fs::copy(target.config_path(), source.config_path()).unwrap();
    fs::rename(target.store_path(), source.store_path()).unwrap();
    copy(&source, &target);
    (source, target)
}

fn hand_over(source: &Dir, target: &Dir) -> String {
    let grant = verb(source, &["grant", &verb(target, &["claim"]).unwrap()]).unwrap();
    verb(target, &["finish", &grant]).unwrap();
    grant
}

async fn mode_alone(bank: &Bank) -> Mode {
    bank.network.start(1).unwrap();
    until(async || bank.network.admin(1).status().await, Result::is_ok).await.unwrap().mode
}

#[tokio::test]
async fn a_planned_move_waits_for_no_member_and_closes_no_ledger() {
    let bank = Bank::open().await;
    let (source, target) = copied(&bank).await;
    hand_over(&source, &target);

    assert!(refusal(&source).await.contains("has been moved elsewhere"));
    assert_eq!(mode_alone(&bank).await, Mode::Running);
    bank.network.start_all().await.unwrap();
    bank.pay().await;
    bank.check_balances().await;
}

#[tokio::test]
async fn a_store_moves_by_way_of_a_backup_and_back_again() {
    let bank = Bank::open().await;
    bank.pay().await;
    bank.network.stop_all().await.unwrap();
    let (home, away, file) = (bank.dir(1), beside(&bank, "away"), bank.network.root().join("backup"));
    Dir::init(away.path(), &home.config().unwrap(), &home.key().unwrap()).unwrap();
    vatkeep_node::backup_stopped(&home, &file).unwrap();
    vatkeep_node::restore(&away, &file).unwrap();

    hand_over(&home, &away);
    hand_over(&away, &home);

    assert_eq!(mode_alone(&bank).await, Mode::Running);
}

#[tokio::test]
async fn a_store_that_is_copied_twice_has_one_heir() {
    let bank = Bank::open().await;
    let (source, target) = copied(&bank).await;
    let [second, of_target, of_source] = ["second", "of-target", "of-source"].map(|name| beside(&bank, name));
    copy(&source, &second);
    let claim = verb(&target, &["claim"]).unwrap();
    copy(&target, &of_target);
    assert!(refusal(&target).await.contains("is the target of a move"));
    assert_refused(&source, &["claim"], "is the original");
    assert_refused(&second, &["grant", &claim], "only the original");
    assert_refused(&source, &["grant", &claim[..claim.len() - 12]], "not a whole claim");

    let grant = verb(&source, &["grant", &claim]).unwrap();
    copy(&source, &of_source);

    assert_eq!(verb(&source, &["grant", &claim]).unwrap(), grant);
    for rival in [&second, &of_target] {
        let claim = verb(rival, &["claim"]).unwrap();
        assert_refused(rival, &["finish", &grant], "not the grant of this store's claim");
        assert_refused(&source, &["grant", &claim], "already been granted");
        assert_refused(&of_source, &["grant", &claim], "already been granted");
    }
    verb(&source, &["cancel"]).unwrap();
    assert_refused(&source, &["grant", &verb(&second, &["claim"]).unwrap()], "only the original");
}

#[tokio::test]
async fn a_copy_from_before_the_last_start_is_not_granted() {
    let bank = Bank::open().await;
    let stale = beside(&bank, "stale");
    bank.network.stop(1).await.unwrap();
    copy(&bank.dir(1), &stale);
    let claim = verb(&stale, &["claim"]).unwrap();
    bank.network.start_all().await.unwrap();
    assert_refused(&bank.dir(1), &["grant", &claim], "stop the kernel first");
    bank.network.stop_all().await.unwrap();

    assert_refused(&bank.dir(1), &["grant", &claim], "does not end where this one does");
    assert_eq!(mode_alone(&bank).await, Mode::Running);
}

#[tokio::test]
async fn a_grant_works_once_and_the_source_is_then_a_backup() {
    let bank = Bank::open().await;
    let (source, target) = copied(&bank).await;
    let claimed = beside(&bank, "claimed");
    verb(&target, &["claim"]).unwrap();
    copy(&target, &claimed);
    let grant = hand_over(&source, &target);
    bank.network.start_all().await.unwrap();
    bank.pay().await;
    bank.network.stop_all().await.unwrap();

    copy(&claimed, &target);
    assert!(verb(&target, &["finish", &grant]).is_err());

    verb(&source, &["cancel"]).unwrap();
    fs::remove_dir_all(target.store_path()).unwrap();
    fs::rename(source.store_path(), target.store_path()).unwrap();
    assert!(matches!(mode_alone(&bank).await, Mode::Unconfirmed { .. }));
    bank.network.start_all().await.unwrap();
    until(async || bank.network.status(1).await.unwrap().mode, |mode| matches!(mode, Mode::Fenced { .. }))
        .await;
}

#[tokio::test]
async fn a_store_that_is_known_to_be_behind_is_not_backed_up() {
    let bank = Bank::open().await;
    let (image, file) = (bank.network.root().join("image"), bank.network.root().join("backup"));
    let assert_refused = |dir: &Dir, why: &str| {
        let mut command = Command::new(options(1).program.path);
        let said = command.arg("-d").arg(dir.path()).arg("backup").arg(&file).output().unwrap().stderr;
        assert!(String::from_utf8(said).unwrap().contains(why) && !file.exists());
    };
    let (source, target) = copied(&bank).await;
    fs::copy(target.key_path(), source.key_path()).unwrap();
    hand_over(&source, &target);
    assert_refused(&source, "has been moved");

    bank.network.start_all().await.unwrap();
    bank.network.save_disk(1, &image).unwrap();
    bank.pay().await;
    bank.network.roll_back_disk(1, &image).unwrap();
    bank.network.start(1).unwrap();
    let admin = bank.network.admin(1);
    until(async || admin.status().await.map(|it| it.mode), |mode| matches!(mode, Ok(Mode::Fenced { .. })))
        .await
        .unwrap();
    assert_refused(&target, "is fenced");
    bank.network.kill(1);
    assert_refused(&target, "is fenced");
}
