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

#[tokio::test]
async fn accounts_and_aliases_are_loaded_once_and_no_customer_is_in_the_record_of_actions() {
    let mut shop = Workshop::new();
    let at = shop.init("bank").await;
    let _kernel = shop.run(&at).await;
    let ledger = at.ok(r#"vat deploy ledger example:ledger '"EUR"'"#).await;
    at.ok(format_args!("vat deploy bank example:bank '{}'", json!({ "$ref": ledger.trim() }))).await;
    at.ok(r#"vat deploy other example:ledger '"EUR"'"#).await;
    let load = async |text: &str| {
        at.put("accounts.csv", text);
        let ran = at.run("load ledger accounts.csv --bank bank --yes").await;
        (ran.code == Some(0), ran.out)
    };
    let total = async || at.call("ledger summary").await["total"].to_string();

    let bad = "account,balance,alias,name\n1,5,Jo Ann,Jo\n1,6,,\n2,-1,,\n3,7,joann,Joann\n4,1,al,\n5,1,4.9E+11,Al\n6,1,cy,Cy Coo";
    let (is_loaded, printed) = load(bad).await;
    let lines = Vec::from_iter(printed.lines().map(|it| it.split(':').next().unwrap()));
    assert_eq!(
        lines,
        ["line 3", "line 4", "line 5", "line 6", "line 7", "line 8", "Loaded 0 of 7."],
        "{printed}"
    );
    assert_eq!((is_loaded, total().await), (false, "0".to_owned()));

    let rows = (1..=2500).map(|it| format!("{it};{},50;secret{it};Secret {it}\r\n", it - 1));
    let file = format!(
        "Account;Balance;Alias;Name\r\n9000;;secret;Secret\r\n{}9000;0;;\r\n",
        String::from_iter(rows)
    );
    for _ in 0..2 {
        assert_eq!(load(&file).await, (true, "Loaded 2502 of 2502.".to_owned()));
        assert_eq!(total().await, "312500000");
    }
    assert_eq!(at.call("ledger balance 2500").await["balance"], 249_950);
    let elsewhere = at.run("load other accounts.csv --bank bank --yes").await;
    assert!(elsewhere.err.contains("that bank's ledger is"), "{}", elsewhere.err);

    let later = "account,balance,alias,name\n1,9,new,New\n7777,,none,None\n2,,second,Two\n3,,SECRET4,Three\n8888,1,,\n";
    let printed = "line 2: account 1 was open already, and keeps its balance of 0.50 EUR; to set its alias all the same, leave its `balance` empty\n\
        line 3: account 7777 is not open; give its `balance`\n\
        line 5: `SECRET4`, or an alias that looks like it, leads to another account; remove that first\n\
        Loaded 2 of 5.";
    assert_eq!(load(later).await, (false, printed.to_owned()));
    for (alias, is_taken) in [("second", true), ("secret2500", true), ("new", false)] {
        let row = json!([{ "alias": alias, "account": 5, "name": "Secret" }]);
        assert_eq!(at.run(format_args!("call bank set_aliases '{row}'")).await.code != Some(0), is_taken);
    }

    at.ok(r#"call bank remove_aliases '["secret1"]'"#).await;
    at.ok(r#"call bank payer '[[1, 1]]' '["secret IBAN"]'"#).await;
    let holder = json!({"account": "secret IBAN", "name": "Secret Name"});
    let details = json!({"payer": holder, "payee": holder});
    let order =
        json!({"id": "p", "account": 1, "to": "@south", "amount": 1, "deadline": 1, "details": details});
    assert!(at.run(format_args!("call bank pay '{order}'")).await.code != Some(0));
    let record = at.ok("action export").await;
    assert!(record.contains("bank.pay [") && record.contains("bank.payer ["));
    assert!(record.contains("bank.remove_aliases [10 private bytes]") && record.contains("[8888,100]"));
    assert!(record.contains("failed: Threw") && !record.to_lowercase().contains("secret"));
}
