//! Modules on their way to another copy. They go one at a time, since heartbeats and records wait behind each.
//!
//! After an election or a new connection the other copy nearly always has them, so each is first offered by its hash.

use std::{collections::VecDeque, sync::Mutex, time::Duration};

use bytes::Bytes;
use tokio::{
    sync::{Notify, watch},
    time::{sleep, timeout},
};
use vatkeep_abi::CodeId;

use super::{MODULE, RAFT};
use crate::shared::lock;

/// The newest modules that the leader has run are offered on each new connection, up to this much.
const KEPT_BYTES: usize = 16 << 20;
const BYTES_PER_S: f64 = 500_000.0;
/// Earlier programs never answer an offer.
const ANSWER_PATIENCE: Duration = Duration::from_secs(5);
/// A [`Word`] is of the kind [`RAFT`], since they hang up at any new kind. It begins like no envelope, so they drop it.
const WORD: [u8; 11] = [0xfe; 11];

pub(super) type Module = (CodeId, Bytes);

/// What one copy says to another about a module.
#[derive(Clone, Copy, PartialEq, Debug)]
pub(crate) enum Word {
    Offer(CodeId),
    /// The answer to an offer, on the same connection: it has that compiled.
    Has(CodeId),
    Lacks(CodeId),
}

impl Word {
    pub fn encode(self) -> Bytes {
        let (tag, code) = match self {
            Self::Offer(code) => (0, code),
            Self::Has(code) => (1, code),
            Self::Lacks(code) => (2, code),
        };
        [&WORD[..], &[tag], &code.0].concat().into()
    }

    pub fn decode(message: &[u8]) -> Option<Self> {
        let (&tag, code) = message.strip_prefix(&WORD)?.split_first()?;
        let word = [Self::Offer, Self::Has, Self::Lacks].into_iter().nth(tag.into())?;
        Some(word(CodeId(code.try_into().ok()?)))
    }
}

pub(super) fn keep_newest(modules: &mut VecDeque<Module>, module: Module) {
    modules.push_back(module);
    while modules.len() > 1 && modules.iter().map(|(_, bytes)| bytes.len()).sum::<usize>() > KEPT_BYTES {
        modules.pop_front();
    }
}

pub(crate) struct Backlog {
    modules: Mutex<VecDeque<Module>>,
    has_grown: Notify,
    answer: watch::Sender<Option<Word>>,
}

impl Backlog {
    pub(super) fn new(modules: VecDeque<Module>) -> Self {
        Self { modules: Mutex::new(modules), has_grown: Notify::new(), answer: Default::default() }
    }

    pub(super) fn push(&self, module: Module) {
        keep_newest(&mut lock(&self.modules), module);
        self.has_grown.notify_one();
    }

    pub(super) fn hear(&self, answer: Word) {
        self.answer.send_replace(Some(answer));
    }

    /// `send` takes a message and its kind. It never ends.
    pub async fn drain(&self, send: impl Fn(u8, Bytes)) {
        loop {
            let Some((code, module)) = lock(&self.modules).pop_front() else {
                self.has_grown.notified().await;
                continue;
            };
            self.answer.send_replace(None);
            send(RAFT, Word::Offer(code).encode());
            if !self.is_declined(code).await {
                let pause = Duration::from_secs_f64(module.len() as f64 / BYTES_PER_S);
                send(MODULE, module);
                sleep(pause).await;
            }
        }
    }

    async fn is_declined(&self, code: CodeId) -> bool {
        let [has, lacks] = [Word::Has(code), Word::Lacks(code)].map(Some);
        let mut answers = self.answer.subscribe();
        let answer = timeout(ANSWER_PATIENCE, answers.wait_for(|answer| [has, lacks].contains(answer))).await;
        matches!(answer, Ok(Ok(answer)) if *answer == has)
    }
}

#[cfg(test)]
mod tests {
    use std::cell::RefCell;

    use fastrand::Rng;
    use tokio::time::Instant;

    use super::*;

    /// The other copy has a module, lacks it, says nothing as an earlier program would, or answers about another.
    #[tokio::test(start_paused = true)]
    async fn modules_go_in_order_unless_the_copy_has_them_and_leave_the_link_free_between_them() {
        for seed in 0..32 {
            let (mut rng, code) = (Rng::with_seed(seed), |nth| CodeId([nth; 32]));
            let answers = |nth| [Word::Has(code(nth)), Word::Lacks(code(nth)), Word::Has(code(nth + 1))];
            let answers = Vec::from_iter((0..8).map(|nth| answers(nth).into_iter().nth(rng.usize(..4))));
            let module = |nth| (code(nth), Bytes::from(vec![nth; BYTES_PER_S as usize]));
            let (backlog, sent) = (Backlog::new((0..4).map(module).collect()), RefCell::new(Vec::new()));
            let began = Instant::now();
            let copy = |kind, message: Bytes| match (kind, Word::decode(&message)) {
                (RAFT, Some(Word::Offer(CodeId([nth, ..])))) => {
                    let answer = answers[usize::from(nth)].and_then(|answer| Word::decode(&answer.encode()));
                    answer.into_iter().for_each(|answer| backlog.hear(answer));
                    (nth < 4).then(|| backlog.push(module(nth + 4)));
                }
                (MODULE, None) => sent.borrow_mut().push((message[0], began.elapsed().as_secs())),
                other => panic!("{other:?}"),
            };
            timeout(Duration::from_secs(100), backlog.drain(copy)).await.unwrap_err();

            let (mut expected, mut at_s) = (Vec::new(), 0);
            for (nth, answer) in (0..).zip(answers).filter(|(nth, it)| *it != Some(Word::Has(code(*nth)))) {
                at_s += if answer == Some(Word::Lacks(code(nth))) { 0 } else { ANSWER_PATIENCE.as_secs() };
                expected.push((nth, at_s));
                at_s += 1;
            }
            assert_eq!(sent.take(), expected, "seed {seed}");
        }
    }
}
