use super::{super::amount::tests::money, *};

fn read(text: &str) -> Vec<(u64, Result<Order>)> {
    Sheet { id: "may", kernel: "k", payer: 1, money: &money("EUR", None), allows_unchecked_names: false }
        .read(text)
        .unwrap()
        .rows
}

#[test]
fn a_payment_keeps_its_id_however_the_file_is_saved_or_sorted() {
    let terms = |text: &str| {
        Vec::from_iter(read(text).into_iter().map(|(_, it)| it.map(|it| (it.id, it.amount)).unwrap()))
    };
    let plain = terms("to,amount\nann@north,1200.5\nbo@south,7\ncy@west,8.00");
    let saved = terms(
        "sep=;\r\nWages, May;;\r\n;;\r\nAmount;Team; To \r\n7;x;bo@south\r\n\r\n1.200,50 €;y;ANN@north\r\n8;;cy@west\r\n",
    );
    assert_eq!(plain, [1, 0, 2].map(|place| saved[place].clone()));
    assert!(plain[0].1 == 120_050 && plain[1].0 != plain[2].0);
}

#[test]
fn a_row_that_could_be_meant_in_another_way_is_refused() {
    for text in [
        "to,amount,reference\na@b,1,850.50,\n",
        "to,amount,reference\na@b,1850,50\n",
        "to,amount,reference\na@b,€1,850\n",
        "to,amount,reference,team\na@b,1,00,000.50\n",
        "to;reference;amount;team\na@b;Bills 7;8;500;\n",
        "to,amount,reference\na@b,5,x\nc@d,18\n",
        "to,amount,reference\nc@d,18",
        "to;reference;amount;team;note\na@b;Bills 7;8;9;500;;\n",
        "to;reference;amount;team;note\na@b;Bills 7;8;500\nc@d;Bills 7;8;500\n",
        "to;reference;amount;team;note\na@b;Bills \"7;8;9\";500\n",
        "amount,to\n5,a@south",
        "to,amount\na@b,5\nc@d,1850.5",
        "to;amount\nc@d;1.85",
        "amount,bank,account\n5.00,south,12",
        "bank,account,name,amount\nsouth,2,Bo Baker,5\n",
    ] {
        assert!(read(text).last().unwrap().1.is_err(), "{text}");
    }
    for text in [
        "to,amount,reference\na@b,\"1850\",50\n",
        "to,amount,reference\na@b,1850.00,50\nc@d,1850,1042\ne@f,1850,",
        "to; reference; amount; team; note\na@b; \"Bills 7; 8; 9\"; 1850; ; \n",
        "Batch,Date,Amount\nmay,2027-03-31,64.00\n\nbank,account,amount\nsouth,8,1850\n",
        "to,\"cost\ncentre\",amount,\na@b,7,1850,\n",
        "bank,amount,account\nsouth,1850,12\n",
        "to,amount\na@b,1850.00",
    ] {
        assert!(read(text).into_iter().all(|it| it.1.unwrap().amount == 185_000), "{text}");
    }
}

#[test]
fn no_cut_of_an_amount_is_paid() {
    for (currency, amount) in [("JPY", "1 850 000"), ("JPY", "1,000,000"), ("EUR", "1 850 000,50")] {
        let money = &money(currency, None);
        let sheet = Sheet { id: "may", kernel: "k", payer: 1, money, allows_unchecked_names: false };
        let is_read = |cell: &str| sheet.read(&format!("to;amount\na@b;{cell}")).unwrap().rows[0].1.is_ok();
        (1..amount.len()).for_each(|end| assert!(!is_read(&amount[..end]), "{}", &amount[..end]));
        assert!(is_read(&format!("{amount}\n")) && is_read(&format!("{amount} {currency}")));
    }
}

#[test]
fn each_bad_row_has_its_line() {
    assert!(matches!(read("a@b,1\nto,amount\nc@d,\"12")[..], [(1, Err(_)), (3, Err(_))]));
    let rows = read(
        "to,bank,account,amount\r\n\r\na@b,,,1,50\r\n,south,1.2E+11,5\r\n\r\n\r\n,south,7,5\r\n,south,7,9\r\na@b,,,\"5\r\nc@d,,,6",
    );
    assert_eq!(
        Vec::from_iter(rows.iter().map(|(line, it)| (*line, it.is_ok()))),
        [(3, false), (4, false), (7, true), (8, false), (9, false), (10, false)]
    );
}
