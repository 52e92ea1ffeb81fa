//! QuickJS as a vat. The sandbox's first delivery is the program, and every later one begins with the memory that it left.
//!
//! What every crank needs is here, in Rust, since JavaScript takes far more fuel. The rest of the SDK is the
//! npm package's source, which comes with the program.

#![cfg(target_arch = "wasm32")]

mod call;
mod cbor;
mod changed;
mod compare;
mod fault;
mod heap;
mod helpers;
mod history;
mod identity;
mod js;
mod keys;
mod maps;
mod misfit;
mod native;
mod natives;
mod objects;
#[path = "../../src/program.rs"]
mod program;
mod promises;
mod read;
mod send;
mod upgrade;
mod vat;
mod waits;
mod write;

use vatkeep_abi::{Delivery, End, Handle, Host, Level, NULL_BODY, Value, ValueBuf};

use crate::call::Head;
use crate::js::Js;
use crate::read::Rules;
use crate::vat::{Class, vat};

const NO_ARGUMENTS: Value<'static> = Value { body: b"\x80", refs: &[] };

/// Only its name matters.
#[unsafe(no_mangle)]
extern "C" fn vatkeep_alarms_on_restore() {}

#[unsafe(no_mangle)]
extern "C" fn vatkeep_sdk_0_7() {}

#[unsafe(no_mangle)]
extern "C" fn vatkeep_former_constants() {}

#[unsafe(no_mangle)]
extern "C" fn vatkeep_crank_v1(delivery_bytes: usize) {
    vatkeep_guest::run(delivery_bytes, |delivery, host| match delivery {
        Delivery::Start { args } if !vat::is_loaded() => {
            vat::load(args.body);
            done()
        }
        // SAFETY: both last until the crank ends, and no memory outlasts that.
        _ => crank(unsafe {
            history::connect(host);
            std::mem::transmute::<Delivery<'_>, Delivery<'static>>(delivery)
        })
        .unwrap_or_else(|end| end),
    });
}

fn done() -> End {
    End::Return(ValueBuf { body: NULL_BODY.into(), refs: Vec::new() })
}

fn refuse(message: String) -> End {
    End::Throw { message, data: Vec::new() }
}

fn warn(text: &str) -> End {
    history::host().log(Level::Warn, text);
    done()
}

/// `None` if the class has no such method.
fn hook(class: &Class, target: Handle, name: &str, arguments: &[Js]) -> Option<End> {
    let bound = class.method(name)?;
    let begun = bound.function.try_call(objects::reference(target).js, arguments);
    Some(call::drive(class, bound.method, begun, false))
}

/// Those of a deploy or an upgrade. A method that is not there takes none.
fn arguments(class: &Class, name: &str, mut given: Value<'static>) -> Result<Vec<Js>, End> {
    if let Some(bound) = class.method(name) {
        return call::arguments(bound.method, given, Rules::Message);
    }
    match cbor::take(&mut given) {
        Some(cbor::Item::List(left)) if !cbor::has_more(&mut given, &mut { left }) => Ok(Vec::new()),
        _ => Err(End::BadArguments(format!("{} has no {name} to take arguments", class.name))),
    }
}

fn begin(head: Head) -> End {
    head.record();
    call::run(head)
}

fn crank(delivery: Delivery<'static>) -> Result<End, End> {
    let root_class = &vat().classes[vat().program.schema.root];
    Ok(match delivery {
        Delivery::Call { target, class, method, args, .. } => {
            begin(Head { target, class, method, arguments: args, is_message: true, origin: None })
        }
        Delivery::Resume { state, old_code, timed_out } => {
            waits::TIMED_OUT.set(timed_out);
            history::IS_OLD_CODE.set(old_code);
            history::replay(state);
            call::run(Head::from_steps(|| history::step(|_| unreachable!("a history has a head"))))
        }
        Delivery::GroupEnd { target, class, .. } => {
            let method = "onGroupEnd";
            match vat::class_numbered(class).and_then(|class| class.method(method)) {
                Some(_) => begin(Head {
                    target,
                    class,
                    method,
                    arguments: NO_ARGUMENTS,
                    is_message: false,
                    origin: None,
                }),
                None => warn("an object asked to be woken, but an upgrade has removed its onGroupEnd"),
            }
        }
        Delivery::Start { args } => {
            let made = root_class.constructor.construct(&arguments(root_class, "constructor", args)?);
            let constructor = root_class.method("constructor").expect("every class has one").method;
            let end = call::drive(root_class, constructor, made, false);
            if let (End::Return(_), Ok(root)) = (&end, made) {
                let root = objects::own(root).handle;
                upgrade::adopt(root, false).map_err(refuse)?;
                changed::adopt(root, Vec::new());
            }
            end
        }
        Delivery::Upgrade { args, .. } if args.body == changed::MARK => End::Return(changed::tell()),
        Delivery::Upgrade { root, mut args } => {
            upgrade::adopt(root, true).map_err(refuse)?;
            changed::adopt(root, changed::former(root, &mut args).map_err(refuse)?);
            hook(root_class, root, "onUpgrade", &arguments(root_class, "onUpgrade", args)?)
                .unwrap_or_else(done)
        }
        Delivery::SendFailed { root, label, method, error } => {
            let failure = Js::object();
            failure.define("label", (label as f64).into());
            failure.define("method", method.into());
            failure.define("error", promises::rejection(error));
            hook(root_class, root, "onSendFailed", &[failure])
                .unwrap_or_else(|| warn(&format!("one-way `{method}` failed: {error}")))
        }
        Delivery::Broken { watcher, class, target, error } => {
            let arguments = [objects::reference(target).js, promises::rejection(error)];
            vat::class_numbered(class)
                .and_then(|class| hook(class, watcher, "onBroken", &arguments))
                .unwrap_or_else(|| End::Trap("an upgrade has removed a watcher's onBroken".into()))
        }
        Delivery::Cancel { root, mut state } => {
            let head = Head::from_steps(|| history::pop(&mut state));
            hook(root_class, root, "onCancel", &[head.to_js()])
                .unwrap_or_else(|| refuse(format!("an operator cancelled `{}`", head.method)))
        }
        Delivery::TakeOver { mut state } => {
            let head = Head::from_steps(|| history::pop(&mut state));
            call::CURRENT.set(Some(head));
            let class = vat::class_numbered(head.class);
            match class.and_then(|class| hook(class, head.target, "onTakeOver", &[head.to_js()])) {
                None | Some(End::Return(_)) => End::NoSuchMethod(String::new()),
                Some(End::Throw { message, .. }) => {
                    End::Trap(format!("`{}` could not be taken over: {message}", head.method))
                }
                Some(end) => end,
            }
        }
    })
}
