//! Chooses the point to restore, by lineage and index. Where histories or their dates disagree, it asks and does not guess.

use anyhow::{Context, Result, anyhow, bail, ensure};

use crate::{
    Archive, Point, StreamId, Time,
    bucket::Fault,
    end::Doubt,
    layout::{Head, Horizon, Moment, Start},
    points::Search,
};

/// One stream's last point at or before a time.
struct Candidate {
    stream: StreamId,
    start: Start,
    number: u64,
    head: Head,
    moment: Moment,
    /// What is wrong with the next piece, if that may hold a nearer point.
    fault: Option<Fault>,
}

/// The first entry that a stream dates after the time.
struct Later {
    stream: StreamId,
    start: Start,
    moment: Moment,
    /// If it was dated after a lull, when that began. The next leader may have confirmed it at any time since.
    lull: Option<Time>,
    /// It begins a stream, and so may be the work of the leader before. Or 0.6 dated it, which noted no lulls.
    may_be_far_older: bool,
}

impl Later {
    fn follows(&self, point: &Candidate) -> bool {
        self.stream == point.stream || self.stream > point.stream && self.moment.index > point.moment.index
    }

    /// Whether it may have been confirmed by then, other than within the usual gap between points.
    fn may_be_before(&self, time: Time) -> bool {
        self.may_be_far_older || self.lull.is_some_and(|since| since < time)
    }
}

fn unusable(fault: Fault) -> anyhow::Error {
    anyhow!("{fault}; `vatkeep archive list` shows the other streams, for --stream")
}

fn ask<'a>(why: &str, choices: impl IntoIterator<Item = &'a Candidate>) -> anyhow::Error {
    let line = |it: &Candidate| {
        format!("\n--stream {}: incarnation {}, until {}", it.stream, it.start.incarnation, it.moment.at)
    };
    anyhow!("{why}. Choose one:{}", choices.into_iter().map(line).collect::<String>())
}

/// Those that no other of them replaces.
fn heads<'a>(among: &[&'a Candidate], all: &[Candidate]) -> Vec<&'a Candidate> {
    among.iter().copied().filter(|it| !among.iter().any(|other| other.replaces(it, all))).collect()
}

impl Archive {
    /// The last point at or before `time`.
    pub fn find(&self, time: Time, only: Option<StreamId>) -> Result<Point> {
        let horizon = self.horizon()?;
        let chosen = self.choose(time, only, horizon);
        match time < horizon.at {
            true => chosen.with_context(|| format!("it keeps nothing from before {}", horizon.at)),
            false => chosen,
        }
    }

    fn choose(&self, time: Time, only: Option<StreamId>, horizon: Horizon) -> Result<Point> {
        let mut streams = self.streams()?;
        if let Some(only) = only {
            ensure!(streams.contains(&only), "it has no stream {only}");
            streams = vec![only];
        }
        let found = self.of_each(streams, move |archive, stream| archive.around(stream, time))?;
        let (all, later): (Vec<_>, Vec<_>) = found.into_iter().unzip();
        let all: Vec<Candidate> = all.into_iter().flatten().collect();
        let later: Vec<Later> = later.into_iter().flatten().collect();
        let whole: Vec<_> = all.iter().filter(|it| it.head.base.is_some()).collect();
        // If a later stream needs the piece too, its restore says so.
        for it in all.iter().rev() {
            if let Some(fault) = it.fault
                && !whole.iter().any(|other| other.stream > it.stream && other.replaces(it, &all))
            {
                let is_newest =
                    whole.iter().all(|other| other.stream == it.stream || it.replaces(other, &all));
                ensure!(is_newest, unusable(fault));
                bail!("{fault}; for the last point before it, give --at {}", it.moment.at);
            }
        }
        let chosen = match heads(&whole, &all)[..] {
            [chosen] => chosen,
            [] if time == Time::LATEST => bail!("the kernel has not finished sending its rows there"),
            [] => bail!("it has nothing whole from as early as {time}"),
            ref several => {
                let why =
                    "it holds histories that differ, as when a restored kernel has run beside its original";
                return Err(ask(why, several.iter().copied()));
            }
        };
        if chosen.is_contradicted(time, &later, &all) {
            let sure: Vec<_> =
                whole.iter().copied().filter(|it| !it.is_contradicted(time, &later, &all)).collect();
            let why = "a leader's clock was wrong: the last of these streams has work that an earlier one dates after \
                       that time";
            return Err(ask(why, heads(&sure, &all).into_iter().chain([chosen])));
        }
        ensure!(
            time >= horizon.at || !horizon.has_passed(&chosen.head),
            "its points of that time may have gone"
        );
        let next = later.iter().filter(|it| it.follows(chosen)).min_by_key(|it| it.moment.at);
        if next.is_none() && chosen.moment.at < time {
            match self.doubt_of_end()? {
                Some(lost @ Doubt::Lost(_)) if only.is_none() => {
                    bail!("{lost}; for what is left, give --stream {}", chosen.stream)
                }
                Some(unknown @ Doubt::Unknown) => {
                    bail!(
                        "{unknown}. If the kernel did nothing later, or you accept its loss, give --at {}",
                        chosen.moment.at
                    )
                }
                _ => {}
            }
        }
        let is_unfinished = |it: &&Candidate| it.head.base.is_none() && it.stream > chosen.stream;
        Ok(Point {
            stream: chosen.stream,
            incarnation: chosen.start.incarnation,
            first_incarnation: all.iter().map(|it| it.start.incarnation).fold(u64::MAX, u64::min),
            at: chosen.moment.at,
            unfinished: all.iter().rfind(is_unfinished).map(|it| it.moment.at),
            may_lack_until: next
                .filter(|it| it.may_be_before(time) && chosen.moment.at < time)
                .map(|it| it.moment.at),
            index: chosen.moment.index,
            base: chosen.head.base.clone().expect("it is whole"),
        })
    }

    fn around(&self, stream: StreamId, time: Time) -> Result<(Option<Candidate>, Option<Later>)> {
        let start = match self.start(stream)? {
            Ok(start) if start.began > time => {
                // An earlier stream may have had the first entries of its tenure.
                let index = start.lineage.last_start().max(start.after + 1);
                let (moment, lull) =
                    (Moment { at: start.began, index }, start.lulls.get(&start.began).copied());
                return Ok((None, Some(Later { stream, moment, start, lull, may_be_far_older: true })));
            }
            start => start,
        };
        let Search { found, next, last_index, .. } = self.search(stream, time)?;
        let fault = next.as_ref().and_then(|next| next.as_ref().err().copied());
        let Some((number, head)) = found else {
            return fault.map_or(Ok((None, None)), |fault| Err(unusable(fault)));
        };
        let (start, passed) = (start.map_err(unusable)?, head.moments.partition_point(|it| it.at <= time));
        let (moment, fault) = (head.moments[passed - 1], fault.filter(|_| head.last().at < time));
        let next = next.and_then(Result::ok);
        let next =
            head.moments.get(passed).map(|it| (it.at, &head)).or(next.as_ref().map(|it| (it.first().at, it)));
        let later =
            next.filter(|_| last_index.is_none_or(|last| last > moment.index)).map(|(at, head)| Later {
                stream,
                start: start.clone(),
                moment: Moment { at, index: moment.index + 1 },
                lull: head.lulls.get(&at).copied(),
                may_be_far_older: head.age == 0,
            });
        Ok((Some(Candidate { stream, start, number, head, moment, fault }), later))
    }
}

impl Candidate {
    fn has(&self, start: &Start, index: u64) -> bool {
        self.moment.index >= index && self.start.lineage.agrees_at(&start.lineage, index)
    }

    /// It has all that `other` has, or its incarnation was begun only after `other` had fallen silent.
    fn replaces(&self, other: &Self, all: &[Self]) -> bool {
        let order = |it: &Self| (it.start.incarnation, it.moment.index, it.stream);
        if order(self) <= order(other) || self.has(&other.start, other.moment.index) {
            return order(self) > order(other);
        }
        let came_after = |it: &Self| match &it.start.ended {
            Some(ended) => ended.get(&other.stream).is_some_and(|&last| last >= other.number),
            None => it.start.began >= other.moment.at,
        };
        self.start.incarnation > other.start.incarnation
            && all.iter().filter(|it| it.start.incarnation == self.start.incarnation).all(came_after)
    }

    /// Whether an earlier stream dates one of its entries after the time, and no lull or leap of its clock explains that.
    fn is_contradicted(&self, time: Time, later: &[Later], all: &[Self]) -> bool {
        later.iter().filter(|it| it.stream < self.stream && self.has(&it.start, it.moment.index)).any(|it| {
            let since = all.iter().filter(|other| other.stream > it.stream);
            let mut sharing = since.clone().filter(|other| other.has(&it.start, it.moment.index));
            !it.lull.is_some_and(|lull| sharing.all(|other| other.start.began >= lull))
                && !since
                    .flat_map(|other| &other.start.leaps)
                    .any(|leap| time < *leap.start() && leap.contains(&it.moment.at))
        })
    }
}
