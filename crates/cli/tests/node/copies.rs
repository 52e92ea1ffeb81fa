use std::{cell::Cell, fs};

use serde_json::json;
use vatkeep_client::node::{CopiesInfo, CopyRole, NodeCommand};
use vatkeep_client::{Code, Error};
use vatkeep_local::{Network, Options, Slot};

use crate::support::{Bank, options, refusal, until};

async fn bank() -> Bank {
    let bank = Bank::on(Network::launch(Options { copies: 3, ..options(2) }).await.unwrap()).await;
    whole(&bank, 0).await;
    whole(&bank, 1).await;
    bank
}

/// Waits until each copy says that it has rejoined, and gives the leader. Until then another fault is a second one.
pub async fn whole(bank: &Bank, kernel: usize) -> Slot {
    let is_whole = |info: &CopiesInfo| {
        matches!(info.role, CopyRole::Leader | CopyRole::Follower)
            && info.copies.iter().all(|copy| copy.voter && copy.sound)
    };
    for copy in 0..3 {
        let copies = async || bank.network.admin(Slot { kernel, copy }).info().await.ok()?.copies;
        until(copies, |info| info.as_ref().is_some_and(is_whole)).await;
    }
    bank.network.ready(kernel).await.unwrap()
}

#[tokio::test]
async fn peers_and_clients_find_each_new_leader_and_no_payment_is_lost() {
    let bank = bank().await;
    let incarnation = bank.network.status(1).await.unwrap().incarnation;
    bank.under_load(async {
        for kernel in [0, 1] {
            bank.network.wipe(whole(&bank, kernel).await).unwrap();
            bank.some_payments().await;
            bank.network.start_all().await.unwrap();

            let leader = whole(&bank, kernel).await;
            bank.network.pause(leader);
            bank.some_payments().await;
            bank.network.resume(leader);

            assert!(bank.network.stop(whole(&bank, kernel).await).await.unwrap().success());
            bank.some_payments().await;
            bank.network.start_all().await.unwrap();
        }
    })
    .await;
    assert_eq!(bank.network.status(1).await.unwrap().incarnation, incarnation);
}

#[tokio::test]
async fn the_lead_goes_to_the_copy_that_the_operator_names() {
    let bank = bank().await;
    let leader = whole(&bank, 1).await;
    let next = Slot { copy: (leader.copy + 1) % 3, ..leader };
    bank.under_load(async {
        let to = Some(next.copy as u64 + 1);
        bank.network.admin(leader).node(NodeCommand::HandOver { to }).await.unwrap();
        until(async || bank.network.leader(1).await, |&leader| leader == Some(next)).await;
    })
    .await;
}

#[tokio::test]
async fn a_command_is_repeated_if_the_lead_has_moved_and_for_no_other_reason() {
    let network = Network::launch(Options { copies: 3, ..options(1) }).await.unwrap();
    let (network, tries) = (&network, &Cell::new(0));
    let busy = network.ask_leader(0, |_| async {
        tries.set(tries.get() + 1);
        Err::<(), _>(Error::refused(Code::Busy, "no room"))
    });
    assert!(busy.await.is_err());
    assert_eq!(tries.replace(0), 1);

    let deposed = network.ask_leader(0, |leader| async move {
        if tries.replace(tries.get() + 1) == 0 {
            until(async || leader.node(NodeCommand::HandOver { to: None }).await, Result::is_ok)
                .await
                .unwrap();
            until(async || leader.status().await, Result::is_err).await.unwrap_err();
        }
        leader.status().await
    });
    deposed.await.unwrap();
    assert_eq!(tries.get(), 2);
}

#[tokio::test]
async fn all_copies_killed_together_come_back_as_the_same_incarnation() {
    let bank = bank().await;
    let incarnation = bank.network.status(1).await.unwrap().incarnation;
    bank.under_load(async {
        (0..3).for_each(|copy| bank.network.kill(Slot { kernel: 1, copy }));
        bank.network.start_all().await.unwrap();
    })
    .await;
    assert_eq!(bank.network.status(1).await.unwrap().incarnation, incarnation);
}

#[tokio::test]
async fn followers_compile_modules_before_they_need_them() {
    let network = Network::create(Options { copies: 3, ..options(1) }).unwrap();
    for slot in network.slots() {
        network.configure(slot, |config| config.code_cache = "own-cache".into()).unwrap();
    }
    network.start_all().await.unwrap();
    network.deploy(0, "ledger", vatkeep_vats::LEDGER, json!([])).await.unwrap();
    for slot in network.slots() {
        let sizes =
            || fs::read_dir(network.dir(slot).join("own-cache")).unwrap().flat_map(|file| file?.metadata());
        until(async || sizes().map(|file| file.len()).sum::<u64>(), |&bytes| bytes > 100_000).await;
    }
}

#[tokio::test]
async fn one_of_three_copies_refuses_to_run_alone() {
    let bank = bank().await;
    bank.network.stop(1).await.unwrap();
    bank.network.configure(1, |config| config.copies = None).unwrap();
    let message = refusal(&bank.dir(1)).await;
    assert!(message.contains("copies"), "{message}");
}

#[tokio::test]
async fn a_line_that_one_quiet_copy_adds_to_its_revocations_reaches_the_others() {
    let bank = bank().await;
    let leader = whole(&bank, 0).await;
    let list = |copy: usize| bank.network.dir(Slot { kernel: 0, copy: copy % 3 }).join("urls.revoked");
    // By then they have stopped asking each other.
    tokio::time::sleep(std::time::Duration::from_secs(11)).await;
    let line = "\n{\"lowered\":[\"some key\",7]}";
    let mut file = fs::File::options().append(true).open(list(leader.copy + 1)).unwrap();
    std::io::Write::write_all(&mut file, line.as_bytes()).unwrap();
    for copy in 0..3 {
        until(async || fs::read_to_string(list(copy)).unwrap(), |text| text.contains(line)).await;
    }
}
