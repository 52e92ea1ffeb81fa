use std::{fs, os::unix::fs::PermissionsExt};

use vatkeep_client::node::NodeCommand;
use vatkeep_node::Key;

use crate::support::{Bank, refusal, until};

#[tokio::test]
async fn both_keys_are_rotated_under_load_and_no_payment_fails() {
    let bank = Bank::open().await;
    bank.under_load(async {
        for kernel in [0, 1] {
            let next = bank.dir(kernel).prepare_key().unwrap();
            bank.edit_roster(|members| members[kernel].keys.push(next)).await;
            bank.dir(kernel).switch_key().unwrap();
            bank.edit_roster(|_| {}).await;
            bank.some_payments().await;
            bank.edit_roster(|members| members[kernel].keys = vec![next]).await;
            bank.some_payments().await;
        }
    })
    .await;
    let log = std::fs::read_to_string(bank.network.log(0)).unwrap();
    assert!(log.contains("withdrawn"), "{log}");
    let mut saved = std::process::Command::new(env!("CARGO_BIN_EXE_vatkeep"));
    let key = bank.dir(0).key().unwrap().public().to_string();
    assert!(
        saved
            .arg("-d")
            .arg(bank.dir(0).path())
            .args(["key", "saved", &key])
            .output()
            .unwrap()
            .status
            .success()
    );
    assert_eq!(bank.network.admin(0).info().await.unwrap().alarms, [""; 0]);
}

#[tokio::test]
async fn a_withdrawn_key_is_cut_off_and_its_payment_waits_for_its_return() {
    let bank = Bank::open().await;
    bank.pay().await;
    let key = bank.dir(1).key().unwrap().public();
    bank.edit_roster(|members| members[1].keys = vec![Key::generate().public()]).await;
    assert!(!bank.link(0).await.connected);

    let restore = async {
        let says =
            |text| move |error: &Option<String>| error.as_ref().is_some_and(|error| error.contains(text));
        until(async || bank.link(0).await.last_error, says("its key is not on our roster")).await;
        let alarms = bank.network.admin(1).info().await.unwrap().alarms;
        assert!(alarms[0].contains("does not list this kernel's key"), "{alarms:?}");
        for dir in bank.network.slots().into_iter().map(|slot| bank.network.dir(slot)) {
            let mut readmit = std::process::Command::new(env!("CARGO_BIN_EXE_vatkeep"));
            readmit.arg("-d").arg(dir).args(["member", "set", "k1", "--add-key", &key.to_string()]);
            assert!(readmit.output().unwrap().status.success());
        }
    };
    tokio::join!(bank.pay(), restore);
    bank.check_balances().await;
}

#[tokio::test]
async fn a_member_that_moves_is_found_at_its_new_address() {
    let bank = Bank::open().await;
    bank.pay().await;
    bank.network.stop(1).await.unwrap();
    let moved = bank.network.spare_address().unwrap();
    bank.network.configure(1, |config| config.peer_listen = moved).unwrap();
    bank.network.start_all().await.unwrap();
    bank.edit_roster(|members| {
        // Kernel 1 cannot dial, so only kernel 0's reading of the new address can bring the link back.
        members[0].addresses.clear();
        members[1].addresses.push(moved.to_string());
    })
    .await;
    bank.network.kill(1);
    bank.network.start_all().await.unwrap();
    bank.pay().await;
}

#[tokio::test]
async fn a_roster_with_a_mistake_is_refused_by_line_and_the_old_one_stays() {
    let bank = Bank::open().await;
    let path = bank.network.root().join("roster.toml");
    let good = fs::read_to_string(&path).unwrap();
    let line = 1 + good.lines().position(|line| line.contains("\"k1\"")).unwrap();
    fs::write(&path, good.replace("\"k1\"", "\"k0\"")).unwrap();
    let error = bank.network.admin(0).node(NodeCommand::Reload).await.unwrap_err().message;
    assert!(error.contains(&format!("line {line}, key `member.1.name`")), "{error}");
    bank.pay().await;

    fs::write(&path, format!("\u{feff}{}", good.replace('\n', "\r\n"))).unwrap();
    bank.network.reload(0);
    until(async || bank.network.admin(0).info().await.unwrap().alarms, Vec::is_empty).await;
}

#[tokio::test]
async fn secrets_are_owner_only_and_a_key_that_is_not_is_refused() {
    let bank = Bank::open().await;
    let dir = bank.dir(0);
    for path in [dir.path().to_owned(), dir.key_path(), dir.store_path(), dir.admin_socket()] {
        assert_eq!(fs::metadata(&path).unwrap().permissions().mode() & 0o077, 0, "{}", path.display());
    }
    bank.network.stop(0).await.unwrap();
    fs::set_permissions(dir.key_path(), fs::Permissions::from_mode(0o644)).unwrap();
    assert!(refusal(&dir).await.contains("chmod 600"));
}
