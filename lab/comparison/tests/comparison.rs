use std::collections::BTreeSet;

use vatkeep_comparison::{Code, differences, play, play_unevenly};

#[test]
fn todays_vats_answer_and_keep_books_as_those_of_0_7_did() {
    let ways = [Code::Source, Code::Built, Code::Upgraded];
    let runs = (1..=9).zip(ways.into_iter().cycle());
    std::thread::scope(|threads| {
        for (seed, code) in runs {
            threads.spawn(move || {
                let (old, new) = (play(seed, Code::Released), play_unevenly(seed, code));
                let unknown = differences::between(&old, &new).into_iter().filter(|it| it.reason().is_none());
                let unknown = Vec::from_iter(unknown.map(|found| found.to_string()));
                assert!(unknown.is_empty(), "seed {seed} with {code:?}, {}", unknown.join("\n"));
            });
        }
    });
}

#[test]
fn the_scripts_reach_every_ordinary_end_of_a_payment() {
    let answers = (1..=9).flat_map(|seed| play(seed, Code::Source)).map(|seen| seen.value);
    let ends = BTreeSet::from_iter(answers.flat_map(|answer| {
        let ends = [&answer["result"]["outcome"], &answer["result"]["code"], &answer["data"]["code"]];
        ends.map(|end| end.as_str().unwrap_or_default().to_owned())
    }));
    let expected = "committed queued pending insufficient_funds no_account over_limit frozen over_account_limit screened \
        timed_out condition_failed by_operator refunded_before id_used too_old name_mismatch";
    let missing = Vec::from_iter(expected.split(' ').filter(|end| !ends.contains(*end)));
    assert_eq!(missing, [""; 0]);
}

#[test]
fn a_changed_balance_code_or_row_is_not_accounted_for() {
    let old = play(1, Code::Source);
    for (from, to) in [(r#""held":0"#, r#""held":1"#), ("no_account", "frozen"), (r#""leg":1"#, r#""leg":7"#)]
    {
        let mut new = old.clone();
        let last = new.iter_mut().rfind(|seen| seen.value.to_string().contains(from)).unwrap();
        last.value = last.value.to_string().replacen(from, to, 1).parse().unwrap();
        assert!(differences::between(&old, &new).iter().any(|found| found.reason().is_none()), "{from}");
    }
}
