use crate::*;

#[test]
fn the_payees_bank_decides_what_a_check_reveals() {
    use Likeness::*;
    let world = World::new();
    let scheme = Scheme::new(&world);
    for (reveal, results) in [
        (Reveal::Name, [(Match, true), (CloseMatch, true), (NoMatch, true)]),
        (Reveal::NameIfClose, [(Match, false), (CloseMatch, true), (NoMatch, false)]),
        (Reveal::Match, [(Match, false), (NoMatch, false), (NoMatch, false)]),
        (Reveal::Nothing, [(Unchecked, false); 3]),
    ] {
        scheme.banks[1]
            .set_aliases(vec![Alias { reveal, ..alias("GB29 NWBK 6016", 2, "Zoë O'Neil") }])
            .wait()
            .unwrap();
        let check = |name: &str| {
            scheme.banks[0].check_payee("gb29nwbk6016@south", Some(name.to_owned())).wait().unwrap()
        };
        assert_eq!(
            ["ONEIL, ZOË", "Zoe O'Neil", "Bo Baker"].map(check).map(|it| (it.result, it.name.is_some())),
            results
        );
    }
    let pay = |to: &str, name: &str| {
        fate(scheme.banks[0].pay(Order { name: Some(name.into()), ..order("x", to, 5) }).wait())
    };
    assert_eq!(pay("GB29NWBK6016@south", "Zoë O'Neil"), "error: name_unchecked");
    assert_eq!(pay("bo@south", "Bo Barker"), "error: name_mismatch");
    assert_eq!([pay("al@south", "Al"), pay("bo@east", "Bo Baker")], ["error: no_alias", "error: no_bank"]);
    assert_eq!(pay("bo@south", "Bo Baker"), "committed");
    assert_eq!(scheme.balances(), [995, 1005, 1000]);
}

#[test]
fn a_restored_bank_never_answers_from_its_old_aliases() {
    let world = World::new();
    let scheme = Scheme::new(&world);
    scheme.pay(0, "before", "bo@south", 1);
    let backups = scheme.back_up(SOUTH);
    scheme.banks[1].set_aliases(vec![moved(alias("bo", 2, "Bo Brown"), 1)]).wait().unwrap();
    world.cut(scheme.kernels[1], scheme.directory);
    scheme.restore(&backups);
    assert_eq!(fate(scheme.banks[0].pay(order("x", "bo@south", 5)).wait()), "later: unavailable");

    world.heal();
    world.advance(A_WHILE);
    scheme.pay(0, "x", "bo@south", 5);
    scheme.banks[1].remove_aliases(vec!["BO".to_owned()]).wait().unwrap();
    scheme.pay(0, "before", "bo@south", 1);
    assert_eq!(fate(scheme.banks[0].pay(order("y", "bo@south", 5)).wait()), "error: no_alias");
    assert_eq!(
        (scheme.balances(), scheme.ledgers[1].balance(2).wait().unwrap().balance),
        ([994, 1001, 1000], 1005)
    );
}

#[test]
fn an_id_pays_once_at_any_hub_after_any_loss() {
    for lost in LOSSES {
        let world = World::new();
        let mut scheme = Scheme::new(&world);
        let backups = scheme.back_up(lost);
        scheme.pay(0, "x", "bo@south", 5);
        scheme.restore(&backups);
        assert_eq!(fate(scheme.banks[0].pay(order("x", "bo@south", 6)).wait()), "error: paid_before");
        let to = Payee::Account { ledger: "nowhere".into(), account: 1 };
        assert_eq!(fate(scheme.banks[0].pay(Order { to, ..order("y", "", 5) }).wait()), "error: no_bank");
        scheme.move_to_a_spare_hub();
        assert_eq!(fate(scheme.banks[0].pay(order("x", "bo@south", 6)).wait()), "error: paid_before");
        scheme.pay(0, "x", "bo@south", 5);
        assert_eq!(scheme.balances(), [995, 1005, 1000]);
    }
}

#[test]
fn a_restored_bank_never_calls_a_paid_id_unused_though_its_alias_has_changed() {
    let world = World::new();
    let scheme = Scheme::new(&world);
    let (bank, backups) = (scheme.banks[0], scheme.back_up(NORTH));
    scheme.pay(0, "gone", "bo@south", 5);
    scheme.pay(0, "moved", "cy@west", 5);
    scheme.banks[1].remove_aliases(vec!["bo".to_owned()]).wait().unwrap();
    scheme.banks[2].set_aliases(vec![moved(alias("cy", 2, "Cy Cooper"), 1)]).wait().unwrap();
    scheme.restore(&backups);
    for queue in [None, Some(Queueing { deadline: scheme.in_an_hour(), priority: 0 })] {
        for (id, to) in [("gone", "bo@south"), ("moved", "cy@west")] {
            assert_eq!(fate(bank.pay(Order { queue, ..order(id, to, 5) }).wait()), "error: paid_before");
            assert_eq!(bank.payment(1, id, None).wait().unwrap().unwrap().outcome, Outcome::Committed);
        }
    }
}

#[test]
fn a_name_within_an_account_is_not_dropped() {
    assert!(serde_json::from_str::<Payee>(r#"{"ledger": "south", "account": 2}"#).is_ok());
    assert!(serde_json::from_str::<Payee>(r#"{"ledger": "south", "account": 2, "name": "Bo"}"#).is_err());
}

#[test]
fn case_composition_and_punctuation_do_not_count_in_any_script() {
    let world = World::new();
    let [payer, payee, _] = Scheme::new(&world).banks;
    let set = |key: &str, name: &str| payee.set_aliases(vec![alias(key, 1, name)]).wait().unwrap();
    let matches = |key: &str, name: &str| {
        let checked = payer.check_payee(format!("{key}@south"), Some(name.to_owned())).wait();
        checked.is_ok_and(|it| it.result == Likeness::Match)
    };
    for (held, given) in [
        ("Anna Strauß", "ANNA STRAUSS"),
        ("Ali Yılmaz", "ALİ YILMAZ"),
        ("José Müller", "Jose\u{301} Mu\u{308}ller"),
        ("Acme-Nord S.A.", "Acme Nord SA"),
        ("Eva Meyer-Roth", "Meyer–Roth, Eva"),
        ("UAB \"Duona\"", "UAB „Duona“"),
    ] {
        set("x", held);
        assert!(matches("x", given) && !matches("x", &format!("{given}a")), "{given}");
    }
    set("weiß.zoé", "First");
    assert!(matches("WEISS.ZOE\u{301}", "First"));
    set("weiss.zoé", "Second");
    assert!(matches("weiß.zoé", "Second") && matches("weiss.zoé", "Second"));
    payee.remove_aliases(vec!["weiss.zoé".to_owned()]).wait().unwrap();
    assert!(!matches("weiß.zoé", "Second") && !matches("weiss.zoé", "Second"));
}

fn paid_account(scheme: &Scheme, id: &str, to: &str) -> u64 {
    scheme.banks[0].pay(order(id, &format!("{to}@south"), 1)).wait().unwrap().payee.account
}

#[test]
fn no_load_gives_an_alias_to_a_second_account_however_it_is_spelt() {
    let pairs = [
        ("Jo Ann", "joann"),
        ("joann", "joann"),
        ("zoé", "ZOE\u{301}"),
        ("Straße", "STRASSE"),
        ("οδος α", "ΟΔΟΣ Α"),
        ("ab1", "ａｂ\u{a0}1"),
    ];
    for (first, second) in pairs {
        let world = World::new();
        let scheme = Scheme::new(&world);
        let load = |rows: Vec<Alias>| scheme.banks[1].set_aliases(rows).wait().map_err(code);
        let (own, rival, other) = (alias(first, 1, "A"), alias(second, 2, "B"), alias("other", 3, "C"));
        let taken = Err("error: alias_taken".to_owned());
        assert_eq!(load(vec![own.clone(), rival.clone()]), taken, "{second}");
        assert_eq!(load(vec![own.clone(), own.clone()]), Ok(()));
        assert_eq!(load(vec![other, rival]), taken, "{second}");
        assert_eq!(fate(scheme.banks[0].pay(order("x", "other@south", 1)).wait()), "error: no_alias");
        assert_eq!(paid_account(&scheme, "x", first), 1);
    }
}

#[test]
fn of_two_loads_that_race_for_an_alias_one_is_refused_also_after_a_restore() {
    let world = World::new();
    let scheme = Scheme::new(&world);
    let backups = scheme.back_up(SOUTH);
    let loads =
        [alias("Jo Ann", 1, "A"), alias("joann", 2, "B")].map(|it| scheme.banks[1].set_aliases(vec![it]));
    assert_eq!(loads.map(|it| it.wait().map_err(code)), [Ok(()), Err("error: alias_taken".into())]);
    scheme.restore(&backups);
    assert_eq!(paid_account(&scheme, "x", "joann"), 1);
}

#[test]
fn an_alias_moves_in_all_its_spellings_if_its_row_names_its_holder() {
    let world = World::new();
    let scheme = Scheme::new(&world);
    let load = |row: Alias| scheme.banks[1].set_aliases(vec![row]).wait().map_err(code);
    assert_eq!([load(alias("weiß", 1, "A")), load(alias("weiss", 1, "A"))], [Ok(()), Ok(())]);
    assert_eq!(load(moved(alias("Weiss", 2, "B"), 3)), Err("error: alias_taken".into()));
    for _ in 0..2 {
        assert_eq!(load(moved(alias("Weiss", 2, "B"), 1)), Ok(()));
    }
    assert_eq!([paid_account(&scheme, "x", "weiß"), paid_account(&scheme, "y", "weiss")], [2, 2]);
}

/// Changes the case and the form of some letters, and adds what does not show.
fn respelt(word: &str, rng: &mut fastrand::Rng) -> String {
    let unseen =
        ['\u{ad}', '\u{200b}', '\u{200e}', '\u{202c}', '\u{2060}', '\u{fe0f}', '\u{feff}', '\u{a0}', ' '];
    let respell = |letter: char| match (rng.u8(..8), letter) {
        (0, _) => letter.to_uppercase().collect(),
        (1, _) => format!("{letter}{}", rng.choice(unseen).unwrap()),
        (2, '!'..='~') => char::from_u32(u32::from(letter) + 0xfee0).unwrap().into(),
        (2, 'é') => "e\u{301}".to_owned(),
        _ => String::from(letter),
    };
    word.chars().map(respell).collect()
}

#[test]
fn an_alias_is_one_however_it_is_spelt_as_it_is_set_moved_removed_and_paid() {
    let words = ["+447700900123", "zoé", "zoe", "straße", "modern", "modem", "οδός", "김민준"];
    for seed in 0..12 {
        let (world, mut rng) = (World::new(), fastrand::Rng::with_seed(seed));
        let scheme = Scheme::new(&world);
        let (bank, backups, mut holders) = (scheme.banks[1], scheme.back_up(SOUTH), [None; 8]);
        for step in 0..120 {
            let (nth, account) = (rng.usize(..words.len()), rng.u64(1..=3));
            let (spelt, holder) = (respelt(words[nth], &mut rng), &mut holders[nth]);
            let context = format!("seed {seed}, step {step}: {spelt:?}");
            match rng.u8(..20) {
                0 => scheme.restore(&backups),
                1..4 => *holder = bank.remove_aliases(vec![spelt]).wait().map(|()| None).unwrap(),
                4..10 => {
                    let moved_from = rng.bool().then(|| rng.u64(1..=3));
                    let is_free = holder.is_none_or(|it| it == account || Some(it) == moved_from);
                    let answer =
                        bank.set_aliases(vec![Alias { moved_from, ..alias(&spelt, account, "A") }]).wait();
                    assert_eq!(answer.is_ok(), is_free, "{context}");
                    *holder = if is_free { Some(account) } else { *holder };
                }
                _ => {
                    let paid =
                        scheme.banks[0].pay(order(&step.to_string(), &format!("{spelt}@south"), 1)).wait();
                    let expected = holder.ok_or("error: no_alias".to_owned());
                    assert_eq!(paid.map(|it| it.payee.account).map_err(code), expected, "{context}");
                }
            }
        }
    }
}

#[test]
fn a_letter_of_another_script_makes_no_second_holder_and_reaches_no_first() {
    let world = World::new();
    let scheme = Scheme::new(&world);
    let rival = scheme.banks[1].set_aliases(vec![alias("b\u{43e}", 2, "B")]).wait();
    assert_eq!(rival.map_err(code), Err("error: alias_taken".into()));
    assert_eq!(fate(scheme.banks[0].pay(order("x", "b\u{43e}@south", 1)).wait()), "error: no_alias");
}

#[test]
fn look_alikes_that_0_7_gave_to_two_accounts_pay_no_one_until_that_is_settled() {
    for is_restored in [false, true] {
        let world = left_by_0_6::sandboxed();
        let scheme = left_by_0_7::old_scheme(&world);
        let (bank, kernel) = (scheme.banks[1], scheme.kernels[1]);
        let backup = world.backup(kernel);
        let rows = [("\u{202a}+44 77\u{202c}", 2), ("+4477", 3), ("di\u{200b}", 2)];
        rows.iter()
            .for_each(|(key, account)| bank.set_aliases(vec![alias(key, *account, "A")]).wait().unwrap());
        bank.set_aliases(vec![alias("+4488", 1, "A")]).wait().unwrap();
        bank.remove_aliases(vec!["+4488".to_owned()]).wait().unwrap();
        bank.set_aliases(vec![alias("\u{202a}+4488", 3, "B")]).wait().unwrap();
        if is_restored {
            world.restore(kernel, &backup);
        }
        left_by_0_7::upgrade(&scheme, NORTH | SOUTH | HUB);
        world.advance(A_WHILE);
        let pay = |id, to: &str| fate(scheme.banks[0].pay(order(id, &format!("{to}@south"), 1)).wait());
        let is_listed = || format!("{:?}", world.status(kernel)).contains("alias_clash");
        assert_eq!([pay("a", rows[0].0), pay("b", rows[1].0)], ["error: no_alias"; 2]);
        assert!(is_listed());
        assert_eq!(paid_account(&scheme, "c", "di"), 2);
        assert_eq!(paid_account(&scheme, "d", "\u{202a}+4488"), 3);

        bank.set_aliases(vec![moved(alias("+4477", 3, "A"), 2)]).wait().unwrap();
        assert_eq!(paid_account(&scheme, "a", rows[0].0), 3);
        assert!(!is_listed());
    }
}

#[test]
fn a_full_list_of_the_dearest_aliases_is_set_paid_again_and_removed() {
    let world = left_by_0_6::sandboxed();
    let scheme = Scheme::new(&world);
    world.upgrade(scheme.kernels[1], "bank", vatkeep_vats::BANK, ()).unwrap();
    world.forbid_traps(true);
    for word in ["한".repeat(45), "ΐ".repeat(68), "\u{fdfa}".repeat(45)] {
        let keys = Vec::from_iter((0..1000).map(|nth| format!("{word}{nth}")));
        let rows = Vec::from_iter(keys.iter().map(|key| alias(key, 1, "A")));
        (0..2).for_each(|_| scheme.banks[1].set_aliases(&rows).wait().unwrap());
        let pay = |nth: usize| {
            scheme.banks[0].pay(order(&format!("{}{nth}", word.len()), &format!("x{}@south", keys[nth]), 1))
        };
        for payment in Vec::from_iter((0..1000).map(pay)) {
            assert_eq!(fate(payment.wait()), "error: no_alias");
        }
        scheme.banks[1].remove_aliases(&keys).wait().unwrap();
        assert_eq!(
            fate(scheme.banks[0].pay(order("x", &format!("{}@south", keys[999]), 1)).wait()),
            "error: no_alias"
        );
    }
}

#[test]
fn adding_aliases_undoes_no_change() {
    let world = World::new();
    let bank = Scheme::new(&world).banks[1];
    let rows = [alias("di", 2, "Di"), alias("ed", 3, "Ed"), alias("flo", 3, "Flo")];
    assert_eq!(bank.add_aliases(rows[..2].to_vec()).wait(), Ok(Vec::new()));
    bank.set_aliases(vec![Alias { reveal: Reveal::Nothing, ..alias("di", 2, "Di Dyer") }]).wait().unwrap();
    bank.remove_aliases(vec!["ED".to_owned()]).wait().unwrap();
    for _ in 0..2 {
        let kept = bank.add_aliases(rows.to_vec()).wait().unwrap();
        let kept = Vec::from_iter(kept.into_iter().map(|it| (it.place, it.holder)));
        assert_eq!(kept[..2], [(0, Some(("Di Dyer".to_owned(), Reveal::Nothing))), (1, None)]);
    }
}

#[test]
fn a_load_that_waits_in_a_backup_undoes_no_later_removal() {
    use vatkeep_sdk::abi::{Delivery, End, Host};
    let world = World::with_limits(vatkeep_testkit::Limits { crank_bytes: 200_000, ..Default::default() });
    let (scheme, is_slow) = (Scheme::new(&world), std::rc::Rc::new(std::cell::Cell::new(false)));
    let (bank, holds_slices) = (scheme.banks[1], is_slow.clone());
    let slow = move |delivery: Delivery<'_>, host: &mut dyn Host| match delivery {
        Delivery::Resume { .. } if holds_slices.get() => End::HostFailed("its machine is busy".to_owned()),
        _ => bank::run(delivery, host),
    };
    world.upgrade(scheme.kernels[1], "bank", slow, ()).unwrap();
    world.advance(A_WHILE);
    let rows = Vec::from_iter((0..100).map(|nth| alias(&format!("\u{430}nn{nth:0100}"), 2, "A")));
    is_slow.set(true);
    let loading = bank.set_aliases(&rows);
    world.run();
    let backups = scheme.back_up(SOUTH);
    is_slow.set(false);
    loading.wait().unwrap();
    bank.remove_aliases(vec![rows[0].alias.clone()]).wait().unwrap();

    is_slow.set(true);
    scheme.restore(&backups);
    let calls = world.suspended_calls(scheme.kernels[1]);
    assert!(calls.iter().any(|it| it.label == "Bank.set_aliases"), "{calls:?}");
    is_slow.set(false);
    world.advance(HOUR);
    let paid = scheme.banks[0].pay(order("x", &format!("{}@south", rows[0].alias), 1)).wait();
    assert_eq!(fate(paid), "error: no_alias");
}

#[test]
fn an_accounts_look_alike_undoes_no_change_and_goes_with_its_alias() {
    let world = World::new();
    let scheme = Scheme::new(&world);
    let (bank, twin) = (scheme.banks[1], alias("t\u{43e}m", 2, "Tom"));
    bank.set_aliases(vec![Alias { reveal: Reveal::Nothing, ..alias("tom", 2, "Tom") }]).wait().unwrap();
    assert_eq!(bank.add_aliases(vec![twin.clone()]).wait().unwrap().len(), 1);
    bank.set_aliases(vec![twin]).wait().unwrap();
    bank.remove_aliases(vec!["tom".to_owned()]).wait().unwrap();
    assert_eq!(fate(scheme.banks[0].pay(order("x", "t\u{43e}m@south", 1)).wait()), "error: no_alias");
}
