//! A host that records a kernel's answers, and then gives them again with no kernel.

use vatkeep_sdk::abi::*;

#[derive(Clone, Copy)]
pub enum Answer {
    Number(Option<u64>),
    Value(Option<Value<'static>>),
}

pub struct Tape<'a> {
    pub kernel: Option<&'a mut dyn Host>,
    pub answers: Vec<(&'static str, Answer)>,
    pub at: usize,
}

pub fn keep(value: Value<'_>) -> Value<'static> {
    Value { body: value.body.to_vec().leak(), refs: value.refs.to_vec().leak() }
}

type Asked<T> = Result<T, Fault>;

impl Tape<'_> {
    #[inline(always)]
    fn answer(&mut self, name: &'static str, ask: impl FnOnce(&mut dyn Host) -> Answer) -> Answer {
        if let Some(kernel) = &mut self.kernel {
            self.answers.push((name, ask(*kernel)));
        }
        self.at += 1;
        self.answers[self.at - 1].1
    }

    #[inline(always)]
    fn number(&mut self, name: &'static str, ask: impl FnOnce(&mut dyn Host) -> Asked<u64>) -> u64 {
        let Answer::Number(number) = self.answer(name, |host| Answer::Number(ask(host).ok())) else {
            panic!()
        };
        number.unwrap()
    }

    #[inline(always)]
    fn value(
        &mut self,
        name: &'static str,
        ask: impl FnOnce(&mut dyn Host) -> Asked<Option<Value<'_>>>,
    ) -> Option<Value<'static>> {
        let Answer::Value(value) = self.answer(name, |host| Answer::Value(ask(host).unwrap().map(keep)))
        else {
            panic!()
        };
        value
    }
}

#[rustfmt::skip]
impl Host for Tape<'_> {
    fn now(&mut self) -> Time { Time(self.number("now", |host| Ok(host.now().0))) }
    fn incarnation(&mut self) -> u64 { self.number("incarnation", |host| Ok(host.incarnation())) }
    fn fingerprint(&mut self, of: Handle) -> Asked<u64> { Ok(self.number("fingerprint", |host| host.fingerprint(of))) }
    fn create(&mut self, class: u32, state: Value<'_>) -> Asked<Handle> {
        Ok(Handle(self.number("create", |host| Ok(host.create(class, state)?.0.into())) as u32))
    }
    fn class_of(&mut self, of: Handle) -> Asked<Option<u32>> {
        Ok(self.number("class_of", |host| Ok(host.class_of(of)?.map_or(u64::MAX, u64::from))).try_into().ok())
    }
    fn read(&mut self, object: Handle) -> Asked<Value<'_>> {
        Ok(self.value("read", |host| host.read(object).map(Some)).unwrap())
    }
    fn write(&mut self, object: Handle, state: Value<'_>) -> Asked<()> {
        Ok(_ = self.number("write", |host| host.write(object, state).map(|()| 0)))
    }
    fn watch(&mut self, target: Handle, watcher: Handle) -> Asked<()> {
        Ok(_ = self.number("watch", |host| host.watch(target, watcher).map(|()| 0)))
    }
    fn map_get(&mut self, map: MapId, key: Key<'_>) -> Asked<Option<Value<'_>>> {
        Ok(self.value("map_get", |host| host.map_get(map, key)))
    }
    fn map_set(&mut self, map: MapId, key: Key<'_>, value: Option<Value<'_>>) -> Asked<()> {
        Ok(_ = self.number("map_set", |host| host.map_set(map, key, value).map(|()| 0)))
    }
    fn call(&mut self, target: Handle, method: &str, args: Value<'_>) -> Asked<Handle> {
        Ok(Handle(self.number("call", |host| Ok(host.call(target, method, args)?.0.into())) as u32))
    }
    fn notify(&mut self, target: Handle, method: &str, args: Value<'_>, label: u64) -> Asked<Option<Code>> {
        self.number("notify", |host| host.notify(target, method, args, label).map(|_| 0));
        Ok(None)
    }
    fn outcome(&mut self, promise: Handle) -> Asked<Option<Settled<'_>>> {
        let value = self.value("outcome", |host| {
            Ok(host.outcome(promise)?.map(|end| if let Settled::Fulfilled(value) = end { value } else { panic!() }))
        });
        Ok(value.map(Settled::Fulfilled))
    }
    fn random(&mut self) -> u64 { unreachable!() }
    fn log(&mut self, _: Level, _: &str) { unreachable!() }
    fn is_promise(&mut self, _: Handle) -> Asked<bool> { unreachable!() }
    fn revoke(&mut self, _: Handle) -> Asked<()> { unreachable!() }
    fn map_next(&mut self, _: MapId, _: Key<'_>, _: bool) -> Asked<Option<MapEntry<'_>>> { unreachable!() }
    fn open(&mut self, _: Option<Time>) -> Asked<(Handle, Handle)> { unreachable!() }
    fn fulfil(&mut self, _: Handle, _: Value<'_>) -> Asked<bool> { unreachable!() }
    fn reject(&mut self, _: Handle, _: &str, _: &[u8]) -> Asked<bool> { unreachable!() }
}
