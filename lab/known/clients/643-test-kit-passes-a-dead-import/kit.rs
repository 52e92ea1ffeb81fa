//! Makes the case's calls in the test kit, and prints how the last one ended.
mod vat;

use vat::{Desk, DeskCalls};

fn main() {
    let world = vatkeep_testkit::World::new();
    let [north, south] = world.kernels();
    let [near, far] = [north, south].map(|kernel| world.deploy::<Desk>(kernel, "desk", vat::run, ()));
    let backup = world.backup(south);
    if std::env::args().all(|word| word != "--control") {
        near.befriend(0u64, far.reference()).wait().unwrap();
    }
    world.restore(south, &backup);
    world.run();
    near.befriend(0u64, far.reference()).wait().unwrap();
    match near.forward("tag", 0usize, 0u64).wait() {
        Ok(_) => println!("ok"),
        Err(error) => println!("{error}"),
    }
}
