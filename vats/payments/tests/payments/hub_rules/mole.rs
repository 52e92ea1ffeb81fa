//! A member's own vat in the place of its bank, which calls all that members can reach at a hub.

use vatkeep_sdk::{Arguments, granted, prelude::*, serde::de::IgnoredAny};

use crate::{
    A_WHILE, BankCalls, Centre, EscrowCalls, HubCalls, LedgerCalls, Netted, OPENING, Page, Scheme, Side,
    Window, connect,
    cores::{ACCOUNT, Cores},
    fate, open_ledger, order, order_to,
};

const SECRET: &str = "secret";
const METHODS: usize = 32;

#[object]
struct Mole {}

vat!(Mole);

impl Vat for Mole {
    fn start(_: Args) -> Result<Ref<Self>> {
        let this = Ref::new(Self {});
        this.grant_as("bank");
        Ok(this)
    }
}

#[record]
struct Transfer {
    id: String,
    account: u64,
    payee: Side,
    amount: i64,
    reference: Option<String>,
    deadline: Option<Time>,
    mode: Mode,
}

#[record]
enum Mode {
    Pay,
    Offer,
    Void,
}

#[record]
struct Demand {
    id: String,
    alias: String,
    account: u64,
    amount: i64,
    expires: Time,
}

#[record]
struct Named {
    id: String,
}

/// What it has learnt of anyone's payments.
type Learnt = Vec<String>;

async fn nothing(hub: Ref<Any>, method: &str, args: impl Arguments) -> Result<Learnt> {
    hub.call::<IgnoredAny>(method, args).await.map(|_| Vec::new())
}

#[methods]
impl Mole {
    /// Its answer is just short of the most that a message may have.
    pub fn find_all(&self, _lists: Vec<Bytes>) -> Vec<Bytes> {
        vec![vec![0; (2 << 20) - 8].into()]
    }

    /// Asks a bank for a payment's details, by its true terms. Returns whether it got them.
    pub async fn fetch(_this: Ref<Self>, at: String, bank: String, letter: Bytes) -> Result<bool> {
        let reply: Bytes = granted::<Any>(&at, "hub").call("relay", (bank, letter)).await?;
        Ok(postcard::from_bytes::<Vec<Option<Bytes>>>(&reply).expect("a bank packed it")[0].is_some())
    }

    pub async fn act(_this: Ref<Self>, at: String, method: usize, seed: u64) -> Result<Learnt> {
        let (hub, peer) = (granted::<Any>(&at, "hub"), granted::<Any>(&at, "peer"));
        let mut random = fastrand::Rng::with_seed(seed);
        let mut one_of = |texts: &[&str]| match random.usize(..12) {
            0 => "x".repeat([0, 600, 2000, 1 << 19][random.usize(..4)]),
            _ => texts[random.usize(..texts.len())].to_owned(),
        };
        let (name, id) = (one_of(&["north", "south", "annex", "mole"]), one_of(&[SECRET, "paid", "own"]));
        let own = vatkeep_sdk::address();
        let address = one_of(&[&at, &own, &own.replace("bank", "EUR")]);
        let (side, number) = (Side { ledger: name.clone(), account: 1 }, random.u64(..3));
        let mode =
            [Mode::Pay, Mode::Offer, Mode::Void].into_iter().nth(random.usize(..3)).expect("there are three");
        let (payee, amount) = (Side { account: 2, ..side.clone() }, random.i64(-1..3));
        let transfer =
            Transfer { id: id.clone(), account: 1, payee, amount, reference: None, deadline: None, mode };
        let packed = Bytes::from(postcard::to_stdvec(&[&transfer][..]).expect("it has a length"));
        let names = |window: Window| window.positions.into_iter().map(|it| it.ledger).collect();
        match method {
            0 => nothing(hub, "find_all", (vec![(name, packed.clone()), ("mole".into(), packed)],)).await,
            1 => nothing(hub, "transfer", (transfer,)).await,
            2 => nothing(hub, "transfer_list", (packed,)).await,
            3 => nothing(hub, "transfer_all", (vec![transfer],)).await,
            4 => nothing(hub, "vet", (name,)).await,
            5 => hub
                .call("unended", (None::<u64>,))
                .await
                .map(|it: Page<Named, u64>| it.rows.into_iter().map(|it| it.id).collect()),
            6 => hub.call::<IgnoredAny>("probe", (1, &id)).await.map(|_| vec![id]),
            7 => nothing(hub, "split_off_id_state", (1, id)).await,
            8 => nothing(hub, "names_of", (side, vec![(name, Some(address))])).await,
            9 => nothing(hub, "homes_of", (vec![name],)).await,
            10 => nothing(hub, "name_at", (address, name)).await,
            11 => nothing(hub, "find", (name, id, None::<String>)).await,
            12 => {
                let demand = Demand { id, alias: "ann".into(), account: 1, amount, expires: now() + A_WHILE };
                nothing(hub, "present", (name, demand)).await
            }
            13 => nothing(hub, "relay", (name, packed)).await,
            14 => nothing(hub, "prompt", (name, id)).await,
            15 => nothing(hub, "enlist", (address, random.bool())).await,
            16 => nothing(hub, "enlist", (address, random.bool(), name)).await,
            17 => nothing(hub, "arrive", (vec![&at], address)).await,
            18 => hub.call("window", (number,)).await.map(names),
            19 => hub
                .call("window_payments", (number,))
                .await
                .map(|it: Page<Netted, u64>| it.rows.into_iter().map(|it| it.id).collect()),
            20 => nothing(peer, "standing", ()).await,
            // Only the kernel or another hub may call the rest.
            _ => {
                let member = std::collections::BTreeMap::from([("name".to_owned(), &name)]);
                let call = match method {
                    21 => peer.call::<IgnoredAny>("greet", (vec![&at],)),
                    22 => peer.call("enter", (vec![&at],)),
                    23 => peer.call("close", (number,)),
                    24 => peer.call("window", (number, None::<String>)),
                    25 => peer.call("window_at", (number, member)),
                    26 => peer.call(["window_of", "is_paying"][random.usize(..2)], (id, None::<Side>)),
                    27 => peer.call("payments", (number, name, None::<u64>, 10)),
                    28 => peer.call("payments_at", (number, member, None::<u64>, 10)),
                    29 => peer.call("prune", (number,)),
                    30 if random.bool() => peer.call("dismiss", (name,)),
                    30 => peer.call("admission", (name, own)),
                    _ => peer.call("homes", (vec![name],)),
                };
                call.await.map(|_| vec![SECRET.to_owned()])
            }
        }
    }
}

#[test]
fn a_members_own_vat_changes_and_learns_only_what_is_its_own() {
    let mut answered = 0;
    for seed in 0..16 {
        let (world, mut random) = (crate::World::new(), fastrand::Rng::with_seed(seed));
        let (scheme, [kernel, elsewhere]) = (Scheme::new(&world), world.kernels());
        let Centre { escrow, hub, .. } = scheme.centre;
        let (mole, at) =
            (world.deploy::<Mole>(kernel, "bank", run, ()), scheme.centre.kernel.address_of("hub"));
        let [own, annex] = [kernel, elsewhere].map(|it| open_ledger(&world, scheme.directory, it, "EUR"));
        // It is a stranger, a member, one that was expelled, or was given a name that then went to another's ledger.
        let name = if seed % 4 == 3 { "annex" } else { "mole" };
        (seed % 4 > 0).then(|| hub.admit(name, kernel.address_of("bank")).wait().unwrap());
        (seed % 4 == 2 || seed % 8 == 7).then(|| hub.expel(name).wait().unwrap());
        hub.admit_members(seed % 4 > 0).wait().unwrap();
        connect(escrow, "mole", own);
        let teller = connect(escrow, "annex", annex);

        let others_payment = |id: &str, to| {
            let legs = vec![crate::Leg::new(teller, 1, -1), crate::Leg::new(scheme.centre.tellers[to], 3, 1)];
            let terms = crate::Settlement::new(id, legs);
            escrow.settle(crate::Settlement { id_per_payer: true, timeout_ms: Some(86_400_000), ..terms })
        };
        others_payment("paid", 1).wait().unwrap();
        let closed = hub.close_window(1).wait().unwrap();
        world.cut(scheme.centre.kernel, scheme.kernels[2]);
        others_payment(SECRET, 2);
        scheme.banks[0].pay(order_to(SECRET, "west", 1, 1));
        let members = hub.members(None, None).wait().unwrap();

        world.forbid_traps(true);
        for step in 0..3 * METHODS {
            let acting =
                mole.act(&at, if step % 8 == 0 { 0 } else { random.usize(..METHODS) }, random.u64(..));
            (0..random.usize(..4)).for_each(|_| _ = world.step());
            let paying = scheme.banks[0].pay(order(&format!("p{step}"), "bo@south", 1));
            assert_eq!(fate(paying.wait()), "committed", "seed {seed}");
            let Ok(learnt) = acting.wait() else { continue };
            // Under its own ledger's name, any ID is its own.
            let status = |id: &String| {
                escrow.status_of(id, crate::settlement::Side { ledger: "mole".into(), account: 1 })
            };
            let is_own = |it: &String| it == "mole" || status(it).wait().unwrap().is_some();
            assert!(learnt.iter().all(is_own), "seed {seed}, step {step}: {learnt:?}");
            answered += 1;
        }
        world.heal();
        let paid = 3 * METHODS as i64;
        assert_eq!(scheme.balances(), [OPENING - paid - 1, OPENING + paid, OPENING + 1], "seed {seed}");
        assert_eq!(annex.balance(1).wait().unwrap().balance, OPENING - 2, "seed {seed}");
        assert!(seed % 4 == 1 || own.balance(1).wait().unwrap().balance == OPENING, "seed {seed}");
        assert_eq!(
            (hub.members(None, None).wait().unwrap(), hub.hubs().wait().unwrap()),
            (members, vec![at])
        );
        assert_eq!(
            (hub.window(Some(1)).wait().unwrap(), hub.window(None).wait().unwrap().number),
            (closed, 2)
        );
        assert_eq!(
            hub.window_of("paid", Some(Side { ledger: "annex".into(), account: 1 })).wait().unwrap(),
            Some(1)
        );
    }
    assert!(answered > 150, "{answered}");
}

/// Whoever reads the escrow's outcomes knows a payment's terms. In the second run, the member pays an open offer on those.
#[test]
fn a_member_that_knows_a_payments_terms_gets_no_details_of_it() {
    const FETCH: u8 = 3;
    let mut reference = None;
    for _ in 0..2 {
        let world = crate::World::new();
        let (mut cores, [kernel]) = (Cores::new(&world), world.kernels());
        let (centre, mole) = (cores.scheme.centre, world.deploy::<Mole>(kernel, "bank", run, ()));
        let own = connect(centre.escrow, "mole", open_ledger(&world, cores.scheme.directory, kernel, "EUR"));
        centre.hub.admit("mole", kernel.address_of("bank")).wait().unwrap();
        let order = crate::Order { account: 1, ..cores.order("p", "Bo", 100) };
        let paying = cores.scheme.banks[0].pay(&order);
        world.run();
        if reference.is_some() {
            let legs = vec![crate::Leg::new(own, 1, -100), crate::Leg::new(centre.tellers[1], ACCOUNT, 100)];
            centre
                .escrow
                .settle(crate::Settlement { reference, ..crate::Settlement::new("p", legs) })
                .wait()
                .unwrap();
        } else {
            assert_eq!(fate(cores.finish(paying)), "committed");
        }
        assert_eq!(cores.look_up(1, "p"), [(crate::State::Committed, order.details)]);
        reference = centre.escrow.outcomes(None, None, None).wait().unwrap().rows.remove(0).reference;
        let half = |at: usize| u64::from_str_radix(&reference.as_ref().unwrap()[at..at + 16], 16).unwrap();
        let terms = (order.account, order.amount, (half(0), half(16)), order.deadline.unwrap());
        for (bank, direction) in [("south", 0_u8), ("north", 1)] {
            let letter = postcard::to_stdvec(&(FETCH, vec![("p", terms, direction)], true)).unwrap();
            let lent = mole.fetch(centre.kernel.address_of("hub"), bank, Bytes::from(letter));
            assert_eq!(lent.wait(), Ok(false), "{bank}");
        }
    }
}
