//! What is kept of modules that no vat runs.

mod leader;

use std::{cell::RefCell, rc::Rc};

use leader::{Leader, NULL};
use vatkeep_abi::{CodeId, Delivery, End, Host, ValueBuf, Vm};
use vatkeep_kernel::{ClientValue, Storage, admin::Command};

#[derive(Clone, Default)]
struct Unloaded(Rc<RefCell<Vec<CodeId>>>);

impl Vm for Unloaded {
    fn load(&mut self, _: CodeId, _: &[u8]) -> Result<(), String> {
        Ok(())
    }

    fn unload(&mut self, code: CodeId) {
        self.0.borrow_mut().push(code);
    }

    fn run(&mut self, _: CodeId, _: u64, delivery: Delivery<'_>, host: &mut dyn Host) -> (End, u64) {
        if let Delivery::Call { target, .. } = delivery {
            host.write(target, vatkeep_abi::Value { body: &[0; leader::EPOCH_BYTES / 2], refs: &[] })
                .unwrap();
        }
        (End::Return(ValueBuf::reference(host.create(0, NULL).unwrap())), 1)
    }
}

fn deploy(module: &[u8]) -> Command {
    let args = ClientValue { body: vec![0x80], refs: Vec::new() };
    Command::Deploy { vat: "app".into(), module: module.into(), args }
}

#[test]
fn the_module_of_a_refused_deploy_is_unloaded() {
    let unloaded = Unloaded::default();
    let mut leader = Leader::new(unloaded.clone(), |checkpoint| checkpoint);
    leader.deploy("app");

    assert!(leader.command(deploy(b"other")).is_err());

    assert_eq!(unloaded.0.take(), [CodeId(blake3::hash(b"other").into())]);
}

#[test]
#[should_panic(expected = "the module is still stored")]
fn known_issue_the_module_of_a_terminated_vat_stays_in_the_store() {
    let mut stored = None;
    let mut leader = Leader::new(Unloaded::default(), |checkpoint| stored.insert(checkpoint).clone());
    leader.command(deploy(b"a module")).unwrap();
    leader.command(Command::Terminate { vat: "app".into() }).unwrap();
    let filler = leader.deploy("filler");
    (0..100).for_each(|_| leader.call(filler, "fill"));

    stored.unwrap().scan(&[], &mut |_, row| {
        assert!(!row.ends_with(b"a module"), "the module is still stored");
        true
    });
}
