//! Requests to pay. At the payer's bank one is an open order, whose ID is made of the payee's bank and its own, so it is paid at most
//! once. The payee's bank presents it until it has ended, which also gives it back to a payer's bank that has lost it.

use vatkeep_sdk::{granted, prelude::*};

use super::{
    Bank, Line, Note, OrderKey, Payment, aliases,
    errand::Task,
    funds, funds_if_any,
    hubs::relayed,
    log,
    orders::{check_terms, other_terms, paid_and_pruned},
    queue::check_deadline,
    sendings::{IdState, did_not_run, id_state},
    switch,
};
use crate::{
    MAX_ID_BYTES, MAX_TEXT_BYTES, PATIENCE, Page, check_text,
    companion::{catch_up, write},
    digest, for_now, has_code,
    hub::{self, Switch, SwitchCalls},
    is_lasting,
    messages::{DECLINED, Demand, EXPIRED, Outcome, PassedOn, RequestState, Side},
    refusal,
};

pub(super) const PREFIX: &str = "request~";
const MAX_OWN_ID_BYTES: usize = 80;
/// From one bank to one account.
const MOST_OPEN: usize = 1000;
/// By this long after a request has expired, no clock is far enough behind to pay it.
const GRACE: Duration = Duration::from_secs(24 * 3600);

#[record]
#[derive(Clone, PartialEq, Eq, Debug)]
#[serde(deny_unknown_fields)]
pub struct Request {
    pub id: String,
    /// The account that is to be paid.
    pub account: u64,
    /// The payer, as `ALIAS@BANK`.
    pub payer: String,
    pub amount: i64,
    pub expires: Time,
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub reference: Option<String>,
    /// The payee's, for the payer to see.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub name: Option<String>,
}

#[record]
#[derive(Clone, PartialEq, Eq, Debug)]
pub struct RequestStatus {
    pub state: RequestState,
    pub terms: Request,
}

/// The payee's bank and the request's own ID, if this is a request's settlement.
pub(super) fn parts(id: &str) -> Option<(&str, &str)> {
    id.strip_prefix(PREFIX)?.split_once('~')
}

pub(super) fn id_at_payer(bank: &str, id: &str) -> String {
    format!("{PREFIX}{bank}~{id}")
}

pub(super) fn check_is_request(id: &str) -> Result<()> {
    ensure!(parts(id).is_some(), "give the ID as `requests` lists it, which begins with `{PREFIX}`");
    Ok(())
}

fn state(payment: &Payment) -> RequestState {
    match payment.outcome {
        Outcome::Committed => RequestState::Paid,
        Outcome::Refunded if payment.code.as_deref() == Some(DECLINED) => RequestState::Declined,
        Outcome::Refunded if payment.code.as_deref() != Some(EXPIRED) => RequestState::Failed,
        // Only its expiry or its decline is ever refused.
        Outcome::Refunded | Outcome::Refused => RequestState::Expired,
        _ => RequestState::Open,
    }
}

pub(super) async fn send(this: Ref<Bank>, request: &Request) -> Result<RequestStatus> {
    check_text("a request's ID", &request.id, MAX_OWN_ID_BYTES)?;
    check_terms(request.amount, request.reference.as_deref())?;
    check_deadline(request.expires)?;
    aliases::split(&request.payer)?;
    funds(this, request.account).await?;
    catch_up(this).await?;
    // It is stored before it leaves, so that no other payer is asked under its ID.
    let status = this.update(|bank| bank.keep_request(this, request))?;
    if status.state == RequestState::Open { present(this, &status.terms).await } else { Ok(status) }
}

async fn present(this: Ref<Bank>, request: &Request) -> Result<RequestStatus> {
    let Request { id, account, payer, amount, expires, reference, name } = request.clone();
    let (alias, bank) = aliases::split(&payer)?;
    let is_repeat = this.read(|bank| bank.sent.contains(&id) && !bank.unpresented.contains(&id));
    let demand = Demand {
        id,
        alias: alias.to_owned(),
        account,
        name,
        amount,
        reference,
        expires,
        sender: None,
        is_repeat,
        split: Vec::new(),
    };
    let subject = &[log::of_request(&request.id)];
    let hub = switch(this).await;
    log::recorded(this, subject).await?;
    // Another call may have found that it has no payer, which frees its ID.
    this.read(|bank| bank.sent_before(request))?.ok_or_else(|| crate::under_way(&request.id))?;
    let answer = hub.map(|hub| hub.with_expiry(PATIENCE).present(bank, demand));
    let state = match answer.clone() {
        Ok(answer) => {
            this.update(|bank| bank.begin_presenting(&request.id, answer));
            relayed(this, answer).await
        }
        Err(error) => Err(error),
    };
    let status = this.update(|bank| bank.hear_of_request(this, request, answer.clone().ok(), &state));
    if status.is_err() {
        // An error takes back its own crank.
        sleep(Duration::ZERO).await;
    }
    log::recorded(this, subject).await.and(status)
}

/// Returns whether the request is still open.
pub(super) async fn chase(bank: Ref<Bank>, id: &str) -> bool {
    let Some(RequestStatus { terms, .. }) = bank.read(|bank| bank.sent.get(id)) else { return false };
    if present(bank, &terms).await.is_ok_and(|status| status.state != RequestState::Open) {
        return false;
    }
    // The payer's bank may be gone. This bank's own statement would show a payment.
    let is_over = now() > terms.expires + GRACE && catch_up(bank).await.is_ok();
    if is_over {
        bank.update(|bank| bank.end_request(id, RequestState::Expired));
    }
    !is_over
}

/// `given` is the payer's account, if another bank has looked the alias up.
pub(super) async fn receive(
    this: Ref<Bank>,
    from: &str,
    demand: &Demand,
    given: Option<u64>,
) -> Result<RequestState> {
    check_text("a request's ID", &demand.id, MAX_OWN_ID_BYTES)?;
    catch_up(this).await?;
    let origin = demand.sender.clone().map(|sender| (sender, demand.id.clone()));
    let from = &this.read(|bank| bank.first_names.get(origin.as_ref()?)).unwrap_or_else(|| from.to_owned());
    let id = id_at_payer(from, &demand.id);
    check_text("an ID", &id, MAX_ID_BYTES)?;
    demand.name.as_deref().map(|name| check_text("a name", name, MAX_TEXT_BYTES)).transpose()?;
    check_deadline(demand.expires)?;
    let payee = Side { ledger: from.to_owned(), account: demand.account };
    let (known, is_passed_on) = this.read(|bank| (bank.payer_of(&id), bank.passed_on.contains(&id)));
    let account = this.read(|bank| bank.choose_payer(known, given, demand))?;
    let keeper = demand.keeper_of(account).filter(|_| known.is_none() && given.is_none());
    if let Some((ledger, false)) = keeper {
        return Err(refusal(
            "no_bank",
            format!("that account is at `{ledger}`, which has no bank at this hub"),
        ));
    }
    if is_passed_on || keeper.is_some() {
        this.update(|bank| bank.pass_on(&id, account, origin.as_ref(), from))?;
        return Err(passed_on(this, &id, account).await);
    }
    let key = (account, id.clone());
    if known.is_some() && this.read(|bank| !bank.orders.contains(&key) && bank.known_outcome(&key).is_none())
    {
        // It has ended, and been pruned. It may lapse while the ledger is asked.
        let state = id_state(this, &key).await?;
        this.read(|bank| bank.check_payer(&id, account))?;
        return Ok(match state {
            IdState::Paid => RequestState::Paid,
            _ if this.read(|bank| bank.voided.contains(&key)) => RequestState::Declined,
            IdState::Refunded if now() < demand.expires => RequestState::Failed,
            _ => RequestState::Expired,
        });
    }
    if known.is_none() && funds_if_any(this, account).await?.is_none() {
        return Err(refusal("no_account", format!("the account of `{}` has not been opened", demand.alias)));
    }
    let payment = this.update(|bank| {
        bank.keep_first_name(origin.as_ref(), from);
        bank.take_request(this, key.clone(), &payee, demand)
    })?;
    log::recorded(this, &[log::of_order(&payment.key())]).await?;
    match (&payment.payee, payment.amount) == (&payee, demand.amount) {
        true => Ok(state(&payment)),
        false => Err(other_terms(&demand.id)),
    }
}

/// Has the hub take a request to another bank, once no restore can give it to a second payer here.
async fn passed_on(this: Ref<Bank>, id: &str, account: u64) -> Error {
    let note = Note::PassedOn(id.to_owned(), account);
    let recorded = write(this.read(|bank| bank.place.party), digest(id), &note);
    if timeout(PATIENCE, recorded).await != Ok(Ok(())) {
        return for_now("unavailable", "the directory has yet to record this request");
    }
    let data = PassedOn { code: "unavailable".to_owned(), repeat: true, split_off_account: account };
    Error::new("the payer's account was split off, and this hub does not know its bank").with_data(&data)
}

impl Bank {
    fn sent_before(&self, request: &Request) -> Result<Option<RequestStatus>> {
        let terms = |it: &Request| (it.account, it.amount);
        match self.sent.get(&request.id).or_else(|| self.pruned_requests.get(&request.id)) {
            Some(it)
                if terms(&it.terms) != terms(request)
                    || !aliases::are_same(&it.terms.payer, &request.payer) =>
            {
                Err(other_terms(&request.id))
            }
            earlier => Ok(earlier),
        }
    }

    fn keep_request(&mut self, this: Ref<Self>, request: &Request) -> Result<RequestStatus> {
        if let Some(earlier) = self.sent_before(request)? {
            return Ok(earlier);
        }
        self.check_not_lapsed(&request.id)?;
        // Only a line may be left of it. That shows the payer's bank, which knows the rest.
        let (id, (_, bank)) = (&request.id, aliases::split(&request.payer)?);
        if self
            .paid_requests
            .iter_from(&(id.clone(), 0, i64::MIN))
            .next()
            .is_some_and(|(key, ())| key.0 == *id)
        {
            match self.is_paid(request).then(|| self.paying_bank(request)) {
                Some(Some(paying)) if paying == bank => {}
                Some(None) => return Err(paid_and_pruned(id)),
                _ => return Err(other_terms(id)),
            }
        }
        self.check_informed()?;
        self.mark_unpresented(id);
        let status = self.open_request(this, request);
        self.record(&log::of_request(id));
        Ok(status)
    }

    fn open_request(&mut self, this: Ref<Self>, request: &Request) -> RequestStatus {
        let status = RequestStatus { state: RequestState::Open, terms: request.clone() };
        self.sent.insert(&request.id, &status);
        self.begin_errand(this, Task::Chase(request.id.clone(), 0));
        status
    }

    /// Takes a request's state from the log.
    pub(super) fn recover_request(
        &mut self,
        this: Ref<Self>,
        request: &Request,
        state: RequestState,
        is_presented: bool,
    ) {
        let id = &request.id;
        if !self.pruned_requests.contains(id) && (!self.sent.contains(id) || self.unpresented.contains(id)) {
            self.mark_unpresented(id);
            self.unanswered.insert(id, &());
            self.open_request(this, request);
        }
        if is_presented {
            self.end_presenting(id);
        }
        self.change_request(id, state);
    }

    fn begin_presenting(&mut self, id: &str, answer: Promise<RequestState>) {
        if self.unpresented.contains(id) {
            let mut answers = self.presentings.get(id).unwrap_or_default();
            answers.push(answer);
            self.presentings.insert(id, &answers);
        }
    }

    /// Returns whether any presenting but this one may have reached a payer's bank, or may yet.
    fn leave_others(&mut self, id: &str, own: Option<Promise<RequestState>>) -> bool {
        let Some(mut others) = self.presentings.remove(id) else { return false };
        let is_refusal = |it: &Error| it.code() == Some(Code::Threw) && is_lasting(it);
        // One that its call has given up on is still on its way.
        others.retain(|it| match it.settled() {
            None => true,
            Some(Ok(_)) => Some(*it) != own,
            Some(Err(error)) => {
                (!is_refusal(&error) && !did_not_run(&error)).then(|| self.unanswered.insert(id, &()));
                false
            }
        });
        (!others.is_empty()).then(|| self.presentings.insert(id, &others)).is_some()
    }

    /// Whether a presenting that has failed, or one of a lost history, may have reached the payer's bank, or may yet.
    fn may_arrive_despite(&self, id: &str, refusal: &Error) -> bool {
        let (history, moves) = self.made_in.get(id).unwrap_or((incarnation(), 0));
        // Only that bank's own word speaks for those, and only if they went through the same hub.
        (self.unanswered.contains(id) || history != incarnation())
            && (has_code(refusal, &["no_bank", "not_allowed"]) || moves != self.moves.count)
    }

    fn mark_unpresented(&mut self, id: &str) {
        if !self.unpresented.contains(id) {
            self.made_in.insert(id, &(incarnation(), self.moves.count));
        }
        self.unpresented.insert(id, &());
    }

    fn end_presenting(&mut self, id: &str) -> Option<()> {
        self.made_in.remove(id);
        self.presentings.remove(id);
        self.unanswered.remove(id);
        self.unpresented.remove(id)
    }

    /// Frees its ID, unless a payer's bank has had it.
    pub(super) fn withdraw_request(&mut self, id: &str) -> bool {
        self.end_presenting(id).and_then(|()| self.sent.remove(id)).is_some()
    }

    /// Version 0.6 kept that only in the line.
    fn paying_bank(&self, Request { id, account, .. }: &Request) -> Option<String> {
        let line = || self.history.read(|history| history.earlier_line_of_request(id, *account));
        self.paying_banks.get(id).or_else(|| Some(line()?.payer?.ledger))
    }

    fn is_paid(&self, request: &Request) -> bool {
        self.paid_requests.contains(&(request.id.clone(), request.account, request.amount))
    }

    /// Takes the answer to a presenting.
    fn hear_of_request(
        &mut self,
        this: Ref<Self>,
        request: &Request,
        presenting: Option<Promise<RequestState>>,
        answer: &Result<RequestState>,
    ) -> Result<RequestStatus> {
        let id = &request.id;
        let has_others = self.leave_others(id, presenting);
        match answer {
            Ok(state) => {
                self.keep_request(this, request)?;
                if self.end_presenting(id).is_some() {
                    self.record(&log::of_request(id));
                }
                self.end_request(id, if self.is_paid(request) { RequestState::Paid } else { *state });
            }
            Err(error) if !is_lasting(error) || self.sent_before(request)?.is_none() => {
                return Err(error.clone());
            }
            Err(_) if has_others => return Err(crate::under_way(id)),
            Err(error) if self.may_arrive_despite(id, error) => return Err(crate::under_way(id)),
            Err(error) if self.withdraw_request(id) => {
                self.record(&log::of_request(id));
                return Err(error.clone());
            }
            // These would say that the ID is unused.
            Err(error) if has_code(error, &["no_alias", "no_bank"]) => {}
            Err(error) => return Err(error.clone()),
        }
        self.keep_request(this, request)
    }

    pub(super) fn prune_request(&mut self, id: &str) {
        if let Some(RequestStatus { state, terms }) = self.sent.remove(id) {
            self.unrecorded.remove(&log::of_request(id));
            let terms = Request { reference: None, name: None, ..terms };
            self.pruned_requests.insert(id, &RequestStatus { state, terms });
        }
    }

    /// If its note is lost, the payer's bank says the same again.
    fn end_request(&mut self, id: &str, state: RequestState) {
        if self.change_request(id, state) {
            _ = self.mention(&log::of_request(id));
        }
    }

    /// A line that shows it paid counts for more than anything that was said before.
    fn change_request(&mut self, id: &str, state: RequestState) -> bool {
        let may_change = |it: &RequestStatus| {
            it.state != state && (it.state == RequestState::Open || state == RequestState::Paid)
        };
        let Some(status) = self.sent.get(id).filter(may_change) else { return false };
        let status = RequestStatus { state, ..status };
        self.sent.insert(id, &status);
        self.end_presenting(id);
        self.note_end(None, id);
        self.notices.update(|notices| notices.add(None, Some(&status)));
        true
    }

    fn payer_of(&self, id: &str) -> Option<u64> {
        self.passed_on.get(id).or_else(|| self.payers.get(id))
    }

    /// A request stays with the account that it first came to, or that has paid it, though its alias moves.
    fn choose_payer(&self, known: Option<u64>, given: Option<u64>, demand: &Demand) -> Result<u64> {
        match (known, given) {
            (None, None) => Ok(self.holder(&demand.alias)?.0),
            (None, Some(account)) => Ok(account),
            (Some(account), Some(given)) if account == given => Ok(account),
            (Some(account), None) if demand.is_repeat || self.has_had(account, &demand.alias)? => Ok(account),
            _ => Err(other_terms(&demand.id)),
        }
    }

    /// Another presenting may have taken the request during a wait.
    fn check_payer(&self, id: &str, account: u64) -> Result<()> {
        match self.payer_of(id) {
            Some(payer) => (payer == account).then_some(()).ok_or_else(|| crate::under_way(id)),
            None => self.check_not_lapsed(parts(id).map_or(id, |(_, own)| own)),
        }
    }

    /// The request's own note follows this one, and is waited for.
    fn keep_first_name(&mut self, origin: Option<&(String, String)>, name: &String) {
        if let Some(origin) = origin.filter(|it| !self.first_names.contains(*it)) {
            self.first_names.insert(origin, name);
            _ = write(self.place.party, random(), &Note::FirstName(origin.clone(), name.clone()));
        }
    }

    fn pass_on(
        &mut self,
        id: &str,
        account: u64,
        origin: Option<&(String, String)>,
        from: &String,
    ) -> Result<()> {
        self.check_informed()?;
        self.check_payer(id, account)?;
        self.keep_first_name(origin, from);
        self.passed_on.insert(id, &account);
        Ok(())
    }

    fn take_request(
        &mut self,
        this: Ref<Self>,
        key: OrderKey,
        payee: &Side,
        demand: &Demand,
    ) -> Result<Payment> {
        self.check_payer(&key.1, key.0)?;
        if let Some(payment) = self.known_outcome(&key).or_else(|| Some(self.orders.get(&key)?.payment)) {
            return Ok(payment);
        }
        let bank = format!("{PREFIX}{}~", payee.ledger);
        if self
            .requested_after(key.0, &bank)
            .take_while(|id| id.starts_with(&bank))
            .nth(MOST_OPEN - 1)
            .is_some()
        {
            return Err(for_now(
                "busy",
                format_args!("that account has {MOST_OPEN} open requests from this bank"),
            ));
        }
        let payment = Payment::new(key, payee.clone(), demand.amount, demand.reference.clone())?;
        let payment = Payment {
            outcome: Outcome::Requested,
            name: demand.name.clone(),
            deadline: Some(demand.expires),
            ..payment
        };
        self.open_order(this, payment.into())
    }

    fn requested_after(&self, account: u64, after: &str) -> impl Iterator<Item = String> + use<'_> {
        let all = self.requested.iter_after(Some(&(account, after.to_owned())));
        all.map_while(move |((its, id), ())| (its == account).then_some(id))
    }

    pub(super) fn list_requests(
        &self,
        account: u64,
        after: Option<&str>,
        limit: Option<usize>,
    ) -> Result<Page<Payment, String>> {
        after.map(|after| check_text("a cursor", after, MAX_ID_BYTES)).transpose()?;
        let ids = self.requested_after(account, after.unwrap_or_default());
        Ok(Page::of(ids.filter_map(|id| Some((id.clone(), self.orders.get(&(account, id))?.payment))), limit))
    }

    /// After a restore, this is how both banks learn of a request that was paid meanwhile.
    pub(super) fn see_request_paid(&mut self, line: &Line) {
        let (Some(id), Some(payee)) = (&line.id, &line.payee) else { return };
        let Some((_, own)) = parts(id).filter(|(bank, _)| *bank == payee.ledger) else { return };
        if line.amount < 0 {
            if self.may_lack_note_of(line) && !self.payers.contains(id) {
                self.payers.insert(id, &line.account);
            }
            return;
        }
        let request = self.sent.get(own).or_else(|| self.pruned_requests.get(own));
        let is_its =
            request.is_some_and(|it| (it.terms.account, it.terms.amount) == (line.account, line.amount));
        if !is_its && !self.may_lack_note_of(line) {
            return;
        }
        self.paid_requests.insert(&(own.to_owned(), line.account, line.amount), &());
        line.payer.as_ref().inspect(|payer| self.paying_banks.insert(own, &payer.ledger));
        if is_its {
            self.end_request(own, RequestState::Paid);
        }
    }

    /// If this is lost, the payee's bank learns of the end when it next presents the request.
    pub(super) fn prompt_payee(&self, payment: &Payment) {
        if let Some(((bank, id), hub)) = parts(&payment.id).zip(self.hub.as_deref()) {
            _ = granted::<Switch>(hub, hub::GRANT).with_expiry(PATIENCE).prompt(bank, id);
        }
    }
}
