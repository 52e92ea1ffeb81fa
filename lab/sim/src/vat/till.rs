//! An object whose method takes batches. The oracle knows nothing of it: each answer says how often its call has run, and in what turn.

use vatkeep_abi::{
    Deadline, Delivery, End, Handle, Host, Key, MapId, NULL_BODY, REF_BODY, Time, Value, ValueBuf,
    batch::{self, Entry, Verdict},
};

use super::crank::sure;

/// Any object makes one for this call.
pub const MAKE: &str = "make a till";
/// Its arguments are a [`Then`] and a number, and it answers with an [`Answer`] and the call's references.
pub const TAKE: &str = "take";
/// Answers some of the items that wait, and returns whether any is left.
pub const RELEASE: &str = "release";

const CLASS: u32 = u32::MAX - 1;
const RUNS: u32 = 1;
const WAITING: u32 = 2;
const RELEASED_AT_ONCE: usize = 5;

/// What a batch does with the item. Alone, it is answered at once, refused or traps.
#[derive(Clone, Copy, PartialEq, Eq, Debug)]
pub enum Then {
    Answer,
    Wait,
    Follow,
    Alone,
    Refuse,
    Trap,
}

impl Then {
    pub const ALL: [Self; 6] =
        [Self::Answer, Self::Wait, Self::Follow, Self::Alone, Self::Refuse, Self::Trap];

    pub fn arguments(self, number: u32) -> Vec<u8> {
        [&[self as u8], &number.to_be_bytes()[..]].concat()
    }
}

#[derive(Clone, Copy, PartialEq, Eq, Debug, serde::Serialize, serde::Deserialize)]
pub struct Answer {
    pub number: u32,
    pub runs: u32,
    pub turn: u32,
    pub was_joined: bool,
}

impl Answer {
    pub fn read(body: &[u8]) -> Self {
        postcard::from_bytes(body).expect("a till wrote it")
    }
}

/// `None` unless the delivery is for a till.
pub(super) fn crank(delivery: Delivery<'_>, host: &mut dyn Host) -> Option<End> {
    let Delivery::Call { target, class, method, args, .. } = delivery else { return None };
    let mut till = Till { this: target, host };
    Some(match method {
        MAKE => End::Return(ValueBuf::reference(sure(till.host.create(CLASS, plain(NULL_BODY))))),
        _ if class != CLASS => return None,
        TAKE => till.take(args),
        RELEASE => till.release(),
        _ => till.take_many(args),
    })
}

fn plain(body: &[u8]) -> Value<'_> {
    Value { body, refs: &[] }
}

fn key(bytes: &[u8]) -> Key<'_> {
    Key { object: None, bytes }
}

fn add(list: &mut ValueBuf, place: u8, verdict: Verdict, value: Value<'_>) {
    let first = list.refs.len() as u16;
    list.refs.extend(value.refs);
    Entry::put(&mut list.body, [place, verdict as u8], first..list.refs.len() as u16, value.body);
}

struct Till<'a> {
    this: Handle,
    host: &'a mut dyn Host,
}

impl Till<'_> {
    fn map(&self, number: u32) -> MapId {
        MapId { owner: self.this, number }
    }

    fn count(&mut self, name: &[u8]) -> u32 {
        let stored = sure(self.host.map_get(self.map(RUNS), key(name)));
        let count = 1 + stored.map_or(0, |it| u32::from_be_bytes(it.body.try_into().expect("it is a count")));
        sure(self.host.map_set(self.map(RUNS), key(name), Some(plain(&count.to_be_bytes()))));
        count
    }

    fn run(&mut self, args: Value<'_>, was_joined: bool) -> ValueBuf {
        let number = u32::from_be_bytes(args.body[1..].try_into().expect("it is a number"));
        let answer = Answer { number, runs: self.count(&args.body[1..]), turn: self.count(&[]), was_joined };
        ValueBuf {
            body: postcard::to_allocvec(&answer).expect("it has only numbers"),
            refs: args.refs.into(),
        }
    }

    fn take(&mut self, args: Value<'_>) -> End {
        sure(self.host.offer_batches(false));
        let answer = self.run(args, false);
        match Then::ALL[usize::from(args.body[0])] {
            Then::Refuse => End::Throw { message: "as planned".into(), data: vec![] },
            Then::Trap => End::Trap("as planned".into()),
            _ => End::Return(answer),
        }
    }

    fn take_many(&mut self, all: Value<'_>) -> End {
        let (handle, mut list) = (sure(self.host.open_batch()), ValueBuf::default());
        for (place, item) in (0..).zip(batch::items(all.body)) {
            let args = Value { body: item.body, refs: &Vec::from_iter(item.refs().map(|it| all.refs[it])) };
            match Then::ALL[usize::from(item.body[0])] {
                Then::Answer => add(&mut list, place, Verdict::Fulfilled, self.run(args, true).as_value()),
                Then::Wait => self.keep(handle, place, args),
                Then::Follow => {
                    let (promise, resolver) = sure(self.host.open(Some(Deadline::Wall(Time(u64::MAX)))));
                    add(&mut list, place, Verdict::Fulfilled, Value { body: REF_BODY, refs: &[promise] });
                    self.keep(resolver, u8::MAX, args);
                }
                Then::Alone => add(&mut list, place, Verdict::Alone, plain(&[])),
                Then::Refuse => {
                    add(&mut list, place, Verdict::Refused, plain(&batch::failure("as planned", &[])))
                }
                Then::Trap => return End::Trap("as planned".into()),
            }
        }
        sure(self.host.answer(handle, list.as_value()));
        End::Return(plain(NULL_BODY).to_buf())
    }

    /// With no place, the handle is a promise's resolver.
    fn keep(&mut self, handle: Handle, place: u8, args: Value<'_>) {
        let mut row = self.run(args, true);
        row.body.push(place);
        row.refs.push(handle);
        sure(self.host.map_set(self.map(WAITING), key(args.body), Some(row.as_value())));
    }

    fn release(&mut self) -> End {
        for _ in 0..RELEASED_AT_ONCE {
            let Some(entry) = sure(self.host.map_next(self.map(WAITING), key(&[]), true)) else {
                return End::Return(plain(&[0]).to_buf());
            };
            let (name, mut answer, mut list) =
                (entry.key.bytes.to_vec(), entry.value.to_buf(), ValueBuf::default());
            sure(self.host.map_set(self.map(WAITING), key(&name), None));
            match answer.refs.pop().zip(answer.body.pop()).expect("it was kept so") {
                (resolver, u8::MAX) => _ = sure(self.host.fulfil(resolver, answer.as_value())),
                (handle, place) => {
                    add(&mut list, place, Verdict::Fulfilled, answer.as_value());
                    sure(self.host.answer(handle, list.as_value()));
                }
            }
        }
        End::Return(plain(&[1]).to_buf())
    }
}
