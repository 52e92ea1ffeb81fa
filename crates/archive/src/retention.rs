//! What the archive must hold so that every point since its horizon can be restored, in every stream. The rest is
//! removed, and that much is what is verified.
//!
//! An object goes only on positive evidence: its stream and every later one were read, none needs it, and it is old both
//! by its date and by the steady clocks of the kernels that have run since.

use std::{collections::BTreeSet, ops::RangeInclusive};

use anyhow::{Result, bail, ensure};

use crate::{
    Archive, StreamId, Time,
    bucket::Fault,
    end::Doubt,
    layout::{Head, Horizon, Name, STREAMS},
    points::Search,
};

const NAMED_FAULTS: usize = 10;

/// A stream, from the horizon on.
struct Remainder {
    stream: StreamId,
    /// The piece that holds its state at the horizon, or else its first.
    number: u64,
    pieces: u64,
    /// Whether that piece was read, without which it is not known what the stream needs of earlier ones.
    is_known: bool,
    /// Its last piece was read, and is from before the horizon.
    has_ended: bool,
    /// Of the first and last pieces from there on that can be read.
    ends: Option<(Head, Head)>,
}

impl Remainder {
    fn can_restore(&self, horizon: Horizon) -> bool {
        self.ends.as_ref().is_some_and(|(first, _)| horizon.has_passed(first) && first.base.is_some())
    }

    /// Whether it is known to have no more use for this object of its own.
    fn has_left(&self, name: Name) -> bool {
        match name {
            _ if self.has_ended => true,
            Name::Log(_, number) => number < self.number,
            Name::Rows(_, number) => self.ends.as_ref().is_some_and(|(first, _)| number < first.rows_counted),
            Name::Label | Name::Start(_) => false,
        }
    }
}

impl Head {
    pub(crate) fn names(&self) -> impl Iterator<Item = Name> {
        self.bases().flat_map(|base| base.rows.names(Name::Rows).chain(base.log.names(Name::Log)))
    }
}

impl Archive {
    /// Reads every object that any point needs, and returns how many. `progress` is told how many of how many.
    pub fn verify(&self, progress: &dyn Fn(u64, u64)) -> Result<u64> {
        let doubt = self.doubt_of_end()?;
        if let Some(lost @ Doubt::Lost(_)) = doubt {
            bail!("{lost}. Within a minute, a running kernel sends its rows again.");
        }
        let needed_now =
            || self.horizon().and_then(|horizon| Ok(needed(&self.remainders(horizon)?, horizon)));
        let (needed, mut faults) = (needed_now()?, Vec::new());
        for ((fetched, &name), done) in self.fetch_all::<()>(needed.iter().copied()).zip(&needed).zip(1..) {
            let fault = match (name, fetched?) {
                (Name::Start(stream), Err(_)) => self.start(stream)?.err(),
                (_, fetched) => fetched.err(),
            };
            faults.extend(fault.map(|fault| (name, fault)));
            progress(done, needed.len() as u64);
        }
        if !faults.is_empty() {
            // The kernel may have removed some meanwhile.
            let needed = needed_now()?;
            faults.retain(|(name, _)| needed.contains(name));
        }
        if !faults.is_empty() {
            let named: String =
                faults.iter().take(NAMED_FAULTS).map(|(_, fault)| format!("\n{fault}")).collect();
            bail!(
                "{} of its {} objects cannot be read:{named}\n\
                 Delete any that are damaged. Within an hour, a running kernel that needs them sends its rows again.",
                faults.len(),
                needed.len()
            );
        }
        if let Some(unknown) = doubt {
            bail!("all that it has can be read, but {unknown}. Verify it at a copy that is running.");
        }
        Ok(needed.len() as u64)
    }

    /// Removes what no point from `age` on needs, and was not written at a `recent` date. It fails if something that the
    /// caller's `own` piece names is missing.
    pub(crate) fn prune(&self, age: u64, recent: RangeInclusive<Time>, own: &Head) -> Result<()> {
        const SHORT: &str = "its store gave a listing that was short";
        let listed = self.list(STREAMS)?;
        if let Some(name) = own.names().find(|name| listed.binary_search_by_key(name, |it| it.0).is_err()) {
            self.written_at(name)?.ok_or(Fault::Missing(name))?;
            bail!(SHORT);
        }
        if listed.iter().all(|(_, at)| recent.contains(at)) || own.base.is_none() {
            return Ok(());
        }
        let horizon = self.horizon()?.max(Horizon { age, at: *recent.start() });
        let horizon = if horizon.age == 0 { Horizon::default() } else { horizon };
        let all = self.remainders(horizon)?;
        let unknown = all.iter().rposition(|it| it.pieces > 0 && !it.is_known);
        let (mut needed, mut old) = (needed(&all, horizon), Vec::new());
        needed.extend(own.names());
        // A stream's pieces are listed before its start, without which any that stay would be damage.
        for (name, at) in listed {
            let (Name::Log(stream, _) | Name::Rows(stream, _) | Name::Start(stream)) = name else { continue };
            let Ok(place) = all.binary_search_by_key(&stream, |it| it.stream) else { bail!(SHORT) };
            ensure!(!matches!(name, Name::Log(_, number) if number >= all[place].pieces), SHORT);
            if Some(place) > unknown
                && all[place].has_left(name)
                && !recent.contains(&at)
                && !needed.contains(&name)
            {
                old.push(name);
            } else if let Name::Log(..) = name {
                needed.insert(Name::Start(stream));
            }
        }
        if !old.is_empty() {
            self.advance_horizon(horizon)?;
        }
        // If this is cut short, only a stream that has a piece left can be judged again.
        old.sort_by_key(|name| !matches!(name, Name::Rows(..)));
        self.delete(&old)
    }

    fn remainders(&self, horizon: Horizon) -> Result<Vec<Remainder>> {
        self.of_each(self.streams()?, move |archive, stream| archive.remainder(stream, horizon))
    }

    fn remainder(&self, stream: StreamId, horizon: Horizon) -> Result<Remainder> {
        let known = match self.head(stream, 0)? {
            Ok(head) if !horizon.has_passed(&head) => Some((0, head)),
            _ => self.search_while(stream, |head| horizon.has_passed(head))?.found,
        };
        let (number, is_known) = (known.as_ref().map_or(0, |(number, _)| *number), known.is_some());
        let first = match known {
            Some((_, head)) => Some(head),
            None => {
                let mut heads = self.numbers(stream)?.into_iter().map(|number| self.head(stream, number));
                heads.find_map(|head| head.map(Result::ok).transpose()).transpose()?
            }
        };
        let Search { found, pieces, .. } = self.search(stream, Time::LATEST)?;
        let has_ended = number + 1 == pieces && first.as_ref().is_some_and(|head| horizon.has_passed(head));
        let ends = first.zip(found.map(|(_, head)| head));
        Ok(Remainder { stream, number, pieces, is_known: is_known && ends.is_some(), has_ended, ends })
    }
}

fn needed(all: &[Remainder], horizon: Horizon) -> BTreeSet<Name> {
    let (ended, mut live): (Vec<_>, Vec<_>) =
        all.iter().filter(|it| it.pieces > 0).partition(|it| it.has_ended);
    if !live.iter().any(|it| it.can_restore(horizon)) {
        let whole = ended.into_iter().filter(|it| it.can_restore(horizon));
        live.extend(whole.max_by_key(|it| it.ends.as_ref().map(|(_, last)| last.age)));
    }
    live.extend(all.iter().rfind(|it| it.ends.as_ref().is_some_and(|(_, last)| last.base.is_some())));
    // Streams that follow each other name nearly the same spans.
    let (mut log, mut rows) = (BTreeSet::new(), BTreeSet::new());
    for &Remainder { stream, number, pieces, ref ends, .. } in live {
        log.insert((stream, number, pieces));
        let Some((first, last)) = ends else { continue };
        rows.insert((stream, first.rows_counted, last.rows_counted));
        for base in first.bases() {
            for (set, objects) in [(&mut log, &base.log), (&mut rows, &base.rows)] {
                set.extend(
                    objects.spans.iter().map(|(stream, numbers)| (*stream, numbers.start, numbers.end)),
                );
            }
        }
    }
    let mut needed = BTreeSet::new();
    for (stream, first, end) in log {
        needed.extend((first..end).map(|number| Name::Log(stream, number)).chain([Name::Start(stream)]));
    }
    for (stream, first, end) in rows {
        needed.extend((first..end).map(|number| Name::Rows(stream, number)));
    }
    needed
}
