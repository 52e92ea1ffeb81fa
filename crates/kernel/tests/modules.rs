//! What is kept of modules that no vat runs.

mod leader;

use std::{cell::RefCell, rc::Rc};

use leader::{Leader, NULL};
use vatkeep_abi::{CodeId, Delivery, End, Host, ValueBuf, Vm};
use vatkeep_kernel::{
    ClientValue, Storage,
    admin::{Command, SEND_THE_MODULE},
};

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
fn a_module_need_not_be_sent_again_while_it_is_the_last_and_is_loaded() {
    let mut leader = Leader::new(Unloaded::default(), |checkpoint| checkpoint);
    let again = |leader: &mut Leader, vat: &str, module: &[u8]| {
        let args = ClientValue { body: vec![0x80], refs: Vec::new() };
        let command = Command::DeployAgain { vat: vat.into(), code: blake3::hash(module).into(), args };
        leader.command(command).map(drop).map_err(|error| error.0)
    };
    let unknown = Err(SEND_THE_MODULE.to_owned());
    assert_eq!(again(&mut leader, "twin", b"first"), unknown);
    leader.command(deploy(b"first")).unwrap();
    assert_eq!(
        [b"other", b"first"].map(|module| again(&mut leader, "twin", module)),
        [unknown.clone(), Ok(())]
    );

    leader.command(upgrade(b"other")).unwrap();
    assert!(again(&mut leader, "twin", b"other").unwrap_err().contains("exists with other code"));
    leader.crash_and_restart(Unloaded::default());
    assert_eq!(again(&mut leader, "third", b"other"), unknown);
}

fn upgrade(module: &[u8]) -> Command {
    let args = ClientValue { body: vec![0x80], refs: Vec::new() };
    Command::Upgrade { vat: "app".into(), module: module.into(), args }
}

/// As TypeScript's: an interpreter, and a section with a program.
fn program(text: &str) -> Vec<u8> {
    [&b"<engine>".repeat(512)[..], &[0; 2048], b"\x0fvatkeep.program", text.as_bytes()].concat()
}

struct OfFormat(u32, leader::Checkpoint);

impl Storage for OfFormat {
    fn get(&mut self, key: &[u8], found: &mut dyn FnMut(&[u8])) {
        self.1.get(key, found);
    }

    fn scan(&mut self, from: &[u8], visit: &mut dyn FnMut(&[u8], &[u8]) -> bool) {
        self.1.scan(from, visit);
    }

    fn format(&self) -> u32 {
        self.0
    }
}

#[test]
fn no_module_is_installed_that_an_earlier_copy_could_not_run() {
    for (import, since) in [("\x03now", 3), ("\x0aopen_batch", 4), ("\x0dpercent_spent", 5)] {
        let module = format!("\0asm\x07vatkeep{import}").into_bytes();
        for format in 3..=5 {
            let mut leader = Leader::new(Unloaded::default(), |checkpoint| OfFormat(format, checkpoint));
            let deployed = leader.command(deploy(&module));
            assert_eq!(deployed.is_ok(), format >= since, "{import} in format {format}");
            if let Err(refusal) = deployed {
                assert!(refusal.0.contains("upgrade every copy"));
                leader.deploy("app");
                assert_eq!(leader.command(upgrade(&module)).unwrap_err().0, refusal.0);
            }
        }
    }
}

#[test]
fn open_batches_are_counted_again_if_a_leader_of_0_7_has_dropped_their_count() {
    const COUNTS: &[u8] = &[0, 2];
    const BATCHES: u8 = 77;
    let mut stored = None;
    let mut leader = Leader::new(Unloaded::default(), |checkpoint| stored.insert(checkpoint).clone());
    let (rows, filler) = (stored.unwrap().0, leader.deploy("filler"));
    let counts = || postcard::from_bytes::<Vec<u64>>(&rows.borrow()[COUNTS]).unwrap();
    (0..20).for_each(|_| leader.call(filler, "fill"));
    let cut = postcard::to_stdvec(&counts()[..usize::from(BATCHES) - 1]).unwrap();
    rows.borrow_mut().insert(COUNTS.into(), cut);
    rows.borrow_mut().extend((1..=3u64).map(|id| ([&[BATCHES], &id.to_be_bytes()[..]].concat(), vec![0])));

    leader.crash_and_restart(Unloaded::default());
    (0..20).for_each(|_| leader.call(filler, "fill"));

    assert_eq!(counts()[usize::from(BATCHES) - 1], 3);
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
