//! The changes that have been made to a roster, in a form that copies can merge in any order.
//!
//! Each key, name and list of addresses keeps its latest change, with a version. A withdrawn key keeps a tombstone, so
//! no file that still lists it can bring it back. Of two changes with one version, the one that admits less wins.
//!
//! A version cannot tell whether one change had seen another. So each barring of a key also has a random mark, and only
//! an admission that lists every mark lets the key back in. Release 0.4 lists none, so the mark is the barring's own
//! version, which leaps ahead at random: only a copy that had seen it can give the next.

use std::{
    collections::{BTreeMap, BTreeSet},
    time::SystemTime,
};

use serde::{Deserialize, Serialize};
use vatkeep_wire::KernelId;

use super::governed::Mark;
use crate::{Config, Member, PublicKey, Roster};

const REMEMBERED_ACTIONS: usize = 100;
/// A barring's version leaps by this much, and up to as much again. A key can be barred 16,000 times.
const LEAP: u32 = 1 << 17;

#[derive(Clone, PartialEq, Eq, Debug, Default, Serialize, Deserialize)]
pub(crate) struct Amendments {
    members: Latest<KernelId, Presence>,
    names: Latest<KernelId, String>,
    addresses: Latest<KernelId, Move>,
    keys: Latest<PublicKey, Standing>,
    /// Each time that a key was withdrawn, or left with its member.
    #[serde(default)]
    bars: BTreeSet<(PublicKey, u32)>,
    /// The bars that an admission of their key had seen.
    #[serde(default)]
    lifted: BTreeSet<(PublicKey, u32)>,
    /// They have no key for good, whatever any file or change gives them.
    #[serde(default)]
    pub retired: BTreeSet<KernelId>,
    /// The keys that those members had until then. Whoever shows one is told of the retirement, and nothing else.
    #[serde(default)]
    pub last_keys: BTreeMap<PublicKey, KernelId>,
    /// Whose each withdrawn key was, so that it can be told the same.
    #[serde(default, skip_serializing_if = "BTreeSet::is_empty")]
    former_keys: BTreeSet<(PublicKey, KernelId)>,
    /// What operators last did to single copies, and when. Whichever leads adds these to the record of actions.
    #[serde(default)]
    actions: BTreeSet<(u64, String)>,
    #[serde(default, skip_serializing_if = "Mark::is_blank")]
    pub charter: Mark,
    /// Each restore under governors, by a random name, and whether members have vouched for the charter since.
    #[serde(default, skip_serializing_if = "BTreeMap::is_empty")]
    pub restores: BTreeMap<String, bool>,
}

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Debug, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
enum Presence {
    Added,
    Removed,
}

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Debug, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
enum Standing {
    Of(KernelId),
    /// Its member was removed, and may bring it back.
    Left,
    Withdrawn,
}

/// A member's addresses, and the lists that they replace. A copy whose file has some other list reaches that member
/// by a way of its own, such as a proxy on its machine, and keeps it.
#[derive(Clone, PartialEq, Eq, PartialOrd, Ord, Debug, Serialize, Deserialize)]
struct Move {
    to: Vec<String>,
    from: BTreeSet<Vec<String>>,
    /// The latest move of each other way to the member. None of them has any of its own.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    others: Vec<Move>,
}

impl Move {
    fn all(&self) -> impl Iterator<Item = &Self> {
        [self].into_iter().chain(&self.others)
    }

    /// The move of the way that these addresses are an earlier form of.
    fn of(&self, addresses: &[String]) -> Option<&Self> {
        self.all().find(|it| it.from.contains(addresses))
    }
}

/// Whether a change may admit a key that was withdrawn. A file that lists one may only be old.
#[derive(Clone, Copy, PartialEq, Eq, Debug)]
pub enum Withdrawn {
    Stay,
    MayReturn,
}

#[derive(Clone, PartialEq, Eq, Debug, Serialize, Deserialize)]
struct Latest<K: Ord, V>(BTreeMap<K, (u32, V)>);

impl<K: Ord, V> Default for Latest<K, V> {
    fn default() -> Self {
        Self(BTreeMap::new())
    }
}

impl<K: Ord + Copy, V: Ord + Clone> Latest<K, V> {
    fn get(&self, key: K) -> Option<&V> {
        self.0.get(&key).map(|(_, value)| value)
    }

    fn set(&mut self, key: K, value: V) {
        if self.get(key) != Some(&value) {
            self.0.insert(key, (self.version(key) + 1, value));
        }
    }

    fn version(&self, key: K) -> u32 {
        self.0.get(&key).map_or(0, |(version, _)| *version)
    }

    fn since<'a>(&'a self, earlier: &'a Self) -> impl Iterator<Item = (&'a K, &'a V)> {
        self.0
            .iter()
            .filter(|&(key, latest)| earlier.0.get(key) != Some(latest))
            .map(|(key, it)| (key, &it.1))
    }

    fn merge(&mut self, other: &Self) {
        for (key, theirs) in &other.0 {
            if self.0.get(key) < Some(theirs) {
                self.0.insert(*key, theirs.clone());
            }
        }
    }
}

impl Amendments {
    pub fn merge(&mut self, other: &Self) {
        self.members.merge(&other.members);
        self.names.merge(&other.names);
        self.addresses.merge(&other.addresses);
        let all = self.keys.0.iter().chain(&other.keys.0);
        let withdrawals = all.filter(|(_, (_, standing))| *standing == Standing::Withdrawn);
        let withdrawals = Vec::from_iter(withdrawals.map(|(&key, &(version, _))| (key, version)));
        self.keys.merge(&other.keys);
        self.bars.extend(&other.bars);
        self.lifted.extend(&other.lifted);
        self.retired.extend(&other.retired);
        self.former_keys.extend(&other.former_keys);
        self.charter = self.charter.max(other.charter);
        for (restore, is_vouched) in &other.restores {
            *self.restores.entry(restore.clone()).or_default() |= is_vouched;
        }
        for (&key, &id) in &other.last_keys {
            self.last_keys.entry(key).and_modify(|known| *known = id.max(*known)).or_insert(id);
        }
        other.actions.iter().for_each(|action| self.add_action(action.clone()));
        let admitted = self.keys.0.iter().filter(|(_, (_, standing))| matches!(standing, Standing::Of(_)));
        self.lifted.extend(admitted.filter_map(|(&key, (version, _))| self.bars.get(&(key, version - 1))));
        for &(key, _) in self.bars.difference(&self.lifted) {
            if matches!(self.keys.get(key), Some(Standing::Of(_))) {
                self.keys.set(key, Standing::Withdrawn);
            }
        }
        // A key that only left may come back with its member, so a removal must not hide a withdrawal.
        for (key, _) in withdrawals.into_iter().filter(|withdrawal| !self.lifted.contains(withdrawal)) {
            if self.keys.get(key) == Some(&Standing::Left) {
                self.keys.set(key, Standing::Withdrawn);
                self.bars.insert((key, self.keys.version(key)));
            }
        }
    }

    pub fn note_action(&mut self, config: &Config, what: &str) {
        let place =
            config.copies.as_ref().map(|copies| format!(" at copy {}", copies.this)).unwrap_or_default();
        tracing::info!("{what}{place}");
        // Later than any that is known, so that a clock which is behind does not have it forgotten first.
        let now_ms = SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default().as_millis() as u64;
        let at_ms = self.actions.last().map_or(now_ms, |(last_ms, _)| now_ms.max(last_ms + 1));
        self.add_action((at_ms, format!("{what}{place}")));
    }

    fn add_action(&mut self, action: (u64, String)) {
        self.actions.insert(action);
        if self.actions.len() > REMEMBERED_ACTIONS {
            self.actions.pop_first();
        }
    }

    pub fn actions_since(&self, earlier: &Self) -> Vec<String> {
        self.actions.difference(&earlier.actions).map(|(_, what)| what.clone()).collect()
    }

    /// The changes to the roster that `earlier` lacks, in words.
    pub fn changes_since(&self, earlier: &Self) -> Vec<String> {
        let members = self.members.since(&earlier.members).map(|(id, presence)| match presence {
            Presence::Added => format!("added member {id}"),
            Presence::Removed => format!("removed member {id}"),
        });
        let names = self.names.since(&earlier.names).map(|(id, name)| format!("named member {id} {name}"));
        let moves = self.addresses.since(&earlier.addresses);
        let moves = moves.map(|(id, it)| format!("set the addresses of member {id} to {:?}", it.to));
        let keys = self.keys.since(&earlier.keys).map(|(key, standing)| match standing {
            Standing::Of(id) => format!("added key {key} to member {id}"),
            Standing::Left | Standing::Withdrawn => format!("withdrew key {key}"),
        });
        let charter = (self.charter != earlier.charter).then(|| match self.charter.network {
            Some(network) => {
                format!("has {} statements of the charter of {network}", self.charter.statements)
            }
            None => "left its network".into(),
        });
        members.chain(names).chain(moves).chain(keys).chain(charter).collect()
    }

    fn set_standing(&mut self, key: PublicKey, standing: Standing) {
        if matches!(standing, Standing::Of(_)) {
            self.lifted.extend(self.bars.range((key, 0)..=(key, u32::MAX)));
            self.keys.set(key, standing);
        } else if self.keys.get(key) != Some(&standing) {
            let mark = self.keys.version(key) + LEAP + u32::from_le_bytes(crate::random()) % LEAP;
            self.bars.insert((key, mark));
            self.keys.0.insert(key, (mark, standing));
        }
    }

    /// Withdraws every key of a member, as `file` and these amendments give them.
    pub fn lock_out(&mut self, file: &Roster, id: KernelId) {
        let in_force = self.apply(file);
        for &key in in_force.member(id).iter().flat_map(|member| &member.keys) {
            self.set_standing(key, Standing::Withdrawn);
        }
    }

    pub fn retire(&mut self, file: &Roster, id: KernelId) {
        let in_force = self.apply(file);
        self.last_keys.extend(in_force.member(id).iter().flat_map(|it| &it.keys).map(|&key| (key, id)));
        self.lock_out(file, id);
        self.retired.insert(id);
    }

    /// Adds the amendments of a backup, whose keys may have been withdrawn since. One that only the backup knows of is
    /// barred until it is added again, and is returned.
    pub fn merge_backup(&mut self, backup: &Self, file: &Roster) -> Vec<PublicKey> {
        let listed = file.owners();
        let is_unknown = |key: &PublicKey| self.keys.get(*key).is_none() && !listed.contains_key(key);
        let admitted = backup.keys.0.iter().filter(|(_, (_, standing))| matches!(standing, Standing::Of(_)));
        let unknown: Vec<_> = admitted.map(|(key, _)| *key).filter(is_unknown).collect();
        self.merge(backup);
        unknown.iter().for_each(|&key| self.set_standing(key, Standing::Left));
        unknown
    }

    /// Whether `key` has been withdrawn by a change that `earlier` lacks.
    pub fn is_withdrawn_since(&self, earlier: &Self, key: PublicKey) -> bool {
        self.is_withdrawn(key) && self.keys.0.get(&key) != earlier.keys.0.get(&key)
    }

    /// Adds whatever differs between the two.
    pub fn record(&mut self, before: &Roster, after: &Roster, withdrawn: Withdrawn) {
        let (owners_before, owners_after) = (before.owners(), after.owners());
        let (earlier, present) = (before.by_id(), after.by_id());
        for (&key, &owner) in owners_before.iter().filter(|(key, _)| !owners_after.contains_key(key)) {
            self.former_keys.insert((key, owner));
            let has_left = !present.contains_key(&owner) && !self.is_withdrawn(key);
            self.set_standing(key, if has_left { Standing::Left } else { Standing::Withdrawn });
        }
        for (&key, &owner) in
            owners_after.iter().filter(|&(key, owner)| owners_before.get(key) != Some(owner))
        {
            if withdrawn == Withdrawn::MayReturn || !self.is_withdrawn(key) {
                self.set_standing(key, Standing::Of(owner));
            }
        }
        // Neither need list the keys that other copies added.
        let leaves_or_returns = |id: &KernelId| match (earlier.contains_key(id), present.contains_key(id)) {
            (false, true) => self.is_removed(*id),
            (was_listed, is_listed) => was_listed && !is_listed,
        };
        let unlisted = self.keys.0.iter().filter(|(key, (_, standing))| {
            matches!(standing, Standing::Of(id) if leaves_or_returns(id)) && !owners_after.contains_key(key)
        });
        for key in Vec::from_iter(unlisted.map(|(key, _)| *key)) {
            self.set_standing(key, Standing::Left);
        }
        for gone in before.members.iter().filter(|member| !present.contains_key(&member.id)) {
            self.names.set(gone.id, gone.name.clone());
            self.members.set(gone.id, Presence::Removed);
            self.record_move(gone.id, &gone.addresses, &[]);
        }
        for Member { id, name, addresses, .. } in &after.members {
            let was = earlier.get(id);
            if was.is_none() {
                self.members.set(*id, Presence::Added);
            }
            if was.is_none_or(|was| was.name != *name) {
                self.names.set(*id, name.clone());
            }
            if was.is_none_or(|was| was.addresses != *addresses) {
                self.record_move(*id, was.map_or(&[], |was| &was.addresses), addresses);
            }
        }
    }

    fn record_move(&mut self, id: KernelId, before: &[String], after: &[String]) {
        let ways = self.addresses.get(id).into_iter().flat_map(Move::all);
        let (last, others): (Vec<_>, Vec<_>) = ways
            .map(|way| Move { others: Vec::new(), ..way.clone() })
            .partition(|way| way.to == before || way.from.contains(before));
        let mut from: BTreeSet<_> =
            last.iter().flat_map(|last| last.from.iter().chain([&last.to])).cloned().collect();
        from.insert(before.to_vec());
        from.remove(after);
        self.addresses.set(id, Move { to: after.to_vec(), from, others });
    }

    pub fn is_removed(&self, id: KernelId) -> bool {
        self.members.get(id) == Some(&Presence::Removed)
    }

    pub fn is_withdrawn(&self, key: PublicKey) -> bool {
        self.keys.get(key) == Some(&Standing::Withdrawn)
    }

    pub fn has_former_key(&self, id: KernelId) -> bool {
        self.former_keys.iter().any(|(_, owner)| *owner == id)
    }

    /// Whether an operator has given that member the key here.
    pub fn gives(&self, id: KernelId, key: PublicKey) -> bool {
        self.keys.get(key) == Some(&Standing::Of(id))
    }

    /// Gives that member the key, unless some change has been made to it.
    pub fn vouch(&mut self, id: KernelId, key: PublicKey) {
        if self.keys.get(key).is_none() {
            self.set_standing(key, Standing::Of(id));
        }
    }

    pub fn give(&mut self, id: KernelId, keys: Vec<PublicKey>) {
        keys.into_iter().for_each(|key| self.set_standing(key, Standing::Of(id)));
    }

    /// Whether a log with these has saved `all`. A leader of 0.6 drops the former keys, which decide no admission.
    pub fn saves(&self, all: &Self) -> bool {
        self == all || *all == Self { former_keys: all.former_keys.clone(), ..self.clone() }
    }

    /// Every key that a retired member has had here.
    pub fn retired_keys(&self) -> BTreeMap<PublicKey, KernelId> {
        let former = self.former_keys.iter().copied().filter(|(_, id)| self.retired.contains(id));
        former.chain(self.last_keys.clone()).collect()
    }

    /// Also those of members that have been removed.
    pub fn names(&self) -> impl Iterator<Item = (KernelId, String)> {
        self.names.0.iter().map(|(id, (_, name))| (*id, name.clone()))
    }

    pub fn withdraw(&mut self, key: PublicKey) {
        self.set_standing(key, Standing::Withdrawn);
    }

    /// The roster in force, given a file of any age.
    pub fn apply(&self, file: &Roster) -> Roster {
        let (listed, mut given) = (file.by_id(), BTreeMap::<Standing, Vec<&PublicKey>>::new());
        self.keys.0.iter().for_each(|(key, (_, standing))| given.entry(*standing).or_default().push(key));
        let added = self.members.0.keys().filter(|id| !listed.contains_key(id));
        let added = added.map(|&id| Member { id, name: id.to_string(), keys: vec![], addresses: vec![] });
        let mut members: Vec<_> = file.members.iter().cloned().chain(added).collect();
        members.retain(|member| !self.is_removed(member.id));
        for member in &mut members {
            let (id, own) = (member.id, Standing::Of(member.id));
            self.names.get(id).inspect(|name| member.name.clone_from(name));
            let moves = self.addresses.get(id);
            let moved = moves.and_then(|it| it.of(&member.addresses));
            let moved = moved.or(moves.filter(|_| !listed.contains_key(&id)));
            moved.inspect(|moved| member.addresses.clone_from(&moved.to));
            member.keys.retain(|&key| self.keys.get(key).is_none_or(|standing| *standing == own));
            for key in given.remove(&own).unwrap_or_default() {
                if !member.keys.contains(key) {
                    member.keys.push(*key);
                }
            }
            member.keys.retain(|_| !self.retired.contains(&id));
        }
        Roster::new(members)
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::Key;

    /// Each member's number, and those of its keys.
    fn roster(members: &[(u8, &[u8])]) -> Roster {
        let member = |&(number, keys): &(u8, &[u8])| Member {
            id: KernelId([number; 8]),
            name: format!("k{number}"),
            keys: keys.iter().map(|&seed| Key::from_seed([seed; 32]).public()).collect(),
            addresses: vec![format!("host:{number}")],
        };
        Roster::new(members.iter().map(member).collect())
    }

    fn amendments(history: &[&Roster], withdrawn: Withdrawn) -> Amendments {
        let mut amendments = Amendments::default();
        history.windows(2).for_each(|pair| amendments.record(pair[0], pair[1], withdrawn));
        toml::from_str(&toml::to_string(&amendments).unwrap()).unwrap()
    }

    #[test]
    fn a_member_that_was_removed_from_an_old_file_returns_with_only_the_keys_of_its_card() {
        let [old, rotated, gone, card] = [&[(1, &[1][..])][..], &[(1, &[2])], &[], &[(1, &[3])]].map(roster);
        let mut all = amendments(&[&old, &rotated], Withdrawn::Stay);
        all.record(&old, &gone, Withdrawn::Stay);
        all.record(&gone, &card, Withdrawn::Stay);
        assert_eq!(all.apply(&card), card);
    }

    #[test]
    fn a_leader_of_release_0_6_can_save_a_withdrawal() {
        let withdrawal = amendments(&[&roster(&[(1, &[1, 2])]), &roster(&[(1, &[1])])], Withdrawn::Stay);
        assert!(Amendments { former_keys: BTreeSet::new(), ..withdrawal.clone() }.saves(&withdrawal));
        assert!(!Amendments::default().saves(&withdrawal));
    }

    #[test]
    fn an_old_file_is_brought_up_to_date() {
        let (old, mut new) = (roster(&[(1, &[1]), (2, &[2])]), roster(&[(1, &[4]), (3, &[3])]));
        (new.members[0].name, new.members[0].addresses) = ("moved".into(), vec!["elsewhere:1".into()]);
        assert_eq!(amendments(&[&old, &new], Withdrawn::Stay).apply(&old), new);
    }

    #[test]
    fn a_member_s_moves_reach_an_old_file_but_not_one_with_its_own_way_to_that_member() {
        let at = |address: &str| {
            let mut roster = roster(&[(1, &[1])]);
            roster.members[0].addresses = vec![address.into()];
            roster
        };
        let mut moves = amendments(&[&at("a:1"), &at("b:1"), &at("c:1")], Withdrawn::Stay);
        assert_eq!([moves.apply(&at("a:1")), moves.apply(&at("proxy:1"))], [at("c:1"), at("proxy:1")]);
        moves.record(&at("proxy:1"), &at("proxy:2"), Withdrawn::Stay);
        assert_eq!(moves.apply(&at("c:1")), at("c:1"));
        assert_eq!([moves.apply(&at("a:1")), moves.apply(&at("proxy:1"))], [at("c:1"), at("proxy:2")]);
        moves.record(&at("c:1"), &at("d:1"), Withdrawn::Stay);
        let moves: Amendments = toml::from_str(&toml::to_string(&moves).unwrap()).unwrap();
        assert_eq!([moves.apply(&at("a:1")), moves.apply(&at("proxy:1"))], [at("d:1"), at("proxy:2")]);
    }

    #[test]
    fn a_withdrawn_key_returns_only_when_asked_for_but_a_removed_member_brings_back_the_rest() {
        let history = [&[(1, &[1, 2][..])][..], &[(1, &[1])], &[], &[(1, &[1, 2])]].map(roster);
        let history = history.each_ref();
        assert_eq!(amendments(&history, Withdrawn::Stay).apply(history[0]), *history[1]);
        assert_eq!(amendments(&history, Withdrawn::MayReturn).apply(history[0]), *history[0]);
    }

    #[test]
    fn a_withdrawal_wins_over_any_number_of_changes_that_have_not_seen_it_and_no_others() {
        let (with, without, gone) = (roster(&[(1, &[1, 2])]), roster(&[(1, &[1])]), roster(&[]));
        let busy = amendments(&[&with, &gone, &with, &without, &with], Withdrawn::MayReturn);
        let stale = amendments(&[&with, &without], Withdrawn::MayReturn);
        for (mut ours, theirs) in [(busy.clone(), &stale), (stale.clone(), &busy)] {
            ours.merge(theirs);
            assert_eq!(ours.apply(&with), without);
            ours.record(&without, &with, Withdrawn::MayReturn);
            [&busy, &stale].into_iter().for_each(|late| ours.merge(late));
            assert_eq!(ours.apply(&with), with);
        }
    }

    #[test]
    fn a_removal_that_has_not_seen_a_withdrawal_does_not_let_the_key_return_with_its_member() {
        let (with, without, gone) = (roster(&[(1, &[1, 2])]), roster(&[(1, &[1])]), roster(&[]));
        // Each draws its own version.
        for _ in 0..32 {
            let [withdrawal, removal] = [&without, &gone].map(|it| amendments(&[&with, it], Withdrawn::Stay));
            for (mut ours, theirs) in [(withdrawal.clone(), &removal), (removal.clone(), &withdrawal)] {
                ours.merge(theirs);
                ours.record(&gone, &with, Withdrawn::Stay);
                assert_eq!(ours.apply(&with), without);

                let earlier = ours.clone();
                ours.record(&without, &with, Withdrawn::MayReturn);
                ours.record(&with, &gone, Withdrawn::Stay);
                [&earlier, &withdrawal].into_iter().for_each(|late| ours.merge(late));
                ours.record(&gone, &with, Withdrawn::Stay);
                assert_eq!(ours.apply(&with), with);
            }
        }
    }

    #[test]
    fn a_copy_of_release_0_4_brings_a_key_back_only_if_it_had_seen_the_withdrawal() {
        let (with, without) = (roster(&[(1, &[1, 2])]), roster(&[(1, &[1])]));
        let (key, owner) = (with.members[0].keys[1], Standing::Of(with.members[0].id));
        let withdrawal = amendments(&[&with, &without], Withdrawn::MayReturn);
        // It keeps no marks, and counts each change as one.
        let mut seeing = Amendments { keys: withdrawal.keys.clone(), ..Amendments::default() };
        seeing.keys.set(key, owner);
        let mut unseeing = Amendments::default();
        [Standing::Withdrawn, owner].into_iter().for_each(|standing| unseeing.keys.set(key, standing));
        for (older, in_force) in [(seeing, &with), (unseeing, &without)] {
            for (mut ours, theirs) in [(withdrawal.clone(), &older), (older.clone(), &withdrawal)] {
                ours.merge(theirs);
                assert_eq!(ours.apply(&with), *in_force);
            }
        }
    }

    #[test]
    fn a_copy_that_adds_a_key_without_knowing_of_its_withdrawal_does_not_bring_it_back() {
        let (with, without) = (roster(&[(1, &[1, 2])]), roster(&[(1, &[1])]));
        let withdrawal = amendments(&[&with, &without], Withdrawn::MayReturn);
        let addition = amendments(&[&without, &with], Withdrawn::MayReturn);
        for (mut ours, theirs) in [(withdrawal.clone(), &addition), (addition.clone(), &withdrawal)] {
            ours.merge(theirs);
            assert_eq!(ours.apply(&with), without);
        }
    }
}
