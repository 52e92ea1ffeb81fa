//! What a vat can tell of the history that it runs in.

use vatkeep_sdk::prelude::*;
use vatkeep_testkit::World;

vat!(Historian);

#[object]
pub struct Historian {
    woken_in: Vec<u64>,
}

impl Vat for Historian {
    fn start(_: Args) -> Result<Ref<Self>> {
        let this = Ref::new(Self { woken_in: Vec::new() });
        this.wake_on_restore();
        Ok(this)
    }
}

#[methods]
impl Historian {
    pub fn mark(&self) -> u64 {
        incarnation()
    }

    pub fn woken_in(&self) -> Vec<u64> {
        self.woken_in.clone()
    }

    pub fn intrude(&self) -> Promise<u64> {
        vatkeep_sdk::granted::<Self>(&vatkeep_sdk::address(), vatkeep_sdk::abi::RESTORE_GRANT).mark()
    }

    #[on_group_end]
    fn wake(&mut self) {
        self.woken_in.push(incarnation());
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
        assert_eq!(historian.woken_in().wait().unwrap(), [mark]);
    }
    assert_eq!(historian.intrude().wait().unwrap_err().code(), Some(Code::NoSuchObject));
}
