//! Vats' code, run natively. The kernel stores a short stand-in for the module, and a panic ends a crank as a trap.

use std::{
    alloc::System,
    any::TypeId,
    cell::{Cell, RefCell},
    collections::BTreeMap,
    panic::{self, AssertUnwindSafe},
    rc::Rc,
    sync::Once,
};

use vatkeep_abi::{CodeId, Delivery, End, Host, Vm};
use vatkeep_sdk::__private::{HAS_SMALL_LIMITS, Tracking};

/// With it, as in a module, a closure that changes its method's part of the heap traps.
#[global_allocator]
static ALLOCATOR: Tracking<System> = Tracking(System);

type Native = Rc<dyn Fn(Delivery<'_>, &mut dyn Host) -> End>;
type MakeVm = Rc<dyn Fn() -> Box<dyn Vm>>;

const STAND_IN: &[u8] = b"native:";
/// What a native crank is charged: about that of a small method.
const FUEL: u64 = 10_000;

/// The `run` function that `vat!` defines or, after [`crate::World::with_vm`], the bytes of a built module.
pub trait Program {
    #[doc(hidden)]
    fn module(self, programs: &Programs) -> Vec<u8>;
}

impl<F: Fn(Delivery<'_>, &mut dyn Host) -> End + 'static> Program for F {
    fn module(self, programs: &Programs) -> Vec<u8> {
        // The buffer of a test's output must exist before a method prints, or it would be that method's.
        print!("\r");
        let mut natives = programs.natives.borrow_mut();
        // A function's type is its own, unless it is a pointer or a closure with captures.
        let known = natives.iter().position(|(kind, _)| size_of::<F>() == 0 && *kind == TypeId::of::<F>());
        let number = known.unwrap_or_else(|| {
            natives.push((TypeId::of::<F>(), Rc::new(self)));
            natives.len() - 1
        });
        [STAND_IN, &number.to_le_bytes()].concat()
    }
}

impl Program for &[u8] {
    fn module(self, _: &Programs) -> Vec<u8> {
        self.to_vec()
    }
}

#[derive(Default)]
pub struct Programs {
    natives: Rc<RefCell<Vec<(TypeId, Native)>>>,
    make_vm: Option<MakeVm>,
    pub(crate) fuel: Rc<Cell<u64>>,
    pub(crate) has_small_limits: bool,
}

impl Programs {
    pub(crate) fn set_vm(&mut self, make: impl Fn() -> Box<dyn Vm> + 'static) {
        self.make_vm = Some(Rc::new(make));
    }

    pub(crate) fn vm(&self) -> Box<dyn Vm> {
        let modules = self.make_vm.as_ref().map(|make| make());
        Box::new(NativeVm {
            natives: self.natives.clone(),
            loaded: BTreeMap::new(),
            modules,
            fuel: self.fuel.clone(),
            has_small_limits: self.has_small_limits,
        })
    }
}

struct NativeVm {
    natives: Rc<RefCell<Vec<(TypeId, Native)>>>,
    loaded: BTreeMap<CodeId, Native>,
    modules: Option<Box<dyn Vm>>,
    fuel: Rc<Cell<u64>>,
    has_small_limits: bool,
}

impl Vm for NativeVm {
    fn load(&mut self, code: CodeId, module: &[u8]) -> Result<(), String> {
        match (module.strip_prefix(STAND_IN).and_then(|number| number.try_into().ok()), &mut self.modules) {
            (Some(number), _) => {
                self.loaded.insert(code, self.natives.borrow()[usize::from_le_bytes(number)].1.clone());
                Ok(())
            }
            (None, Some(vm)) => vm.load(code, module),
            (None, None) => Err("built modules need `World::with_vm`".to_owned()),
        }
    }

    fn run(&mut self, code: CodeId, fuel: u64, delivery: Delivery<'_>, host: &mut dyn Host) -> (End, u64) {
        match self.loaded.get(&code) {
            Some(native) => {
                HAS_SMALL_LIMITS.set(self.has_small_limits);
                (trapping(|| native(delivery, host)), FUEL)
            }
            None => {
                let (end, used) =
                    self.modules.as_mut().expect("the module was loaded").run(code, fuel, delivery, host);
                self.fuel.update(|sum| sum + used);
                (end, used)
            }
        }
    }
}

thread_local! {
    /// During a crank, the text of its panic.
    static TRAP: RefCell<Option<String>> = const { RefCell::new(None) };
}

fn trapping(crank: impl FnOnce() -> End) -> End {
    static HOOK: Once = Once::new();
    HOOK.call_once(|| {
        let previous = panic::take_hook();
        panic::set_hook(Box::new(move |panic| {
            TRAP.with_borrow_mut(|trap| {
                if let (Some(text), Some(at)) = (trap, panic.location()) {
                    let message = panic.payload_as_str().unwrap_or("no message");
                    *text = format!("panicked at {}:{}: {message}", at.file(), at.line());
                }
            });
            previous(panic);
        }));
    });
    TRAP.set(Some(String::new()));
    let end = panic::catch_unwind(AssertUnwindSafe(crank));
    let text = TRAP.take().unwrap_or_default();
    end.unwrap_or(End::Trap(text))
}
