//! What a script is made of.

use std::time::Duration;

use serde_json::Value as Json;

pub const BANKS: [&str; 3] = ["north", "south", "west"];

// Each ledger has these accounts.
/// They never run short and have no controls, so the order of their payments does not matter.
pub const AMPLE: [u64; 2] = [1, 2];
pub const SCARCE: [u64; 2] = [3, 4];
/// A hook declines its odd credits.
pub const SCREENED: u64 = 5;
pub const MISSING: u64 = 9;
pub const AMPLE_FUNDS: i64 = 1_000_000_000;
pub const SCARCE_FUNDS: i64 = 300;
/// Of the spare escrow's mandates.
pub const SPARE_LIMIT: i64 = 5_000_000;

/// Each story begins at a multiple of this, so that two runs keep the same time.
pub const STORY: Duration = Duration::from_secs(600);
/// When the test kit's clock starts.
pub const EPOCH_MS: u64 = 1_893_456_000_000;

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Debug)]
pub enum Vat {
    Directory,
    /// It has a kernel to itself and the hub.
    Escrow,
    Hub,
    /// An escrow beside the first ledger, which needs witnesses for that bank's own payments.
    Spare,
    Ledger(usize),
    Bank(usize),
    /// Screens every ledger's credits.
    Hook,
    /// Each settles the promises that the deals of the escrow beside it wait for.
    Conditions,
    SpareConditions,
}

impl Vat {
    pub fn conditions(self) -> Self {
        if self == Self::Spare { Self::SpareConditions } else { Self::Conditions }
    }

    /// In the order of the changelog's upgrade.
    pub fn shipped() -> impl Iterator<Item = Self> {
        let members = (0..BANKS.len()).flat_map(|bank| [Self::Ledger(bank), Self::Bank(bank)]);
        [Self::Directory, Self::Escrow, Self::Spare, Self::Hub].into_iter().chain(members)
    }
}

/// Among its arguments, `{"$teller": BANK}` and `{"$when": ID}` stand for references.
#[derive(Clone, Debug)]
pub struct Call {
    pub to: Vat,
    pub method: &'static str,
    pub args: Json,
}

/// A fault names a kernel by one of its vats.
#[derive(Clone, Debug)]
pub enum Step {
    /// Makes a call, and waits for its answer.
    Ask(Call),
    /// Makes a call, which stays open until `Collect` or `Insist`.
    Send(Call),
    /// Notes which open calls have answers.
    Peek,
    Collect,
    /// Repeats each open call until it has a result. Where a fault struck it decides any earlier answer.
    Insist,
    /// So many turns of single kernels, which leaves conversations half done.
    Turns(u32),
    Pass(Duration),
    Cut(Vat, Vat),
    Heal,
    Crash(Vat),
    BackUp(Vat),
    Restore(Vat),
    /// Prunes all that the vat lets go of.
    Prune(Vat),
    /// Only in a run that upgrades.
    UpgradeNext,
    /// Waits for the next story's time, and reads the books.
    End,
}
