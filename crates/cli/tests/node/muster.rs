//! A disk that goes back in time underneath its files, as a volume's snapshot puts it back.

use std::{collections::BTreeMap, fs, path::PathBuf, time::Duration};

use vatkeep_kernel::admin::Mode;
use vatkeep_local::Network;

use crate::support::{Bank, options};

type Image = BTreeMap<PathBuf, Vec<u8>>;

fn files(network: &Network) -> impl Iterator<Item = PathBuf> {
    let paths = fs::read_dir(network.dir(1).join("store")).unwrap().map(|entry| entry.unwrap().path());
    paths.filter(|path| !path.ends_with("lock") && !path.ends_with("seal"))
}

async fn take_image(network: &Network) -> Image {
    network.kill(1);
    let image = files(network).map(|path| (path.clone(), fs::read(path).unwrap())).collect();
    network.start_all().await.unwrap();
    image
}

/// The first answer that the old disk gives anyone.
async fn first_mode(network: &Network, image: Image, away: Duration) -> Mode {
    network.kill(1);
    files(network).filter(|path| !image.contains_key(path)).for_each(|path| fs::remove_file(path).unwrap());
    image.iter().for_each(|(path, bytes)| fs::write(path, bytes).unwrap());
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
