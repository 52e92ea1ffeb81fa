//! Gives the vats of 0.7.0 and today's the same seeded script, and compares all that a client or a back office sees.
//!
//! A script depends on its seed alone. It never asks for an answer that depends on a race, so a difference is either
//! [accounted for](differences::KNOWN) or a bug.

mod books;
pub mod differences;
mod network;
mod outsiders;
mod player;
mod script;
mod stories;

use serde_json::Value as Json;

pub use network::Code;

/// One answer, or one page of the books.
#[derive(Clone, Debug)]
pub struct Seen {
    pub what: String,
    pub value: Json,
}

pub fn play(seed: u64, code: Code) -> Vec<Seen> {
    player::play(&stories::script(seed), code)
}

/// The same calls at another pace, so that other ones share a batch and faults strike elsewhere.
pub fn play_unevenly(seed: u64, code: Code) -> Vec<Seen> {
    let mut random = fastrand::Rng::with_seed(seed);
    let mut script = Vec::new();
    for step in stories::script(seed) {
        let is_send = matches!(step, script::Step::Send(_));
        script.push(step);
        script.extend((is_send && random.bool()).then(|| script::Step::Turns(random.u32(..12))));
    }
    player::play(&script, code)
}
