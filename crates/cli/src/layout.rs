//! A kernel on a network that spans machines has three copies, unless its operator has said otherwise.
//!
//! The command that first puts an address beyond loopback on a roster checks that, whichever it is. A roster also changes by
//! hand and by governors' decisions, so `check` looks too.

use anyhow::{Result, ensure};
use vatkeep_node::{Dir, History, Roster, files};

use crate::operator::Operator;
use crate::place::{DEFAULT_PORT, Place};

/// It is in the directory once the operator has accepted a single copy.
const ACCEPTED: &str = "one-copy";
pub const NEEDS_COPIES: &str =
    "a network that spans machines needs three copies of each kernel, or a lost disk loses its state";

#[derive(clap::Args, Clone, Copy)]
pub struct OneCopy {
    /// Accept a single copy on a network that spans machines
    #[arg(long = "one-copy")]
    pub is_accepted: bool,
}

fn is_on_one_machine(roster: &Roster) -> bool {
    let addresses = roster.members.iter().flat_map(|member| &member.addresses);
    // A member may use a port that no place can have.
    let hosts = addresses.filter_map(|address| Some(address.rsplit_once(':')?.0));
    hosts.flat_map(|host| Place::new(host, DEFAULT_PORT)).all(|place| place.is_loopback())
}

/// What to tell the operator, if the kernel has one copy that no one has accepted.
pub fn find_unasked_copy(dir: &Dir) -> Result<Option<String>> {
    let config = dir.config()?;
    let is_alone = config.copies.is_none() && !files::exists(&dir.path().join(ACCEPTED))?;
    let is_unasked = is_alone && !is_on_one_machine(&History::read(dir, &config)?.in_force());
    Ok(is_unasked.then(|| {
        format!(
            "this kernel has one copy that no one asked for, and {NEEDS_COPIES}; make them with `vatkeep copies set`, \
             or run `vatkeep member reload --one-copy`"
        )
    }))
}

impl OneCopy {
    pub fn remember(self, dir: &Dir) -> Result<()> {
        if self.is_accepted { files::write_file(&dir.path().join(ACCEPTED), b"", 0o644) } else { Ok(()) }
    }

    /// Call it before the roster changes. A kernel lists an address for each copy, which the chart has yet to make.
    pub fn check(self, operator: &Operator, seen: &History, after: &Roster) -> Result<()> {
        self.remember(&operator.dir)?;
        let lists_copies = after.member(operator.config.id).is_some_and(|own| own.addresses.len() > 1);
        let has_copies = operator.config.copies.is_some() || lists_copies;
        let is_leaving = is_on_one_machine(&seen.in_force()) && !is_on_one_machine(after);
        ensure!(
            has_copies || !is_leaving || files::exists(&operator.dir.path().join(ACCEPTED))?,
            "{NEEDS_COPIES}. Make them first with `vatkeep copies set` or a network file, or add --one-copy"
        );
        Ok(())
    }
}
