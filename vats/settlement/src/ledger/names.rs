//! What statements call escrows. An escrow chooses its name, but each name stands for one address: the first that claimed it.
//! Any other that claims it is called `NAME@ADDRESS`. So a bank may keep what an escrow has told it under that escrow's name.

use vatkeep_sdk::prelude::*;

use super::{Connection, ConnectionNo, EscrowNo, Ledger};
use crate::{SLICE_ROWS, check_name};

#[section]
#[derive(Default)]
pub(super) struct EscrowNames {
    #[map(name = "escrow_numbers")]
    numbers: Map<String, EscrowNo>,
    #[map(name = "escrow_names")]
    names: Map<EscrowNo, String>,
    /// An escrow before version 0.6 has none, until it is upgraded and connects.
    #[map(name = "escrow_addresses")]
    addresses: Map<EscrowNo, String>,
    /// One row: the last connection of an earlier version whose name has been checked.
    #[map(name = "names_checked")]
    checked: Map<u8, ConnectionNo>,
}

impl EscrowNames {
    pub fn name(&self, escrow: EscrowNo) -> Option<String> {
        self.names.get(&escrow)
    }

    /// As the escrow at this address calls itself.
    pub fn own_name(&self, escrow: EscrowNo, address: &str) -> Option<String> {
        let name = self.name(escrow)?;
        Some(name.strip_suffix(address).and_then(|it| it.strip_suffix('@')).unwrap_or(&name).to_owned())
    }

    pub fn number(&self, name: &str) -> Option<EscrowNo> {
        self.numbers.get(name)
    }

    pub fn address(&self, escrow: EscrowNo) -> Option<String> {
        self.addresses.get(&escrow)
    }
}

impl Ledger {
    /// For the escrow at an address, which claims this name under this mandate.
    pub(super) fn meet_escrow(
        &mut self,
        name: &str,
        address: &str,
        mandate: Option<&(String, u32)>,
    ) -> Result<EscrowNo> {
        check_name(name, "an escrow's")?;
        let is_free =
            self.escrow_names.number(name).is_none_or(|known| match self.escrow_names.address(known) {
                Some(its) => its == address,
                None => !self.is_strangers(mandate),
            });
        Ok(self.name_escrow(name, address, is_free && !name.contains('@')))
    }

    fn name_escrow(&mut self, name: &str, address: &str, is_free: bool) -> EscrowNo {
        let name = if is_free { name.to_owned() } else { format!("{name}@{address}") };
        let number = self.escrow_names.number(&name).unwrap_or_else(|| {
            self.counts.named_escrows += 1;
            self.escrow_names.numbers.insert(&name, &self.counts.named_escrows);
            self.escrow_names.names.insert(&self.counts.named_escrows, &name);
            self.counts.named_escrows
        });
        self.escrow_names.addresses.insert(&number, &address.to_owned());
        number
    }

    /// Earlier versions gave one number to all that claimed a name. Parts a slice of them, and returns whether none is left.
    pub(super) fn check_names(&mut self) -> bool {
        let checked = self.escrow_names.checked.get(&0).unwrap_or(0);
        for number in (checked + 1..=self.connections.count()).take(page_of(10 * SLICE_ROWS)).sliced() {
            let tie = self.connections.tie_of(number);
            if let Some(connection) = self.connections.get(&tie).filter(|it| it.escrow > 0) {
                self.check_name_of(&tie.0, &connection);
            }
            self.escrow_names.checked.insert(&0, &number);
        }
        self.escrow_names.checked.get(&0).unwrap_or(0) == self.connections.count()
    }

    /// The first keeps the name, and so its earlier lines, unless only the other is known to the operator.
    fn check_name_of(&mut self, address: &str, Connection { escrow, mandate, .. }: &Connection) {
        let Some(first) = self.escrow_names.address(*escrow).filter(|it| it != address) else {
            return self.escrow_names.addresses.insert(escrow, &address.to_owned());
        };
        let is_stranger = |(_, it): &(_, Connection)| self.is_strangers(it.mandate.as_ref());
        let displaces =
            !self.is_strangers(mandate.as_ref()) && self.connections.of(&first).iter().all(is_stranger);
        let (keeper, other) = if displaces { (address, &first[..]) } else { (&first[..], address) };
        self.escrow_names.addresses.insert(escrow, &keeper.to_owned());
        let renamed = self.name_escrow(&self.escrow_names.name(*escrow).unwrap_or_default(), other, false);
        for (tie, _) in self.connections.of(other).iter().filter(|(_, it)| it.escrow == *escrow) {
            self.connections.update(tie, |it| it.escrow = renamed);
        }
    }
}
