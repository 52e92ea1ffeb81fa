//! The two messages that move money: a pacs.008 and a pacs.004.

use vatkeep_client::{
    Bytes,
    cores::{Details, Holder},
};

use crate::{
    Agents,
    message::{Kind, Message, References},
    refusal::{Refusal, Result},
    values::{Day, Money, day, field, identifier},
    xml::{self, Element},
};

pub const NOT_PROVIDED: &str = "NOTPROVIDED";

#[derive(Clone, Copy)]
pub struct Account<'a> {
    pub number: &'a str,
    pub is_iban: bool,
}

/// In an element such as `CdtrAcct`.
pub fn account_at<'a>(parent: &'a Element, path: &str) -> Result<Option<Account<'a>>> {
    let Some(account) = parent.find(path)? else { return Ok(None) };
    let iban = account.text_at("Id/IBAN")?;
    let number = iban.or(account.text_at("Id/Othr/Id")?).filter(|it| !["", NOT_PROVIDED].contains(it));
    Ok(number.map(|number| Account { number, is_iban: iban.is_some() }))
}

pub struct Transfer<'a> {
    pub message: Message<'a>,
    pub transaction: &'a Element,
    /// A return's `RtrId` is its `transaction`.
    pub references: References,
    /// Its `IntrBkSttlmDt`.
    pub settlement_day: Option<Day>,
}

impl<'a> Transfer<'a> {
    pub fn read(message: Message<'a>) -> Result<Self> {
        let group = message.group;
        let transaction =
            message.transaction()?.ok_or_else(|| Refusal::unfit("AM18", "it has no transaction"))?;
        let references = match message.kind {
            Kind::Payment => {
                transaction.need("PmtId/EndToEndId")?;
                References::read(group, transaction.need("PmtId")?, "")?
            }
            _ => {
                let References { end_to_end, uetr, .. } = message.original()?;
                let own = References::read(group, &Element::default(), "")?;
                References { transaction: identifier(transaction, "RtrId")?, end_to_end, uetr, ..own }
            }
        };
        ["MsgId", "CreDtTm", "NbOfTxs"].iter().try_for_each(|name| group.need(name).map(drop))?;
        field(group, "NbOfTxs", "1", |it| (it.trim_start_matches('0') == "1").then_some(()))?;
        let settlement_day = day(transaction, "IntrBkSttlmDt")?.or(day(group, "IntrBkSttlmDt")?);
        let day = settlement_day.or(references.creation_day());
        let references = References { name: Some(message.kind.version().to_owned()), day, ..references };
        Ok(Self { message, transaction, references, settlement_day })
    }

    pub fn day(&self) -> Day {
        self.references.day.expect("it has the time of its creation")
    }

    fn is_return(&self) -> bool {
        self.message.kind == Kind::Return
    }

    pub fn amount(&self, money: &Money) -> Result<i64> {
        let (name, total) = match self.is_return() {
            true => ("RtrdIntrBkSttlmAmt", "TtlRtrdIntrBkSttlmAmt"),
            false => ("IntrBkSttlmAmt", "TtlIntrBkSttlmAmt"),
        };
        let (amount, group) = (money.read(self.transaction.need(name)?)?, self.message.group);
        let totals =
            [group.find(total)?.map(|it| money.read(it)), group.find("CtrlSum")?.map(|it| money.count(it))];
        match totals.into_iter().flatten().all(|it| it.is_ok_and(|it| it == amount)) {
            true => Ok(amount),
            false => Err(Refusal::unfit("AM10", format!("the total in `GrpHdr` is not its `{name}`"))),
        }
    }

    /// The first of those agents that is a bank of the scheme.
    fn first_bank<'b>(
        agents: &'b Agents,
        places: impl IntoIterator<Item = (Option<&'a Element>, &'static str)>,
    ) -> Result<Option<&'b str>> {
        for (parent, path) in places {
            if let Some(agent) = parent.map_or(Ok(None), |it| it.find(path))?
                && let Some(bank) = agents.bank_of(agent)?
            {
                return Ok(Some(bank));
            }
        }
        Ok(None)
    }

    /// An agent that is not in the table, such as the scheme itself, is passed over.
    pub fn receiver<'b>(&self, agents: &'b Agents) -> Result<Option<&'b str>> {
        let (own, group) = (Some(self.transaction), Some(self.message.group));
        Self::first_bank(
            agents,
            [(own, "InstdAgt"), (group, "InstdAgt"), self.intermediary(), self.creditors_agent()],
        )
    }

    fn intermediary(&self) -> (Option<&'a Element>, &'static str) {
        (Some(self.transaction), if self.is_return() { "RtrChain/IntrmyAgt1" } else { "IntrmyAgt1" })
    }

    fn creditors_agent(&self) -> (Option<&'a Element>, &'static str) {
        (Some(self.transaction), if self.is_return() { "RtrChain/CdtrAgt" } else { "CdtrAgt" })
    }

    /// Whether it names no other bank of the scheme as its receiver, nor as its creditor's unless this one is its intermediary.
    pub fn may_be_for(&self, agents: &Agents, bank: &str) -> Result<bool> {
        let [between, last] =
            [self.intermediary(), self.creditors_agent()].map(|it| Self::first_bank(agents, [it]));
        let is_on_its_way = between? == Some(bank) || last?.is_none_or(|it| it == bank);
        Ok(is_on_its_way && self.receiver(agents)?.is_none_or(|it| it == bank))
    }

    /// Whether it names no other bank of the scheme as its sender.
    pub fn may_be_from(&self, agents: &Agents, bank: &str) -> Result<bool> {
        let claims = [self.transaction, self.message.group]
            .map(|it| Self::first_bank(agents, [(Some(it), "InstgAgt")]));
        claims.into_iter().try_fold(true, |all, claim| Ok(all && claim?.is_none_or(|it| it == bank)))
    }

    /// The debtor's and the creditor's.
    pub fn accounts(&self) -> Result<[Option<Account<'a>>; 2]> {
        let at = |path| account_at(self.transaction, path);
        Ok(match self.is_return() {
            true => [at("RtrChain/DbtrAcct")?, at("RtrChain/CdtrAcct")?],
            false => [at("DbtrAcct")?, at("CdtrAcct")?],
        })
    }

    /// What a return leaves out is as in its first payment, turned round. If the bank lacks that, its own copy of that counts.
    fn holders(&self, first: Option<&Details>) -> Result<[Holder; 2]> {
        // A core that sent a message reads this one, and an earlier worker there declines any account that `RtrChain` lacks.
        let adds_accounts = Carried::of(first).message(kind_of(first)).is_none();
        let holder = |account: Option<Account>, role, other, first: Option<&Holder>| {
            let text =
                |path: String| Ok::<_, Refusal>(self.transaction.text_at(&path)?.filter(|it| !it.is_empty()));
            let (mut account, mut name) = (account.map(|it| it.number), text(format!("{role}/Nm"))?);
            if self.is_return() {
                let copied = account_at(self.transaction, &format!("OrgnlTxRef/{other}Acct"))?;
                let added = first.map(|it| &it.account[..]).or(copied.map(|it| it.number));
                account = account.or(added.filter(|_| adds_accounts));
                let copied = text(format!("OrgnlTxRef/{other}/Pty/Nm"))?;
                name = text(format!("RtrChain/{role}/Pty/Nm"))?.or(first.map(|it| &it.name[..])).or(copied);
            }
            let (account, name) =
                (account.unwrap_or(NOT_PROVIDED).to_owned(), name.unwrap_or_default().to_owned());
            Ok::<_, Refusal>(Holder { account, name })
        };
        let [debtors, creditors] = self.accounts()?;
        Ok([
            holder(debtors, "Dbtr", "Cdtr", first.map(|it| &it.payee))?,
            holder(creditors, "Cdtr", "Dbtr", first.map(|it| &it.payer))?,
        ])
    }

    /// Whether they have its accounts, since one core may go by either.
    pub fn agrees_with(&self, Details { payer, payee, .. }: &Details) -> Result<bool> {
        Ok(self.accounts()?.into_iter().zip([payer, payee]).all(|(own, holder)| match own {
            Some(own) => own.number == holder.account,
            None => self.is_return() || holder.account == NOT_PROVIDED,
        }))
    }

    /// The whole document is their `data`. The rest is for a core that does not read it. A return has its `first` payment's.
    pub fn details(&self, first: Option<&Details>) -> Result<Details> {
        let [payer, payee] = self.holders(first)?;
        let lines = self.transaction.find("RmtInf")?.into_iter().flat_map(|it| it.all("Ustrd"));
        let remittance = Vec::from_iter(lines.map(|it| &it.text[..])).join("\n");
        Ok(Details {
            payer,
            payee,
            end_to_end_id: self.references.end_to_end.clone(),
            remittance: Some(remittance).filter(|it| !it.is_empty()),
            data: Some(Bytes(self.message.document.write().into_bytes())),
            return_of: None,
        })
    }
}

/// The `data` of a payment's details, if it is XML.
pub struct Carried(Element);

impl Carried {
    pub fn of(details: Option<&Details>) -> Self {
        let data = details.and_then(|it| it.data.as_ref());
        Self(data.and_then(|it| xml::parse(&it.0).ok()).unwrap_or_default())
    }

    pub fn message(&self, kind: Kind) -> Option<Message<'_>> {
        Message::within(&self.0).ok().filter(|it| it.kind == kind)
    }

    pub fn transfer(&self, kind: Kind) -> Option<Transfer<'_>> {
        Transfer::read(self.message(kind)?).ok()
    }

    /// Whether it is that transaction, under whatever header.
    pub fn is(&self, other: &Transfer) -> bool {
        self.transfer(other.message.kind).is_some_and(|it| it.transaction == other.transaction)
    }
}

/// Of the message that stands for a payment.
pub fn kind_of(details: Option<&Details>) -> Kind {
    if details.is_some_and(|it| it.return_of.is_some()) { Kind::Return } else { Kind::Payment }
}
