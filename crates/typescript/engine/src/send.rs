//! `E(target)` and its like, whose properties send calls.

use vatkeep_abi::{Effect, Handle, Host, Rejection};
use vatkeep_guest::layout::{CODES, place};

use crate::fault::trap;
use crate::js::{Atom, Js};
use crate::native::{Exotic, Native};
use crate::objects::OBJECTS;
use crate::program::{Type, TypeId};
use crate::promises::{self, PROMISES};
use crate::vat::{Class, type_of, vat};
use crate::write::{Form, Writer};
use crate::{compare, history};

static SENDERS: Native<Sender> = Native::new();
static METHODS: Native<(&Sender, &str)> = Native::new();

pub fn register() {
    SENDERS.register_exotic();
    METHODS.register(Js::NULL);
}

struct Sender {
    target: Js,
    expiry_ms: Option<u64>,
}

pub fn sender(target: Js, expiry_ms: Option<u64>) -> Js {
    handle(target);
    SENDERS.wrap(|_| Sender { target, expiry_ms }).0
}

fn handle(target: Js) -> Handle {
    promises::handle_of(target)
        .unwrap_or_else(|| trap("only a reference, or the promise of a call, can be called"))
}

impl Exotic for Sender {
    fn get(&'static self, key: Atom) -> Js {
        fn send(bound: Js, arguments: &[Js]) -> Js {
            let &(Sender { target, expiry_ms }, method) = METHODS.of(bound).expect("it was bound below");
            call(*target, method, arguments, result_of(*target, method), *expiry_ms)
        }
        (key != vat().then)
            .then(|| Js::function(send, 0, Some(METHODS.wrap(|_| (self, key.text())).0)))
            .into()
    }

    fn set(&'static self, _: Atom, _: Js, _: bool) {
        trap("E() only sends calls, and has no fields");
    }

    fn keys(&'static self) -> &'static [Atom] {
        &[]
    }
}

fn written(method: &str, arguments: &[Js]) -> Writer {
    let mut writer = Writer::new(Form::Message);
    if history::is_live()
        && let Err(error) = writer.list(arguments.iter().copied(), 0)
    {
        trap(&format!("in the call of `{method}`, {}", error.of("arguments")));
    }
    writer
}

pub fn call(target: Js, method: &str, arguments: &[Js], result: TypeId, expiry_ms: Option<u64>) -> Js {
    let (target, arguments) = (handle(target), written(method, arguments).out);
    let promise = history::handle_step(|host| match expiry_ms {
        None => host.call(target, method, arguments.as_value()),
        Some(span_ms) => host.call_expiring(target, method, arguments.as_value(), span_ms),
    });
    promises::promise(promise, result)
}

/// Returns the error to throw, if backpressure refuses it.
pub fn notify(target: Js, method: &str, arguments: &[Js], label: u64) -> Option<Js> {
    let (target, arguments) = (handle(target), written(method, arguments).out);
    let refusal = history::number_step(|host| {
        let code = host.notify(target, method, arguments.as_value(), label)?;
        Ok(code.map_or(0, |code| u64::from(place(&CODES, code)) + 1))
    });
    let code = CODES[refusal.checked_sub(1)? as usize];
    Some(promises::rejection(&Rejection::new(code, Effect::DidNotRun, "the send was refused")))
}

fn declared_by_class(class: &Class, method: &str) -> Option<TypeId> {
    class.method(method).filter(|bound| bound.method.is_public).map(|bound| bound.method.result)
}

fn declared(interface: TypeId, method: &str, results: &mut Vec<TypeId>, depth: usize) {
    match type_of(interface) {
        // A promise of a reference to a union, at most.
        _ if depth > 3 => {}
        Type::Own(class) => results.extend(declared_by_class(&vat().classes[*class], method)),
        Type::Ref(interface) => declared(*interface, method, results, depth + 1),
        Type::Union(variants) => variants.iter().for_each(|&it| declared(it, method, results, depth + 1)),
        Type::Unsupported(why) => trap(why),
        Type::Object { properties, .. } => {
            let property = properties.iter().find(|property| property.0 == method);
            if let Some(&Type::Method(result)) = property.map(|property| type_of(property.1)) {
                results.push(result);
            }
        }
        _ => {}
    }
}

/// What the method returns, by the most exact of the types that its target has come by.
fn result_of(target: Js, method: &str) -> TypeId {
    let mut results = Vec::new();
    if let Some(promise) = PROMISES.of(target) {
        declared(promise.result, method, &mut results, 0);
    } else if let Some(object) = OBJECTS.of(target) {
        object.interfaces.borrow().iter().for_each(|&interface| declared(interface, method, &mut results, 0));
        if results.is_empty() {
            let class = object.last_class.get().or_else(|| object.class());
            results.extend(class.and_then(|class| declared_by_class(class, method)));
        }
    }
    let serves_all =
        |&&one: &&TypeId| results.iter().all(|&other| one == other || compare::serves(one, other));
    match results.iter().find(serves_all) {
        Some(&result) => match type_of(result) {
            Type::Unsupported(why) => trap(why),
            _ => result,
        },
        None if results.is_empty() => trap(&format!(
            "this reference's declared type has no public method `{method}`; to give it another type, use check<Ref<T>>()"
        )),
        None => trap(&format!(
            "this reference's types disagree about what `{method}` returns; use call<Result>()"
        )),
    }
}
