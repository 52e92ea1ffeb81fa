//! A stored module must run at whichever copy leads, so each new host function comes with a new format of the store.

/// Those that 0.7 lacks, by the first format whose programs all have them.
const ADDED: [(u32, &str); 8] = [
    (4, "answer"),
    (4, "declare_items"),
    (4, "map_get_many"),
    (4, "map_remove_range"),
    (4, "offer_batches"),
    (4, "open_batch"),
    (4, "refusal_if_late"),
    (5, "percent_spent"),
];

pub(super) fn first_after(format: u32, module: &[u8]) -> Option<&'static str> {
    let mut later = ADDED.into_iter().filter(|(since, _)| *since > format).map(|(_, name)| name);
    // An import is two names, each after its length.
    later.find(|name| {
        let import = [&b"\x07vatkeep"[..], &[name.len() as u8], name.as_bytes()].concat();
        crate::module_text::has(module, &import)
    })
}
