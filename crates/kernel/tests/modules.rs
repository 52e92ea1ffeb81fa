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

fn upgrade(module: &[u8]) -> Command {
    let args = ClientValue { body: vec![0x80], refs: Vec::new() };
    Command::Upgrade { vat: "app".into(), module: module.into(), args }
}

/// As TypeScript's: an interpreter, and a section with a program.
fn program(text: &str) -> Vec<u8> {
    [&b"<engine>".repeat(512)[..], &[0; 2048], b"\x0fvatkeep.program", text.as_bytes()].concat()
}

#[test]
fn a_module_leaves_the_store_once_no_vat_has_it_and_can_be_deployed_again() {
    let mut stored = None;
    let mut leader = Leader::new(Unloaded::default(), |checkpoint| stored.insert(checkpoint).clone());
    let (mut stored, filler) = (stored.unwrap(), leader.deploy("filler"));
    let mut kept_after = |command| {
        leader.command(command).unwrap();
        (0..100).for_each(|_| leader.call(filler, "fill"));
        leader.crash_and_restart(Unloaded::default());
        let mut kept = Vec::new();
        stored.scan(&[], &mut |_, row| {
            kept.extend(
                ["<engine>", "<a>", "<b>", "<c>"].into_iter().filter(|it| row.ends_with(it.as_bytes())),
            );
            true
        });
        kept.sort_unstable();
        kept.concat()
    };
    assert_eq!(kept_after(deploy(b"<a>")), "<a>");
    assert_eq!(kept_after(upgrade(&program("<b>"))), "<b><engine>");
    assert_eq!(kept_after(upgrade(&program("<c>"))), "<c><engine>");
    assert_eq!(kept_after(upgrade(b"<a>")), "<a><engine>");
    assert_eq!(kept_after(Command::Terminate { vat: "app".into() }), "");
    assert_eq!(kept_after(deploy(&program("<b>"))), "<b><engine>");
}
