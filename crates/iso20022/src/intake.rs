//! What a core posts: payments, returns, verdicts and inquiries, alone or many in an envelope.

use futures::future::{Either, TryFutureExt, join_all, ready, try_join_all};
use vatkeep_client::{
    cores::{CorePayment, Direction, State, Verdict},
    payments::{Order, Payee},
};

use crate::{
    Worker, composed,
    message::{Kind, Message, References},
    refusal::{Refusal, Result, bank_code},
    status::{self, Status},
    transfer::{Carried, Transfer},
    values::{Day, now_ms},
    xml::{self, Element, Writer},
};

/// In an envelope. The bank takes so many verdicts at once.
const MOST_MESSAGES: usize = 1000;
/// 1 January 2020. An ID from before it is not dated, and would be kept for ever.
const FIRST_DAY: Day = Day(18_262);
/// So many under one ID may not be all.
const FULL_LIST: usize = 100;

/// HTTP's status, and a document.
pub struct Reply(pub u16, pub String);

enum Step {
    Done(Reply),
    /// A verdict, which is sent with the others of its envelope.
    Answer(Verdict, Box<References>),
}

impl From<Refusal> for Reply {
    fn from(refusal: Refusal) -> Self {
        Self(refusal.status, refusal.write(None))
    }
}

impl Worker {
    /// `key` is that of the payment which a message is about, unless it is in an envelope.
    pub(crate) async fn post(&self, body: &[u8], key: Option<&str>) -> Result<Reply> {
        let top = xml::parse(body)?;
        let Some(envelope) = top.find("Messages")? else {
            return Ok(self.take_all(&[(&top, key)]).await.remove(0));
        };
        let posted = Vec::from_iter(envelope.all("Message").map(|it| (it, it.attribute("key"))));
        if posted.len() != envelope.children.len() || posted.len() > MOST_MESSAGES || top.children.len() > 1 {
            let why =
                format!("`Messages` must stand alone, and hold only up to {MOST_MESSAGES} of `Message`");
            return Err(Refusal::malformed(why));
        }
        let (replies, mut out) = (self.take_all(&posted).await, Writer::default());
        out.nest("Messages", |out| {
            for Reply(status, document) in replies {
                out.tagged("Message", &[("status", &status.to_string())], |out| out.0 += &document);
            }
        });
        Ok(Reply(200, out.0))
    }

    async fn take_all(&self, posted: &[(&Element, Option<&str>)]) -> Vec<Reply> {
        let steps = join_all(posted.iter().map(|&(wrapper, key)| async move {
            match Message::within(wrapper) {
                Ok(message) => Box::pin(self.take(message, key))
                    .await
                    .unwrap_or_else(|it| Step::Done(Reply(it.status, it.write(message.id().as_deref())))),
                Err(refusal) => Step::Done(refusal.into()),
            }
        }));
        let steps = steps.await;
        let verdicts =
            steps.iter().filter_map(|it| if let Step::Answer(it, _) = it { Some(it.clone()) } else { None });
        let mut states = self.answer(&Vec::from_iter(verdicts)).await.into_iter();
        let replies = steps.into_iter().map(|step| match step {
            Step::Done(reply) => Either::Left(ready(reply)),
            Step::Answer(verdict, about) => {
                let state = states.next().expect("each verdict has one");
                let report = async move { self.report_verdict(&verdict.key, state?, &about).await };
                Either::Right(report.unwrap_or_else(Reply::from))
            }
        });
        join_all(replies).await
    }

    /// The bank answers a verdict with no reason, so that of a released offer is looked up.
    async fn report_verdict(&self, key: &str, state: State, about: &References) -> Result<Reply> {
        let too_old = || Refusal::new(410, "DT01", "the offer is too old for its end to be known");
        match state {
            State::TooOld => Err(too_old()),
            State::Released => {
                let offer = one(Box::pin(self.find(about, Some(key), Direction::In)).await?)?;
                self.report_end(&offer.ok_or_else(too_old)?, about)
            }
            _ => Ok(self.report(&Status { state: Some(state), ..Status::default() }, about)),
        }
    }

    /// The bank refuses all for one bad key, so they are then sent apart.
    async fn answer(&self, verdicts: &[Verdict]) -> Vec<Result<State>> {
        if verdicts.is_empty() {
            return Vec::new();
        }
        match self.core.answer(verdicts).await.map_err(Refusal::from) {
            Ok(states) => Vec::from_iter(states.into_iter().map(Ok)),
            Err(refusal) if refusal.status != 422 => vec![Err(refusal); verdicts.len()],
            Err(_) => {
                join_all(verdicts.chunks(1).map(async |one| Ok(self.core.answer(one).await?.remove(0)))).await
            }
        }
    }

    async fn take(&self, message: Message<'_>, key: Option<&str>) -> Result<Step> {
        self.validate(&message)?;
        Ok(Step::Done(match message.kind {
            Kind::Payment => self.pay(&Transfer::read(message)?).await?,
            Kind::Return => self.give_back(&Transfer::read(message)?, key).await?,
            Kind::Inquiry => self.inquire(&message.original()?, key).await?,
            Kind::Status => {
                let (verdict, about) = (status::verdict(&message)?, message.original()?);
                let key = match key {
                    Some(key) => key.to_owned(),
                    None => one(self.find(&about, None, Direction::In).await?)?.ok_or_else(unknown)?.key,
                };
                return Ok(Step::Answer(Verdict { key, ..verdict }, about.into()));
            }
        }))
    }

    pub(crate) fn validate(&self, message: &Message) -> Result<()> {
        self.settings.schemas.as_ref().map_or(Ok(()), |it| it.check(message))
    }

    pub(crate) fn report(&self, status: &Status, about: &References) -> Reply {
        Reply(200, status.write(&self.money, about))
    }

    async fn pay(&self, transfer: &Transfer<'_>) -> Result<Reply> {
        let (amount, day, about) = (transfer.amount(&self.money)?, transfer.day(), &transfer.references);
        if transfer.settlement_day.is_none() {
            return Err(Refusal::malformed("it needs an `IntrBkSttlmDt`, by which a repeat is known"));
        }
        if day < FIRST_DAY || day.0 > Day::of(now_ms()).0 + 1 {
            return Err(Refusal::unfit("DT01", "its settlement date is after tomorrow, or before 2020"));
        }
        let bank = transfer.receiver(&self.settings.agents)?;
        let bank = bank
            .ok_or_else(|| Refusal::unfit("CNOR", "no bank in the table is its `InstdAgt` or `CdtrAgt`"))?;
        let id = about.payment_ids(day).next().expect("it has a `MsgId`");
        let order = Order::new(id, self.account, Payee::Alias(format!("@{bank}")), amount);
        let order = Order { deadline: Some(self.deadline()), details: Some(transfer.details()?), ..order };
        let error = match self.core.pay(&order).await {
            Ok(payment) => return Ok(self.report(&Status::of_outcome(&payment), about)),
            Err(error) => error,
        };
        // It may be the same transaction under a new header.
        if matches!(bank_code(&error).as_deref(), Some("id_used" | "paid_before")) {
            let known = self.core.look_up(&order.id).await?;
            let own = (Direction::Out, self.account, bank, amount);
            if let Some(first) =
                known.iter().find(|it| (it.direction, it.account, &*it.bank, it.amount) == own)
            {
                if first.details.is_none() {
                    let why = "the bank has such a payment under this identifier, but lacks its message, so this \
                        may be a repeat; send it with its first `GrpHdr`";
                    return Err(Refusal::new(409, "NARR", why));
                }
                if Carried::of(first.details.as_ref()).is(transfer) {
                    return self.report_end(first, about);
                }
            }
        }
        Err(error.into())
    }

    /// To an order, whose sender is to go on until it has one.
    pub(crate) fn report_end(&self, payment: &CorePayment, about: &References) -> Result<Reply> {
        match payment.state {
            State::Committed | State::Released => Ok(self.report(&Status::of(payment), about)),
            _ => Err(Refusal::for_now("it is under way")),
        }
    }

    /// One that is not found may yet come, so it is never said to be rejected.
    async fn inquire(&self, about: &References, key: Option<&str>) -> Result<Reply> {
        let found = one(self.find(about, key, Direction::Out).await?)?;
        Ok(match found.filter(|it| key.is_some() || it.details.is_some()) {
            Some(payment) => self
                .report(&Status::of(&payment), &composed::references(&payment.key, payment.details.as_ref())),
            None => {
                let reason = Some("The bank has no such payment so far. To get its end, send it again.");
                self.report(&Status { code: Some("NOOR"), reason, ..Status::default() }, about)
            }
        })
    }

    /// The payment with that key, or else each pacs.008 in that direction that may be meant.
    pub(crate) async fn find(
        &self,
        about: &References,
        key: Option<&str>,
        direction: Direction,
    ) -> Result<Vec<CorePayment>> {
        let today = Day::of(now_ms()).0;
        let days = match (about.day, about.creation_day()) {
            (Some(Day(day)), _) => day..=day,
            (_, Some(Day(created))) => created.saturating_sub(1)..=created + 4,
            _ => today - 5..=today + 1,
        };
        let ids = match key {
            Some(key) => Vec::from_iter(key.rsplitn(3, '~').nth(2).map(str::to_owned)),
            None if about.identity().is_none() => {
                return Err(Refusal::malformed("it needs an `OrgnlTxId`, `OrgnlUETR` or `OrgnlMsgId`"));
            }
            None => Vec::from_iter(days.flat_map(|day| about.payment_ids(Day(day)))),
        };
        let lists = try_join_all(ids.iter().map(|id| self.core.look_up(id))).await?;
        let is_cut_short = lists.iter().any(|it| it.len() >= FULL_LIST);
        let found = Vec::from_iter(lists.into_iter().flatten().filter(|it| match key {
            Some(key) => it.key == key,
            None if it.direction != direction => false,
            None => {
                it.details.is_none() || about.may_name(&composed::references(&it.key, it.details.as_ref()))
            }
        }));
        // The bank lists its own first.
        match is_cut_short && if key.is_some() { found.is_empty() } else { direction == Direction::In } {
            true => {
                Err(Refusal::new(409, "NARR", "too many banks have used that identifier for it to be found"))
            }
            false => Ok(found),
        }
    }
}

pub fn unknown() -> Refusal {
    Refusal::unfit("NOOR", "the bank has received no such payment; check its references, or give its `key`")
}

pub fn one(mut found: Vec<CorePayment>) -> Result<Option<CorePayment>> {
    match found.len() {
        0 | 1 => Ok(found.pop()),
        count => {
            Err(Refusal::new(409, "NARR", format!("{count} payments fit; give the date or the `key` of one")))
        }
    }
}
