//! A bank's commands, on the network of `up --banks`.

use std::process::Command;

use base64::prelude::{BASE64_STANDARD, Engine};
use serde_json::{Value, json};
use tokio::net::TcpListener;

use crate::harness::{At, VATKEEP, Workshop, eventually_within};
use crate::worker::{Post, SECRET};

#[tokio::test]
async fn a_payroll_is_screened_told_and_exported_and_pays_no_one_twice() {
    let shop = Workshop::new();
    let home = shop.dir.path();
    let start = |name: &str, line: &str| {
        shop.spawn(Command::new(VATKEEP).args(line.split(' ')).current_dir(home), &home.join(name))
    };
    let _network = start("up.log", "up --banks");
    let log = || std::fs::read_to_string(home.join("up.log")).unwrap();
    assert!(
        eventually_within(600, async || log().contains("Ready") || log().contains("error")).await
            && log().contains("Ready"),
        "{}",
        log()
    );
    let [north, south] = ["net/k1", "net/k2"].map(|dir| At(home.join(dir)));
    vatkeep_node::files::write_file(
        &home.join("secret"),
        format!("whsec_{}\n", BASE64_STANDARD.encode(SECRET)).as_bytes(),
        0o600,
    )
    .unwrap();
    let url = async |call: &str| south.call(call).await["$ref"].as_str().unwrap().to_owned();
    let route = async |call: &str| {
        let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
        (format!("{} http://{}/ --secret secret", url(call).await, listener.local_addr().unwrap()), listener)
    };

    south.ok("vat deploy questions example:questions").await;
    south
        .ok(format_args!("vat deploy screen example:screen '{}'", south.call("questions asker").await))
        .await;
    south
        .ok(format_args!("call ledger screen '{}'", json!({ "hook": south.call("screen address").await })))
        .await;
    let (questions, screener) = route("questions worker").await;
    let _answering = start("questions.log", &format!("worker questions {questions}"));

    let payroll = "payroll bank wages.csv --account 2 --id wages --yes";
    north.put("wages.csv", "to,amount\nbo@south,5\nshop@south,1.234\n");
    assert_eq!(
        north.run(payroll).await.out,
        "line 3: the amount `1.234` can be read in two ways; give --decimal-mark\nPaid 0 of 2: 0.00 EUR."
    );
    north.put(
        "wages.csv",
        "\u{feff}to;amount;reference\r\nal@south;1;\r\nbo@south;12,50;=1+1\r\nshop@south;7;guns\r\n",
    );
    let screen = async {
        Post::next(&screener).await.answer(503, "").await;
        for _ in 0..2 {
            let post = Post::next(&screener).await;
            let is_bad = post.body["data"]["text"].as_str().unwrap().contains("guns");
            if is_bad { post.answer(422, "on a list") } else { post.answer(200, "accept") }.await;
        }
    };
    let (ran, ()) = tokio::join!(north.run(payroll), screen);
    let printed = "line 2: that bank has no alias `al`\nline 4: `south` declines it: on a list\nPaid 1 of 3: 12.50 EUR.";
    assert_eq!((ran.code, &ran.out[..]), (Some(1), printed));
    south.ok("call ledger end_screening").await;

    let (webhooks, receiver) = route("ledger reader").await;
    let webhooks = format!("worker webhooks {webhooks} --cursor cursor");
    let posting = start("first.log", &webhooks);
    let refused = Post::next(&receiver).await.answer(500, "").await;
    let unanswered = Post::next(&receiver).await;
    drop(posting);
    let _posting = start("second.log", &webhooks);
    let taken = Post::next(&receiver).await.answer(204, "").await;
    assert_eq!([&refused, &unanswered.body], [&taken; 2]);
    assert_eq!(taken["data"][10]["amount"], 1250);

    north.put("wages.csv", "to,bank,account,amount,reference\nBO@south,,,12.5,=1+1\n,south,3,1,\n");
    assert_eq!(north.ok(payroll).await, "Paid 1 of 2: 1.00 EUR. An earlier sending had paid 1: 12.50 EUR.");
    let told = Post::next(&receiver).await.answer(200, "").await;
    assert_eq!([&told["data"][0]["number"], &told["data"][0]["amount"]], [12, 100]);
    assert_eq!(north.call("ledger balance 2").await["balance"], 1_000_000 - 1350);

    north.put("wages.csv", "to,amount\ncy@west,10000\n");
    assert_eq!(north.run(payroll).await.code, Some(3));
    north.ok(r#"call bank pay '{"id": "loan", "account": 1, "to": "acme@north", "amount": 1350}'"#).await;
    assert_eq!(north.ok(payroll).await, "Paid 1 of 1: 10000.00 EUR.");

    let sheet = south.ok("statement bank 1").await;
    let line = sheet.lines().nth(2).unwrap();
    assert!(
        line.contains(r#""12.50","10012.50","EUR","wages/"#) && line.ends_with(r#""north","2","'=1+1""#),
        "{sheet}"
    );

    a_payroll_pays_no_account_twice_however_it_is_spelt_or_pruned(&north).await;
    a_half_paid_payroll_counts_the_rows_that_it_does_not_send(&north, &south).await;
    another_account_pays_no_row_that_was_refunded_or_whose_alias_has_moved(&north, &south).await;

    // No one answers the screen now, so each row to that bank waits for a minute.
    let hook = json!({ "hook": south.call("screen address").await });
    south.ok(format_args!("call ledger screen '{hook}'")).await;
    let silent = String::from_iter((1000..1300).map(|account| format!("south,{account},0.01\n")));
    north.put("august.csv", format!("bank,account,amount\n{silent}north,21,0.07\n"));
    north.ok("call ledger open_accounts 21 1 0").await;
    let line = "payroll bank ../august.csv --account 1 --id august --yes";
    let _paying = shop
        .spawn(Command::new(VATKEEP).args(line.split(' ')).current_dir(&north.0), &home.join("august.log"));
    assert!(eventually_within(50, async || north.call("ledger balance 21").await["balance"] == 7).await);
}

async fn a_payroll_pays_no_account_twice_however_it_is_spelt_or_pruned(north: &At) {
    let send = async |account: u64, rows: &str| {
        north.put("wages.csv", format!("to,bank,account,amount,reference\n{rows}\n"));
        let ran = north
            .run(format_args!("payroll bank wages.csv --account {account} --id june --yes --json"))
            .await;
        let report: Value = serde_json::from_str(&ran.out).unwrap();
        json!([ran.code, report["paid"], report["paid_now"], report["problems"][0]["code"]])
    };
    assert_eq!(send(3, "bo@south,,,5,June\n,south,1,5,June").await, json!([1, 1, 1, "paid_before"]));
    for _ in 0..2 {
        for row in ["bo@south,,,5", ",south,1,5"] {
            assert_eq!(send(3, &format!("{row},June")).await, json!([0, 1, 0, null]));
            assert_eq!(send(3, &format!("{row},July")).await, json!([1, 0, 0, "paid_before"]));
            assert_eq!(send(4, &format!("{row},June")).await, json!([1, 0, 0, "paid_before"]));
        }
        let prune = format!("bank prune {}", jiff::Timestamp::now().as_millisecond() - 1);
        while north.call(&prune).await != true {}
    }
    assert_eq!(north.call("ledger balance 3").await["balance"], 1_000_000 - 500);
}

async fn a_half_paid_payroll_counts_the_rows_that_it_does_not_send(north: &At, south: &At) {
    north.ok("call ledger open_accounts 20 1 500").await;
    south.ok("call ledger open_accounts 1000 700 0").await;
    let mut rows = Vec::from_iter((1000..1700).map(|account| format!("south,{account},1\n")));
    for (count, code) in [(5, 0), (700, 3)] {
        rows[..count].reverse();
        north.put("wages.csv", format!("bank,account,amount\n{}", rows[..count].concat()));
        let ran = north.run("payroll bank wages.csv --account 20 --id july --yes --json").await;
        let report: Value = serde_json::from_str(&ran.out).unwrap();
        assert_eq!(json!([ran.code, report["paid"]]), json!([code, 5]));
    }
}

async fn another_account_pays_no_row_that_was_refunded_or_whose_alias_has_moved(north: &At, south: &At) {
    south.ok("call ledger open_accounts 30 3 0").await;
    north.put("wages.csv", "to,bank,account,amount\ndi@south,,,5\n,south,30,5\n");
    for (payer, holder, control) in [(3, 31, "freeze"), (4, 32, "unfreeze")] {
        south.ok(format_args!("call ledger {control} 30")).await;
        let alias = json!({ "alias": "di", "account": holder, "name": "Di", "moved_from": 31 });
        south.ok(format_args!("call bank set_aliases '[{alias}]'")).await;
        let ran = north.run(format_args!("payroll bank wages.csv --account {payer} --id august --yes")).await;
        assert_eq!(json!(ran.code), 1, "{}", ran.out);
    }
    for (account, balance) in [(30, 0), (31, 500), (32, 0)] {
        assert_eq!(south.call(format_args!("ledger balance {account}")).await["balance"], balance);
    }
}
