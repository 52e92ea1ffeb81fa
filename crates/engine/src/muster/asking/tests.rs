//! Hundreds of members that start within a second, and whose greetings all wait for the same processors.

use std::cell::RefCell;

use super::*;

const MEMBERS: u64 = 300;
const STEP_US: u64 = 1000;
const HANDSHAKE_TIMEOUT_US: u64 = 4_000_000;

fn id(number: u64) -> KernelId {
    KernelId(number.to_be_bytes())
}

#[derive(Clone, Copy, PartialEq)]
enum Fate {
    Starts { at_us: u64 },
    Refuses,
    IsCutOff,
    IsPaused,
}

#[derive(Default)]
struct Tally {
    dials: u64,
    most_open: usize,
    /// Each dialler and the member that it dialled, and each that was greeted and who asked it.
    covered: BTreeSet<(u64, u64)>,
    end_us: u64,
}

/// Runs until all have dialled or heard everyone.
fn run(fates: &[Fate], greetings_per_step: usize) -> Tally {
    let others = |us| (0..MEMBERS).filter(|it| *it != us).map(id).collect();
    let mut all = Vec::from_iter((0..MEMBERS).map(|us| Asking::new(id(us), others(us))));
    let (mut open, mut tally) = (VecDeque::<(u64, u64)>::new(), Tally::default());
    let mut heard = BTreeSet::new();
    let mut hanging = VecDeque::<(u64, u64, KernelId)>::new();
    for now_us in (0..).map(|step| step * STEP_US) {
        while let Some((_, from, member)) = hanging.pop_front_if(|it| it.0 + HANDSHAKE_TIMEOUT_US <= now_us) {
            all[from as usize].note_failure(now_us, member);
        }
        let is_up = |member: u64| matches!(fates[member as usize], Fate::Starts { at_us } if at_us <= now_us);
        for (from, asking) in (0..).zip(&mut all).filter(|(from, _)| is_up(*from)) {
            while !asking.has_dialled_all()
                && let Some(member) = asking.next_due(now_us, |_| false)
            {
                let to = u64::from_be_bytes(member.0);
                assert!(!heard.contains(&(from, to)), "{from} dialled {to} needlessly");
                tally.covered.insert((from, to));
                tally.dials += 1;
                match fates[to as usize] {
                    _ if is_up(to) => open.push_back((from, to)),
                    Fate::Starts { .. } | Fate::Refuses => asking.note_failure(now_us, member),
                    Fate::IsCutOff => asking.note_untaken(member),
                    Fate::IsPaused => hanging.push_back((now_us, from, member)),
                }
            }
        }
        tally.most_open = tally.most_open.max(open.len());
        for (from, to) in open.drain(..greetings_per_step.min(open.len())) {
            all[from as usize].note_answer(now_us, id(to));
            all[from as usize].strike_off(id(to));
            all[to as usize].strike_off(id(from));
            tally.covered.insert((to, from));
            heard.extend([(from, to), (to, from)]);
        }
        let is_done =
            |(fate, it): (&Fate, &Asking)| !matches!(fate, Fate::Starts { .. }) || it.has_dialled_all();
        if open.is_empty() && fates.iter().zip(&all).all(is_done) {
            return Tally { end_us: now_us, ..tally };
        }
    }
    unreachable!()
}

#[test]
fn every_pair_greets_about_once_and_few_dials_are_open_however_slow_the_processors() {
    for seed in 0..12 {
        let mut random = fastrand::Rng::with_seed(seed);
        let (greetings_per_step, absent) = (random.usize(3..40), random.u64(..12));
        let fates = Vec::from_iter((0..MEMBERS).map(|_| match random.u64(..MEMBERS) < absent {
            true => random.choice([Fate::Refuses, Fate::IsCutOff, Fate::IsPaused]).unwrap(),
            false => Fate::Starts { at_us: random.u64(..1_000_000) },
        }));

        let tally = run(&fates, greetings_per_step);

        let started = fates.iter().filter(|it| matches!(it, Fate::Starts { .. })).count();
        let from_started =
            tally.covered.iter().filter(|it| matches!(fates[it.0 as usize], Fate::Starts { .. }));
        assert_eq!(from_started.count(), started * (MEMBERS as usize - 1), "seed {seed}");
        let pairs = MEMBERS * (MEMBERS - 1) / 2;
        assert!(tally.dials < pairs * 5 / 4, "seed {seed}: {} dials for {pairs} pairs", tally.dials);
        assert!(
            tally.most_open <= 2 * PLACES as usize * started,
            "seed {seed}: {} were open",
            tally.most_open
        );
        let work_us = pairs * STEP_US / greetings_per_step as u64;
        assert!(tally.end_us < work_us * 5 / 4 + 2_000_000, "seed {seed}: it took {} µs", tally.end_us);
    }
}

#[test]
fn a_member_that_starts_alone_is_soon_through_those_that_are_away() {
    for (fate, most_ms) in [(Fate::IsCutOff, 0), (Fate::Refuses, 1300)] {
        let mut fates = vec![fate; MEMBERS as usize];
        fates[0] = Fate::Starts { at_us: 0 };

        let tally = run(&fates, 1);

        assert!(tally.dials == 2 * (MEMBERS - 1) && tally.end_us <= most_ms * 1000, "{} µs", tally.end_us);
    }
}

#[test]
fn any_number_of_paused_members_cost_only_seconds_however_they_lie_among_the_rest() {
    for seed in 0..40 {
        let mut random = fastrand::Rng::with_seed(seed);
        let mut fates = vec![Fate::IsPaused; MEMBERS as usize];
        for _ in 0..seed {
            let fate = random.choice([Fate::Refuses, Fate::IsCutOff, Fate::Starts { at_us: 0 }]).unwrap();
            fates
                .iter_mut()
                .skip(random.usize(..MEMBERS as usize))
                .take(random.usize(1..8))
                .for_each(|it| *it = fate);
        }
        fates[0] = Fate::Starts { at_us: 0 };

        let tally = run(&fates, 30);

        assert!(tally.end_us < 10_000_000, "seed {seed}: it took {} µs", tally.end_us);
    }
}

#[test]
fn hundreds_of_members_that_refuse_are_dialled_again_only_a_few_at_a_time() {
    let mut asking = Asking::new(id(0), (1..MEMBERS).map(id).collect());
    let mut dials = 0;
    for now_us in (0..3000).map(|step| step * STEP_US) {
        while let Some(member) = asking.next_due(now_us, |_| false) {
            asking.note_failure(now_us, member);
            dials += 1;
        }
    }
    assert!((2 * MEMBERS + 50..2 * MEMBERS + 150).contains(&dials), "{dials} dials");
}

#[test]
fn a_member_whose_first_turn_comes_to_nothing_is_dialled_again_however_many_are_away() {
    for seed in 0..20 {
        let mut random = fastrand::Rng::with_seed(seed);
        let mut asking = Asking::new(id(0), (1..MEMBERS).map(id).collect());
        // Each of these has a connection at its first turn, which closes with no hello.
        let hang_up = RefCell::new(BTreeSet::from_iter((0..20).map(|_| id(random.u64(1..MEMBERS)))));
        let mut turns = BTreeMap::from_iter(hang_up.borrow().iter().map(|member| (*member, 1)));
        let (mut now_us, mut end_us) = (0, 1);
        while now_us < end_us {
            while let Some(member) = asking.next_due(now_us, |it| hang_up.borrow_mut().remove(&it)) {
                *turns.entry(member).or_default() += 1;
                if random.bool() { asking.note_failure(now_us, member) } else { asking.note_untaken(member) }
            }
            end_us = if asking.has_dialled_all() { end_us } else { now_us + 1_000_000 };
            now_us += STEP_US;
        }
        let dialled_again = turns.values().filter(|turns| **turns >= 2).count();
        assert_eq!(dialled_again as u64, MEMBERS - 1, "seed {seed}");
    }
}
