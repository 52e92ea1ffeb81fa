//! `worker iso20022`, between the banks of `up --banks`.

use std::process::Command;

use serde_json::json;
use vatkeep_local::Process;

use crate::harness::{At, PATIENCE, VATKEEP, Workshop, eventually, eventually_within};

const PAYMENT: &str = include_str!("../../../../examples/iso20022/pacs.008.xml");
const VERDICT: &str = include_str!("../../../../examples/iso20022/pacs.002.xml");
const INQUIRY: &str = include_str!("../../../../examples/iso20022/pacs.028.xml");
const RETURN: &str = include_str!("../../../../examples/iso20022/pacs.004.xml");
const SECRET: &str = "0123456789abcdef0123456789abcdef";

fn between<'a>(text: &'a str, start: &str, end: &str) -> &'a str {
    let (_, rest) = text.split_once(start).unwrap_or_else(|| panic!("{start} is not in {text}"));
    rest.split_once(end).unwrap().0
}

/// As in `200 RJCT AC04`, or `422 AM12`.
fn gist((status, text): &(u16, String)) -> String {
    let tags = ["<TxSts>", "<Cd>", "<RjctgPtyRsn>"].into_iter().filter(|it| text.contains(it));
    tags.fold(status.to_string(), |all, tag| all + " " + between(text, tag, "<"))
}

struct Bank {
    at: At,
    core: String,
    url: String,
    worker: Option<Process>,
    cursor: tokio::sync::Mutex<String>,
}

impl Bank {
    async fn open(shop: &mut Workshop, kernel: &str) -> Self {
        let at = At(shop.dir.path().join("net").join(kernel));
        at.ok("call ledger open_accounts 100 1 0 true").await;
        at.ok("call bank use_core 100").await;
        let core = at.call("bank core").await["$ref"].as_str().unwrap().to_owned();
        let url = format!("http://127.0.0.1:{}", shop.ports(1));
        let mut bank = Self { at, core, url, worker: None, cursor: Default::default() };
        bank.restart(shop).await;
        bank
    }

    async fn restart(&mut self, shop: &Workshop) {
        self.restart_with(shop, &[]).await;
    }

    async fn restart_with(&mut self, shop: &Workshop, options: &[&str]) {
        self.worker = None;
        let mut command = Command::new(VATKEEP);
        command.args(["worker", "iso20022", &self.core, "--listen", &self.url["http://".len()..]]);
        command
            .args(["--banks", "banks.toml", "--secret", "secret"])
            .args(options)
            .current_dir(self.at.0.parent().unwrap());
        let log = self.at.0.join("worker.log");
        _ = std::fs::remove_file(&log);
        self.worker = Some(shop.spawn(&mut command, &log));
        eventually("it listens", async || std::fs::read_to_string(&log).unwrap().contains("listening")).await;
    }

    async fn ask(&self, path: &str, body: Option<&str>, secret: &str) -> (u16, String) {
        let url = reqwest::Url::parse(&format!("{}{path}", self.url)).unwrap();
        let client = vatkeep_node::http_builder(&url, None).no_proxy().build().unwrap();
        let request = body.map_or(client.get(url.clone()), |it| client.post(url).body(it.to_owned()));
        let response = request.bearer_auth(secret).send().await.unwrap();
        (response.status().as_u16(), response.text().await.unwrap())
    }

    async fn post(&self, body: &str) -> String {
        gist(&self.ask("/messages", Some(body), SECRET).await)
    }

    async fn insist(&self, body: &str) -> String {
        let insist = async {
            loop {
                match self.post(body).await {
                    busy if busy.starts_with("503") => tokio::time::sleep(PATIENCE / 1000).await,
                    answer => return answer,
                }
            }
        };
        tokio::time::timeout(PATIENCE, insist).await.unwrap()
    }

    async fn restore(&self, shop: &mut Workshop, backup: &str) -> Process {
        self.at.ok("stop").await;
        std::fs::remove_dir_all(self.at.0.join("store")).unwrap();
        self.at.ok(format!("restore {backup} --yes --new-incarnation")).await;
        shop.run(&self.at).await
    }

    /// The next message with that event, from its key on.
    async fn next(&self, event: &str) -> String {
        let mut cursor = self.cursor.lock().await;
        loop {
            let (_, page) = self.ask(&format!("/messages?limit=1&after={cursor}"), None, SECRET).await;
            *cursor = between(&page, "next=\"", "\"").to_owned();
            if page.contains(&format!("event=\"{event}\"")) {
                return between(&page, "<Message ", "</Message>").to_owned();
            }
        }
    }

    /// Accepts the next offer by its key, and returns it.
    async fn accept(&self) -> String {
        let offer = self.next("offered").await;
        let path = format!("/messages?key={}", between(&offer, "key=\"", "\""));
        assert_eq!(gist(&self.ask(&path, Some(VERDICT), SECRET).await), "200 ACSP");
        offer
    }

    async fn has(&self, balance: i64) {
        self.at
            .until("call ledger balance 100", &format!(r#""balance":{balance},"held":0,"incoming":0"#))
            .await;
    }

    /// Through JSON, as a core that does not speak ISO 20022.
    async fn pay_plainly(&self, id: &str, amount: i64, details: serde_json::Value) -> serde_json::Value {
        let deadline = jiff::Timestamp::now().as_millisecond() + 60_000;
        let order = json!({"id": id, "account": 100, "to": "@south", "amount": amount, "deadline": deadline, "details": details});
        self.at.call(format_args!("{} pay '{order}'", self.core)).await
    }
}

async fn banks(shop: &mut Workshop) -> (Process, [Bank; 3]) {
    let home = shop.dir.path().to_owned();
    let network =
        shop.spawn(Command::new(VATKEEP).args(["up", "--banks"]).current_dir(&home), &home.join("up.log"));
    let log = || std::fs::read_to_string(home.join("up.log")).unwrap();
    eventually_within(600, async || log().contains("Ready") || log().contains("error")).await;
    assert!(log().contains("Ready"), "{}", log());
    std::fs::write(home.join("net/banks.toml"), include_str!("../../../../examples/iso20022/banks.toml"))
        .unwrap();
    vatkeep_node::files::write_file(&home.join("net/secret"), SECRET.as_bytes(), 0o600).unwrap();
    (network, [Bank::open(shop, "k1").await, Bank::open(shop, "k2").await, Bank::open(shop, "k3").await])
}

#[tokio::test]
async fn an_inquiry_with_no_date_neither_denies_a_pruned_payment_nor_calls_an_unsent_one_pruned() {
    let mut shop = Workshop::new();
    let (_network, [mut north, ..]) = banks(&mut shop).await;
    north.restart_with(&shop, &["--deadline", "3"]).await;
    assert!(north.insist(PAYMENT).await.starts_with("200 RJCT"));
    north.at.ok("call ledger keep_for 0").await;
    eventually("its day is pruned", async || {
        north.at.ok(format!("call bank prune {}", jiff::Timestamp::now().as_millisecond() - 100)).await;
        let page = north.at.call("ledger statement null 500").await;
        north.at.ok(format!("call ledger prune '{}'", page["next"])).await;
        north.post(&INQUIRY.replace("rent-1", "rent-9")).await == "410 DT01"
    })
    .await;

    let header = "<TxInf><OrgnlGrpInf><OrgnlMsgId>later</OrgnlMsgId><OrgnlMsgNmId>pacs.008.001.08</OrgnlMsgNmId>\
        <OrgnlCreDtTm>2026-03-07T10:00:00Z</OrgnlCreDtTm></OrgnlGrpInf>";
    let undated = INQUIRY.replace("<IntrBkSttlmDt>2026-03-02</IntrBkSttlmDt>", "").replace("<TxInf>", header);
    for id in ["rent-1", "rent-9"] {
        assert_eq!(north.post(&undated.replace("rent-1", id)).await, "409 NARR");
    }
}

#[tokio::test]
async fn each_message_moves_money_once_and_says_only_what_is_so() {
    let mut shop = Workshop::new();
    let (_network, [mut north, mut south, west]) = banks(&mut shop).await;

    assert_eq!(gist(&north.ask("/messages", Some(PAYMENT), &SECRET[1..]).await), "401 AG01");
    assert_eq!(gist(&north.ask("/messages", None, "").await), "401 AG01");
    let line =
        format!("worker iso20022 {} --banks banks.toml --secret secret --listen 0.0.0.0:0", north.core);
    north.at.refuses(line, "needs --certificate").await;
    assert_eq!(north.post(&(PAYMENT.to_owned() + &" ".repeat(3 << 20))).await, "413 FF01");
    assert_eq!(
        north.post(&PAYMENT.replace("<Ustrd>", &format!("{}<Ustrd>", "<Ustrd>a</Ustrd>".repeat(500)))).await,
        "413 FF01"
    );
    assert_eq!(north.post(&PAYMENT.replace("SOUTFRPP", "NONEFRPP")).await, "422 CNOR");
    assert_eq!(north.post(&PAYMENT.replace("2026-", "2999-")).await, "422 DT01");
    assert_eq!(north.post(INQUIRY).await, "200 PDNG NOOR");

    // Both workers are killed between the offer and its verdict.
    let offer = tokio::select! {
        early = north.post(PAYMENT) => panic!("{early}"),
        offer = south.next("offered") => offer,
    };
    assert!(offer.contains("<Nm>Baker &amp; Sons</Nm>") && offer.contains(r#"bank="north""#), "{offer}");
    north.restart(&shop).await;
    south.restart(&shop).await;
    assert_eq!(north.post(INQUIRY).await, "200 PDNG");
    assert_eq!(south.post(VERDICT).await, "200 ACSP");
    for bank in [&north, &south] {
        assert!(bank.next("committed").await.contains("<OrgnlTxId>rent-1</OrgnlTxId><TxSts>ACSC<"));
    }
    assert_eq!(north.post(PAYMENT).await, "200 ACSC");
    assert_eq!(north.post(&PAYMENT.replace("message-1", "resent")).await, "200 ACSC");
    assert_eq!(north.post(&PAYMENT.replace("45.00", "46.00")).await, "409 AM05");
    assert_eq!(north.post(INQUIRY).await, "200 ACSC");
    let resent = "<TxInf><OrgnlGrpInf><OrgnlMsgId>resent</OrgnlMsgId><OrgnlMsgNmId>pacs.008.001.08</OrgnlMsgNmId></OrgnlGrpInf>";
    assert_eq!(north.post(&INQUIRY.replace("<TxInf>", resent)).await, "409 NARR");
    for day in ["02", "06", "31"] {
        let header = resent
            .replace("</OrgnlG", &format!("<OrgnlCreDtTm>2026-03-{day}T10:00:00Z</OrgnlCreDtTm></OrgnlG"));
        let undated =
            INQUIRY.replace("<IntrBkSttlmDt>2026-03-02</IntrBkSttlmDt>", "").replace("<TxInf>", &header);
        assert_eq!(north.post(&undated).await, "409 NARR");
        let dated = INQUIRY.replace("<TxInf>", &header);
        assert_eq!(north.post(&dated.replace("rent-1", "rent-9")).await, "200 PDNG NOOR");
    }
    assert_eq!(north.post(&INQUIRY.replace("invoice-17", "another")).await, "200 PDNG NOOR");
    assert_eq!(south.post(INQUIRY).await, "200 PDNG NOOR");

    let second = PAYMENT.replace("rent-1", "rent-2");
    let decline = async {
        let key = between(&south.next("offered").await, "key=\"", "\"").to_owned();
        let verdict =
            VERDICT.replace("ACCP</TxSts>", "RJCT</TxSts><StsRsnInf><Rsn><Cd>AC04</Cd></Rsn></StsRsnInf>");
        let both = format!(
            r#"<Messages><Message key="bad">{verdict}</Message><Message key="{key}">{verdict}</Message></Messages>"#
        );
        let (_, answers) = south.ask("/messages", Some(&both), SECRET).await;
        assert_eq!(Vec::from_iter(answers.split("status=\"").skip(1).map(|it| &it[..3])), ["422", "200"]);
        key
    };
    let (status, key) = tokio::join!(north.post(&second), decline);
    assert_eq!(status, "200 RJCT AC04");
    // A verdict that comes after the end is told that end's own reason, however it names its offer.
    while !south.next("released").await.contains(&key) {}
    assert_eq!(
        gist(&south.ask(&format!("/messages?key={key}"), Some(VERDICT), SECRET).await),
        "200 RJCT AC04"
    );
    assert_eq!(south.post(&VERDICT.replace("rent-1", "rent-2")).await, "200 RJCT AC04");
    assert_eq!(north.post(&second).await, "200 RJCT AC04");
    assert_eq!(south.post(&RETURN.replace("rent-1", "rent-2")).await, "422 NOOR");

    // Two returns of one amount are two, and a repeat of either is none.
    let returns = [RETURN.to_owned(), RETURN.replace("return-1", "return-2")];
    for (place, message) in returns.iter().enumerate() {
        let (status, offer) = tokio::join!(south.post(message), north.accept());
        assert!(
            status == "200 ACSC" && offer.contains(&format!("<RtrId>return-{}<", place + 1)),
            "{status} {offer}"
        );
    }
    for message in &returns {
        assert_eq!(south.post(message).await, "200 ACSC");
        assert_eq!(south.post(&message.replace("5.00", "6.00")).await, "409 AM05");
    }
    assert_eq!(
        south.post(&RETURN.replace("return-1", "return-3").replace("5.00", "35.01")).await,
        "422 AM09"
    );
    south.has(3500).await;

    // Another bank cannot show South one thing and pay another.
    let holder = |name: &str| json!({"account": "0042", "name": name});
    let data = json!({"$bytes": base64::Engine::encode(&base64::prelude::BASE64_STANDARD, PAYMENT)});
    let lie = north.pay_plainly("lie", 1, json!({"payer": holder("A"), "payee": holder("B"), "data": data}));
    let long = north.pay_plainly("long", 1, json!({"payer": holder(&"A".repeat(141)), "payee": holder("B")}));
    let refused = async {
        assert_eq!(west.post(PAYMENT).await, "200 RJCT AGNT");
        let through_south = "<InstdAgt><FinInstnId><BICFI>SOUTFRPP</BICFI></FinInstnId></InstdAgt></GrpHdr>";
        let for_west = PAYMENT.replace("SOUTFRPPXXX", "WESTIE2D").replace("rent-1", "rent-3");
        assert_eq!(north.post(&for_west.replace("</GrpHdr>", through_south)).await, "200 RJCT AGNT");
        let (lie, long) = tokio::join!(lie, long);
        assert_eq!([&lie["code"], &long["code"]], ["AM09", "FF01"]);
        north.pay_plainly("plain", 7, json!({"payer": holder("A <B>"), "payee": holder("B")})).await
    };
    let (plain, offer) = tokio::join!(refused, south.accept());
    assert_eq!(plain["outcome"], "committed");
    assert!(
        offer.contains(">0.07<")
            && offer.contains("<Nm>A &lt;B&gt;</Nm></Dbtr><DbtrAcct><Id><Othr><Id>0042<"),
        "{offer}"
    );
    south.has(3507).await;

    let (_, entries) = south.ask("/entries", None, SECRET).await;
    let (_, statement) =
        south.ask("/statement?since=2026-01-01T00:00:00Z&before=2999-01-01T00:00:00Z", None, SECRET).await;
    let amounts = |text: &str| {
        let each = text.split("<Amt Ccy=\"EUR\">").skip(1);
        Vec::from_iter(
            each.map(|it| format!("{} {}", between(it, "<CdtDbtInd>", "<"), it.split_once('<').unwrap().0)),
        )
    };
    assert_eq!(amounts(&entries), ["CRDT 45.00", "DBIT 5.00", "DBIT 5.00", "CRDT 0.07"]);
    assert_eq!(
        amounts(&statement),
        [&["CRDT 0.00".into(), "CRDT 35.07".into()][..], &amounts(&entries)].concat()
    );
}

#[tokio::test]
async fn no_message_is_taken_for_another() {
    let mut shop = Workshop::new();
    let (_network, [north, south, west]) = banks(&mut shop).await;
    let holder = |account: &str| json!({"account": account, "name": ""});
    let data = json!({"$bytes": base64::Engine::encode(&base64::prelude::BASE64_STANDARD, PAYMENT)});
    let lie = json!({"payer": holder("DE02120300000000202051"), "payee": holder("0042"), "data": data});
    let undated =
        PAYMENT.replace("<IntrBkSttlmDt>2026-03-02</IntrBkSttlmDt>", "").replace("rent-1", "rent-2");
    let group = "<OrgnlMsgId>message-1</OrgnlMsgId><OrgnlMsgNmId>pacs.008.001.08</OrgnlMsgNmId>";
    let inquiry = INQUIRY.replace("<TxInf>", &format!("<TxInf><OrgnlGrpInf>{group}</OrgnlGrpInf>"));
    let send = async {
        let mut answers = vec![
            north.pay_plainly("lie", 4500, lie).await["code"].to_string(),
            north.post(&undated).await,
            north.post(&PAYMENT.replace("<TxId>rent-1</TxId>", "")).await,
            north.post(&inquiry).await,
            north.post(&inquiry.replace("rent-1", "NOTPROVIDED")).await,
        ];
        north.at.ok("backup north.backup").await;
        answers.push(north.post(PAYMENT).await);
        answers.push(west.post(&PAYMENT.replace("NORTDEFF", "WESTIE2D")).await);
        answers
    };
    let mut answers = tokio::select! {
        answers = send => answers,
        () = async { loop { south.accept().await; } } => unreachable!(),
    };

    // Two banks have used one `TxId`.
    eventually("it is applied", async || south.at.call("ledger balance 100").await["incoming"] == 0).await;
    let mut lists = Vec::new();
    for path in ["/statement?since=2026-01-01T00:00:00Z&before=2999-01-01T00:00:00Z", "/entries"] {
        let (_, text) = south.ask(path, None, SECRET).await;
        let each = text.split("<AcctSvcrRef>").skip(1).map(|it| between(it, "", "<").to_owned());
        lists.push(std::collections::BTreeSet::from_iter(each));
    }
    assert_eq!(lists[0], lists[1]);
    answers.push(format!("{} references", lists[0].len()));

    // North has lost the payment's details, and cannot fetch them.
    south.at.ok("stop").await;
    let _restored = north.restore(&mut shop, "north.backup").await;
    let resent = PAYMENT.replace("message-1", "resent");
    for message in [&resent, &PAYMENT.replace("45.00", "46.00"), PAYMENT, &resent] {
        answers.push(north.insist(message).await);
    }
    assert_eq!(
        answers.join(", "),
        "\"FF01\", 400 FF01, 200 ACSC, 200 PDNG NOOR, 200 ACSC, 200 ACSC, 200 ACSC, 3 references, \
         409 NARR, 409 AM05, 200 ACSC, 200 ACSC"
    );
}

#[tokio::test]
async fn a_rejected_return_is_not_paid_after_a_restore_has_given_its_part_to_another() {
    let mut shop = Workshop::new();
    let (_network, [north, south, _]) = banks(&mut shop).await;
    assert_eq!(tokio::join!(north.post(PAYMENT), south.accept()).0, "200 ACSC");
    south.has(4500).await;
    south.at.ok("backup south.backup").await;
    let with_verdict = async |message: &str, verdict: &str| {
        let answer_all = async {
            loop {
                let path = format!("/messages?key={}", between(&north.next("offered").await, "key=\"", "\""));
                north.ask(&path, Some(&VERDICT.replace("ACCP", verdict)), SECRET).await;
            }
        };
        tokio::select! {
            () = answer_all => unreachable!(),
            answer = south.insist(message) => answer,
        }
    };
    assert_eq!(with_verdict(RETURN, "RJCT").await, "200 RJCT MS03");

    let _restored = south.restore(&mut shop, "south.backup").await;
    assert!(with_verdict(&RETURN.replace("return-1", "return-2"), "ACCP").await.starts_with("200 RJCT"));
    assert_eq!(with_verdict(RETURN, "ACCP").await, "409 NARR");
    assert_eq!(north.post(PAYMENT).await, "200 ACSC");
    south.has(4500).await;
}

#[tokio::test]
async fn a_return_that_gives_no_date_goes_by_its_own_and_not_by_the_day_on_which_it_comes() {
    let mut shop = Workshop::new();
    let (_network, [north, south, _]) = banks(&mut shop).await;
    let today = jiff::Timestamp::now().strftime("%F").to_string();
    for day in ["2026-03-02", "2026-03-09", &today] {
        let payment = PAYMENT.replace("2026-03-02", day);
        assert_eq!(tokio::join!(north.post(&payment), south.accept()).0, "200 ACSC");
    }
    south.has(13500).await;
    assert_eq!(tokio::join!(south.post(RETURN), north.accept()).0, "200 ACSC");
    let undated = RETURN.replace("<OrgnlIntrBkSttlmDt>2026-03-02</OrgnlIntrBkSttlmDt>", "");
    assert_eq!(south.post(&undated).await, "409 AM05");
    assert_eq!(south.post(&undated.replace("2026-03-03", "2026-03-10")).await, "409 NARR");
    south.has(13000).await;
}

#[tokio::test]
async fn a_repeated_return_pays_back_no_other_banks_payment_whatever_is_pruned() {
    let mut shop = Workshop::new();
    let (_network, [north, south, west]) = banks(&mut shop).await;
    let unaddressed =
        RETURN.replace(&format!("<InstdAgt>{}</InstdAgt>", between(RETURN, "<InstdAgt>", "</InstdAgt>")), "");
    assert_eq!(tokio::join!(north.post(PAYMENT), south.accept()).0, "200 ACSC");
    south.has(4500).await;
    assert_eq!(tokio::join!(south.post(&unaddressed), north.accept()).0, "200 ACSC");
    // A prune goes by deadlines. The first takes the payment, and the second its return.
    let id = south.at.call(format_args!("{} follow", south.core)).await["rows"][0]["id"].clone();
    let returns = south.at.call(format_args!("{} returns '{id}'", south.core)).await;
    let found = south.at.call(format_args!("{} look_up '{id}'", south.core)).await;
    let both = [&found[0], &returns["parts"][0]];
    let deadlines = both.map(|it| it["deadline"].as_i64().unwrap());
    eventually("both have passed", async || jiff::Timestamp::now().as_millisecond() > deadlines[1] + 1).await;
    let payment = PAYMENT.replace("NORTDEFF", "WESTIE2D");
    assert_eq!(tokio::join!(west.post(&payment), south.accept()).0, "200 ACSC");
    south.has(8500).await;
    for deadline in deadlines {
        while south.at.call(format_args!("bank prune {}", deadline + 1)).await != true {}
        assert_eq!(south.post(&unaddressed).await, "409 NARR");
    }
    south.has(8500).await;
}

#[tokio::test]
async fn a_return_is_told_its_end_though_its_payments_line_is_pruned_while_it_is_on_offer() {
    let mut shop = Workshop::new();
    let (_network, [north, mut south, _]) = banks(&mut shop).await;
    south.restart_with(&shop, &["--deadline", "3000"]).await;
    assert_eq!(tokio::join!(north.post(PAYMENT), south.accept()).0, "200 ACSC");
    south.next("committed").await;
    let accept = async {
        let path = format!("/messages?key={}", between(&north.next("offered").await, "key=\"", "\""));
        let now = jiff::Timestamp::now().as_millisecond();
        while south.at.call(format_args!("bank prune {now}")).await != true {}
        assert_eq!(gist(&north.ask(&path, Some(VERDICT), SECRET).await), "200 ACSP");
    };
    assert_eq!(tokio::join!(south.post(RETURN), accept).0, "200 ACSC");
}

#[tokio::test]
async fn a_cores_own_code_comes_as_it_was_given_and_no_restore_makes_its_offer_pending_again() {
    let mut shop = Workshop::new();
    let (_network, [mut north, south, _]) = banks(&mut shop).await;
    north.restart_with(&shop, &["--deadline", "3000"]).await;
    let decline = async {
        let key = between(&south.next("offered").await, "key=\"", "\"").to_owned();
        south.at.ok("backup south.backup").await;
        let verdicts = json!([{"key": key, "code": "account_closed", "reason": "since May"}]);
        south.at.ok(format!("call {} answer '{verdicts}'", south.core)).await;
        key
    };
    let ((_, answer), key) = tokio::join!(north.ask("/messages", Some(PAYMENT), SECRET), decline);
    let ends = [north.next("released").await, south.next("released").await];
    for message in ends.into_iter().chain([answer, north.ask("/messages", Some(INQUIRY), SECRET).await.1]) {
        assert!(message.contains("<Prtry>account_closed</Prtry>"), "{message}");
    }

    let _restored = south.restore(&mut shop, "south.backup").await;
    south.has(0).await;
    let path = format!("/messages?key={key}");
    assert_eq!(gist(&south.ask(&path, Some(INQUIRY), SECRET).await), "503 AB07");
    eventually("the payer's bank has told it again", async || {
        let answer = gist(&south.ask(&path, Some(VERDICT), SECRET).await);
        assert!(answer == "503 AB07" || answer.starts_with("200 RJCT"), "{answer}");
        answer != "503 AB07"
    })
    .await;
}

/// Each field that an inquiry can give, as it is in the example and as it is not.
const CLAIMS: [[&str; 3]; 9] = [
    ["<OrgnlGrpInf><OrgnlMsgId>#</OrgnlMsgId>", "message-1", "message-2"],
    ["<OrgnlMsgNmId>#</OrgnlMsgNmId>", "pacs.008.001.08", "pacs.009.001.08"],
    ["<OrgnlCreDtTm>#</OrgnlCreDtTm></OrgnlGrpInf>", "2026-03-02T08:30:00.000Z", "2026-03-03T08:30:00Z"],
    ["<OrgnlInstrId>#</OrgnlInstrId>", "NOTPROVIDED", "order-1"],
    ["<OrgnlEndToEndId>#</OrgnlEndToEndId><OrgnlTxId>rent-1</OrgnlTxId>", "NOTPROVIDED", "invoice-18"],
    ["<InstdAgt><FinInstnId><BICFI>#</BICFI></FinInstnId></InstdAgt>", "SOUTFRPP", "WESTIE2D"],
    [
        r#"<OrgnlTxRef><IntrBkSttlmAmt Ccy="EUR">#</IntrBkSttlmAmt><IntrBkSttlmDt>2026-03-02</IntrBkSttlmDt>"#,
        "45.0",
        "45.01",
    ],
    ["<DbtrAgt><FinInstnId><BICFI>#</BICFI></FinInstnId></DbtrAgt>", "NORTDEFFXXX", "ELSEDEFF"],
    ["<CdtrAcct><Id><IBAN>#</IBAN></Id></CdtrAcct></OrgnlTxRef>", "FR1420041010050500013M02606", "FR76300"],
];

#[tokio::test]
async fn a_payment_is_named_only_by_what_is_true_of_it_and_each_entry_has_its_own_reference() {
    let mut shop = Workshop::new();
    let (_network, [north, south, _]) = banks(&mut shop).await;

    // North's verdict is beside a payment that South accepts only once that verdict has counted.
    let reversed =
        PAYMENT.replace("NORTDEFF", "@").replace("SOUTFRPPXXX", "NORTDEFF").replace('@', "SOUTFRPP");
    let souths = async {
        assert_eq!(south.post(&reversed).await, "200 ACSC");
        south.accept().await;
    };
    let norths = async {
        let (key, payment) = (north.next("offered").await, PAYMENT.split_once("?>").unwrap().1);
        let key = between(&key, "key=\"", "\"");
        let both = format!(
            r#"<Messages><Message>{payment}</Message><Message key="{key}">{VERDICT}</Message></Messages>"#
        );
        north.ask("/messages", Some(&both), SECRET).await.1
    };
    let answers = tokio::join!(souths, norths).1;
    assert_eq!(Vec::from_iter(answers.split("<TxSts>").skip(1).map(|it| &it[..4])), ["ACSC", "ACSP"]);

    for wrong in 0..=CLAIMS.len() {
        let fields = CLAIMS
            .iter()
            .enumerate()
            .map(|(place, it)| it[0].replace('#', it[1 + usize::from(place == wrong)]));
        let inquiry = INQUIRY.replace(between(INQUIRY, "<TxInf>", "</TxInf>"), &String::from_iter(fields));
        let expected = match wrong {
            // A repeat may have had that header.
            0 | 2 => "409 NARR",
            _ if wrong < CLAIMS.len() => "200 PDNG NOOR",
            _ => "200 ACSC",
        };
        assert_eq!(north.post(&inquiry).await, expected, "{wrong}");
        let undated = inquiry.replace("<IntrBkSttlmDt>2026-03-02</IntrBkSttlmDt>", "");
        assert_eq!(north.post(&undated).await, expected.replace("200 PDNG NOOR", "409 NARR"), "{wrong}");
    }

    // Two accounts pay under one ID, and each is paid back.
    for account in [1, 2] {
        let (holder, deadline) =
            (json!({"account": "7", "name": "A"}), jiff::Timestamp::now().as_millisecond() + 60_000);
        let details = json!({"payer": holder, "payee": holder});
        let order = json!({"id": "rent", "account": account, "to": "@south", "amount": 500, "deadline": deadline, "details": details});
        let offer = tokio::join!(north.at.call(format!("bank pay '{order}'")), south.accept()).1;
        assert!(offer.contains("<TxId>"), "{offer}");
        south.has(500).await;
        let path = format!("/messages?key={}", between(&offer, "key=\"", "\""));
        assert_eq!(gist(&south.ask(&path, Some(RETURN), SECRET).await), "200 ACSC");
        south.has(0).await;
    }
    let mut lists = Vec::new();
    for path in ["/statement?since=2026-01-01T00:00:00Z&before=2999-01-01T00:00:00Z", "/entries"] {
        let (_, text) = south.ask(path, None, SECRET).await;
        lists.push(Vec::from_iter(
            text.split("<Ntry>").skip(1).map(|it| between(it, "", "<NtryDtls>").to_owned()),
        ));
    }
    assert_eq!(lists[0], lists[1]);
    let references = lists[0].iter().map(|it| between(it, "<AcctSvcrRef>", "<"));
    assert_eq!(std::collections::BTreeSet::from_iter(references).len(), 6);
    let families = Vec::from_iter(lists[0].iter().map(|it| between(it, "<Fmly><Cd>", "<")));
    assert_eq!(families, ["ICDT", "RCDT", "RCDT", "RCDT", "RCDT", "RCDT"]);
}
