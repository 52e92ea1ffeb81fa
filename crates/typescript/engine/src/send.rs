//! `E(target)` and its like, whose properties send calls.

use vatkeep_abi::{Effect, Handle, Host, Rejection, Value};
use vatkeep_guest::layout::{CODES, place};

use crate::fault::trap;
use crate::js::{Atom, Js};
use crate::native::{Exotic, Native};
use crate::objects::OBJECTS;
use crate::program::{Type, TypeId, UNKNOWN};
use crate::promises::{self, PROMISES};
use crate::read::{Reader, Rules};
use crate::vat::{Class, type_of, vat};
use crate::write::{self, Form, Writer};
use crate::{compare, helpers, history};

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
            call(*target, method, arguments, None, *expiry_ms)
        }
        (key != vat().then)
            .then(|| Js::function(send, 0, Some(METHODS.wrap(|_| (self, key.text())).0)))
            .into()
    }

    fn set(&'static self, _: Atom, _: Js, _: bool) -> Result<(), Js> {
        trap("E() only sends calls, and has no fields");
    }

    fn keys(&'static self) -> &'static [Atom] {
        &[]
    }
}

fn written(method: &str, arguments: &[Js]) -> Value<'static> {
    let mut writer = Writer::new(Form::Message);
    if let Err(error) = writer.list(arguments.iter().copied(), 0) {
        trap(&format!("in the call of `{method}`, {}", error.of("arguments")));
    }
    write::leak(writer.out)
}

/// A call's arguments, and the types that are declared for its result. A replay sends nothing, so it may get no arguments.
///
/// The signatures that count are those that the arguments fit, and the one that drops least says what leaves. If they fit
/// none, nothing says what may leave.
fn typed(target: Js, method: &str, arguments: &[Js]) -> (Value<'static>, Vec<TypeId>) {
    let mut signatures = signatures(target, method);
    if signatures.is_empty() {
        trap(&format!(
            "this reference's declared type has no public method `{method}`; to give it another type, use check<Ref<T>>()"
        ));
    }
    let mut sent = history::NOTHING;
    if history::is_live() || signatures.len() > 1 {
        sent = written(method, arguments);
        let (mut fitting, mut misfit) = (Vec::new(), String::new());
        for &signature in &signatures {
            let mut reader = Reader::of_written(sent, Rules::Unclassed);
            match reader.fit(signature.parameters, 0) {
                Ok(()) => fitting.push((reader.dropped, signature)),
                Err(error) => misfit = error.of("arguments"),
            }
        }
        let Some(&(dropped, best)) = fitting.iter().min_by_key(|it| it.0) else {
            trap(&format!("in the call of `{method}`, {misfit}"));
        };
        if dropped > 0 {
            sent = Reader::of_written(sent, Rules::Unclassed).trim(best.parameters);
        }
        signatures = fitting.into_iter().map(|it| it.1).collect();
    }
    (sent, signatures.into_iter().map(|it| it.result).collect())
}

/// `result` is given for a call by name, which takes nothing from its target's type.
pub fn call(
    target: Js,
    method: &str,
    arguments: &[Js],
    result: Option<TypeId>,
    expiry_ms: Option<u64>,
) -> Js {
    let (arguments, result) = match result {
        Some(result) if history::is_live() => (written(method, arguments), result),
        Some(result) => (history::NOTHING, result),
        None => {
            let (arguments, results) = typed(target, method, arguments);
            (arguments, most_exact(&results, method))
        }
    };
    let own_class = OBJECTS.of(target).and_then(|object| object.last_class.get());
    let own_signature = own_class.and_then(|class| declared_by_class(class, method));
    let target = handle(target);
    helpers::note_change();
    let promise = history::handle_step(|host| match expiry_ms {
        None => host.call(target, method, arguments),
        Some(span_ms) => host.call_expiring(target, method, arguments, span_ms),
    });
    let promise = promises::seen_as(&PROMISES, promise, result);
    promise.cut_to.set(own_signature.map_or(UNKNOWN, |signature| signature.result));
    promise.js
}

/// Returns the error to throw, if backpressure refuses it.
pub fn notify(target: Js, method: &str, arguments: &[Js], label: u64) -> Option<Js> {
    let (target, arguments) = (handle(target), typed(target, method, arguments).0);
    helpers::note_change();
    let refusal = history::number_step(|host| {
        let code = host.notify(target, method, arguments, label)?;
        Ok(code.map_or(0, |code| u64::from(place(&CODES, code)) + 1))
    });
    let code = CODES[refusal.checked_sub(1)? as usize];
    Some(promises::rejection(&Rejection::new(code, Effect::DidNotRun, "the send was refused")))
}

#[derive(Clone, Copy)]
struct Signature {
    parameters: TypeId,
    result: TypeId,
}

fn declared_by_class(class: &Class, method: &str) -> Option<Signature> {
    let method = class.method(method).map(|bound| bound.method).filter(|it| it.is_public)?;
    Some(Signature { parameters: method.parameters, result: method.result })
}

fn declared(interface: TypeId, method: &str, all: &mut Vec<Signature>, depth: usize) {
    match type_of(interface) {
        // A promise of a reference to a union, at most.
        _ if depth > 3 => {}
        Type::Own(class) => all.extend(declared_by_class(&vat().classes[*class], method)),
        Type::Ref(interface) => declared(*interface, method, all, depth + 1),
        Type::Union(variants) => variants.iter().for_each(|&it| declared(it, method, all, depth + 1)),
        Type::Unsupported(_) => all.push(Signature { parameters: UNKNOWN, result: interface }),
        Type::Object { properties, .. } => {
            let Some((_, of)) = properties.iter().find(|property| property.0 == method) else { return };
            let overloads = if let Type::Union(all) = type_of(*of) { all } else { std::slice::from_ref(of) };
            all.extend(overloads.iter().filter_map(|&of| match *type_of(of) {
                Type::Method(result) => Some(Signature { parameters: vat().program.parameters[of], result }),
                _ => None,
            }));
        }
        _ => {}
    }
}

/// By the types that its target has come by.
fn signatures(target: Js, method: &str) -> Vec<Signature> {
    let mut all = Vec::new();
    if let Some(promise) = PROMISES.of(target) {
        declared(promise.result.get(), method, &mut all, 0);
    } else if let Some(object) = OBJECTS.of(target) {
        object.interfaces.borrow().iter().for_each(|&interface| declared(interface, method, &mut all, 0));
        if all.is_empty() {
            let class = object.last_class.get().or_else(|| object.class());
            all.extend(class.and_then(|class| declared_by_class(class, method)));
        }
    }
    all
}

fn most_exact(results: &[TypeId], method: &str) -> TypeId {
    for &result in results {
        if let Type::Unsupported(why) = type_of(result) {
            trap(why);
        }
    }
    let serves_all =
        |&&one: &&TypeId| results.iter().all(|&other| one == other || compare::serves(one, other));
    match results.iter().find(serves_all) {
        Some(&result) => result,
        None => trap(&format!(
            "this reference's types disagree about what `{method}` returns; use call<Result>()"
        )),
    }
}
