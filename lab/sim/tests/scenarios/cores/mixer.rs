//! A vat that does a little of everything, by dice that depend on all that it has read.

use vatkeep_abi::{
    CodeId, Delivery, End, Fault, Handle, Host, Key, MapId, Settled, Until, Value, ValueBuf, Vm,
};

pub struct Mixer;

/// A byte string in CBOR. Each call has less `energy` than the one that made it.
pub fn body(energy: u8, digest: u64) -> Vec<u8> {
    [&[0x49, energy][..], &digest.to_le_bytes()].concat()
}

impl Vm for Mixer {
    fn load(&mut self, _: CodeId, _: &[u8]) -> Result<(), String> {
        Ok(())
    }

    fn run(&mut self, _: CodeId, _: u64, delivery: Delivery<'_>, host: &mut dyn Host) -> (End, u64) {
        let (this, given) = match delivery {
            Delivery::Start { args } => {
                return (End::Return(ValueBuf::reference(host.create(0, args).unwrap())), 1);
            }
            Delivery::Call { target, args, .. } => (target, args),
            Delivery::Resume { state, .. } => (state.refs[0], state),
            Delivery::GroupEnd { target, .. } => (target, Value { body: &[0, 0], refs: &[] }),
            _ => return (End::Return(ValueBuf::default()), 1),
        };
        let mut mind = Mind { rng: fastrand::Rng::with_seed(0), refs: vec![this] };
        mind.mix(given);
        (mind.act(host, this, given.body[1]).unwrap_or_else(|fault| End::Trap(fault.0)), 1000)
    }
}

struct Mind {
    rng: fastrand::Rng,
    refs: Vec<Handle>,
}

impl Mind {
    fn note(&mut self, number: u64) {
        self.rng = fastrand::Rng::with_seed(self.rng.u64(..) ^ number);
    }

    fn mix(&mut self, value: Value<'_>) {
        value.body.iter().for_each(|byte| self.note((*byte).into()));
        value.refs.iter().for_each(|handle| self.note(handle.0.into()));
        self.refs.extend(value.refs);
    }

    fn any(&mut self) -> Handle {
        self.refs[self.rng.usize(..self.refs.len())]
    }

    fn value(&mut self, energy: u8) -> ValueBuf {
        let refs = (0..self.rng.usize(..4).saturating_sub(1)).map(|_| self.any()).collect();
        ValueBuf { body: body(energy, self.rng.u64(..)), refs }
    }

    fn act(&mut self, host: &mut dyn Host, this: Handle, energy: u8) -> Result<End, Fault> {
        let resolvers = MapId { owner: this, number: 9 };
        for _ in 0..if host.class_of(this)?.is_some() { 12 } else { 0 } {
            let (other, value) = (self.any(), self.value(energy.saturating_sub(1)));
            let (class, is_promise, value) =
                (host.class_of(other)?, host.is_promise(other)?, value.as_value());
            let owner = if class.is_some() { other } else { this };
            let (map, bytes) = (MapId { owner, number: self.rng.u32(..2) }, [self.rng.u8(..24)]);
            let key =
                Key { object: Some(other).filter(|_| !is_promise && self.rng.u8(..6) == 0), bytes: &bytes };
            match self.rng.u8(..18) {
                0..3 => host.map_get(map, key)?.into_iter().for_each(|found| self.mix(found)),
                3..6 => host.map_set(map, key, Some(value))?,
                6 => host.map_set(map, key, None)?,
                7 | 8 => {
                    if let Some(entry) = host.map_next(map, key, self.rng.bool())? {
                        self.mix(Value { body: entry.key.bytes, refs: entry.key.object.as_slice() });
                        self.mix(entry.value);
                    }
                }
                9 => self.mix(host.read(owner)?),
                10 => host.write(owner, value)?,
                11 => self.refs.push(host.create(1, value)?),
                12 if energy > 0 => self.refs.push(host.call(other, "mix", value)?),
                13 => {
                    let key = Key { object: None, bytes: &bytes };
                    if let Some(resolver) = host.map_get(resolvers, key)?.map(|found| found.refs[0]) {
                        self.note(host.fulfil(resolver, value)?.into());
                    }
                    let (promise, resolver) = host.open(None)?;
                    host.map_set(resolvers, key, Some(ValueBuf::reference(resolver).as_value()))?;
                    self.refs.push(promise);
                }
                14 if is_promise => match host.outcome(other)? {
                    Some(Settled::Fulfilled(value)) => self.mix(value),
                    outcome => self.note(outcome.is_some().into()),
                },
                15 if class == Some(1) && other != this => host.revoke(other)?,
                16 if self.rng.u8(..4) == 0 => self.note(host.fingerprint(other)?),
                17 if energy > 0 => host.wake_at_group_end(owner)?,
                _ => {}
            }
        }
        let (last, mut value) = (self.refs[self.refs.len() - 1], self.value(energy.saturating_sub(1)));
        Ok(match self.rng.u8(..8) {
            0 => End::Throw { message: "by chance".into(), data: value.body },
            1 => End::Return(ValueBuf::reference(last)),
            2..6 if energy > 0 && host.is_promise(last)? => {
                value.refs.splice(..0, [this, last]);
                End::Wait {
                    state: value,
                    promises: vec![last],
                    until: Until::All,
                    deadline: None,
                    label: "mix".into(),
                }
            }
            _ => End::Return(value),
        })
    }
}
