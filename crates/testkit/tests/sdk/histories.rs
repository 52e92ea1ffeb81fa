//! What a vat can tell of the history that it runs in.

use vatkeep_sdk::prelude::*;
use vatkeep_testkit::World;

vat!(Historian);

#[object]
pub struct Historian {}

impl Vat for Historian {
    fn start(_: Args) -> Result<Ref<Self>> {
        Ok(Ref::new(Self {}))
    }
}

#[methods]
impl Historian {
    pub fn mark(&self) -> u64 {
        incarnation()
    }
}

#[test]
fn the_mark_outlasts_restarts_and_is_new_after_every_restore() {
    let world = World::new();
    let [kernel] = world.kernels();
    let historian = world.deploy::<Historian>(kernel, "historian", run, ());
    let backup = world.backup(kernel);
    let mut marks = vec![historian.mark().wait().unwrap()];
    for restore in [World::resume_from, World::resume_from, World::restore, World::restore] {
        restore(&world, kernel, &backup);
        let mark = historian.mark().wait().unwrap();
        assert!(!marks.contains(&mark), "{mark} is one of {marks:?}");
        marks.push(mark);

        world.crash_and_restart(kernel);
        world.change_machine(kernel);
        world.restart(kernel);
        assert_eq!(historian.mark().wait().unwrap(), mark);
    }
}
