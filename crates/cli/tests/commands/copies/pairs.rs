//! Two copies, the least that lose nothing with a disk.

use crate::harness::{At, Workshop};

#[tokio::test]
async fn one_copy_becomes_a_pair_which_outlives_its_first_disk_and_grows_and_shrinks() {
    let mut shop = Workshop::new();
    let ports = [(); 3].map(|()| shop.ports(3));
    let place = |number: usize| format!("{number}=127.0.0.1:{}", ports[number - 1]);
    let first = shop.home("copy1");
    let [second, third] = ["copy2", "copy3"].map(|name| At(first.0.with_file_name(name)));
    first.ok(format_args!("init --address 127.0.0.1:{}", ports[0])).await;
    let running = shop.run(&first).await;
    first.ok("vat deploy ledger example:ledger").await;
    first.ok(format_args!("copies set {} {}", place(1), place(2))).await;
    first.ok("copies prepare 2 copy2").await;
    let other = shop.start(&second);
    first.ok("copies status --wait").await;
    second.until("status", "2 of 2 are sound").await;
    first.refuses(format_args!("copies set 1 {}", place(3)), "under the same number").await;

    drop((running, other));
    std::fs::remove_dir_all(first.0.join("store")).unwrap();
    let _other = shop.start(&second);
    second.until("check", "needs copy 1").await;
    second.refuses("copies force-join --yes", "only with both copies").await;
    let _running = shop.start(&first);
    first.until("status", "2 of 2 are sound").await;
    first.until("vat list", "ledger").await;

    for stays in [&first, &second] {
        stays.ok(format_args!("copies set 1 2 {}", place(3))).await;
    }
    first.ok("copies prepare 3 copy3").await;
    let newcomer = shop.start(&third);
    first.until("status", "3 of 3 are sound").await;
    drop(newcomer);
    for stays in [&first, &second] {
        stays.ok("copies set 1 2").await;
    }
    second.until("status", "2 of 2 are sound").await;
}
