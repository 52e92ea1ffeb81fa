//! The pacs.008 or pacs.004 for a payment whose payer sent only details.

use vatkeep_client::cores::{CoreRow, Details, Holder};

use crate::{
    Worker,
    message::{Kind, References, lasting_id},
    refusal::{Refusal, Result},
    status::system_reference,
    transfer::{Carried, NOT_PROVIDED, kind_of},
    values::{Day, Money, fits, has_ibans_shape, is_iban},
    xml::{Writer, is_char, pieces},
};

/// Those of the message that stands for a payment, whether it was carried or is composed.
pub fn references(key: &str, details: Option<&Details>) -> References {
    let (carried, kind) = (Carried::of(details), kind_of(details));
    match (carried.transfer(kind), details) {
        (Some(transfer), _) => transfer.references,
        (_, Some(details)) => References {
            message: Some(lasting_id(&[key])),
            transaction: Some(lasting_id(&[key, "transaction"])),
            name: Some(kind.version().to_owned()),
            end_to_end: details.end_to_end_id.clone().filter(|it| fits(it, 35)),
            ..References::default()
        },
        _ => References::default(),
    }
}

/// Nothing that a core goes by is cut to fit.
fn check(Details { payer, payee, end_to_end_id, remittance, .. }: &Details, amount: i64) -> Result<()> {
    let is_sound = |it: &Holder| fits(&it.account, 34) && (it.name.is_empty() || fits(&it.name, 140));
    let fault = match () {
        () if !is_sound(payer) || !is_sound(payee) => "an account of 34 characters and a name of 140",
        () if end_to_end_id.as_ref().is_some_and(|it| !fits(it, 35)) => "an end-to-end ID of 35 characters",
        () if !remittance.iter().flat_map(|it| it.chars()).all(is_char) => "no control characters",
        () if !Money::can_show(amount) => "an amount of 18 digits",
        () => return Ok(()),
    };
    Err(Refusal::malformed(format!("the payee's core speaks ISO 20022, which holds {fault}")))
}

/// The debtor and the creditor, with `between` written between them. `party` is what stands between a role and its name.
pub fn write_holders(out: &mut Writer, party: &str, details: &Details, between: impl FnOnce(&mut Writer)) {
    let carried = Carried::of(Some(details));
    let transfer = [Kind::Payment, Kind::Return].into_iter().find_map(|it| carried.transfer(it));
    let given = transfer.and_then(|it| it.accounts().ok()).unwrap_or_default();
    let write = |out: &mut Writer, role: &str, Holder { account, name }: &Holder| {
        out.nest(&format!("{role}{party}"), |out| out.prose("Nm", name, 140));
        if account != NOT_PROVIDED {
            // A message that the payment carries says which kind it is.
            let is_iban = match given.iter().flatten().find(|it| it.number == account) {
                Some(it) => it.is_iban && has_ibans_shape(account),
                None => is_iban(account),
            };
            out.prose(&format!("{role}Acct/Id/{}", if is_iban { "IBAN" } else { "Othr/Id" }), account, 34);
        }
    };
    write(out, "Dbtr", &details.payer);
    between(out);
    write(out, "Cdtr", &details.payee);
}

pub fn write_remittance(out: &mut Writer, details: &Details) {
    let text = details.remittance.as_deref().unwrap_or_default();
    let lines = Vec::from_iter(text.split('\n').flat_map(|line| pieces(line, 140)));
    if !lines.is_empty() {
        out.nest("RmtInf", |out| lines.iter().for_each(|it| out.leaf("Ustrd", it)));
    }
}

impl Worker {
    pub(crate) fn compose(&self, row: &CoreRow, details: &Details) -> Result<String> {
        check(details, row.amount)?;
        let (agents, day) = (&self.settings.agents, Day::of(row.at).show());
        let group = |out: &mut Writer| {
            out.leaf("NbOfTxs", "1");
            out.leaf("SttlmInf/SttlmMtd", "CLRG");
        };
        let id = lasting_id(&[&row.key, "transaction"]);
        let transaction = |out: &mut Writer| match &details.return_of {
            None => {
                out.nest("PmtId", |out| {
                    out.leaf("EndToEndId", details.end_to_end_id.as_deref().unwrap_or(NOT_PROVIDED));
                    out.leaf("TxId", &id);
                    out.leaf("ClrSysRef", &system_reference(&row.id));
                });
                self.money.write(out, "IntrBkSttlmAmt", row.amount);
                out.leaf("IntrBkSttlmDt", &day);
                out.leaf("ChrgBr", "SLEV");
                write_holders(out, "", details, |out| {
                    agents.write(out, "DbtrAgt", &row.bank);
                    agents.write(out, "CdtrAgt", "");
                });
                write_remittance(out, details);
            }
            Some(first) => {
                out.leaf("RtrId", &id);
                // By default a return has its first payment's data.
                let carried = Carried::of(Some(details)).transfer(Kind::Payment).map(|it| it.references);
                let bare =
                    || References { end_to_end: details.end_to_end_id.clone(), ..References::default() };
                carried.unwrap_or_else(bare).write_as_original(out);
                out.leaf("OrgnlClrSysRef", &system_reference(first));
                self.money.write(out, "RtrdIntrBkSttlmAmt", row.amount);
                out.leaf("IntrBkSttlmDt", &day);
                agents.write(out, "InstgAgt", &row.bank);
                out.nest("RtrChain", |out| write_holders(out, "/Pty", details, |_| {}));
                out.leaf("RtrRsnInf/Rsn/Cd", "MS03");
                out.nest("OrgnlTxRef", |out| write_remittance(out, details));
            }
        };
        Ok(kind_of(Some(details)).write((&lasting_id(&[&row.key]), row.at), group, transaction))
    }
}
