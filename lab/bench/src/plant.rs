//! Damages a stopped kernel's table, as a bug might. No running kernel offers this, so it is booted here instead.

use std::sync::Arc;

use anyhow::{Result, anyhow, ensure};
use vatkeep_abi::Time;
use vatkeep_kernel::census::Plant;
use vatkeep_kernel::{Boot, Limits, Now, Recovery, Start, Storage};
use vatkeep_local::Network;
use vatkeep_sandbox::{Compiler, Sandbox};
use vatkeep_store::{Options, Reader, RealDisk, Store};

use crate::waits::time_in;

struct Rows(Reader);

impl Storage for Rows {
    fn get(&mut self, key: &[u8], found: &mut dyn FnMut(&[u8])) {
        self.0.get(key, found).expect("the store was whole when its kernel stopped");
    }

    fn scan(&mut self, from: &[u8], visit: &mut dyn FnMut(&[u8], &[u8]) -> bool) {
        self.0.scan(from, visit).expect("the store was whole when its kernel stopped");
    }
}

/// Odd kernels lose one of their exports to `peer`, and even ones gain one.
pub fn difference(network: &Network, kernel: usize, peer: usize) -> Result<()> {
    let store = Store::open(Arc::new(RealDisk::open(network.store_dir(kernel))?), Options::default())?;
    let (reader, tail) = store.recover();
    let sandbox = Sandbox::new(Compiler::new(None).map_err(|error| anyhow!(error))?);
    let now = Now { wall: Time(time_in(Default::default())), steady_us: 0 };
    let boot = Boot {
        id: network.id(kernel),
        now,
        entropy: rand::random(),
        key: rand::random(),
        start: Start::Resume,
    };
    let mut recovery = Recovery::new(Box::new(Rows(reader)), Box::new(sandbox), Limits::default(), boot);
    for record in tail {
        recovery.replay(&record?)?;
    }
    let others = (0..network.kernels()).filter(|&other| other != kernel);
    let mut booted = recovery.boot(&others.map(|other| network.id(other)).collect::<Vec<_>>())?;
    let at_boot = booted.seal().record;

    let plant = if kernel % 2 == 1 { Plant::MissingExport } else { Plant::ExtraExport };
    ensure!(booted.plant_difference(network.id(peer), plant), "kernel {kernel} has no table to damage");
    for record in at_boot.into_iter().chain(booted.seal().record) {
        store.append_record(record);
    }
    store.sync()?;
    Ok(())
}
