//! A party's log of its operator's acts. The directory keeps a copy, sealed under the party's key.

use chacha20poly1305::{
    ChaCha20Poly1305, KeyInit,
    aead::{Aead, Payload},
};
use vatkeep_sdk::{prelude::*, serde::de::DeserializeOwned};

use super::{Party, Role, consult::Stage, strike::Struck};
use crate::{
    directory::{LogPage, Upload},
    packing::pack,
};

const PAGE_BYTES: usize = 32 << 10;
/// Begins a page from which acts are struck. It is no number, so version 0.7 asks for an upgrade.
const HAS_GAPS: [u8; 10] = [0xff; 10];
const MOST_MOVED: usize = 1000;
const NONCE_BYTES: usize = 12;
const RECEIPT_PATIENCE: Duration = Duration::from_secs(30);

const UNRECORDED: Alarm = Alarm::new(
    "unrecorded",
    "The directory lacks some of what this vat's operator has done, so a restore would undo that. It is sent as soon as the \
     directory answers; `recovery` says why it has not.",
);

#[record(packed)]
#[derive(Default)]
pub(super) struct Counts {
    pub acts: u64,
    pub late_acts: u64,
    /// How many of `acts` have been done here, and how many the directory has.
    pub done: u64,
    pub recorded: u64,
}

pub(super) fn decode<T: DeserializeOwned>(body: &[u8]) -> Result<T> {
    postcard::from_bytes(body)
        .map_err(|error| format!("this code cannot read the log ({error}); upgrade the vat").into())
}

/// Gives a restored party a few seconds to fetch its log, before a change that is refused without that.
pub(crate) async fn await_log<R: Role>(this: Ref<R>) -> Result<()> {
    let began_in = incarnation();
    for failures in 0..7 {
        if this.read(R::has_log) {
            break;
        }
        super::pause(failures).await;
    }
    check_history(began_in)
}

/// For a call that has waited, and is about to change something. If a backup had it, it may have been done and undone since.
pub(crate) fn check_history(began_in: u64) -> Result<()> {
    let refusal = || {
        crate::Cause::LedgerUnavailable
            .refusal("the vat was restored meanwhile; repeat this if it is still wanted")
    };
    (began_in == incarnation()).then_some(()).ok_or_else(refusal)
}

/// Waits until no restore can undo the acts so far without the operator's word. They stand even if this fails.
pub(crate) async fn recorded<R: Role>(this: Ref<R>) -> Result<()> {
    let receipt = this.read(R::receipt);
    let Some(receipt) = receipt else { return Ok(()) };
    receipt.await.map_err(|error| {
        let why = if error.code() == Some(Code::Overdue) { super::SILENT } else { error.message() };
        format!(
            "this is in force, but a restore would undo it, since the directory lacks it ({why}); repeat it"
        )
        .into()
    })
}

impl Party {
    /// Returns whether there is something to send.
    pub(super) fn append(&mut self, act: &Bytes) -> bool {
        if !self.is_sure() || self.has_late_acts() {
            // What follows an act is not read. It tells this one from its like, once both are in the log.
            self.late_acts
                .insert(&self.counts.late_acts, &[&act[..], &random().to_le_bytes()].concat().into());
            self.counts.late_acts += 1;
            return self.is_sure();
        }
        self.push(act);
        self.directory.is_some()
    }

    fn push(&mut self, act: &Bytes) {
        self.note_unrecorded();
        self.acts.insert(&self.counts.acts, act);
        self.counts.acts += 1;
        self.counts.done = self.counts.acts;
    }

    pub(super) fn has_late_acts(&self) -> bool {
        self.counts.late_acts > 0
    }

    /// Moves a slice of them into the log. Until all are there, new acts go behind them, and the directory is sent nothing.
    pub(super) fn append_late_acts(&mut self) {
        for (number, act) in Vec::from_iter(self.late_acts.iter().take(page_of(MOST_MOVED)).sliced()) {
            self.late_acts.set_many([(number, None::<Bytes>)]);
            self.push(&act);
        }
        if self.late_acts.iter().next().is_none() {
            self.counts.late_acts = 0;
        }
    }

    pub(super) fn has_unrecorded(&self) -> bool {
        self.directory.is_some()
            && (self.must_record || self.counts.recorded < self.counts.acts || self.receipt.is_some())
    }

    pub(crate) fn note_unrecorded(&mut self) {
        if self.directory.is_some() && !self.must_record {
            UNRECORDED.raise_after(crate::PATIENCE, "log");
            self.must_record = true;
        }
    }

    pub(super) fn clear_unrecorded(&mut self) {
        UNRECORDED.clear("log");
        self.must_record = false;
    }

    pub(super) fn receipt(&mut self) -> Option<Promise<()>> {
        if self.directory.is_none() || self.history == incarnation() && self.stage == Stage::Unsure {
            return None;
        }
        self.receipt.take_if(|(promise, _)| promise.settled().is_some());
        (self.has_unrecorded() || !self.is_sure() || self.turn.is_some())
            .then(|| self.receipt.get_or_insert_with(|| Promise::open_for(RECEIPT_PATIENCE)).0)
    }

    fn cipher(&self) -> ChaCha20Poly1305 {
        ChaCha20Poly1305::new_from_slice(&self.key[..32]).expect("a key's length is checked")
    }

    /// It walks only where acts have been struck. A walk to the log's end would read the next map's first row, however large.
    fn acts_between(&self, mut next: u64, end: u64) -> impl Iterator<Item = (u64, Bytes)> {
        std::iter::from_fn(move || {
            let from = Some(next).filter(|next| *next < end)?;
            let found =
                self.acts.get(&from).map(|act| (from, act)).or_else(|| self.acts.iter_from(&from).next());
            found.filter(|(number, _)| *number < end).inspect(|(number, _)| next = number + 1)
        })
    }

    /// The number after the last act that fits in a page, or else `most`.
    pub(super) fn end_of_page(&self, first: u64, most: u64) -> u64 {
        let (most, mut bytes) = (most.min(first + u64::from(u32::MAX)), 0);
        let is_past = |(_, act): &(u64, Bytes)| {
            let is_full = bytes >= PAGE_BYTES;
            bytes += act.len();
            is_full
        };
        self.acts_between(first, most).find(is_past).map_or(most, |(number, _)| number)
    }

    pub(super) fn seal(&self, first: u64, end: u64) -> LogPage {
        let acts = Vec::from_iter(self.acts_between(first, end));
        let count = (end - first) as u32;
        let body = match acts.len() == count as usize {
            true => pack(&Vec::from_iter(acts.iter().map(|(_, act)| act))).to_vec(),
            false => [&HAS_GAPS[..], &pack(&(count, self.striking.struck, acts))].concat(),
        };
        let nonce: [u8; NONCE_BYTES] =
            *[random(), random()].map(u64::to_le_bytes).as_flattened().first_chunk().expect("it is longer");
        let payload = Payload { msg: &body, aad: &page_label(first) };
        let sealed = self.cipher().encrypt(&nonce.into(), payload).expect("a page is short");
        LogPage { first, count, sealed: [&nonce[..], &sealed].concat().into() }
    }

    /// The next page for the directory, and whom to tell once it has that.
    pub(super) fn upload(&mut self) -> (Upload, Option<Resolver<()>>) {
        let first = self.counts.recorded;
        let page = self.seal(first, self.end_of_page(first, self.counts.acts.max(first)));
        let is_last = page.end() == self.counts.acts;
        self.must_record &= !is_last;
        let (identity, branches, insists) = (self.identity, self.branches.clone(), self.is_alone);
        let waiting = self.receipt.take_if(|_| is_last).map(|(_, resolver)| resolver);
        (Upload { identity, branches, page, is_last, insists }, waiting)
    }

    /// Keeps those of a page's acts that it lacks.
    pub(super) fn download(&mut self, page: &LogPage) -> Result<()> {
        let open = |(nonce, msg): (&[u8; NONCE_BYTES], &[u8])| {
            self.cipher().decrypt(nonce.into(), Payload { msg, aad: &page_label(page.first) }).ok()
        };
        let body = page.sealed.split_first_chunk().and_then(open);
        let body = body.ok_or("its log does not open with this recovery key")?;
        let (count, struck, acts): (u32, Struck, Vec<(u64, Bytes)>) = match body.strip_prefix(&HAS_GAPS) {
            Some(rest) => decode(rest)?,
            None => {
                let acts: Vec<Bytes> = decode(&body)?;
                (acts.len() as u32, Struck::default(), (page.first..).zip(acts).collect())
            }
        };
        let known = self.counts.acts;
        ensure!(page.first <= known && count == page.count, "its log has a gap");
        self.striking.lacks_some |= known < page.end() && struck.are_missed_after(self.counts.done);
        self.striking.struck = self.striking.struck.max(struck);
        // One that takes another's place may have begun a log of its own.
        self.acts.remove_range(&known, &u64::MAX, usize::MAX);
        let mut late = self.late_acts.iter().next();
        for (number, act) in acts.iter().filter(|(number, _)| *number >= known) {
            if let Some((its, _)) = late.take_if(|(_, late)| late == act) {
                self.late_acts.set_many([(its, None::<Bytes>)]);
                late = self.late_acts.iter().next();
            }
            self.acts.insert(number, act);
        }
        self.counts.acts = known.max(page.end());
        Ok(())
    }

    pub(crate) fn recovery_key(&self) -> String {
        hex::encode([&self.identity.to_be_bytes()[..], &self.key].concat())
    }

    pub(super) fn set_recovery_key(&mut self, text: &str) -> Result<()> {
        let bytes = hex::decode(text.trim()).unwrap_or_default();
        let parts = bytes.split_first_chunk().filter(|(_, key)| key.len() == self.key.len());
        let (identity, key) =
            parts.ok_or("a recovery key is the 112 hexadecimal digits that `recovery_key` gave")?;
        (self.identity, self.key) = (u64::from_be_bytes(*identity), key.to_vec().into());
        Ok(())
    }
}

/// Ties a page to its place, and tells it from all else that is sealed under the key.
fn page_label(first: u64) -> Vec<u8> {
    [&b"acts"[..], &first.to_le_bytes()].concat()
}
