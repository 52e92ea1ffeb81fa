//! A walk over every hold in the kernel as of one moment, taken in slices while traffic runs.

use vatkeep_wire::{Question, Token};

use super::survey::Survey;
use crate::{
    state::{
        Borrower, CallId, Decider, Kind, Node, ObjectId, PairId, PromiseId, PromiseState, Slot, Timer, VatId,
        Work, first_map_key, key_slot,
    },
    timers::Dial,
};

/// What a hold belongs to.
#[derive(Clone, Copy, PartialEq, Eq, Debug)]
pub(super) enum Holder {
    Node(Slot),
    Export(PairId),
    Vat(VatId),
    Queue(VatId),
    Behind(PromiseId),
    Call(CallId),
    Watch(ObjectId),
    Peer(PairId, &'static str),
    Url,
    Job,
}

pub(super) enum Sight {
    /// It exists, and its row counts this many holds.
    Row(Slot, u32),
    /// It has this many more than its row counts.
    Recount(Slot, i64),
    Hold(Holder, Slot),
}

impl Survey<'_> {
    /// Fixes the moment, and shows the holds that are only in memory. Every task must have a row.
    pub(super) fn begin_walk(&mut self, see: &mut dyn FnMut(Sight)) {
        self.vats.wake_ups().for_each(|(vat, object)| see(Sight::Hold(Holder::Queue(vat), object.into())));
        for id in self.vats.by_name.values() {
            see(Sight::Hold(Holder::Vat(*id), self.vats[*id].row.root.into()));
        }
        let pair = PairId(0);
        self.graph.objects().freeze(ObjectId(0));
        self.vat_db.rows().maps.freeze(first_map_key(ObjectId(0)));
        self.graph.promises().freeze(PromiseId(0));
        self.vat_db.rows().tasks.freeze((VatId(0), 0));
        self.vat_db.rows().behind.freeze((PromiseId(0), 0));
        self.vat_db.rows().suspended.freeze(CallId(0));
        self.vat_db.rows().watches.freeze((ObjectId(0), ObjectId(0)));
        self.pair_db.rows().exports.freeze((pair, ObjectId(0)));
        self.pair_db.rows().answers.freeze((pair, Question::Result(0)));
        self.pair_db.rows().passed.freeze((pair, 0));
        self.pair_db.rows().pins.freeze((pair, 0));
        self.clients.rows().urls.freeze(Token::default());
        self.kernel_db.rows().jobs.freeze(0);
        self.graph.loans().freeze(Borrower::Entry(pair, 0));
        self.vat_db.rows().consequences.freeze(0);
        self.graph.recounts().freeze(Slot::FIRST);
        self.timers.on(Dial::Uptime).freeze((0, 0));
    }

    /// Shows one more slice. Returns false once the walk has shown everything.
    pub(super) fn continue_walk(&mut self, see: &mut dyn FnMut(Sight)) -> bool {
        let limit = 4 * self.limits.slice_rows;
        // The tables that change fastest go first, as each change to an unread row is saved.
        let mut hold =
            |holder: Holder, slots: &[Slot]| slots.iter().for_each(|slot| see(Sight::Hold(holder, *slot)));
        let more = self.pair_db.rows().answers.read_frozen(limit, |(pair, _), answer| {
            hold(Holder::Peer(*pair, "an answer owed to"), &[answer.0])
        }) || self.pair_db.rows().passed.read_frozen(limit, |(pair, _), id| {
            hold(Holder::Peer(*pair, "a promise passed by"), &[(*id).into()])
        }) || self
            .pair_db
            .rows()
            .pins
            .read_frozen(limit, |(pair, _), id| hold(Holder::Peer(*pair, "a handoff to"), &[(*id).into()]))
            || self.vat_db.rows().tasks.read_frozen(limit, |(vat, _), task| {
                task.each_slot(|slot| hold(Holder::Queue(*vat), &[slot]))
            })
            || self
                .vat_db
                .rows()
                .behind
                .read_frozen(limit, |(promise, _), it| hold(Holder::Behind(*promise), &it.call.args.slots))
            || self.kernel_db.rows().jobs.read_frozen(limit, |_, job| match job.work {
                Work::Listeners(promise) => hold(Holder::Job, &[promise.into()]),
                Work::Watchers(target, _) => hold(Holder::Job, &[target.into()]),
                _ => {}
            })
            || self
                .vat_db
                .rows()
                .consequences
                .read_frozen(limit, |_, it| it.each_slot(|slot| hold(Holder::Job, &[slot])))
            || self.graph.loans().read_frozen(limit, |borrower, loan| match *borrower {
                Borrower::Entry(pair, _) => {
                    hold(Holder::Peer(pair, "an answer owed to"), &[loan.owner.into()])
                }
                Borrower::Key(_) => {}
            })
            || self.vat_db.rows().suspended.read_frozen(limit, |id, call| {
                hold(Holder::Call(*id), &call.state.slots);
                call.promises.iter().for_each(|promise| hold(Holder::Call(*id), &[(*promise).into()]));
            })
            || self.vat_db.rows().watches.read_frozen(limit, |(target, watcher), ()| {
                hold(Holder::Watch(*target), &[(*watcher).into()])
            })
            || self.timers.on(Dial::Uptime).read_frozen(limit, |_, timer| match *timer {
                Timer::Release(promise) => hold(Holder::Job, &[promise.into()]),
                Timer::GroupEnd(vat, object) => hold(Holder::Queue(vat), &[object.into()]),
                _ => {}
            })
            || self.clients.rows().urls.read_frozen(limit, |_, url| hold(Holder::Url, url.target.as_slice()))
            || self
                .pair_db
                .rows()
                .exports
                .read_frozen(limit, |(pair, id), _| hold(Holder::Export(*pair), &[(*id).into()]))
            || self.vat_db.rows().maps.read_frozen(limit, |key, value| {
                hold(Holder::Node(key.0.into()), &value.slots);
                hold(Holder::Node(key.0.into()), key_slot(key).as_slice());
            });
        let more = more
            || self.graph.recounts().read_frozen(limit, |slot, recount| {
                see(Sight::Recount(
                    *slot,
                    i64::from(recount.counts.holds.all) - i64::from(recount.replaced_holds),
                ))
            });
        let mut row = |slot: Slot, holds: u32, held: &[Slot]| {
            see(Sight::Row(slot, holds));
            held.iter().for_each(|held| see(Sight::Hold(Holder::Node(slot), *held)));
        };
        more || self.graph.promises().read_frozen(limit, |id, promise| {
            let awaited = match &promise.state {
                PromiseState::Pending(pending) => match pending.decider {
                    Decider::Follows(leader) => Some(leader.into()),
                    Decider::Embargo(object) => Some(object.into()),
                    _ => None,
                },
                PromiseState::Settled(_) => None,
            };
            row(
                (*id).into(),
                promise.written_counts().holds.all,
                if awaited.is_some() { awaited.as_slice() } else { promise.slots() },
            );
        }) || self.graph.objects().read_frozen(limit, |id, object| {
            row(
                (*id).into(),
                object.written_counts().holds.all,
                match &object.kind {
                    Kind::Local(local) => &local.state.slots,
                    Kind::Parcel(promise) => std::slice::from_ref(promise),
                    _ => &[],
                },
            );
        })
    }

    pub(super) fn describe_holder(&mut self, holder: Holder) -> String {
        match holder {
            Holder::Node(slot) => self.describe_slot(slot),
            Holder::Export(pair) => {
                format!("an export to peer {}; ask that kernel about its import", self.peers[pair].row.peer)
            }
            Holder::Vat(vat) => format!("vat {}", self.vats[vat].row.name),
            Holder::Queue(vat) => format!("a call in the queue of vat {}", self.vats[vat].row.name),
            Holder::Behind(promise) => format!("a call that waits for promise {}", promise.0),
            Holder::Call(id) => format!("suspended call {}", id.0),
            Holder::Watch(target) => format!("a watch on object {}", target.0),
            Holder::Peer(pair, what) => format!("{what} peer {}", self.peers[pair].row.peer),
            Holder::Url => "a client's URL".to_owned(),
            Holder::Job => "a background job".to_owned(),
        }
    }

    pub(super) fn describe_slot(&mut self, slot: Slot) -> String {
        let Slot::Object(id) = slot else { return format!("promise {}", slot.number()) };
        let what = match self.graph.objects().get(&id).map(|object| &object.kind) {
            Some(Kind::Local(local)) if local.root => {
                format!("the root of vat {}", self.vats[local.vat].row.name)
            }
            Some(Kind::Local(local)) => format!("in vat {}", self.vats[local.vat].row.name),
            Some(Kind::Import(import)) => {
                format!(
                    "an import of object {} of peer {}",
                    import.export.number, self.peers[import.pair].row.peer
                )
            }
            Some(Kind::Granted(it)) => format!("the grant {:?} of vat {:?}", it.name, it.vat),
            Some(Kind::Parcel(promise)) => format!("the parcel of promise {}", promise.number()),
            Some(Kind::Resolver { promise, .. }) => format!("the resolver of promise {}", promise.0),
            Some(Kind::Broken(code)) => format!("broken: {}", code.name()),
            None => "gone".to_owned(),
        };
        format!("object {} ({what})", id.0)
    }
}
