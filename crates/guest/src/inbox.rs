//! Where the sandbox writes a delivery or a reply.

use std::{mem::MaybeUninit, slice};

use vatkeep_abi::{Handle, Key, MapId, Value};

use crate::{imports, layout::Reader, seal};

/// Most fit in this, and so need no allocation. A reply that fits needs no second call either.
const ROOM_WORDS: usize = 128;

pub struct Inbox {
    room: MaybeUninit<[u32; ROOM_WORDS]>,
    /// Takes the room's place once something has not fitted there. It has capacity, and no length.
    larger: Vec<u32>,
}

impl Inbox {
    #[inline(always)]
    pub fn new() -> Self {
        Self { room: MaybeUninit::uninit(), larger: Vec::new() }
    }

    /// An address, and how many bytes may be written there.
    #[inline(always)]
    fn space(&mut self) -> (*mut u32, usize) {
        match self.larger.capacity() {
            0 => (self.room.as_mut_ptr().cast(), 4 * ROOM_WORDS),
            words => (self.larger.as_mut_ptr(), words.wrapping_mul(4)),
        }
    }

    #[cold]
    #[inline(never)]
    fn enlarge(&mut self, bytes: usize) -> *mut u32 {
        self.larger = seal::unowned(|| Vec::with_capacity(bytes / 4));
        self.larger.as_mut_ptr()
    }

    /// Fetches what the sandbox has announced.
    #[inline(always)]
    pub fn take(&mut self, bytes: usize) -> Reader<'_> {
        let (at, room_bytes) = self.space();
        let at = if bytes <= room_bytes { at } else { self.enlarge(bytes) };
        // SAFETY: the sandbox writes exactly the number of bytes that it announced, which is a multiple of four.
        unsafe {
            imports::take(at);
            Reader(slice::from_raw_parts(at, bytes / 4))
        }
    }

    #[inline(always)]
    pub fn record(&mut self, object: Handle) -> Value<'_> {
        // SAFETY: `ask` lends a buffer of that size.
        let reply = self.ask(|at, room| unsafe { imports::read(object, at, room) });
        reply.expect("a read always has a reply").value()
    }

    #[inline(always)]
    pub fn entry(&mut self, map: MapId, key: Key<'_>) -> Option<Value<'_>> {
        // SAFETY: `ask` lends a buffer of that size.
        let reply = self.ask(|at, room| unsafe { imports::map_get(&imports::raw_key(map, key), at, room) });
        reply.map(|mut reply| reply.value())
    }

    /// Reads the reply of an import that is given a buffer and its size in bytes.
    #[inline(always)]
    pub fn ask(&mut self, import: impl FnOnce(*mut u32, usize) -> usize) -> Option<Reader<'_>> {
        #[cold]
        #[inline(never)]
        fn take_large(inbox: &mut Inbox, bytes: usize) -> *const u32 {
            inbox.take(bytes).0.as_ptr()
        }
        let (at, room_bytes) = self.space();
        let bytes = import(at, room_bytes);
        let at = if bytes <= room_bytes { at } else { take_large(self, bytes) };
        // SAFETY: the sandbox has written the reply there.
        (bytes != 0).then(|| Reader(unsafe { slice::from_raw_parts(at, bytes / 4) }))
    }
}
