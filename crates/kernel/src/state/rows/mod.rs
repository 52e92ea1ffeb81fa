//! The stored rows. Field and variant order is the stored format: changing either needs a new [`super::FORMAT`].

mod clients;
mod jobs;
mod kernel;
mod objects;
mod peers;
mod promises;
mod room;
mod values;
mod vats;

pub(crate) use clients::*;
pub(crate) use jobs::*;
pub(crate) use kernel::*;
pub(crate) use objects::*;
pub(crate) use peers::*;
pub(crate) use promises::*;
pub(crate) use room::*;
pub(crate) use values::*;
pub(crate) use vats::*;

/// For a last field, which earlier rows lack.
fn unless_ended<'de, D, T>(from: D) -> Result<T, D::Error>
where
    D: serde::Deserializer<'de>,
    T: serde::Deserialize<'de> + Default,
{
    Ok(T::deserialize(from).unwrap_or_default())
}
