//! What the steps of vats, pairs and clients have in common.

use std::ops::Deref;

use crate::{
    clients::ClientPart,
    graph::{Graph, SettledRuns},
    state::{
        Borrower, ClientRows, KernelRows, KernelTables, Loan, MapKey, Maps, Message, Object, ObjectId,
        OperatorRows, OperatorTables, PairReaders, PairTables, Pending, Promise, PromiseId, Reader, Recount,
        Scope, Slot, Timer, TimerKey, VatRows, VatTables,
    },
    timers::{Dial, Timers},
};

/// Declares all that a step of one owner can touch: the fields of its own part, what it `sees` of others, and what every such
/// step has. Between them, the first two must have `vats` and `peers`.
macro_rules! step {
    ($(#[$doc:meta])* $name:ident of $kernel:ident.$place:ident: $part:ident {
        $($own:ident: $own_type:ty,)+
    } sees $(($parts:pat = $whole:expr))? {
        $($seen:ident: $seen_type:ty = $from:expr,)+
    }) => {
        $crate::step::step! { @with $(#[$doc])* $name $kernel.$place: $part { $($own: $own_type,)+ }
            $(($parts = $whole))? {
                $($seen: $seen_type = $from,)+
                limits: &'a $crate::Limits = &$kernel.limits,
                clock: &'a $crate::clock::Clock = &$kernel.clock,
                past: $crate::history::Past<'a> = $crate::history::Past::new(&$kernel.history),
                // These are lent to one step at a time.
                graph: &'a mut $crate::graph::Graph = &mut $kernel.graph,
                timers: &'a mut $crate::timers::Timers = &mut $kernel.timers,
                // Each thread would have its own of these.
                ids: &'a mut $crate::state::Ids = &mut $kernel.ids,
                secrets: &'a mut $crate::secrets::Secrets = &mut $kernel.secrets,
                log: &'a mut $crate::commit::Log = &mut $kernel.log,
                waits: &'a mut $crate::waits::Waits = &mut $kernel.waits,
                counters: &'a mut $crate::admin::Counters = &mut $kernel.counters,
                outputs: &'a mut Vec<$crate::Output> = &mut $kernel.outputs,
                mail: &'a mut $crate::mail::Mail = &mut $kernel.mail,
            }
        }
    };
    (@with $(#[$doc:meta])* $name:ident $kernel:ident.$place:ident: $part:ident { $($own:ident: $own_type:ty,)+ }
        $(($parts:pat = $whole:expr))? { $($other:ident: $other_type:ty = $from:expr,)+ }) => {
        $(#[$doc])*
        pub(crate) struct $name<'a> {
            $($own: &'a mut $own_type,)+
            $($other: $other_type,)+
        }

        impl<'a> $name<'a> {
            #[inline(always)]
            pub fn of($kernel: &'a mut $crate::Kernel) -> Self {
                let $part { $($own,)+ } = &mut $kernel.$place;
                $(let $parts = $whole;)?
                Self { $($own,)+ $($other: $from,)+ }
            }

            #[inline]
            fn policy(&self) -> $crate::policy::Policy<'_> {
                let Self { limits, clock, log, waits, vats, peers, .. } = self;
                $crate::policy::Policy { limits, clock, log, waits, vats, peers }
            }

            #[inline]
            fn way(&mut self, target: $crate::state::Slot) -> $crate::graph::Way {
                self.graph.way(target, self.vats, self.peers)
            }
        }

        impl $crate::waits::Probing for $name<'_> {
            #[inline]
            fn waits(&mut self) -> &mut $crate::waits::Waits {
                self.waits
            }
        }
    };
}
pub(crate) use step;

/// An owner's state, lent to work that runs alone. That can fill its caches, and can change nothing else.
pub(crate) struct ReadOnly<'a, T>(&'a mut T);

impl<'a, T> From<&'a mut T> for ReadOnly<'a, T> {
    fn from(state: &'a mut T) -> Self {
        Self(state)
    }
}

impl<T> Deref for ReadOnly<'_, T> {
    type Target = T;

    fn deref(&self) -> &T {
        self.0
    }
}

/// The methods that take `&mut self` only for the sake of a cache.
macro_rules! reads {
    ($($owner:ty { $(fn $name:ident($($argument:ident: $type:ty),*) -> $result:ty;)+ })+) => {$(
        impl ReadOnly<'_, $owner> {$(
            pub fn $name(&mut self, $($argument: $type),*) -> $result {
                self.0.$name($($argument),*)
            }
        )+}
    )+};
}

reads! {
    VatTables { fn rows() -> VatRows<'_>; }
    PairTables { fn rows() -> PairReaders<'_>; }
    ClientPart { fn rows() -> ClientRows<'_>; }
    OperatorTables { fn rows() -> OperatorRows<'_>; }
    KernelTables { fn rows() -> KernelRows<'_>; }
    Maps {
        fn get(key: &MapKey) -> Option<&Message>;
        fn scan_within(scope: Scope, from: &MapKey, visit: impl FnMut(&MapKey, &Message) -> bool) -> ();
        fn freeze(first: MapKey) -> ();
        fn read_frozen(limit: usize, visit: impl FnMut(&MapKey, &Message)) -> bool;
    }
    Timers { fn on(dial: Dial) -> Reader<'_, TimerKey, Timer>; }
    Graph {
        fn objects() -> Reader<'_, ObjectId, Object>;
        fn promises() -> Reader<'_, PromiseId, Promise>;
        fn pending(id: PromiseId) -> Option<&Pending>;
        fn loans() -> Reader<'_, Borrower, Loan>;
        fn recounts() -> Reader<'_, Slot, Recount>;
        fn settled_runs() -> &mut SettledRuns;
    }
}
