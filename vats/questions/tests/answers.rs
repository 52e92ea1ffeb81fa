use std::time::Duration;

use vatkeep_questions::*;
use vatkeep_sdk::Code;
use vatkeep_testkit::{Target, World};

#[test]
fn a_question_outlasts_a_crash_and_is_answered_once_or_runs_out_of_time() {
    let world = World::new();
    let [kernel] = world.kernels();
    let questions = world.deploy::<Questions>(kernel, "questions", run, ());
    let worker = world.remote(questions.worker().wait().unwrap());
    let waiting = worker.next();
    world.advance(Duration::from_secs(5));
    assert!(waiting.poll().is_none());
    let answers = ["first", "second"].map(|text| questions.ask(text, 60_000).wait().unwrap().answer);
    assert_eq!(waiting.wait().unwrap()[0].text, "first");

    world.crash_and_restart(kernel);
    let [first, second] = &worker.next().wait().unwrap()[..] else { panic!() };
    assert_eq!(
        worker.answer(Question { number: first.number, ..second.clone() }, "mixed up").wait(),
        Ok(false)
    );
    assert_eq!(
        [worker.answer(first, "yes").wait(), worker.refuse(first, "no").wait()],
        [Ok(true), Ok(false)]
    );
    assert_eq!(world.promised(answers[0]).wait().unwrap(), "yes");
    assert_eq!(world.promised(answers[1]).wait().unwrap_err().code(), Some(Code::Overdue));
    assert_eq!((worker.next().wait(), worker.answer(second, "late").wait()), (Ok(vec![]), Ok(false)));
}

#[test]
fn an_asker_can_only_ask() {
    let world = World::new();
    let [kernel] = world.kernels();
    let questions = world.deploy::<Questions>(kernel, "questions", run, ());
    let settled = questions.ask("over at once", 0).wait().unwrap().answer;
    let dropping = questions.call::<()>("forget_after", (1, settled)).wait();
    assert_eq!(dropping.unwrap_err().code(), Some(Code::NoSuchMethod));

    let asker = world.remote(questions.asker().wait().unwrap());
    assert!(asker.call::<()>("worker", ()).wait().unwrap_err().message().ends_with("it has ask"));
    asker.ask("open", 60_000).wait().unwrap();
    world.advance(Duration::from_secs(1));
    assert_eq!(world.remote(questions.worker().wait().unwrap()).next().wait().unwrap()[0].text, "open");
}
