//! Members pay each other by name, and no operator passes a reference.

use super::*;

/// A ledger, an escrow, and that one's teller for the ledger.
type Member<'w> = (Remote<'w, Ledger>, Remote<'w, Escrow>, Ref<Teller>);

pub fn members(world: &World) -> [Member<'_>; 3] {
    members_at(world, world.kernels())
}

/// The kernels must be `k0`, `k1` and `k2`.
pub fn members_at(world: &World, kernels: [Kernel; 3]) -> [Member<'_>; 3] {
    [0, 1, 2].map(|number| {
        let ledger = world.deploy::<Ledger>(kernels[number], "ledger", ledger::run, ());
        let escrow = world.deploy::<Escrow>(kernels[number], "escrow", escrow::run, ());
        ledger.open_accounts(1, 3, OPENING, None).wait().unwrap();
        ledger.mandate(format!("member:k{number}"), any_terms()).wait().unwrap();
        (ledger, escrow, escrow.connect_member(format!("k{number}")).wait().unwrap())
    })
}

pub fn pay(
    escrow: Remote<'_, Escrow>,
    id: &str,
    [from, to]: [Ref<Teller>; 2],
    amount: i64,
) -> Result<Option<Cause>, String> {
    let terms = Settlement::new(id, vec![Leg::new(from, 1, -amount), Leg::new(to, 2, amount)]);
    let status = escrow.settle(terms).wait().map_err(|error| error.to_string())?;
    assert_eq!(status.outcome == Outcome::Committed, status.code.is_none());
    Ok(status.code)
}

/// The payee's ledger keeps nothing for that member, so no other kernel would have a refund.
#[track_caller]
fn assert_turned_away(escrow: Remote<'_, Escrow>, id: &str, [from, to]: [Ref<Teller>; 2]) {
    let terms = Settlement::new(id, vec![Leg::new(from, 1, -1), Leg::new(to, 2, 1)]);
    let error = escrow.settle(terms).wait().unwrap_err();
    assert_eq!(error.data(), Some(Refusal { code: Cause::NotAllowed, repeat: false }), "{error}");
}

#[track_caller]
pub fn assert_refused(teller: Pending<'_, Ref<Teller>>, why: &str) {
    let error = teller.wait().unwrap_err().to_string();
    assert!(error.contains(why), "{error}");
}

#[test]
fn a_member_may_pay_into_a_ledger_that_accepts_members_up_to_its_limit_and_may_debit_nothing() {
    let world = World::new();
    let [(_, escrow, own), (ledger, ..), _] = members(&world);
    assert_refused(escrow.payee("k1"), "gives no mandate");
    assert_refused(escrow.payee("k9"), "no member is named");
    ledger.accept_members(Some(100), None).wait().unwrap();
    let payee = escrow.payee("k1").wait().unwrap();
    assert_eq!(pay(escrow, "first", [own, payee], 60), Ok(None));
    assert_eq!(pay(escrow, "second", [own, payee], 60), Ok(Some(Cause::OverLimit)));
    let widest = escrow.connect_member("k1").wait().unwrap();
    for teller in [payee, widest] {
        assert!(pay(escrow, "theft", [teller, own], 1).unwrap_err().contains("may not debit"));
    }
    assert_eq!(
        [1, 2].map(|account| ledger.balance(account).wait().unwrap().balance),
        [OPENING, OPENING + 60]
    );
    ledger.mandate("member:k0", any_terms()).wait().unwrap();
    assert_eq!(pay(escrow, "granted", [widest, own], 1), Ok(None));
    assert!(pay(escrow, "not by a payee", [payee, own], 1).is_err());
}

#[test]
fn a_ledger_refuses_one_member_before_or_after_they_meet_and_can_take_that_back_alone() {
    let world = World::new();
    let [(_, escrow, own), (ledger, ..), (_, stranger, _)] = members(&world);
    ledger.accept_members(Some(100), None).wait().unwrap();
    let payee = escrow.payee("k1").wait().unwrap();
    ["k0", "k2"].into_iter().for_each(|member| ledger.refuse(member).wait().unwrap());
    assert_refused(stranger.payee("k1"), "gives no mandate");
    assert_refused(escrow.connect_member("k1"), "gives no mandate");
    assert_turned_away(escrow, "refused", [own, payee]);
    ledger.mandate("member:k0", Terms { debit: Accounts(vec![]), credit: None, limit: 5 }).wait().unwrap();
    assert_eq!(pay(escrow, "taken", [own, payee], 1), Ok(None));
}

#[test]
fn the_mandates_that_members_have_claimed_follow_the_acceptance_and_those_set_by_hand_do_not() {
    let world = World::new();
    let [payer, payee, third, home] = world.kernels();
    let [(_, escrow, own), (ledger, ..), (_, other, others_own)] = members_at(&world, [payer, payee, third]);
    world.deploy::<Directory>(home, "directory", directory::run, ());
    ledger.call::<()>("enrol", (home.address_of("directory"),)).wait().unwrap();
    let backup = world.backup(payee);
    ledger.accept_members(Some(100), None).wait().unwrap();
    let tellers = [escrow, other].map(|escrow| escrow.payee("k1").wait().unwrap());
    ledger.mandate("member:k2", Terms { debit: Accounts(vec![]), credit: None, limit: 100 }).wait().unwrap();
    for (id, limit, code) in
        [("a", Some(10), Some(Cause::OverLimit)), ("b", None, Some(Cause::NotAllowed)), ("c", Some(50), None)]
    {
        ledger.accept_members(limit, None).wait().unwrap();
        match code {
            Some(Cause::NotAllowed) => assert_turned_away(escrow, id, [own, tellers[0]]),
            code => assert_eq!(pay(escrow, id, [own, tellers[0]], 20), Ok(code)),
        }
        assert_eq!(pay(other, id, [others_own, tellers[1]], 20), Ok(None));
    }
    ledger.accept_members(Some(100), None).wait().unwrap();
    world.restore(payee, &backup);
    world.advance(recovery::A_WHILE);
    ledger.accept_members(Some(7), None).wait().unwrap();
    let rows = ledger.mandates(None, None).wait().unwrap().rows;
    let limit = |name| rows.iter().find(|it| it.name == name).unwrap().terms.limit;
    assert_eq!(["member:k0", "member:k2"].map(limit), [7, 100]);
}

#[test]
fn only_a_members_escrow_gets_its_mandate() {
    let world = World::new();
    let [here, there] = world.kernels();
    let ledger = world.deploy::<Ledger>(there, "ledger", ledger::run, ());
    ledger.accept_members(Some(100), None).wait().unwrap();
    ["member:k0", "k0"].into_iter().for_each(|name| _ = ledger.mandate(name, any_terms()).wait().unwrap());
    let other = world.deploy::<Escrow>(here, "spare", escrow::run, ());
    assert_refused(other.connect_member("k1"), "gives no mandate `member:k0/spare`");
    ledger.mandate("member:k0/spare", any_terms()).wait().unwrap();
    other.connect_member("k1").wait().unwrap();
}

#[test]
fn a_desk_gives_payees_only_as_its_operator_allows() {
    let world = World::new();
    let [(_, escrow, own), (ledger, ..), _] = members(&world);
    ledger.accept_members(Some(100), None).wait().unwrap();
    let desk = world.remote(escrow.desk().wait().unwrap());
    assert_refused(desk.payee("k1"), "pay_by_name");
    escrow.pay_by_name(true).wait().unwrap();
    assert_eq!(pay(escrow, "paid", [own, desk.payee("k1").wait().unwrap()], 1), Ok(None));
    escrow.disconnect("k1").wait().unwrap();
    assert_refused(desk.payee("k1"), "has been disconnected");
    assert_refused(desk.payee("k1/other"), "has been disconnected");
    assert_refused(desk.payee("k1/ledger"), "no member is named");
}

#[test]
fn payments_by_name_and_refusals_outlast_either_members_restore_and_need_no_directory() {
    for lost in [0, 1] {
        let world = World::new();
        let [payer, payee, third, home] = world.kernels();
        let all @ [(_, escrow, own), (ledger, ..), (_, stranger, _)] =
            members_at(&world, [payer, payee, third]);
        world.deploy::<Directory>(home, "directory", directory::run, ());
        for (ledger, escrow, _) in all {
            ledger.call::<()>("enrol", (home.address_of("directory"),)).wait().unwrap();
            escrow.call::<()>("enrol", (home.address_of("directory"),)).wait().unwrap();
        }
        let (desk, backup) =
            (world.remote(escrow.desk().wait().unwrap()), world.backup([payer, payee][lost]));
        ledger.accept_members(Some(100), None).wait().unwrap();
        ledger.refuse("k2").wait().unwrap();
        escrow.pay_by_name(true).wait().unwrap();
        let pay = |id| pay(escrow, id, [own, desk.payee("k1").wait().unwrap()], 40);
        assert_eq!(pay("first"), Ok(None));

        world.restore([payer, payee][lost], &backup);
        world.advance(recovery::A_WHILE);
        world.crash(home);
        assert_eq!(["first", "second", "third"].map(pay), [Ok(None), Ok(None), Ok(Some(Cause::OverLimit))]);
        assert_eq!(ledger.balance(2).wait().unwrap().balance, OPENING + 80);
        assert_eq!(ledger.acceptance().wait().unwrap().map(|it| it.limit), Some(100));
        assert_refused(stranger.payee("k1"), "gives no mandate");
    }
}

#[test]
#[should_panic = "directory has not recorded"]
fn known_issue_a_first_payment_by_name_needs_the_directory() {
    let world = World::new();
    let [payer, payee, third, home] = world.kernels();
    let [(_, escrow, own), (ledger, ..), _] = members_at(&world, [payer, payee, third]);
    world.deploy::<Directory>(home, "directory", directory::run, ());
    ledger.call::<()>("enrol", (home.address_of("directory"),)).wait().unwrap();
    ledger.accept_members(Some(100), None).wait().unwrap();
    world.crash(home);
    assert_eq!(pay(escrow, "first", [own, escrow.payee("k1").wait().unwrap()], 1), Ok(None));
}

#[test]
fn to_stop_paying_by_name_revokes_the_tellers_that_desks_gave_and_no_other() {
    let world = World::new();
    let [(_, escrow, own), (ledger, ..), _] = members(&world);
    ledger.accept_members(Some(100), None).wait().unwrap();
    escrow.pay_by_name(true).wait().unwrap();
    let desk = world.remote(escrow.desk().wait().unwrap());
    let [clients, operators] = [desk.payee("k1").wait().unwrap(), escrow.payee("k1").wait().unwrap()];
    escrow.pay_by_name(false).wait().unwrap();
    assert!(pay(escrow, "x", [own, clients], 1).is_err());
    assert_eq!(pay(escrow, "x", [own, operators], 1), Ok(None));
    escrow.pay_by_name(true).wait().unwrap();
    assert_eq!(pay(escrow, "y", [own, desk.payee("k1").wait().unwrap()], 1), Ok(None));
}
