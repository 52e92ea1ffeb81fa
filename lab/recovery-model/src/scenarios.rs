//! The bounds. E and F are escrows, and A, B and C are ledgers.

use crate::{protocol::Rule, state::*};

#[derive(Clone, Copy, PartialEq, Debug)]
pub enum Mode {
    Plain,
    /// Answered at the decision, as version 0.6 did. Its stored tries are still judged so.
    Early,
    /// It waits for a condition.
    When,
}

#[derive(Clone, Copy)]
pub struct Request {
    pub id: char,
    /// The amounts at A, B and C.
    pub legs: [i8; 3],
    pub mode: Mode,
    /// The escrows to which the client may send it.
    pub at: &'static [usize],
    /// The legs that its client means, if its escrow lacks a split and so sends others.
    pub astray_from: Option<[i8; 3]>,
    /// A ledger that puts it off, since it would take up a limit.
    pub deferred_at: Option<usize>,
}

impl Request {
    pub fn meant(&self) -> [i8; 3] {
        self.astray_from.unwrap_or(self.legs)
    }
}

#[derive(Clone)]
pub struct Scenario {
    pub name: &'static str,
    pub ties: &'static [(usize, usize)],
    /// Made at any time, so that a backup and its roster may lack them.
    pub later_ties: &'static [(usize, usize)],
    pub opening: [i8; 3],
    /// Each may begin at any time after the one before it has begun.
    pub requests: Vec<Request>,
    /// Whom each loss in turn may strike.
    pub losses: Vec<&'static [usize]>,
    /// How often the directory may be lost, at any step.
    pub directory_losses: u8,
    /// How many replaced processes may run on.
    pub run_on: usize,
    /// Greetings are delayed as all other messages are.
    pub slow_greetings: bool,
    /// A ledger whose reports deny everything.
    pub denier: Option<usize>,
    /// An escrow whose books call every try dropped.
    pub rewriter: Option<usize>,
    /// Parties that are down from the first loss until they return, with their stores intact.
    pub absent: &'static [usize],
    /// Escrows and ledgers that share a kernel. The escrow's loss is the ledger's too.
    pub kernels: &'static [(usize, usize)],
    /// No loss comes until all have recovered from the last.
    pub in_turn: bool,
    /// Amendment 5 is on.
    pub hasty: bool,
    /// Ended tries grow old, and each party may then prune them at any time.
    pub prunes: bool,
    /// Every loss keeps the store.
    pub moves: bool,
    /// Checks only that a running ledger never changes an end.
    pub only_finality: bool,
    /// The two excuses of checks.rs.
    pub excuses: bool,
    pub excuses_haste: bool,
}

const ONE: &[(usize, usize)] = &[(E, A), (E, B)];
const TWO: &[(usize, usize)] = &[(E, A), (E, B), (F, A), (F, B)];
const ALONE: &[(usize, usize)] = &[(E, A)];
const FORK: &[(usize, usize)] = &[(E, A), (F, A)];
const HOOK: &[(usize, usize)] = &[(E, A), (E, B), (F, A)];
const CHAIN: &[(usize, usize)] = &[(E, A), (E, B), (F, A), (F, C)];
const FULL: &[(usize, usize)] = &[(E, A), (E, B), (E, C), (F, A), (F, B), (F, C)];
const HUB: &[(usize, usize)] = &[(E, A), (E, B), (E, C)];
const MESH: &[(usize, usize)] = &[(E, A), (F, B)];
const BOTH: &[usize] = &[E, F];
const THREE: &[usize] = &[E, A, B];
const FOUR: &[usize] = &[E, F, A, B];
const FIVE: &[usize] = &[E, F, A, B, C];

const PAY: Request =
    Request { id: 'x', legs: [-1, 1, 0], mode: Mode::Plain, at: &[E], astray_from: None, deferred_at: None };
const REPEAT: Request = Request { at: &[E, F], ..PAY };
const EARLY: Request = Request { mode: Mode::Early, ..PAY };
const WHEN: Request = Request { mode: Mode::When, ..PAY };
const CHANGED: Request = Request { legs: [-1, 0, 1], ..REPEAT };
/// It pays another account at A, which the model leaves out.
const INSIDE: Request = Request { legs: [-1, 0, 0], at: &[F], ..PAY };
const WITHIN: Request = Request { at: &[E], ..INSIDE };
const SPEND: Request = Request { id: 'y', legs: [-2, 2, 0], ..REPEAT };
const ONWARD: Request = Request { id: 'z', legs: [0, -2, 2], ..REPEAT };
const BACK: Request = Request { id: 'w', legs: [2, -2, 0], at: &[F], ..PAY };
const AGAIN: Request = Request { id: 'v', legs: [-3, 3, 0], ..PAY };
const ASIDE: Request = Request { id: 'u', legs: [-2, 0, 2], ..PAY };
const PULL: Request = Request { legs: [1, -1, 0], ..PAY };
const PASS_ON: Request = Request { id: 't', legs: [-3, 0, 3], ..PAY };
const JOINT: Request = Request { legs: [-1, -1, 2], ..REPEAT };
const ASTRAY: Request = Request { legs: [0, 1, -1], astray_from: Some(PAY.legs), at: &[F], ..PAY };

fn new(
    name: &'static str,
    ties: &'static [(usize, usize)],
    requests: &[Request],
    losses: &[&'static [usize]],
) -> Scenario {
    let (requests, losses) = (requests.to_vec(), losses.to_vec());
    Scenario {
        name,
        ties,
        later_ties: &[],
        opening: [2, 1, 0],
        requests,
        losses,
        directory_losses: 0,
        run_on: 0,
        slow_greetings: false,
        denier: None,
        rewriter: None,
        absent: &[],
        kernels: &[],
        in_turn: false,
        hasty: false,
        prunes: false,
        moves: false,
        only_finality: false,
        excuses: true,
        excuses_haste: true,
    }
}

fn late(name: &'static str, losses: &[&'static [usize]]) -> Scenario {
    Scenario { later_ties: &[(F, A), (F, B)], ..new(name, ONE, &[Request { at: &[F], ..PAY }, PAY], losses) }
}

/// Losses come one at a time, and nothing is excused by them.
fn in_turn(scenario: Scenario) -> Scenario {
    Scenario { in_turn: true, excuses: false, ..scenario }
}

/// Each escrow shares a kernel with a ledger.
fn mesh(scenario: Scenario) -> Scenario {
    Scenario { kernels: MESH, ..scenario }
}

fn hasty(scenario: Scenario) -> Scenario {
    Scenario { hasty: true, ..scenario }
}

fn lost_directory(scenario: Scenario) -> Scenario {
    Scenario { directory_losses: 1, ..scenario }
}

/// Every state of these is visited.
pub fn exhaustive() -> Vec<Scenario> {
    vec![
        Scenario { run_on: 1, ..new("repeat-1", TWO, &[PAY, REPEAT], &[FOUR]) },
        Scenario { run_on: 1, ..new("early-1", TWO, &[EARLY, REPEAT], &[FOUR]) },
        Scenario { run_on: 1, ..new("when-1", TWO, &[WHEN, REPEAT], &[FOUR]) },
        Scenario { run_on: 1, ..new("spend-1", TWO, &[PAY, SPEND], &[FOUR]) },
        Scenario { run_on: 1, ..new("changed-1", CHAIN, &[PAY, CHANGED], &[FIVE]) },
        new("two-payers-0", FULL, &[Request { at: &[E], ..JOINT }, JOINT], &[]),
        Scenario { slow_greetings: true, ..new("slow-greetings-1", TWO, &[PAY, REPEAT], &[FOUR]) },
        Scenario { denier: Some(A), ..new("denier-1", ONE, &[PAY], &[&[E]]) },
        late("late-1", &[FOUR]),
        new("astray-1", FULL, &[PAY, ASTRAY], &[FIVE]),
        new("deferred-2", ONE, &[Request { deferred_at: Some(B), ..WHEN }, WHEN], &[THREE; 2]),
        new("one-escrow-2", ONE, &[PAY, PAY], &[THREE; 2]),
        new("one-try-3", ONE, &[PAY], &[THREE; 3]),
        Scenario { run_on: 2, ..new("run-on-2", ONE, &[EARLY], &[THREE; 2]) },
        new("brought-back-4", FORK, &[Request { at: &[E], ..INSIDE }, INSIDE], &[&[E], &[A], &[E], &[A]]),
        new("changed-2", HOOK, &[PAY, INSIDE], &[FOUR; 2]),
        new("early-2", HOOK, &[EARLY, INSIDE], &[FOUR; 2]),
        new("when-2", HOOK, &[WHEN, INSIDE], &[FOUR; 2]),
        new("repeat-2", TWO, &[PAY, Request { at: &[F], ..PAY }], &[&[E], &[A]]),
        new("repeat-any-2", TWO, &[PAY, REPEAT], &[FOUR; 2]),
        Scenario {
            run_on: 2,
            ..new(
                "three-ledgers-2",
                HUB,
                &[Request { mode: Mode::Early, at: &[E], ..JOINT }],
                &[&[E, A, C] as &[usize]; 2],
            )
        },
        // These failed before the amendments.
        Scenario { run_on: 1, ..new("forgotten-successor", ONE, &[PAY], &[&[E], &[A], &[B]]) },
        late("unknown-counterparty", &[&[A], &[E]]),
        Scenario { rewriter: Some(E), only_finality: true, ..new("false-book", ONE, &[PAY], &[&[E]]) },
        Scenario { denier: Some(A), moves: true, ..new("denied-after-move", ONE, &[EARLY], &[&[E]]) },
        Scenario { run_on: 2, ..in_turn(mesh(new("one-kernel", ONE, &[PAY, PAY], &[&[E]]))) },
        Scenario { absent: &[C], ..in_turn(new("stranger-down", HUB, &[PAY, ASIDE], &[THREE])) },
        // Losses in turn, and pruning.
        Scenario { run_on: 2, ..in_turn(new("in-turn-3", ONE, &[PAY], &[THREE; 3])) },
        Scenario { prunes: true, ..new("prune-2", ONE, &[PAY, PAY], &[THREE; 2]) },
        Scenario { prunes: true, ..new("prune-repeat-1", TWO, &[PAY, REPEAT], &[FOUR]) },
        // The directory's own loss.
        lost_directory(late("directory-late", &[&[A]])),
        lost_directory(late("directory-late-1", &[FOUR])),
        lost_directory(new("directory-2", ONE, &[PAY], &[THREE; 2])),
        Scenario {
            run_on: 1,
            ..lost_directory(in_turn(new("directory-run-on", ONE, &[PAY], &[&[E], &[A]])))
        },
        // A newer backup follows an older one.
        mesh(new("newer-deal-2", ONE, &[WHEN], &[&[E], &[E]])),
        mesh(new("newer-inside-2", HUB, &[Request { mode: Mode::When, ..WITHIN }], &[&[E], &[E]])),
        // A mesh.
        in_turn(mesh(new("mesh-2", TWO, &[PAY, BACK], &[BOTH; 2]))),
        in_turn(mesh(new("mesh-when", HUB, &[WHEN, ASIDE], &[&[E]]))),
        mesh(new("mesh-forgotten", HUB, &[WHEN, ASIDE], &[&[B], &[E]])),
        in_turn(mesh(new("mesh-early", HUB, &[EARLY, ASIDE], &[&[E]]))),
        in_turn(mesh(new("mesh-credit", HUB, &[PULL, PASS_ON], &[&[E]]))),
        in_turn(mesh(new("mesh-deal-3", ONE, &[WHEN], &[&[E], &[B], &[E]]))),
        in_turn(mesh(new("inside-1", HUB, &[WITHIN, WITHIN], &[&[E]]))),
        in_turn(mesh(new("inside-spend", HUB, &[WITHIN, ASIDE], &[&[E]]))),
        in_turn(mesh(new(
            "inside-deal-spend",
            HUB,
            &[Request { mode: Mode::When, ..WITHIN }, ASIDE],
            &[&[E]],
        ))),
        in_turn(mesh(new("inside-3", HUB, &[WITHIN], &[&[E], &[C], &[E]]))),
        in_turn(mesh(new(
            "inside-deal-3",
            HUB,
            &[Request { mode: Mode::When, ..WITHIN }],
            &[&[E], &[C], &[E]],
        ))),
        // The directory is the witness.
        in_turn(mesh(new("alone-2", ALONE, &[WITHIN, WITHIN], &[&[E], &[E]]))),
        in_turn(mesh(new(
            "alone-deal-2",
            ALONE,
            &[Request { mode: Mode::When, ..WITHIN }, WITHIN],
            &[&[E], &[E]],
        ))),
        Scenario {
            later_ties: &[(E, C)],
            ..in_turn(mesh(new(
                "alone-at-first-2",
                ALONE,
                &[Request { mode: Mode::When, ..WITHIN }],
                &[&[E], &[E]],
            )))
        },
        in_turn(mesh(new("mesh-deal-repeat", TWO, &[WHEN, REPEAT], &[&[E]]))),
        Scenario { absent: &[F, B], ..hasty(in_turn(mesh(new("mesh-down", TWO, &[PAY, BACK], &[&[E]])))) },
        Scenario {
            absent: &[B],
            ..hasty(in_turn(mesh(new("mesh-down-repeat", TWO, &[PAY, REPEAT], &[&[E]]))))
        },
    ]
}

/// These are only sampled.
pub fn sampled() -> Vec<Scenario> {
    let wild = |scenario| Scenario { run_on: 2, slow_greetings: true, ..scenario };
    vec![
        new("repeats-6", TWO, &[PAY, REPEAT, REPEAT], &[FOUR; 6]),
        new("lasting-6", TWO, &[EARLY, Request { at: &[E, F], ..WHEN }, SPEND], &[THREE; 6]),
        new("brought-back-6", HOOK, &[EARLY, INSIDE, REPEAT], &[&[E], &[A], &[E], &[A], FOUR, FOUR]),
        new("chain-8", CHAIN, &[EARLY, CHANGED, REPEAT], &[FIVE; 8]),
        Scenario { slow_greetings: true, ..new("full-8", FULL, &[WHEN, JOINT, ONWARD], &[FIVE; 8]) },
        new("gap-4", HUB, &[PAY, Request { at: &[E], ..ONWARD }], &[&[E], &[B], &[E], &[A]]),
        Scenario { run_on: 2, ..new("run-on-3", TWO, &[PAY, REPEAT, SPEND], &[FOUR; 3]) },
        wild(new("wild-one-5", ONE, &[PAY, EARLY, WHEN], &[THREE; 5])),
        wild(new("wild-two-8", TWO, &[EARLY, REPEAT, SPEND], &[FOUR; 8])),
        wild(new("wild-chain-8", CHAIN, &[WHEN, CHANGED, REPEAT], &[FIVE; 8])),
        wild(new("wild-full-8", FULL, &[PAY, JOINT, CHANGED], &[FIVE; 8])),
        wild(Scenario { prunes: true, ..new("wild-prune-8", TWO, &[EARLY, REPEAT, SPEND], &[FOUR; 8]) }),
        wild(hasty(Scenario {
            prunes: true,
            ..new("hasty-prune-8", FULL, &[JOINT, JOINT, WHEN], &[FIVE; 8])
        })),
        Scenario { directory_losses: 3, ..new("directory-8", FULL, &[EARLY, JOINT, REPEAT], &[FIVE; 8]) },
        wild(lost_directory(in_turn(new("directory-in-turn-6", TWO, &[WHEN, REPEAT, SPEND], &[FOUR; 6])))),
        wild(late("wild-late-8", &[FOUR; 8])),
        wild(in_turn(new("in-turn-8", FULL, &[EARLY, JOINT, ONWARD], &[FIVE; 8]))),
        wild(in_turn(mesh(new("mesh-in-turn-6", TWO, &[PAY, BACK, AGAIN], &[BOTH; 6])))),
        wild(mesh(new("wild-mesh-6", TWO, &[WHEN, BACK, AGAIN], &[BOTH; 6]))),
        wild(mesh(new("newer-6", HUB, &[WHEN, WITHIN, ASIDE], &[&[E, B, C] as &[usize]; 6]))),
        wild(hasty(new("hasty-two-8", TWO, &[EARLY, REPEAT, REPEAT], &[FOUR; 8]))),
        wild(hasty(new("hasty-full-8", FULL, &[JOINT, JOINT, WHEN], &[FIVE; 8]))),
    ]
}

/// What the amended rules do not prevent. Each must fail with every rule in force.
pub fn limits() -> Vec<Scenario> {
    let down = |name, next| Scenario { absent: &[B], ..mesh(new(name, HUB, &[PAY, next], &[&[E]])) };
    vec![
        Scenario { excuses: false, ..new("no-excuse", ONE, &[PAY], &[THREE; 3]) },
        lost_directory(late("unsure-opens-without-a-stranger", &[&[A], &[B]])),
        Scenario { run_on: 1, ..lost_directory(new("all-forget-a-successor", ONE, &[PAY], &[&[E], &[A]])) },
        down("patience-waits", ASIDE),
        Scenario { excuses_haste: false, ..hasty(down("haste-overdraws", ASIDE)) },
        Scenario {
            excuses_haste: false,
            ..hasty(down("haste-pays-a-changed-repeat", Request { at: &[E], ..CHANGED }))
        },
    ]
}

/// Each part of a rule, where it is stated, and a scenario that must fail without it.
pub const REMOVALS: &[(Rule, &str, &str)] = &[
    (Rule::KeyIsThePayers, "rule 1", "repeat-1"),
    (Rule::RefundUsesUpTheKey, "rule 3", "repeat-1"),
    (Rule::CommitNeedsEveryHold, "rule 4", "spend-1"),
    (Rule::CommitIsSaidByALedger, "rule 5", "repeat-1"),
    (Rule::RefundIsSaidByThePayer, "rule 5", "repeat-1"),
    (Rule::RefundNeedsTheAccount, "rule 5", "astray-1"),
    (Rule::LossBeginsAnEpoch, "amendment 1", "repeat-1"),
    (Rule::Fence, "amendment 1", "repeat-1"),
    (Rule::DirectoryHasEpochs, "amendment 1", "in-turn-3"),
    (Rule::DirectoryHasTies, "amendment 1", "unknown-counterparty"),
    (Rule::DirectoryHasBranches, "amendment 1", "brought-back-4"),
    (Rule::LedgerConfirms, "amendment 1", "brought-back-4"),
    (Rule::EscrowConfirms, "amendment 1", "brought-back-4"),
    (Rule::RestoredDirectoryIsClosed, "amendment 1", "directory-late"),
    (Rule::RollCallFollowsTies, "amendment 1", "directory-late"),
    (Rule::RollCallHasOthersEpochs, "amendment 1", "directory-run-on"),
    (Rule::CallerJoinsRollCall, "amendment 1", "directory-late"),
    (Rule::GapIsStored, "amendment 2", "repeats-6"),
    (Rule::GapLastsUntilWhole, "amendment 2", "gap-4"),
    (Rule::EndsAreFinal, "amendment 2", "false-book"),
    (Rule::EveryReport, "amendment 3", "repeat-1"),
    (Rule::AnyEndStands, "amendment 3", "repeat-1"),
    (Rule::LastingTryGoesOn, "amendment 3", "early-1"),
    (Rule::GoingOnNeedsEveryHold, "amendment 3", "lasting-6"),
    (Rule::GoingOnNeedsWholePayers, "amendment 3", "mesh-early"),
    (Rule::EveryBook, "amendment 4", "repeat-1"),
    (Rule::BookNamesAbsentees, "amendment 4", "mesh-when"),
    (Rule::BookHasHolds, "amendment 4", "when-1"),
    (Rule::AbsenteesAreRefused, "amendment 5", "mesh-down-repeat"),
    (Rule::UnsureConfirmsNoRefund, "amendment 5", "mesh-down-repeat"),
    (Rule::RefundIsKeptElsewhere, "amendment 6", "one-kernel"),
    (Rule::DecidedIsSaidElsewhere, "amendment 6", "mesh-early"),
    (Rule::CreditBesideCommitsLast, "amendment 6", "mesh-credit"),
    (Rule::FundedIsMarkedElsewhere, "amendment 6", "mesh-when"),
    (Rule::InsideHasAWitness, "amendment 6", "inside-1"),
    (Rule::InsideAwaitsEveryReport, "amendment 6", "inside-1"),
    (Rule::WitnessIsBooked, "amendment 6", "inside-3"),
    (Rule::DealIsRevived, "amendment 6", "mesh-when"),
    (Rule::RevivedHoldIsChecked, "amendment 6", "mesh-forgotten"),
    (Rule::DealIsFreedLast, "amendment 6", "mesh-when"),
    (Rule::LoggedEndStands, "amendment 6", "mesh-when"),
    (Rule::LoggedFactIsReplayed, "amendment 6", "alone-2"),
    (Rule::OldIdIsRefused, "amendment 7", "prune-repeat-1"),
    (Rule::FloorCoversTheEscrow, "amendment 7", "prune-2"),
    (Rule::RecoveryStopsPruning, "amendment 7", "prune-repeat-1"),
];
