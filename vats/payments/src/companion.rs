//! What a bank and a hub have in common: each runs on the kernel of a *party*, a ledger or an escrow, and follows its rows.
//!
//! Both are in the same backup, so a companion is never ahead of its party, and reads again what that recovers. What it
//! cannot work out from rows it keeps as *notes* in the party's log, which the directory gives back after a restore.
//! One call does all the reading. Others wait for it with [`catch_up`]. It takes a page in [slices](unread), and after a trap it
//! asks for less and takes less.

mod unread;

pub(crate) use unread::Rows;
use unread::{PageEnd, Portion, Unread, keep};
use vatkeep_sdk::{
    Cancelled, Object, Restart,
    abi::Value,
    cbor,
    prelude::*,
    serde::{Serialize, de::DeserializeOwned},
};

use crate::{Bell, PATIENCE, Page, SLICE_ROWS, for_now};

/// While rows keep coming, each page waits this long for more.
const LINGER: Duration = Duration::from_millis(50);
const RETRY: Duration = Duration::from_millis(250);
/// A trap that comes this long after the last counts as a first.
const CALM: Duration = Duration::from_secs(3600);

const LACKS_LOG: &str = "the vat cannot tell whether this was revoked, since it lacks the log of that time";

const STALE: Alarm = Alarm::new(
    "cannot_follow",
    "It cannot read the ledger or the escrow beside it, and answers nothing that depends on that. Any call's error says why.",
);

pub(crate) trait Companion: Object {
    type Note: Serialize + DeserializeOwned;
    /// The party's method that lists its rows.
    const LISTING: &str;
    /// The one that a party of version 0.7 has in its place, and a row of that.
    const EARLIER_LISTING: &str;
    type EarlierRow: DeserializeOwned + Sync;

    fn place(&self) -> &Place;
    fn place_mut(&mut self) -> &mut Place;
    fn take_note(&mut self, this: Ref<Self>, note: Self::Note);
    /// With this ID, the party can be told to drop the note.
    fn see_note(&mut self, _note: &Self::Note, _id: u64) {}
    fn pack(row: &Self::EarlierRow) -> Bytes;
    /// It is called again with those that it leaves.
    fn take_rows(&mut self, rows: &mut Rows<'_>);
    /// Whether it keeps any where version 0.7 does not look.
    fn has_shelved_rows(&self) -> bool;
    /// The party had pruned its rows up to this one before they were read.
    fn lack_rows(&mut self, through: u64);
    fn has_revoked(&self, reader: u64) -> bool;
    /// Until it is, those who catch up with a recovered party go on waiting.
    fn is_ready(&self) -> bool {
        true
    }
}

#[record]
pub(crate) struct Place {
    /// Its root.
    pub party: Ref,
    notes: u64,
    cursor: Option<String>,
    last: u64,
    /// The history in which it has read every note.
    informed_in: u64,
    /// Those who need a reading that has yet to begin, and those whose reading has.
    waiting: Option<(Promise<bool>, Resolver<bool>)>,
    served: Option<Resolver<bool>>,
    /// Ends the reading call's rest.
    pub bell: Bell,
    news: Option<Promise>,
    is_stale: bool,
    /// That of the latest reading call. An earlier one changes nothing more, so another may be begun at any time.
    #[serde(default, rename = "round")]
    round: u64,
    /// How many traps have come close together, and when work begins again after the last.
    #[serde(default, rename = "traps")]
    traps: Option<(u32, Moment)>,
    /// Its party's. A reader's deed names one, which ends if a recovery skips the log that has the revocations.
    #[serde(default, rename = "eras")]
    pub eras: Vec<u64>,
    /// Whether the party lacked nothing, as a reading was last served. Open calls of version 0.7 go by the promise's own value,
    /// which is false once they would miss rows.
    #[serde(default, rename = "was_whole")]
    was_whole: bool,
    #[serde(default, rename = "unread")]
    unread: Option<Unread>,
    #[serde(default, rename = "portion")]
    portion: Portion,
}

/// A page of the party's rows.
#[record]
struct Packed {
    rows: Bytes,
    /// It may have left some of them out.
    count: u64,
    next: Option<String>,
    more: bool,
}

#[record]
struct Notes {
    notes: Vec<Bytes>,
    /// Version 0.7 does not say, and drops no note.
    #[serde(default, rename = "next")]
    next: Option<u64>,
    more: bool,
    /// The party has recovered all that it lost.
    whole: bool,
    pruned: u64,
    #[serde(default)]
    eras: Vec<u64>,
}

/// What the kernel keeps of a reader whose URL is pinned.
#[record]
#[derive(Clone)]
pub struct Deed {
    pub(crate) reader: u64,
    era: Option<u64>,
    /// What a bank has given, if it is no reader.
    #[serde(default, skip_serializing_if = "Option::is_none", rename = "gift")]
    pub(crate) gift: Option<crate::bank::Gift>,
}

/// What it keeps in place of that while the vat runs version 0.7: a part of the settlement vats' `Sketch`.
#[record]
#[derive(Clone)]
pub struct Sketch {
    class: u32,
    record: Bytes,
    was_log_skipped: bool,
}

#[record]
#[derive(Clone, Copy, PartialEq)]
pub(crate) enum Reading {
    Behind,
    /// It has all that there was when it asked, and that was something new.
    Busy,
    Quiet,
    /// The party is recovering, or did not answer.
    Unsure,
}

impl Place {
    pub fn new(party: Ref) -> Self {
        let (notes, cursor, last, informed_in, waiting, served, bell, news, is_stale) = Default::default();
        Self {
            party,
            notes,
            cursor,
            last,
            informed_in,
            waiting,
            served,
            bell,
            news,
            is_stale,
            round: 0,
            traps: None,
            eras: Vec::new(),
            was_whole: false,
            unread: None,
            portion: Portion::default(),
        }
    }

    pub fn is_informed(&self) -> bool {
        self.informed_in == incarnation()
    }

    /// Whether it is reading the notes of a vat whose place it has taken.
    pub fn is_new(&self) -> bool {
        self.informed_in == 0
    }

    pub fn begin_round(&mut self) -> u64 {
        self.round += 1;
        self.round
    }

    /// Returns when to begin again, unless that is planned already. Each trapped call is kept, so the pauses grow.
    pub fn note_trap(&mut self, failure: &SendFailure) -> Option<Moment> {
        warn!("work that no caller waits for has failed, and will begin again: {}", failure.error);
        self.portion.shrink();
        let count = match self.traps {
            Some((_, at)) if Moment::now() < at => return None,
            Some((count, at)) if Moment::now() < at + CALM => (count + 1).min(9),
            _ => 0,
        };
        Some(self.traps.insert((count, Moment::now() + Duration::from_secs(1 << count))).1)
    }

    /// Whether work has lately trapped again and again.
    pub fn keeps_trapping(&self) -> bool {
        self.traps.is_some_and(|(count, at)| count > 0 && Moment::now() < at + CALM)
    }

    fn note_failure(&mut self, error: Option<&Error>) {
        match (std::mem::replace(&mut self.is_stale, error.is_some()), error) {
            (false, Some(_)) => STALE.raise_after(PATIENCE, "party"),
            (true, None) => STALE.clear("party"),
            _ => {}
        }
        if let Some(error) = error {
            self.served.take().inspect(|served| _ = served.reject(error.message()));
        }
    }
}

pub(crate) fn is_latest<C: Companion>(this: Ref<C>, round: u64) -> bool {
    this.read(|it| it.place().round == round)
}

/// For [`Vat::TAKE_OVER`]: work that no caller waits for never goes on in older code.
pub(crate) fn take_over(call: Cancelled) -> Result<Option<Restart>> {
    Ok(match call.method {
        "work" | "work_on" => Some(Restart::new("work", ())),
        "step" => Some(Restart::new("step", ())),
        _ => None,
    })
}

/// Reads one page. A call that waits saves all that it has read, so a `tail!` should follow.
pub(crate) async fn read<C: Companion>(this: Ref<C>, round: u64) -> Reading {
    if this.read(|it| it.place().unread.is_some()) {
        // A slice has a crank of its own.
        sleep(Duration::ZERO).await;
        let slice = is_latest(this, round).then(|| this.update(|it| take_unread(it, this)));
        return slice.flatten().unwrap_or(Reading::Behind);
    }
    let history = incarnation();
    let (party, first, cursor, last, most) = this.update(|it| {
        let place = it.place_mut();
        if place.served.is_none() {
            place.served = place.waiting.take().map(|(_, resolver)| resolver);
        }
        (place.party, place.notes, place.cursor.clone(), place.last, place.portion.0)
    });
    let ask_for_notes = || party.call::<Notes>("notes", (vatkeep_sdk::address(), first, last));
    let notes = ask_for_notes();
    let whole_page = || party.call::<Packed>(C::LISTING, (&cursor,));
    let (mut notes, mut page) =
        join(notes, most.map_or_else(whole_page, |most| party.call(C::LISTING, (&cursor, most)))).await;
    // A party that has yet to be upgraded takes no bound.
    if most.is_some() && page.as_ref().is_err_and(|error| error.code() == Some(Code::BadArguments)) {
        (notes, page) = join(ask_for_notes(), whole_page()).await;
    }
    if page.as_ref().is_err_and(|error| error.code() == Some(Code::NoSuchMethod)) {
        let asked = ask_for_notes();
        let earlier = party.call::<Page<C::EarlierRow, String>>(C::EARLIER_LISTING, (cursor, SLICE_ROWS));
        let (again, earlier) = join(asked, earlier).await;
        let packed = |Page { rows, next, more }: Page<_, _>| Packed {
            rows: Vec::from_iter(rows.iter().flat_map(|row| C::pack(row).to_vec())).into(),
            count: rows.len() as u64,
            next,
            more,
        };
        (notes, page) = (again, earlier.map(packed));
    }
    if history != incarnation() || !is_latest(this, round) {
        return Reading::Behind;
    }
    this.update(|it| {
        let reading = notes.as_ref().map_err(Error::clone).and_then(|notes| take(it, this, notes, &page));
        it.place_mut().note_failure(reading.as_ref().err());
        reading.unwrap_or(Reading::Unsure)
    })
}

pub(crate) fn has_trapped(error: &Error) -> bool {
    matches!(error.code(), Some(Code::Trapped | Code::OutOfFuel | Code::OutOfMemory))
}

fn take<C: Companion>(it: &mut C, this: Ref<C>, notes: &Notes, page: &Result<Packed>) -> Result<Reading> {
    let has_taken_all = take_notes(it, this, &notes.notes)?;
    it.place_mut().notes = notes.next.unwrap_or(it.place().notes + notes.notes.len() as u64);
    if notes.more || !has_taken_all {
        return Ok(Reading::Behind);
    }
    let may_answer = it.is_ready() || !notes.whole;
    let place = it.place_mut();
    place.informed_in = incarnation();
    place.eras.clone_from(&notes.eras);
    if notes.pruned > place.last {
        (place.cursor, place.last) = (None, notes.pruned);
        it.lack_rows(notes.pruned);
        return Ok(Reading::Behind);
    }
    if page.as_ref().is_err_and(has_trapped) {
        place.portion.shrink();
    }
    let Packed { rows, count, next, more } = page.as_ref().map_err(Error::clone)?;
    (place.cursor, place.last) = (next.clone(), place.last + count);
    let reading = match () {
        () if *more => Reading::Behind,
        () if !notes.whole => Reading::Unsure,
        () if *count == 0 => Reading::Quiet,
        () => Reading::Busy,
    };
    let whole = (!more && may_answer).then_some(notes.whole);
    if !rows.is_empty() {
        crate::declare_rows(*count as usize);
    }
    Ok(take_rows(it, rows, None, PageEnd { history: incarnation(), reading, whole }))
}

/// Keeps those that this crank has no room for. Returns whether there were none.
fn take_notes<C: Companion>(it: &mut C, this: Ref<C>, notes: &[Bytes]) -> Result<bool> {
    let read = |note| postcard::take_from_bytes::<C::Note>(note);
    let all = notes.iter().map(|note| read(note)).collect::<Result<Vec<_>, _>>();
    let all = all.map_err(|_| "this code cannot read its notes; upgrade the vat")?;
    let mut taken = 0;
    for (note, rest) in all.into_iter().take(it.place().portion.most()).sliced() {
        rest.first_chunk().inspect(|id| it.see_note(&note, u64::from_le_bytes(**id)));
        it.take_note(this, note);
        taken += 1;
    }
    let is_all = taken == notes.len();
    it.place_mut().unread = (!is_all).then(|| Unread::Notes(keep(notes[taken..].to_vec())));
    // The rows need a crank of their own.
    Ok(is_all && (taken == 0 || !is_spent()))
}

/// The same for rows. After the last, it answers those who waited for their page.
fn take_rows<C: Companion>(it: &mut C, packed: &[u8], kept: Option<Promise<Bytes>>, end: PageEnd) -> Reading {
    let mut rows = Rows::new(packed, it.place().portion);
    if !packed.is_empty() {
        it.take_rows(&mut rows);
        it.place_mut().portion.grow();
    }
    let (place, rest) = (it.place_mut(), rows.rest());
    let kept = || kept.unwrap_or_else(|| keep(rest.to_vec().into()));
    place.unread = (!rest.is_empty()).then(|| Unread::Rows(kept(), rest.len(), end));
    if !rest.is_empty() || end.history != incarnation() {
        return Reading::Behind;
    }
    if let Some(whole) = end.whole
        && let Some(served) = place.served.take()
    {
        place.was_whole = whole;
        served.fulfil(whole && !it.has_shelved_rows());
    }
    end.reading
}

/// Takes a slice of the rest of the last page, which an earlier crank has kept.
fn take_unread<C: Companion>(it: &mut C, this: Ref<C>) -> Option<Reading> {
    const KEPT: &str = "it was fulfilled as it was made";
    Some(match it.place_mut().unread.take()? {
        Unread::Notes(kept) => {
            take_notes(it, this, &kept.settled().and_then(Result::ok).expect(KEPT))
                .expect("they were read before");
            Reading::Behind
        }
        Unread::Rows(kept, left, end) => {
            let rows = kept.settled().and_then(Result::ok).expect(KEPT);
            take_rows(it, &rows[rows.len() - left..], Some(kept), end)
        }
    })
}

/// Waits until it is time to read again.
pub(crate) async fn rest<C: Companion>(this: Ref<C>, round: u64, reading: Reading) {
    if reading == Reading::Behind || !is_latest(this, round) || this.read(|it| it.place().waiting.is_some()) {
        return;
    }
    let bell = this.update(|it| it.place_mut().bell.listen());
    if reading != Reading::Quiet {
        _ = timeout(if reading == Reading::Busy { LINGER } else { RETRY }, bell).await;
        return;
    }
    let news = this.update(|it| {
        let Place { news, party, cursor, .. } = it.place_mut();
        news.take_if(|news| news.settled().is_some());
        *news.get_or_insert_with(|| party.call::<Ref>("reader", ()).call("follow", (&*cursor, 1)))
    });
    if first(&[bell.cast(), news]).await.1.is_err() {
        sleep(LINGER).await;
    }
}

/// For one who has other things to wait for, before [`catch_up_by`].
pub(crate) fn ask_for_reading<C: Companion>(this: Ref<C>) -> Promise<bool> {
    this.update(|it| {
        let place = it.place_mut();
        place.bell.ring();
        place.waiting.take_if(|(promise, _)| promise.settled().is_some());
        place.waiting.get_or_insert_with(|| Promise::open_for(PATIENCE)).0
    })
}

pub(crate) async fn await_reading<C: Companion>(this: Ref<C>) -> Result<bool> {
    hear_reading(this, ask_for_reading(this)).await
}

async fn hear_reading<C: Companion>(this: Ref<C>, reading: Promise<bool>) -> Result<bool> {
    let is_whole = reading.await.map_err(|error| match error.code() {
        Some(Code::Overdue) => for_now("unavailable", "the vat is still reading older payments"),
        _ => for_now("unavailable", error.message()),
    })?;
    Ok(is_whole || this.read(|it| it.place().was_whole))
}

/// Waits until it has every row and note that its party has now. It fails if the party may lack some.
pub(crate) async fn catch_up<C: Companion>(this: Ref<C>) -> Result<()> {
    catch_up_by(this, ask_for_reading(this)).await
}

/// The same, as of when that reading was asked for.
pub(crate) async fn catch_up_by<C: Companion>(this: Ref<C>, reading: Promise<bool>) -> Result<()> {
    match hear_reading(this, reading).await? {
        true => Ok(()),
        false => Err(for_now("unavailable", "the kernel was restored, and has yet to recover its payments")),
    }
}

/// Waits only if a restore may have taken notes from it.
pub(crate) async fn be_informed<C: Companion>(this: Ref<C>) -> Result<()> {
    if this.read(|it| !it.place().is_informed()) {
        await_reading(this).await?;
    }
    Ok(())
}

/// Returns once the note is in force, and no restore can undo it.
pub(crate) async fn note<C: Companion>(this: Ref<C>, note: &C::Note) -> Result<()> {
    await_note(this, write(this.read(|it| it.place().party), random(), note)).await
}

/// The same, for a call that has waited since it began in that `history`. A backup may have such a call, whose note was written
/// and later undone.
pub(crate) async fn note_in<C: Companion>(this: Ref<C>, history: u64, note: &C::Note) -> Result<()> {
    if history != incarnation() {
        return Err(for_now("unavailable", "the kernel was restored"));
    }
    self::note(this, note).await
}

/// The second half of [`note`], with what [`write`] has given.
pub(crate) async fn await_note<C: Companion>(this: Ref<C>, recorded: Promise<()>) -> Result<()> {
    // A party that waits for its operator's word takes notes, but shows none until then.
    let read = await_reading(this).await;
    recorded.await.map_err(|error| for_now("unavailable", error.message()))?;
    if this.read(|it| it.place().is_informed()) { read.map(drop) } else { Ok(()) }
}

/// Under the same `id` it may be repeated.
pub(crate) fn write(party: Ref, id: u64, note: &impl Serialize) -> Promise<()> {
    let note =
        Bytes::from(postcard::to_stdvec(&(note, id.to_le_bytes())).expect("every list has its length"));
    party.call("note", (id, note))
}

pub(crate) fn deed(place: &Place, gift: Option<crate::bank::Gift>) -> Deed {
    Deed { reader: random(), era: place.eras.last().copied(), gift }
}

/// `make` gets the new reader's ID. While the party's era is unknown, or may be about to end, its deed is [drawn](draw_deed) later.
pub(crate) fn give<T: Object>(place: &Place, make: impl FnOnce(u64) -> T) -> Ref<T> {
    let (reader, era) = (random(), place.eras.last().copied().filter(|_| place.is_informed()));
    let given = Ref::new(make(reader));
    if era.is_some() {
        Ref::give_deed(given, &Deed { reader, era, gift: None });
    }
    given
}

/// Answers the kernel's `draw_deed`, for a reader that has none. `false`, after a pause, while the party has no era.
pub(crate) async fn draw_deed<C: Companion, T: Object>(
    this: Ref<C>,
    given: Ref<T>,
    id_of: fn(&T) -> u64,
) -> bool {
    let Some(era) = present_era(this).await else { return !given.is_own() };
    if given.is_own() && Ref::deed::<Deed>(given).is_none() {
        Ref::give_deed(given, &Deed { reader: given.read(id_of), era: Some(era), gift: None });
    }
    true
}

/// `None`, after a pause, while the party has none.
async fn present_era<C: Companion>(this: Ref<C>) -> Option<u64> {
    let has_read = await_reading(this).await.is_ok();
    let era = this.read(|it| it.place().eras.last().copied()).filter(|_| has_read);
    if era.is_none() {
        sleep(if has_read { PATIENCE } else { RETRY }).await;
    }
    era
}

/// For the kernel's `revive_sketch`: the deed to [`revive`]. `None`, after a pause, while the party has no era.
pub(crate) async fn redraw<C: Companion, T: Object + DeserializeOwned>(
    this: Ref<C>,
    sketch: &Sketch,
    id_of: fn(&T) -> u64,
) -> Result<Option<Deed>> {
    ensure!(!sketch.was_log_skipped, "{LACKS_LOG}");
    let reader = this.read(|_| {
        let record = Value { body: &sketch.record, refs: &cbor::encode(&this).refs };
        cbor::decode(record).ok().as_ref().map(id_of).filter(|_| sketch.class == T::CLASS)
    });
    let reader = reader.ok_or("the vat cannot make such an object again")?;
    Ok(present_era(this).await.map(|era| Deed { reader, era: Some(era), gift: None }))
}

/// Revokes a reader, by the note that has its ID.
pub(crate) async fn take_back<C: Companion, T: Object>(
    this: Ref<C>,
    given: Ref<T>,
    id_of: fn(&T) -> u64,
    make_note: fn(u64) -> C::Note,
) -> Result<()> {
    if given.is_own() {
        note(this, &make_note(given.read(id_of))).await?;
    }
    if given.is_own() {
        given.revoke();
    }
    Ok(())
}

/// Answers the kernel's `revive`. `None`, after a pause, while the party has yet to recover.
pub(crate) async fn revive<C: Companion, T: Object>(
    this: Ref<C>,
    deed: &Deed,
    make: impl FnOnce() -> Ref<T>,
) -> Option<Result<Option<Ref<T>>>> {
    if await_reading(this).await.is_err() {
        sleep(RETRY).await;
        return None;
    }
    if this.read(|it| it.has_revoked(deed.reader)) {
        return Some(Ok(None));
    }
    if !this.read(|it| deed.era.is_some_and(|era| it.place().eras.contains(&era))) {
        return Some(Err(LACKS_LOG.into()));
    }
    Some(Ok(Some(make())))
}

/// Serves a reader with its vat's root, unless it is revoked meanwhile, or was in a history that was lost.
pub(crate) async fn admit<C: Companion, T>(
    (this, reader): (Ref<C>, u64),
    serve: impl AsyncFnOnce(Ref<C>) -> Result<T>,
) -> Result<T> {
    let check = async || -> Result<()> {
        be_informed(this).await?;
        ensure!(!this.read(|it| it.has_revoked(reader)), "this reader has been revoked");
        Ok(())
    };
    check().await?;
    let answer = serve(this).await;
    check().await.and(answer)
}
