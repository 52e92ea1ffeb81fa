//! The escrows that have connected this ledger. Each has a *connection* for each of its names for the ledger.

use vatkeep_sdk::{Entries, prelude::*};

use super::{Connection, ConnectionNo, TryName, recovery::Lack};
use crate::party::Tie;

/// A connection is never forgotten.
#[section]
#[derive(Default)]
#[serde(transparent)]
pub(super) struct Connections {
    count: ConnectionNo,
    /// By an escrow's address, and its name for this ledger.
    #[map(name = "connections")]
    by_tie: Map<(String, String), Connection>,
    #[map(name = "connection_names")]
    ties: Map<ConnectionNo, (String, String)>,
    /// The mandate that a connection had up to a try.
    #[map(name = "former_mandates")]
    former_mandates: Map<TryName, Option<(String, u32)>>,
    /// One row, if an escrow may have connected it before it had its currency.
    #[map(name = "late_currency")]
    late_currency: Map<u8, ()>,
    /// The last try that each connection's escrow drafted without knowing such a currency.
    #[map(name = "knows_currency_after")]
    knows_currency_after: Map<ConnectionNo, u64>,
}

impl Connections {
    /// Its escrow's address, and that one's name for this ledger.
    pub fn tie_of(&self, number: ConnectionNo) -> (String, String) {
        self.ties.get(&number).expect("a connection is never forgotten")
    }

    pub fn of(&self, address: &str) -> Vec<(Tie, Connection)> {
        let all = self.by_tie.iter_from(&(address.to_owned(), String::new()));
        all.take_while(|((its, _), _)| its == address).collect()
    }

    /// This one, and those under its escrow's other names for the ledger.
    pub fn of_same_escrow(&self, own: &Connection) -> impl Iterator<Item = Connection> {
        let all = self.of(&self.tie_of(own.number).0).into_iter().map(|(_, it)| it);
        all.filter(|it| it.number > 0 && it.identity == own.identity)
    }

    /// Returns whether that is news.
    pub fn note_currency_known(&mut self, tie: &Tie, after: u64) -> bool {
        let unaware = self.by_tie.get(tie).filter(|it| !self.knows_currency_after.contains(&it.number));
        unaware.map(|it| self.knows_currency_after.insert(&it.number, &after)).is_some()
    }

    /// The mandate that the connection had at a try, if it has had another since.
    pub fn mandate_of(&self, connection: &Connection, number: u64) -> Option<Option<(String, u32)>> {
        let next = self.former_mandates.iter_from(&(connection.number, number)).next();
        next.filter(|(name, _)| name.0 == connection.number).map(|(_, mandate)| mandate)
    }

    /// An escrow that knows this ledger by several names sends a share of one try under each.
    pub fn are_one_try(&self, one: TryName, other: TryName) -> bool {
        let escrow = |number| {
            let tie = self.tie_of(number);
            self.by_tie.get(&tie).filter(|it| it.number == number).map(|it| (tie.0, it.identity))
        };
        one.1 == other.1 && escrow(one.0).is_some_and(|it| Some(it) == escrow(other.0))
    }

    /// Whether an escrow has taken another's address.
    pub fn has_replaced_one(&self) -> bool {
        self.ties.iter().any(|(number, tie)| self.by_tie.get(&tie).is_none_or(|it| it.number != number))
    }

    pub fn count(&self) -> ConnectionNo {
        self.count
    }

    pub fn get(&self, tie: &Tie) -> Option<Connection> {
        self.by_tie.get(tie)
    }

    pub fn contains(&self, tie: &Tie) -> bool {
        self.by_tie.contains(tie)
    }

    pub fn after(&self, tie: Option<&Tie>) -> Entries<'_, Tie, Connection> {
        self.by_tie.iter_after(tie)
    }

    pub fn keep(&mut self, tie: &Tie, connection: &Connection) {
        self.by_tie.insert(tie, connection);
    }

    pub fn update(&mut self, tie: &Tie, change: impl FnOnce(&mut Connection)) {
        self.by_tie.update(tie, change);
    }

    /// The connection that this escrow has, or else a new one. If its mandate changes, the old one stays that of its tries so far.
    pub fn renew(
        &mut self,
        tie: &Tie,
        identity: u64,
        mandate: &Option<(String, u32)>,
        last_try: u64,
    ) -> Connection {
        let known = self.get(tie).filter(|it| it.identity == identity && it.lack != Lack::Mandate);
        let known = known.unwrap_or_else(|| {
            self.count += 1;
            self.ties.insert(&self.count, tie);
            Connection { number: self.count, ..Connection::default() }
        });
        let switch = (known.number, last_try);
        if last_try > 0 && known.mandate != *mandate && !self.former_mandates.contains(&switch) {
            self.former_mandates.insert(&switch, &known.mandate);
        }
        known
    }

    pub fn has_late_currency(&self) -> bool {
        self.late_currency.contains(&0)
    }

    pub fn note_late_currency(&mut self) {
        self.late_currency.insert(&0, &());
    }

    /// Whether its escrow knew of such a currency when it drafted this try.
    pub fn knows_currency_at(&self, (connection, number): TryName) -> bool {
        self.knows_currency_after.get(&connection).is_some_and(|last| number > last)
    }
}
