//! Makes the case's calls in the test kit, and prints their results.
mod vat;

use vat::{Tickets, TicketsCalls};

fn main() {
    let world = vatkeep_testkit::World::new();
    let [kernel] = world.kernels();
    let tickets = world.deploy::<Tickets>(kernel, "tickets", vat::run, ());
    let first = tickets.take().wait().unwrap();
    world.crash_and_restart(kernel);
    println!("{:?}", [first, tickets.take().wait().unwrap(), tickets.keep(5_000_000_000).wait().unwrap()]);
}
