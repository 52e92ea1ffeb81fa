//! A run's clients. They call roots and the references that come back, repeat themselves, and hang up.

use vatkeep_kernel::Request;

use super::Run;
use crate::{
    oracle::Kind,
    vat::Task,
    world::{Url, World},
};

impl Run {
    pub(super) fn plan_clients(&self, world: &mut World, load_us: u64, mut energy_left: u32) {
        while energy_left > 0 {
            let at_us = world.rng.u64(..load_us);
            for _ in 0..[1, 2, 8][world.rng.usize(..3)] {
                let (run, energy) = (self.clone(), world.rng.u32(4..40));
                energy_left = energy_left.saturating_sub(energy / 2);
                world.later(at_us, move |world| run.act_as_client(world, energy));
            }
        }
    }

    fn act_as_client(&self, world: &mut World, energy: u32) {
        let Some(index) = world.rng.choice(0..world.roots().len()) else { return };
        let root = world.roots()[index].1;
        let kernel = root.kernel;
        let recent = |world: &mut World| {
            let memory = self.memory.borrow();
            let mut urls = memory.urls.iter().rev().filter(|url| url.kernel == kernel);
            urls.nth(world.rng.usize(..6)).copied()
        };
        match (world.rng.u32(..40), recent(world)) {
            (0, Some(url)) if !world.roots().iter().any(|(_, root)| root.token == url.token) => {
                world.note_pin(url);
                let request =
                    if world.rng.bool() { Request::Pin(url.token) } else { Request::Revoke(url.token) };
                world.submit(kernel, request, |_, _, _| {});
            }
            (1..4, Some(url)) if url.label.kind == Kind::Promise => {
                let request = Request::Promise { promise: url.token, wait: world.rng.bool() };
                world.submit(kernel, request, move |world, reply, _| {
                    drop(world.read_reply(kernel, url.label.id, reply, true))
                });
            }
            (choice, url) => {
                let target = url.filter(|_| choice < 10).unwrap_or(root);
                let args = Vec::from_iter(recent(world).filter(|_| world.rng.u32(..4) == 0));
                self.call(world, target, &args, energy);
            }
        }
    }

    fn call(&self, world: &mut World, target: Url, args: &[Url], energy: u32) {
        let keyed = world.rng.u32(..3) == 0;
        let (id, request) = world.prepare_call(target, args, Task::Random(energy), keyed);
        let mut requests = vec![request.clone()];
        match (world.rng.u32(..8), keyed) {
            (0, true) => requests.push(request),
            (1, true) => {
                requests.push(Request::Outcome { target: target.token, key: format!("{id:?}"), wait: true })
            }
            _ => {}
        }
        let is_doubled = requests.len() > 1;
        for request in requests {
            let memory = self.memory.clone();
            let sent = world.submit(target.kernel, request, move |world, reply, repeated| {
                let urls = world.read_reply(target.kernel, id, reply, repeated || is_doubled);
                memory.borrow_mut().urls.extend(urls.unwrap_or_default());
            });
            if world.rng.u32(..30) == 0 {
                let delay_us = world.rng.u64(..20_000);
                world.later(delay_us, move |world| world.hang_up(sent));
            }
        }
    }
}
