use std::fs;

use super::*;

/// A network whose processes run `script`, with the directory as `$0`.
fn of_shells(script: &str, kernels: usize) -> Options {
    Options::new(Program::new("/bin/sh", &["-c", script]), kernels)
}

#[tokio::test]
async fn a_kernel_that_dies_at_start_is_reported_with_its_log() {
    let network = Network::create(of_shells("echo no disk; exit 3", 2)).unwrap();
    // Spawned, so that this also holds the future to being `Send`.
    let error =
        tokio::spawn(async move { network.start_all().await }).await.unwrap().unwrap_err().to_string();
    assert!(error.contains("exit status: 3") && error.contains("no disk"), "{error}");
}

#[test]
fn dropping_a_network_leaves_no_process_or_file() {
    let network = Network::create(of_shells("exec sleep 600", 1)).unwrap();
    network.start(0).unwrap();
    network.pause(0);
    let (process, root) = (format!("/proc/{}", network.pid(0).unwrap()), network.root().to_owned());
    drop(network);
    assert!(!Path::new(&process).exists() && !root.exists());
}

#[test]
fn a_route_changes_only_its_own_slots_view() {
    let network = Network::create(Options { copies: 3, ..of_shells("true", 2) }).unwrap();
    let [to_peer, to_copy, for_all] = [(); 3].map(|()| network.spare_address().unwrap());
    network.route(0, Slot { kernel: 1, copy: 2 }, to_peer);
    network.route(0, Slot { kernel: 0, copy: 1 }, to_copy);
    network.advertise(1, for_all);
    network.start(0).unwrap();

    let seen_by = |slot: Slot| network.kernel_dir(slot).roster().unwrap().members[1].addresses.clone();
    let [second, third] = [1, 2].map(|copy| network.addresses(Slot { kernel: 1, copy }).peer);
    assert_eq!(seen_by(0.into()), [for_all, second, to_peer].map(|address| address.to_string()));
    assert_eq!(
        seen_by(Slot { kernel: 0, copy: 1 }),
        [for_all, second, third].map(|address| address.to_string())
    );
    assert_eq!(
        network.kernel_dir(0).config().unwrap().copies.unwrap().members[1].address,
        to_copy.to_string()
    );
}

#[test]
fn a_kept_directory_is_taken_over_only_whole_and_only_once() {
    let dir = tempfile::tempdir().unwrap();
    let create =
        |kernels| Network::create(Options { dir: Some(dir.path().into()), ..of_shells("true", kernels) });
    let first = create(2).unwrap();
    let id = first.id(1);
    assert!(create(2).is_err_and(|error| error.to_string().contains("already running")));
    drop(first);
    assert!(create(3).is_err_and(|error| error.to_string().contains("--kernels 2")));
    assert_eq!(create(2).unwrap().id(1), id);
}

#[test]
fn machines_that_share_a_secret_agree_on_the_roster_and_split_the_copies() {
    let hosts: Vec<_> = ["127.0.0.2", "127.0.0.3", "127.0.0.4"].map(|host| host.parse().unwrap()).into();
    let [a, b] = [0, 1].map(|place| {
        let spread =
            Some(Spread { hosts: hosts.clone(), place, alone: 0, first_port: 7000, secret: [7; 32] });
        Network::create(Options { copies: 3, spread, ..of_shells("true", 2) }).unwrap()
    });
    assert_eq!(b.slots(), [Slot { kernel: 0, copy: 1 }, Slot { kernel: 1, copy: 1 }]);
    assert_eq!(a.kernel_dir(0).roster().unwrap(), b.kernel_dir(b.slots()[0]).roster().unwrap());
}

#[test]
fn a_rolled_back_disk_has_the_old_bytes_and_no_newer_file() {
    let network = Network::create(of_shells("exec sleep 600", 1)).unwrap();
    let (store, image) = (network.store_dir(0), network.root().join("image"));
    network.start(0).unwrap();
    fs::write(store.join("log"), "old").unwrap();
    network.save_disk(0, &image).unwrap();
    fs::write(store.join("log"), "newer").unwrap();
    fs::write(store.join("extra"), "").unwrap();
    network.roll_back_disk(0, &image).unwrap();
    assert_eq!(fs::read_to_string(store.join("log")).unwrap(), "old");
    assert!(!store.join("extra").exists());
}

#[test]
fn a_rolled_back_disk_keeps_its_lock_file_whether_or_not_the_image_has_one() {
    let network = Network::create(of_shells("exec sleep 600", 1)).unwrap();
    let (lock, image) = (network.store_dir(0).join("lock"), network.root().join("image"));
    for name in ["lock", "log"] {
        fs::create_dir(&image).unwrap();
        fs::write(image.join(name), "old").unwrap();
        fs::write(&lock, "untouched").unwrap();
        network.roll_back_disk(0, &image).unwrap();
        assert_eq!(fs::read_to_string(&lock).unwrap(), "untouched");
        fs::remove_dir_all(&image).unwrap();
    }
}
