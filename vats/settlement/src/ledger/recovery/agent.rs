//! The object through which a ledger recovers, and helps others to. Any member's vat can call it, and is known by its address.

use vatkeep_sdk::{caller, granted, prelude::*};

use super::Lack;
use crate::{
    Sketch,
    escrow::{EscrowAgent, EscrowAgentCalls},
    ledger::{Connection, IdState, Ledger, LedgerReader, inquiries},
    party::{self, Deed, GRANT, Kind, Party, Role, Roll, Tie, Turn, pause},
    resync::Greeting,
};

#[object(name = "LedgerAgent", compact)]
pub struct LedgerAgent {
    ledger: Ref<Ledger>,
}

#[methods]
impl LedgerAgent {
    pub(super) fn create(ledger: Ref<Ledger>) -> Ref<Self> {
        let this = Ref::new(Self { ledger });
        this.grant_as(GRANT);
        this.wake_on_restore();
        Ref::revives(this);
        this
    }

    pub fn roll(&self, after: Option<Tie>) -> Roll {
        party::roll(self.ledger, after.as_ref())
    }

    /// For the kernel.
    pub async fn revive(this: Ref<Self>, deed: Deed) -> Result<Option<Ref>> {
        let ledger = this.read(|agent| agent.ledger);
        party::revive(ledger, &deed, |state| state.give_again(ledger, &deed)).await
    }

    /// For the kernel.
    pub async fn revive_sketch(this: Ref<Self>, sketch: Sketch) -> Result<Option<Ref>> {
        let (ledger, kind) = this.read(|&Self { ledger }| {
            let reader = sketch.object(ledger).map(|_: LedgerReader| Kind::LedgerReader);
            (ledger, reader.or_else(|| Ledger::sketched_mandate(ledger, &sketch)))
        });
        party::revive_sketch(ledger, &sketch, kind, |state, deed| state.give_again(ledger, deed)).await
    }

    /// For the kernel.
    pub fn draw_deed(&self, given: Ref) -> Result<()> {
        vatkeep_sdk::check_is_kernel()?;
        self.ledger.read(|ledger| {
            party::draw_deed::<LedgerReader>(ledger, given, |_| Some(Kind::LedgerReader));
            party::draw_deed(ledger, given, |mandate| {
                let (name, generation) = ledger.mandates.recognise(self.ledger, mandate).ok()?;
                Some(Kind::Mandate { name, generation })
            });
        });
        Ok(())
    }

    /// Whether it has pruned a try after this one.
    pub fn has_pruned(&self, name: String, after: u64) -> Result<bool> {
        self.serve(name, None, |ledger, _, connection| {
            Ok(ledger.tries.last_forgotten(connection.number) > after)
        })
    }

    /// Whether it has been restored, and an escrow has pruned what it lacks.
    pub async fn is_too_old(this: Ref<Self>) -> Result<bool> {
        party::is_too_old(this.read(|agent| agent.ledger)).await
    }

    /// `None` unless the calling escrow may debit the account.
    pub async fn id_state(
        this: Ref<Self>,
        name: String,
        account: u64,
        id: String,
    ) -> Result<Option<IdState>> {
        let look_up = |ledger: &mut Ledger, _: &Tie, connection: Connection| {
            let terms = ledger.terms_of(&connection);
            let may_debit = terms.is_none_or(|terms| terms.is_ok_and(|it| it.debit.contains(account)));
            may_debit.then(|| ledger.state_of_id(account, &id)).transpose()
        };
        let Some(state) = this.read(|agent| agent.serve(name.clone(), None, look_up))? else {
            return Ok(None);
        };
        inquiries::lasting(this.read(|agent| agent.ledger), account, &id, state).await.map(Some)
    }

    /// Begins a resync with the calling escrow, which is in this epoch.
    pub fn greet(&self, name: String, epoch: u64) -> Result<Greeting> {
        self.serve(name, None, |ledger, tie, connection| ledger.greeted(tie, connection, epoch))
    }

    /// This and the rest are refused unless the ledger is still in the `epoch` of its greeting.
    pub fn report(&self, name: String, epoch: u64, numbers: Vec<u64>) -> Result<Bytes> {
        self.serve(name, Some(epoch), |ledger, _, connection| {
            ledger.report_about(connection.number, &numbers)
        })
    }

    /// As `report`, for deals of which it may be the witness. Those stay open for longer than tries are kept.
    pub fn facts(&self, name: String, epoch: u64, numbers: Vec<u64>) -> Result<Bytes> {
        self.serve(name, Some(epoch), |ledger, _, connection| ledger.facts_about(connection.number, &numbers))
    }

    /// A page of the tries after this one, or else after the last page, so that several can be asked for at once. Also returns
    /// which try that was.
    pub async fn report_after(
        this: Ref<Self>,
        name: String,
        epoch: u64,
        after: Option<u64>,
    ) -> Result<(u64, Bytes)> {
        let escrow = caller().unwrap_or_default();
        let page = this.read(|agent| agent.next_page(name.clone(), epoch, after))?;
        party::confirm_for(this.read(|agent| agent.ledger), &escrow).await.map(|()| page)
    }

    fn next_page(&self, name: String, epoch: u64, after: Option<u64>) -> Result<(u64, Bytes)> {
        self.serve(name, Some(epoch), |ledger, tie, connection| {
            let after = after.unwrap_or(connection.reported);
            let (reported, page) = ledger.report_after(connection.number, after)?;
            ledger.connections.keep(tie, &Connection { reported, ..connection });
            Ok((after, page))
        })
    }

    /// A page of the tries after this one that it has not pruned, for an escrow that has.
    pub fn kept_after(&self, name: String, after: u64) -> Result<Bytes> {
        self.serve(name, None, |ledger, _, connection| Ok(ledger.kept_after(connection.number, after).1))
    }

    /// A page of the tries that it holds.
    pub fn holds(&self, name: String, epoch: u64, after: u64) -> Result<Vec<u64>> {
        self.serve(name, Some(epoch), |ledger, _, connection| {
            ledger.check_takes_books()?;
            Ok(ledger.tries.page_of_holds(connection.number, after))
        })
    }

    /// Takes a page of the book. Returns why it could not take it all. Those after one that failed are refused, since an
    /// account could otherwise look overdrawn.
    pub fn put_back(&self, name: String, epoch: u64, page: Bytes, nth: u64) -> Result<Option<String>> {
        self.serve(name, Some(epoch), |ledger, tie, connection| {
            ensure!(nth == 0 || nth == connection.pages, "it lacks an earlier page");
            let lack = ledger.take_page(tie, connection, &page)?;
            ledger.connections.update(tie, |it| it.pages = if lack.is_some() { 0 } else { nth + 1 });
            Ok(lack)
        })
    }

    pub fn close_book(&self, name: String, epoch: u64, absentees: Vec<String>) -> Result<()> {
        self.serve(name, Some(epoch), |ledger, tie, connection| {
            ledger.close_book(tie, connection, &absentees)
        })
    }

    /// Says why the book has not come, for the ledger's operator.
    pub fn explain(&self, name: String, why: String) -> Result<()> {
        self.serve(name, None, |ledger, tie, _| {
            ledger.party().update(|party| party.explain(tie, &why));
            Ok(())
        })
    }

    fn serve<R: vatkeep_sdk::Data>(
        &self,
        name: String,
        epoch: Option<u64>,
        act: impl Fn(&mut Ledger, &Tie, Connection) -> Result<R> + Sync,
    ) -> Result<R> {
        let tie = (caller().ok_or("call this by its grant")?, name);
        self.ledger.update(|ledger| {
            let own = ledger.party().read(Party::epoch_if_listening)?;
            ensure!(epoch.is_none_or(|it| it == own), "it has been restored meanwhile");
            let connection =
                ledger.connections.get(&tie).filter(|it| !matches!(it.lack, Lack::Mandate | Lack::Escrow));
            act(ledger, &tie, connection.ok_or("it does not know this escrow; `connect` it again")?)
        })
    }

    #[on_broken]
    fn lost(&mut self, broken: Ref, _error: Error) {
        if !self.ledger.update(|ledger| ledger.seek_again(broken)) {
            party::record_again(self.ledger);
        }
    }

    #[on_group_end]
    async fn wake(this: Ref<Self>) {
        let ledger = this.read(|agent| agent.ledger);
        if let Some(turn) = party::take_turn(ledger) {
            this.wake_at_group_end();
            tail!(Self::consult(this, turn));
        }
        if let Some(connection) = ledger.read(|ledger| Some(ledger.recovery.unsought.iter().next()?.0)) {
            ledger.update(|ledger| _ = ledger.recovery.unsought.remove(&connection));
            this.wake_at_group_end();
            tail!(Self::seek(this, connection, 0));
        }
        let Some(tie) = ledger.read(|ledger| Some(ledger.recovery.unasked.iter().next()?.0)) else { return };
        ledger.update(|ledger| _ = ledger.recovery.unasked.remove(&tie));
        this.wake_at_group_end();
        tail!(Self::ask(this, tie, incarnation(), 0))
    }

    async fn seek(this: Ref<Self>, connection: u32, failures: u32) {
        if super::deals::seek(this, this.read(|agent| agent.ledger), connection).await {
            pause(failures).await;
            tail!(Self::seek(this, connection, failures + 1));
        }
    }

    async fn consult(this: Ref<Self>, turn: Turn) {
        if let Some(turn) = turn.step(this.read(|agent| agent.ledger)).await {
            tail!(Self::consult(this, turn));
        }
    }

    /// Asks an escrow for its book, until that has begun to come.
    async fn ask(this: Ref<Self>, tie: Tie, history: u64, failures: u32) {
        let ledger = this.read(|agent| agent.ledger);
        let Some(Connection { lack, identity, .. }) = ledger.read(|ledger| ledger.connections.get(&tie))
        else {
            return;
        };
        if history != incarnation() || !matches!(lack, Lack::Book | Lack::Absentees) {
            return;
        }
        let escrow = granted::<EscrowAgent>(&tie.0, GRANT);
        let ask = async || {
            if !ledger.read(Ledger::party).read(Party::has_whole_log) {
                match escrow.clock().await {
                    Ok(time) if history == incarnation() => ledger.update(|ledger| ledger.doubt_times(time)),
                    Err(error) if error.code() != Some(Code::NoSuchMethod) => return Err(error),
                    _ => {}
                }
            }
            escrow.send_book(&tie.1, identity, lack == Lack::Absentees).await
        };
        let asked = match ask().await {
            _ if history != incarnation() => return,
            Ok(false) => ledger.update(|ledger| ledger.take_empty_book(&tie)),
            answer => answer.map(drop),
        };
        if let Err(error) = asked {
            ledger.read(|ledger| ledger.party().update(|party| party.explain(&tie, error.message())));
            pause(failures).await;
            tail!(Self::ask(this, tie, history, failures + 1));
        }
    }
}

impl Ledger {
    fn give_again(&mut self, ledger: Ref<Self>, deed: &Deed) -> Result<Option<Ref>> {
        match &deed.kind {
            Kind::LedgerReader => Ok(Some(Ref::with_deed(LedgerReader { ledger }, deed).cast())),
            Kind::Mandate { name, generation } => self.give_mandate_again(ledger, deed, name, *generation),
            _ => bail!("that is no deed of a ledger's"),
        }
    }

    /// [`Vat::cancel`]. An errand of the ledger's own is begun again.
    pub(in crate::ledger) fn cancelled(this: Ref<Self>, mut call: Cancelled) -> Result<Reply> {
        match call.method {
            "consult" => this.read(party::consult_anew),
            "ask" => {
                let tie: Tie = call.args.take("tie")?;
                this.update(|ledger| ledger.recovery.unasked.insert(&tie, &()));
                this.read(Self::wake);
            }
            "seek" => {
                let connection = call.args.take("connection")?;
                this.update(|ledger| {
                    ledger.recovery.watched.remove(&connection);
                    ledger.watch_escrow(connection);
                });
            }
            "upkeep" => this.update(|ledger| ledger.begin_upkeep(this))?,
            other => bail!("an operator cancelled `{other}`"),
        }
        Ok(Reply::new(&()))
    }

    /// Asks once more for each book that it lacks.
    pub(in crate::ledger) fn ask_again(&mut self) {
        if self.is_sure() && !self.is_whole() {
            let waiting = self
                .connections
                .after(None)
                .filter(|(_, it)| matches!(it.lack, Lack::Book | Lack::Absentees));
            Vec::from_iter(waiting).iter().for_each(|(tie, _)| self.recovery.unasked.insert(tie, &()));
        }
    }

    fn take_empty_book(&mut self, tie: &Tie) -> Result<()> {
        let Some(connection) = self.connections.get(tie).filter(|it| it.lack == Lack::Book) else {
            return Ok(());
        };
        ensure!(
            self.tries.last_try(connection.number) == 0,
            "it has forgotten this ledger; have it `connect` again"
        );
        self.close_book(tie, Connection { gap: Some(0), ..connection }, &[])
    }

    fn greeted(&mut self, tie: &Tie, mut connection: Connection, epoch: u64) -> Result<Greeting> {
        ensure!(epoch >= connection.floor, "it knows of a later restore, which has replaced this escrow");
        if connection.lack == Lack::Book {
            connection.gap.get_or_insert_with(|| self.tries.last_try(connection.number));
        }
        self.recovery.passed_over.remove(tie);
        let gap = connection.gap;
        let earlier_since = self.earlier.since_at(gap);
        let lacks_earlier = earlier_since != Time::NEVER || self.earlier.holds.iter().next().is_some();
        self.connections.keep(tie, &Connection { epoch, ..connection });
        Ok(self.party().read(|party| Greeting {
            epoch: party.epoch(),
            gap,
            lacks_earlier,
            excused: party.excused(),
            is_closed: !self.is_open(),
            earlier_since: Some(earlier_since),
            now: Some(now()),
            currency: (!self.has_late_currency()).then(|| self.currency.clone().unwrap_or_default()),
        }))
    }
}
