//! The messages alone. The worker is tested on real kernels, with the program's commands.

use vatkeep_client::{
    Code, Effect, Error,
    cores::{Details, Holder},
};

use crate::{
    Agents, composed,
    message::Message,
    refusal::{Refusal, Result},
    schema::Schema,
    status,
    transfer::Transfer,
    values::{self, Money},
    xml,
};

const PAYMENT: &str = include_str!("../../../examples/iso20022/pacs.008.xml");
const RETURN: &str = include_str!("../../../examples/iso20022/pacs.004.xml");
const VERDICT: &str = include_str!("../../../examples/iso20022/pacs.002.xml");
const INSTANCE: &str = "http://www.w3.org/2001/XMLSchema-instance";
const HEADER: &str = r#"<AppHdr xmlns="urn:iso:std:iso:20022:tech:xsd:head.001.001.02"><MsgDefIdr>pacs.008.001.08</MsgDefIdr></AppHdr>"#;

/// Its ID, its amount, and the form in which it travels.
fn read(text: impl AsRef<[u8]>) -> Result<(String, i64, String)> {
    let top = xml::parse(text.as_ref())?;
    let transfer = Transfer::read(Message::within(&top)?)?;
    let id = transfer.references.payment_ids(transfer.day()).next().unwrap();
    let data = String::from_utf8(transfer.details(None)?.data.unwrap().0).unwrap();
    Ok((id, transfer.amount(&Money::of("EUR").unwrap())?, data))
}

fn changed(old: &str, new: &str) -> String {
    assert!(PAYMENT.contains(old), "{old}");
    PAYMENT.replace(old, new)
}

/// A release that changed either would take a repeat for a new payment, or for a clash.
#[test]
fn a_payments_id_and_form_never_change() {
    let (id, amount, form) = read(PAYMENT).unwrap();
    assert_eq!((&id[..], amount), ("019cabd8-3800-784e-9cc6-a9c51a3cd8b2", 4500));
    assert_eq!(&blake3::hash(form.as_bytes()).to_hex()[..16], "57b53c21ab914cdd");
}

#[test]
fn every_spelling_of_a_message_is_one_payment() {
    let bare = PAYMENT.split_once("?>").unwrap().1;
    let prefixed = bare.replace('<', "<p:").replace("<p:/", "</p:").replace("xmlns=", "xmlns:p=");
    let hint = r#"<Document xmlns:i="http://www.w3.org/2001/XMLSchema-instance" i:schemaLocation="a b" "#;
    for spelling in [
        format!("\u{feff}{}", PAYMENT.replace('\n', "\r\n")),
        format!("{HEADER}{bare}"),
        format!("<e:Outer xmlns:e='urn:e'><e:Inner>{HEADER}{prefixed}</e:Inner></e:Outer>"),
        prefixed,
        format!("<AppHdr xmlns='urn:swift:xsd:$ahV10'><MsgRef>1</MsgRef></AppHdr>{bare}"),
        format!(
            "<Tête xmlns='urn:a%20b' xmlns:i='{INSTANCE}'>A <é i:nil='true'/><B i:type='c'>{bare}</B></Tête>"
        ),
        changed("<Document ", hint),
        changed("Baker &amp; Sons", "<![CDATA[Baker &]]> S<!-- ! -->&#x6f;ns"),
    ] {
        assert_eq!(read(&spelling).unwrap(), read(PAYMENT).unwrap(), "{spelling}");
    }
}

#[test]
fn text_and_supplementary_data_arrive_as_they_left() {
    let text = "<Ustrd>  007 =1+1 &lt;/Ustrd&gt;&#13;\n\"😀\" </Ustrd>";
    let data = r#"<SplmtryData><Envlp><x:A xmlns:x="urn:x" x:b="&quot;&#10;" xml:lang="fi"><C xmlns=""/></x:A></Envlp></SplmtryData>"#;
    let sent = changed("<Ustrd>किराया</Ustrd></RmtInf>", &format!("{text}</RmtInf>{data}"));
    let form = read(&sent).unwrap().2;
    assert!(form.contains(text), "{form}");
    assert_eq!(xml::parse(form.as_bytes()).unwrap(), xml::parse(sent.as_bytes()).unwrap());
}

#[test]
fn a_bad_message_is_refused_with_its_cause() {
    let utf16 = Vec::from_iter(PAYMENT.encode_utf16().flat_map(u16::to_le_bytes));
    assert!(read(utf16).unwrap_err().text.contains("UTF-8"));
    let transaction =
        &PAYMENT[PAYMENT.find("<CdtTrfTxInf>").unwrap()..PAYMENT.find("</FIToFICstmrCdtTrf>").unwrap()];
    let bare = PAYMENT.split_once("?>").unwrap().1;
    let forged = "<SplmtryData><Envlp><A xmlns=''><Message event='committed'/></A></Envlp></SplmtryData>";
    for (text, code, cause) in [
        (changed("<Document", "<!DOCTYPE a [<!ENTITY b 'c'>]><Document"), "FF01", "line 2: a DTD"),
        (changed("Ann Archer", "&b;"), "FF01", "`&b;` is unknown"),
        (changed("Ann Archer", "&#1;"), "FF01", "U+0001"),
        (changed("&amp;", "&"), "FF01", "line"),
        (changed("</Document>", ""), "FF01", "ends within `Document`"),
        (changed("</Dbtr>", "</Cdtr>"), "FF01", "`</Dbtr>`"),
        (changed("<Dbtr>", "<Dbtr>Ann"), "FF01", "beside elements"),
        (changed("UTF-8", "ISO-8859-1"), "FF01", "ISO-8859-1"),
        (changed("008.001.08", "008.001.02"), "FF01", "pacs.008.001.02` is not one of"),
        (changed("<Dbtr>", "<Dbtr xmlns='urn:x'>"), "FF01", "namespace"),
        (changed("<Dbtr>", &format!("<Dbtr xmlns:i='{INSTANCE}' i:nil='true'>")), "FF01", "`xsi:nil`"),
        (changed("<TxId>", "<TxId>a</TxId><TxId>"), "FF01", "only one `TxId`"),
        (changed("rent-1", &"1".repeat(36)), "FF01", "`TxId` must be"),
        (changed("<IntrBkSttlmDt>2026-03-02", "<IntrBkSttlmDt>2026-02-30"), "FF01", "a date"),
        (changed("<NbOfTxs>1", "<NbOfTxs>2"), "FF01", "`NbOfTxs` must be 1"),
        (changed(transaction, &transaction.repeat(2)), "AM18", "one `CdtTrfTxInf`"),
        (changed("</NbOfTxs>", "</NbOfTxs><CtrlSum>46</CtrlSum>"), "AM10", "total"),
        (changed("45.00", "45.001"), "AM12", "fraction"),
        (changed("45.00", "45,00"), "AM12", "no amount"),
        (changed("45.00", "-45"), "AM12", "no amount"),
        (changed("45.00", "0.00"), "AM01", "zero"),
        (changed("45.00", &"9".repeat(17)), "AM02", "too large"),
        (changed("EUR", "USD"), "AM03", "in USD"),
        (HEADER.replace("008", "004") + bare, "FF01", "`MsgDefIdr`"),
        (HEADER.replace("<MsgDefIdr>", "<CpyDplct>COPY</CpyDplct><MsgDefIdr>") + bare, "FF01", "a copy"),
        (bare.repeat(2), "FF01", "several"),
        (
            format!("<Document xmlns:p='{}'><p:b/></Document>", "u".repeat(257)),
            "FF01",
            "a namespace may have",
        ),
        (changed("</RmtInf>", &format!("</RmtInf>{forged}")), "FF01", "named `Message`"),
        ("<a>".repeat(100_000), "FF01", "deep"),
        (String::new(), "FF01", "no `Document`"),
    ] {
        let refusal = read(&text).expect_err(cause);
        assert!(refusal.code == code && refusal.text.contains(cause), "{cause}: {refusal:?}");
    }
}

#[test]
fn no_cut_or_changed_byte_makes_it_panic_or_write_what_it_cannot_read() {
    for place in 0..PAYMENT.len() {
        for byte in *b"<>&\"/:0 " {
            let mut bytes = PAYMENT.as_bytes().to_vec();
            bytes[place] = byte;
            match read(bytes) {
                Ok(read_once) => assert_eq!(read(&read_once.2).unwrap(), read_once),
                Err(refusal) => drop(xml::parse(Refusal::write(&refusal, None).as_bytes()).unwrap()),
            }
        }
        assert!(place + 1 == PAYMENT.len() || read(&PAYMENT.as_bytes()[..place]).is_err());
    }
}

#[test]
fn amounts_are_exact_in_any_currency() {
    for (currency, text, count, shown) in
        [("EUR", " +.50000 ", 50, "0.50"), ("JPY", "1200.", 1200, "1200"), ("KWD", "007.5", 7500, "7.500")]
    {
        let (money, mut out) = (Money::of(currency).unwrap(), xml::Writer::default());
        assert_eq!(money.count(&xml::Element { text: text.into(), ..Default::default() }).unwrap(), count);
        money.write(&mut out, "A", -count);
        assert_eq!(out.0, format!(r#"<A Ccy="{currency}">{shown}</A>"#));
    }
}

#[test]
fn only_a_time_that_a_schema_takes_is_repeated() {
    for good in ["2028-02-29T23:59:59.5Z", "2027-01-01T24:00:00", "2027-01-01T00:00:00-14:00"] {
        assert!(values::date_time(good).is_some(), "{good}");
    }
    for bad in
        ["2027-02-29T00:00:00", "2027-01-01 00:00:00", "2027-01-01T00:00:60", "2027-01-01T00:00:00.+01:00"]
    {
        assert!(values::date_time(bad).is_none(), "{bad}");
    }
}

#[test]
fn a_message_goes_to_the_first_of_its_agents_that_is_a_bank() {
    let table =
        [("south", vec!["SOUTFRPP"]), ("branch", vec!["SOUTFRPP123", "USABA/7"]), ("west", vec!["7"])];
    let table = table.map(|(bank, codes)| (bank.into(), Vec::from_iter(codes.into_iter().map(String::from))));
    let agents = Agents::new(table.into()).unwrap();
    let number =
        |system| format!("<ClrSysMmbId><ClrSysId><Cd>{system}</Cd></ClrSysId><MmbId>7</MmbId></ClrSysMmbId>");
    for (agent, bank) in [
        ("<BICFI>SOUTFRPP123</BICFI>".to_owned(), "branch"),
        ("<BICFI>SOUTFRPP456</BICFI>".to_owned(), "south"),
        ("<BICFI>HUBBDEFF</BICFI>".to_owned(), "south"),
        (number("USABA"), "branch"),
        (number("DEBLZ"), "west"),
    ] {
        let text =
            changed("</GrpHdr>", &format!("<InstdAgt><FinInstnId>{agent}</FinInstnId></InstdAgt></GrpHdr>"));
        let top = xml::parse(text.as_bytes()).unwrap();
        assert_eq!(
            Transfer::read(Message::within(&top).unwrap()).unwrap().receiver(&agents).unwrap(),
            Some(bank)
        );
    }
    let through = changed(
        "<Dbtr>",
        &format!("<IntrmyAgt1><FinInstnId>{}</FinInstnId></IntrmyAgt1><Dbtr>", number("DEBLZ")),
    );
    let top = xml::parse(through.as_bytes()).unwrap();
    let transfer = Transfer::read(Message::within(&top).unwrap()).unwrap();
    assert_eq!(["west", "south"].map(|it| transfer.may_be_for(&agents, it).unwrap()), [true, false]);
    let clash = [("one", "SOUTFRPP"), ("other", "SOUTFRPPXXX")].map(|it| (it.0.into(), vec![it.1.into()]));
    assert!(Agents::new(clash.into()).is_err());
}

#[test]
fn only_a_plain_yes_accepts_an_offer() {
    let code = |status: &str, group: &str| {
        let group = format!("</GrpHdr><OrgnlGrpInfAndSts>{group}</OrgnlGrpInfAndSts>");
        let text = VERDICT.replace("<TxSts>ACCP</TxSts>", status).replace("</GrpHdr>", &group);
        let top = xml::parse(text.as_bytes()).unwrap();
        status::verdict(&Message::within(&top).unwrap()).map(|it| it.code.unwrap_or("yes".into())).ok()
    };
    assert_eq!(code("", "<GrpSts>ACCP</GrpSts>").unwrap(), "yes");
    assert_eq!(code("<TxSts>RJCT</TxSts>", "<GrpSts>ACCP</GrpSts>").unwrap(), "MS03");
    assert_eq!(
        code("<TxSts>RJCT</TxSts><StsRsnInf><Rsn><Cd>AC04</Cd></Rsn></StsRsnInf>", "").unwrap(),
        "AC04"
    );
    for (status, group) in
        [("", ""), ("<TxSts>PDNG</TxSts>", ""), ("<TxSts>ACCP</TxSts>", "<GrpSts>RJCT</GrpSts>")]
    {
        assert_eq!(code(status, group), None);
    }
}

#[test]
fn a_cores_reason_code_reaches_the_payer_as_it_was_given() {
    let accents = "é".repeat(35);
    let own = ["E777", "AC04", "frozen", "expired", "a b", &accents].map(|it| ("Prtry", it));
    for ((place, code), text) in own
        .into_iter()
        .chain([("Cd", "AC04"), ("Cd", "x1")])
        .flat_map(|it| ["", "<AddtlInf>Rsn/Cd AC04</AddtlInf>"].map(|text| (it, text)))
    {
        let reason = format!("<StsRsnInf><Rsn><{place}>{code}</{place}></Rsn>{text}</StsRsnInf>");
        let sent =
            VERDICT.replace("ACCP</TxSts>", &format!("RJCT</TxSts><StsRsnInf><Orgtr/></StsRsnInf>{reason}"));
        let verdict =
            status::verdict(&Message::within(&xml::parse(sent.as_bytes()).unwrap()).unwrap()).unwrap();
        let (code, reason_given) = (verdict.code.as_deref(), verdict.reason.as_deref());
        assert!(code.unwrap().len() <= 35);
        let shown = status::Status { code, reason: reason_given, ..Default::default() };
        let shown = shown.write(&Money::of("EUR").unwrap(), &Default::default());
        assert!(shown.contains(&reason), "{reason} became {shown}");
    }
}

#[test]
fn an_account_is_an_iban_only_if_its_message_says_so_or_it_is_a_valid_one() {
    let kinds = |details: &Details| {
        let mut out = xml::Writer::default();
        composed::write_holders(&mut out, "", details, |_| {});
        Vec::from_iter(out.0.split("Acct><Id>").skip(1).map(|it| it.starts_with("<IBAN>")))
    };
    let text = changed("<IBAN>DE02120300000000202051</IBAN>", "<Othr><Id>DE02120300000000202051</Id></Othr>");
    let top = xml::parse(text.as_bytes()).unwrap();
    let mut details = Transfer::read(Message::within(&top).unwrap()).unwrap().details(None).unwrap();
    assert_eq!(kinds(&details), [false, true]);
    details.data = None;
    for other in ["SB12345678", "FR1520041010050500013M02606", "FR14 2004 1010 0505 0001 3M02 606"] {
        details.payee.account = other.into();
        assert_eq!(kinds(&details), [true, false], "{other}");
    }
}

#[test]
fn a_return_has_the_first_payments_holders_turned_round_unless_it_names_others() {
    let holder = |it: &str| Holder { account: it.into(), name: it.to_uppercase() };
    let first = Details { payer: holder("a"), payee: holder("b"), ..Details::default() };
    let party = |role: &str, it: &str| {
        format!(
            "<{role}><Pty><Nm>{}</Nm></Pty></{role}><{role}Acct><Id><Othr><Id>{it}</Id></Othr></Id></{role}Acct>",
            it.to_uppercase()
        )
    };
    for (more, first, expected) in [
        (String::new(), Some(&first), ["b", "a"]),
        (format!("<RtrChain>{}</RtrChain>", party("Dbtr", "c")), Some(&first), ["c", "a"]),
        (format!("<OrgnlTxRef>{}{}</OrgnlTxRef>", party("Dbtr", "d"), party("Cdtr", "e")), None, ["e", "d"]),
    ] {
        let top = xml::parse(RETURN.replace("</TxInf>", &format!("{more}</TxInf>")).as_bytes()).unwrap();
        let transfer = Transfer::read(Message::within(&top).unwrap()).unwrap();
        let details = transfer.details(first).unwrap();
        assert!(transfer.agrees_with(&details).unwrap());
        assert_eq!([details.payer, details.payee], expected.map(holder));
    }
}

/// An earlier worker declines a return whose details have any other.
#[test]
fn a_return_to_a_core_that_sent_a_message_has_only_the_accounts_that_its_chain_names() {
    let details = |text: &str, first| {
        let top = xml::parse(text.as_bytes()).unwrap();
        Transfer::read(Message::within(&top).unwrap()).unwrap().details(first).unwrap()
    };
    let first = details(PAYMENT, None);
    let account = "<DbtrAcct><Id><Othr><Id>c</Id></Othr></Id></DbtrAcct>";
    for (more, payer) in [
        (String::new(), "NOTPROVIDED"),
        (format!("<OrgnlTxRef>{account}</OrgnlTxRef>"), "NOTPROVIDED"),
        (format!("<RtrChain>{account}</RtrChain>"), "c"),
    ] {
        let back = details(&RETURN.replace("</TxInf>", &format!("{more}</TxInf>")), Some(&first));
        assert_eq!([back.payer.account, back.payee.account], [payer, "NOTPROVIDED"]);
        assert_eq!(back.payee.name, first.payer.name);
    }
}

#[test]
fn a_call_that_may_have_run_is_never_refused() {
    for code in [Code::UrlRevoked, Code::UnknownUrl, Code::Revoked, Code::Threw] {
        let status = |effect| Refusal::from(Error::new(code, effect, "")).status;
        assert!(status(Effect::InDoubt) == 503 && status(Effect::DidNotRun) < 500, "{code:?}");
    }
}

#[test]
fn a_schema_refuses_each_kind_of_fault_and_names_its_place() {
    let text = r#"<s:schema xmlns:s="http://www.w3.org/2001/XMLSchema" targetNamespace="urn:iso:std:iso:20022:tech:xsd:t">
        <s:simpleType name="Code"><s:restriction base="s:string"><s:pattern value="[A-Z]{3}"/></s:restriction></s:simpleType>
        <s:simpleType name="Word"><s:restriction base="s:string"><s:minLength value="1"/><s:maxLength value="2"/></s:restriction></s:simpleType>
        <s:simpleType name="Sum"><s:restriction base="s:decimal"><s:totalDigits value="3"/><s:minInclusive value="0"/></s:restriction></s:simpleType>
        <s:complexType name="Price"><s:simpleContent><s:extension base="Sum"><s:attribute name="Ccy" type="Code" use="required"/></s:extension></s:simpleContent></s:complexType>
        <s:complexType name="Either"><s:choice><s:element name="W" type="Word"/><s:element name="P" type="Price"/></s:choice></s:complexType>
        <s:complexType name="Document"><s:sequence><s:element name="A" type="Word"/><s:element name="B" type="Either" minOccurs="0" maxOccurs="2"/></s:sequence></s:complexType>
    </s:schema>"#;
    let schema = Schema::read(text.as_bytes(), "t").unwrap();
    let check =
        |body: &str| schema.check(0, &xml::parse(format!("<D>{body}</D>").as_bytes()).unwrap().children[0]);
    check("<A>äö</A><B><W>a</W></B><B><P Ccy='EUR'> 1.250 </P></B>").unwrap();
    for (body, fault) in [
        ("<B/>", "/D: `A` must come before `B`"),
        ("<A>abc</A>", "/D/A: `abc` is no Word"),
        ("<A x='1'>a</A>", "/D/A: it cannot have the attribute `x`"),
        ("<A>a</A><A>a</A>", "/D: `A` cannot come here"),
        ("<A>a</A><B/>", "/D/B: it cannot be empty"),
        ("<A>a</A><B>b</B>", "/D/B: it cannot have text"),
        ("<A>a</A><B><W>a</W><P/></B>", "/D/B: `P` cannot come here"),
        ("<A>a</A><B><P>1</P></B>", "/D/B/P: it needs `Ccy`"),
        ("<A>a</A><B><P Ccy='EURO'>1</P></B>", "/D/B/P: `EURO` is no Code"),
        ("<A>a</A><B><P Ccy='EUR'>-1</P></B>", "/D/B/P: `-1` is no Sum"),
        ("<A>a</A><B><P Ccy='EUR'>12.34</P></B>", "/D/B/P: `12.34` is no Sum"),
    ] {
        assert_eq!(check(body).unwrap_err(), fault);
    }
    assert!(Schema::read(text.replace("s:choice", "s:all").as_bytes(), "t").is_err());
}
