//! What the archive must hold so that every point since its horizon can be restored, in every stream. The rest is
//! removed, and that much is what is verified.

use std::collections::BTreeSet;

use anyhow::{Result, bail};

use crate::{
    Archive, StreamId, Time,
    bucket::Fault,
    layout::{Head, Name, STREAMS},
};

const NAMED_FAULTS: usize = 10;

/// A stream, from the horizon on.
struct Remainder {
    stream: StreamId,
    /// The piece that holds its state at the horizon, or else its first.
    number: u64,
    pieces: u64,
    /// Of the first and last pieces from there on that can be read.
    ends: Option<(Head, Head)>,
}

impl Remainder {
    fn ended_at(&self) -> Time {
        self.ends.as_ref().map_or(Time::LATEST, |(_, last)| last.last().at)
    }

    fn can_restore(&self, at: Time) -> bool {
        self.ends.as_ref().is_some_and(|(first, _)| first.first().at <= at && first.base.is_some())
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
        let (needed, mut faults) = (self.needed(self.horizon()?)?, Vec::new());
        for ((fetched, &name), done) in self.fetch_all::<()>(needed.iter().copied()).zip(&needed).zip(1..) {
            faults.extend(fetched?.err().map(|fault| (name, fault)));
            progress(done, needed.len() as u64);
        }
        if !faults.is_empty() {
            // The kernel may have removed some meanwhile.
            let needed = self.needed(self.horizon()?)?;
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
        Ok(needed.len() as u64)
    }

    /// Removes what no point since `horizon` needs, unless something that the caller's `own` piece names is missing.
    pub(crate) fn prune(&self, horizon: Time, own: &Head) -> Result<()> {
        let listed = self.list(STREAMS)?;
        for name in own.names().filter(|name| listed.binary_search_by_key(name, |it| it.0).is_err()) {
            self.written_at(name)?.ok_or(Fault::Missing(name))?;
        }
        let mut old: Vec<Name> =
            listed.iter().filter(|(_, at)| *at < horizon).map(|(name, _)| *name).collect();
        if old.is_empty() || own.base.is_none() {
            return Ok(());
        }
        let mut needed = self.needed(horizon)?;
        // A stream may end before the horizon, and its last piece arrive after. Without its start that would be damage.
        needed.extend(listed.iter().filter_map(|&(name, at)| match name {
            Name::Log(stream, _) if at >= horizon => Some(Name::Start(stream)),
            _ => None,
        }));
        old.retain(|name| !needed.contains(name));
        if !old.is_empty() {
            self.advance_horizon(horizon)?;
        }
        self.delete(&old)
    }

    fn needed(&self, horizon: Time) -> Result<BTreeSet<Name>> {
        let all =
            self.of_each(self.children(STREAMS)?, move |archive, stream| archive.remainder(stream, horizon))?;
        let (mut live, ended): (Vec<_>, Vec<_>) =
            all.into_iter().filter(|it| it.pieces > 0).partition(|it| it.ended_at() >= horizon);
        if !live.iter().any(|it| it.can_restore(horizon)) {
            live.extend(
                ended.into_iter().filter(|it| it.can_restore(horizon)).max_by_key(Remainder::ended_at),
            );
        }
        // Streams that follow each other name nearly the same spans.
        let (mut log, mut rows) = (BTreeSet::new(), BTreeSet::new());
        for Remainder { stream, number, pieces, ends } in live {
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
        Ok(needed)
    }

    fn remainder(&self, stream: StreamId, horizon: Time) -> Result<Remainder> {
        let (number, first) = match self.head(stream, 0)? {
            Ok(head) if head.first().at > horizon => (0, Some(head)),
            _ => match self.search(stream, horizon)?.found {
                Some((number, head)) => (number, Some(head)),
                None => {
                    let mut heads = self.numbers(stream)?.into_iter().map(|number| self.head(stream, number));
                    (0, heads.find_map(|head| head.map(Result::ok).transpose()).transpose()?)
                }
            },
        };
        let end = self.search(stream, Time::LATEST)?;
        Ok(Remainder { stream, number, pieces: end.pieces, ends: first.zip(end.found.map(|(_, head)| head)) })
    }
}
