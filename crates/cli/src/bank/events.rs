//! Which event a followed row tells of. After a restore the same event may come in a row that differs in much else: an
//! escrow may list a refund by another try of its ID, with that try's time, reason and even payee.

use std::collections::BTreeSet;

use serde_json::{Value, json};

/// As version 0.6 told events apart, which is not by their vats.
pub fn event_of_0_6(mut row: Value) -> Value {
    row["escrow_address"].take();
    event(&row)
}

/// Equal for two rows of one vat just if they tell of one event.
pub fn event(row: &Value) -> Value {
    let (payment, request) = (&row["payment"], &row["request"]);
    if !row["outcome"].is_null() {
        // An ID is its paying accounts'. Only the row with no `settled_by` has legs to be counted.
        let legs = ["legs", "settled_legs"].into_iter().filter_map(|field| row[field].as_array()).flatten();
        let debits = legs.filter(|leg| leg["amount"].as_i64().is_some_and(i64::is_negative));
        let payers = BTreeSet::from_iter(debits.map(|leg| fields(leg, &["ledger", "account"]).to_string()));
        json!(["outcome", row["id"], row["outcome"], payers, row["settled_by"].is_null()])
    } else if payment["outcome"] == "refused" {
        // Its ID is unused, so other orders may have it, and this one may be given again.
        let terms = fields(payment, &["account", "id", "payee", "amount", "deadline"]);
        match &row["refused_before"] {
            Value::Null => json!(["refusal", terms]),
            count => json!(["refusal", terms, count]),
        }
    } else if !payment.is_null() {
        json!(["payment", fields(payment, &["account", "id", "outcome"])])
    } else if !request.is_null() {
        json!(["request", fields(&request["terms"], &["id", "account", "amount"]), request["state"]])
    } else if !row["escrow_address"].is_null() {
        // A debit's ID is its own account's. A credit's payer has only the name that its escrow gives it.
        let is_own = row["amount"].as_i64().is_some_and(i64::is_negative)
            || !row["payer"].is_null() && row["payer"]["ledger"] == row["payee"]["ledger"];
        let payer = match is_own {
            true => row["payer"]["account"].clone(),
            false => fields(row, &["escrow_address", "payer"]),
        };
        json!(["line", fields(row, &["id", "leg", "account", "amount"]), payer])
    } else {
        // A credit from several payers names none, and at another escrow others may have paid under its ID.
        let whose = if row["payer"].is_null() { "escrow" } else { "payer" };
        json!(["line", fields(row, &["id", "leg", "account", "amount", "note", whose])])
    }
}

fn fields(object: &Value, names: &[&str]) -> Value {
    names.iter().map(|name| object[name].clone()).collect()
}

#[cfg(test)]
mod tests {
    use super::*;

    fn outcome(outcome: &str, submitted: u64, payer: u64, payee: u64) -> Value {
        let leg = |account, amount| json!({ "ledger": "north", "account": account, "amount": amount });
        let legs = [leg(payer, -5), leg(payee, 5)];
        event(&json!({ "id": "x", "outcome": outcome, "submitted": submitted, "legs": legs }))
    }

    #[test]
    fn a_refund_by_another_try_is_the_same_event_and_another_payers_is_not() {
        let first = outcome("refunded", 1, 1, 2);
        assert_eq!(first, outcome("refunded", 9, 1, u64::MAX));
        assert_ne!(first, outcome("refunded", 1, 3, 2));
        assert_ne!(first, outcome("committed", 1, 1, 2));
    }

    #[test]
    fn a_second_refusal_is_another_event_and_the_first_keeps_its_key() {
        let refusal = |count: Option<u32>| {
            event(
                &json!({ "payment": { "account": 1, "id": "x", "outcome": "refused" }, "refused_before": count }),
            )
        };
        assert_eq!(refusal(None), json!(["refusal", [1, "x", null, null, null]]));
        assert!(refusal(None) != refusal(Some(1)) && refusal(Some(1)) != refusal(Some(2)));
    }

    #[test]
    fn a_notice_or_a_line_that_comes_back_in_other_words_is_the_same_event() {
        let notice = |outcome, code| {
            event(&json!({ "payment": { "account": 1, "id": "x", "outcome": outcome, "code": code } }))
        };
        assert_eq!(notice("refunded", "frozen"), notice("refunded", "refunded_before"));
        assert_ne!(notice("requested", ""), notice("committed", ""));
        let line = |escrow, payer| {
            let payer = json!({ "ledger": "north", "account": payer });
            event(
                &json!({ "id": "x", "leg": 1, "account": 2, "amount": 5, "escrow": escrow, "payer": payer }),
            )
        };
        assert_eq!(line("first", 1), line("spare", 1));
        assert_ne!(line("first", 1), line("first", 3));
    }
}
