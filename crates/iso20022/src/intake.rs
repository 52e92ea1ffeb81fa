//! What a core posts: payments, returns, verdicts and inquiries, alone or many in an envelope.

use futures::future::{join, join_all};
use vatkeep_client::{
    cores::{CorePayment, Direction, State, Verdict},
    payments::{Order, Payee, Payment},
};

use crate::{
    Worker, composed,
    message::{Kind, Message, References},
    naming::{Claims, may_have_ended, too_old},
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

/// HTTP's status, and a document.
pub struct Reply(pub u16, pub String);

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
            let key = key.or(top.all("Message").next().and_then(|it| it.attribute("key")));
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

    /// A payment's answer may wait for another bank's verdict, so no verdict waits for any other kind of message.
    async fn take_all(&self, posted: &[(&Element, Option<&str>)]) -> Vec<Reply> {
        let (mut replies, mut keyed, mut unkeyed, mut others) =
            (Vec::new(), Vec::new(), Vec::new(), Vec::new());
        for (place, &(wrapper, key)) in posted.iter().enumerate() {
            match Message::within(wrapper) {
                Ok(message) if message.kind != Kind::Status => others.push((place, message, key)),
                Ok(message) if key.is_some() => keyed.push((place, message, key)),
                Ok(message) => unkeyed.push((place, message, key)),
                Err(refusal) => replies.push((place, refusal.into())),
            }
        }
        let others = others.iter().map(|&(place, message, key)| async move {
            (place, Box::pin(self.take(message, key)).await.unwrap_or_else(|it| refuse(&message, &it)))
        });
        let verdicts = join(self.take_verdicts(&keyed), self.take_verdicts(&unkeyed));
        let ((keyed, unkeyed), others) = join(verdicts, join_all(others)).await;
        replies.extend(keyed.into_iter().chain(unkeyed).chain(others));
        replies.sort_by_key(|it| it.0);
        replies.into_iter().map(|it| it.1).collect()
    }

    /// They go to the bank in one call. Each has its place in its envelope.
    async fn take_verdicts(&self, posted: &[(usize, Message<'_>, Option<&str>)]) -> Vec<(usize, Reply)> {
        let read =
            join_all(posted.iter().map(|(_, message, key)| Box::pin(self.read_verdict(message, *key)))).await;
        let mut states =
            self.answer(&Vec::from_iter(read.iter().flatten().map(|it| it.0.clone()))).await.into_iter();
        join_all(posted.iter().zip(read).map(|((place, message, _), read)| {
            let answered = read.and_then(|it| Ok((it, states.next().expect("each verdict has one")?)));
            async move {
                let reply = match answered {
                    Ok(((verdict, about), state)) => self.report_verdict(&verdict.key, state, &about).await,
                    Err(refusal) => Err(refusal),
                };
                (*place, reply.unwrap_or_else(|it| refuse(message, &it)))
            }
        }))
        .await
    }

    async fn read_verdict(&self, message: &Message<'_>, key: Option<&str>) -> Result<(Verdict, References)> {
        self.validate(message)?;
        let (verdict, about) = (status::verdict(message)?, message.original()?);
        let key = match key {
            Some(key) => key.to_owned(),
            None => {
                let claims = Claims::read(message)?;
                self.find(&claims, Direction::In, |_| true).await?.ok_or_else(|| claims.unknown())?.key
            }
        };
        Ok((Verdict { key, ..verdict }, about))
    }

    /// The bank answers a verdict with no reason, so that of a released offer is looked up.
    async fn report_verdict(&self, key: &str, state: State, about: &References) -> Result<Reply> {
        match state {
            State::TooOld => Err(too_old()),
            State::Unknown => Err(may_have_ended()),
            State::Released => {
                self.report_end(&Box::pin(self.find_by_key(key)).await?.ok_or_else(too_old)?, about)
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

    /// Any but a verdict.
    async fn take(&self, message: Message<'_>, key: Option<&str>) -> Result<Reply> {
        self.validate(&message)?;
        if message.kind == Kind::Inquiry {
            return self.inquire(&message, key).await;
        }
        let transfer = Transfer::read(message)?;
        if transfer.settlement_day.is_some_and(|it| it < FIRST_DAY || it.0 > Day::of(now_ms()).0 + 1) {
            return Err(Refusal::unfit("DT01", "its settlement date is after tomorrow, or before 2020"));
        }
        if message.kind == Kind::Payment {
            self.pay(&transfer).await
        } else {
            self.give_back(&transfer, key).await
        }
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
        let bank = transfer.receiver(&self.settings.agents)?;
        let bank = bank
            .ok_or_else(|| Refusal::unfit("CNOR", "no bank in the table is its `InstdAgt` or `CdtrAgt`"))?;
        let id = about.payment_ids(day).next().expect("it has a `MsgId`");
        let order = Order::new(id, self.account, Payee::Alias(format!("@{bank}")), amount);
        let order =
            Order { deadline: Some(self.deadline()), details: Some(transfer.details(None)?), ..order };
        let error = match self.core.pay(&order).await {
            Ok(payment) => return self.report_outcome(&payment, about).await,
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

    /// Only a look-up says whose a refund's code is.
    async fn report_outcome(&self, payment: &Payment, about: &References) -> Result<Reply> {
        let mut status = Status::of_outcome(payment);
        if status.needs_author() {
            let known = self.core.look_up(&payment.id).await.map_err(|it| Refusal::from(it).in_doubt())?;
            let own = (Direction::Out, self.account, &payment.code);
            status.by_core = known.iter().any(|it| it.by_core && (it.direction, it.account, &it.code) == own);
        }
        Ok(self.report(&status, about))
    }

    /// To an order, whose sender is to go on until it has one.
    pub(crate) fn report_end(&self, payment: &CorePayment, about: &References) -> Result<Reply> {
        match payment.state {
            State::Committed | State::Released => Ok(self.report(&Status::of(payment), about)),
            _ => Err(Refusal::for_now("it is under way")),
        }
    }

    /// One that is not found may yet come, so it is never said to be rejected.
    async fn inquire(&self, message: &Message<'_>, key: Option<&str>) -> Result<Reply> {
        let claims = Claims::read(message)?;
        let about = &claims.references;
        let found = match key {
            Some(key) => self.find_by_key(key).await?,
            None => self.find_own(&claims).await?,
        };
        match (found, key) {
            (Some(CorePayment { state: State::Unknown, .. }), _) => Err(may_have_ended()),
            (Some(payment), _) => Ok(self.report(
                &Status::of(&payment),
                &composed::references(&payment.key, payment.details.as_ref()),
            )),
            // An offer's key is one that the bank gave.
            (None, Some(key)) if !key.ends_with("~out") => Err(too_old()),
            (None, _) => {
                let reason = Some("The bank has no such payment so far. To get its end, send it again.");
                Ok(self.report(&Status { code: Some("NOOR"), reason, ..Status::default() }, about))
            }
        }
    }
}

fn refuse(message: &Message, refusal: &Refusal) -> Reply {
    Reply(refusal.status, refusal.write(message.id().as_deref()))
}
