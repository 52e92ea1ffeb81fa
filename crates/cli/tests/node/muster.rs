//! A disk that goes back in time underneath its files, as a volume's snapshot puts it back.

use std::{collections::BTreeMap, fs, path::PathBuf, time::Duration};

use serde_json::{Value, json};
use vatkeep_client::Ref;
use vatkeep_kernel::admin::Mode;
use vatkeep_local::{Network, Options, Slot};

use crate::support::{Bank, options};

type Image = BTreeMap<PathBuf, Vec<u8>>;

fn files(network: &Network, slot: Slot) -> impl Iterator<Item = PathBuf> {
    let paths = fs::read_dir(network.dir(slot).join("store")).unwrap().map(|entry| entry.unwrap().path());
    paths.filter(|path| !path.ends_with("lock") && !path.ends_with("seal"))
}

fn image_of(network: &Network, slot: Slot) -> Image {
    files(network, slot).map(|path| (path.clone(), fs::read(path).unwrap())).collect()
}

fn put_back(network: &Network, slot: Slot, image: &Image) {
    files(network, slot)
        .filter(|path| !image.contains_key(path))
        .for_each(|path| fs::remove_file(path).unwrap());
    image.iter().for_each(|(path, bytes)| fs::write(path, bytes).unwrap());
}

async fn take_image(network: &Network) -> Image {
    network.kill(1);
    let image = image_of(network, 1.into());
    network.start_all().await.unwrap();
    image
}

/// The first answer that the old disk gives anyone.
async fn first_mode(network: &Network, image: Image, away: Duration) -> Mode {
    network.kill(1);
    put_back(network, 1.into(), &image);
    tokio::time::sleep(away).await;
    network.start(1).unwrap();
    crate::support::until(async || network.admin(1).status().await, Result::is_ok).await.unwrap().mode
}

#[tokio::test]
async fn an_old_disk_is_fenced_before_it_answers_by_a_member_that_it_has_never_met() {
    let network = Network::launch(options(2)).await.unwrap();
    let image = take_image(&network).await;
    let bank = Bank::on(network).await;
    bank.pay().await;

    let mode = first_mode(&bank.network, image, Duration::from_secs(1)).await;
    assert_eq!(mode, Mode::Fenced { by: bank.network.id(0) });
}

#[tokio::test]
async fn an_old_disk_is_fenced_before_it_answers_by_a_member_that_has_no_address() {
    let bank = Bank::open().await;
    bank.edit_roster(|members| members[0].addresses.clear()).await;
    let image = take_image(&bank.network).await;
    bank.network.client(0).call::<serde_json::Value>(bank.remote_ledger, "balance", &(1,)).await.unwrap();

    let mode = first_mode(&bank.network, image, Duration::from_secs(5)).await;
    assert_eq!(mode, Mode::Fenced { by: bank.network.id(0) });
}

/// The kernel has no peers, and both copies are killed, so only the other disk can tell. An image from just before the
/// last commit is what a disk has after it has lost that commit's syncs.
#[tokio::test]
async fn a_pair_loses_nothing_when_either_disk_goes_back_by_one_commit_or_by_many() {
    let network = Network::launch(Options { copies: 2, ..options(1) }).await.unwrap();
    let ledger = Ref(network.deploy(0, "ledger", vatkeep_vats::LEDGER, json!([])).await.unwrap());
    let (client, incarnation) = (network.client(0), network.status(0).await.unwrap().incarnation);
    let mut accounts = 0;
    for (copy, commits) in [(0, 1), (1, 1), (0, 20), (1, 20)] {
        let slot = Slot { kernel: 0, copy };
        network.pause(slot);
        let image = image_of(&network, slot);
        network.resume(slot);
        for _ in 0..commits {
            accounts += 1;
            client.call::<Value>(ledger, "open_accounts", &(accounts, 1, 7)).await.unwrap();
        }
        network.slots().into_iter().for_each(|slot| network.kill(slot));
        put_back(&network, slot, &image);
        network.start_all().await.unwrap();
        let last: Value = client.call(ledger, "balance", &(accounts,)).await.unwrap();
        assert_eq!(last["balance"], 7, "copy {copy} went back by {commits}");
    }
    assert_eq!(network.status(0).await.unwrap().incarnation, incarnation);
}

#[tokio::test]
async fn copies_whose_disks_have_all_gone_back_are_fenced_before_they_answer() {
    let network = Network::launch(Options { copies: 2, ..options(2) }).await.unwrap();
    let slots = [0, 1].map(|copy| Slot { kernel: 1, copy });
    slots.into_iter().for_each(|slot| network.kill(slot));
    let images = slots.map(|slot| image_of(&network, slot));
    network.start_all().await.unwrap();
    let bank = Bank::on(network).await;
    bank.pay().await;

    let network = &bank.network;
    slots.into_iter().for_each(|slot| network.kill(slot));
    slots.into_iter().zip(&images).for_each(|(slot, image)| put_back(network, slot, image));
    tokio::time::sleep(Duration::from_secs(2)).await;
    slots.into_iter().for_each(|slot| network.start(slot).unwrap());
    let ask =
        async || futures::future::join_all(slots.map(async |slot| network.admin(slot).status().await)).await;
    let answers = crate::support::until(ask, |answers| answers.iter().any(Result::is_ok)).await;
    assert_eq!(answers.into_iter().flatten().next().unwrap().mode, Mode::Fenced { by: network.id(0) });
}
