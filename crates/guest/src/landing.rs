//! Room for a value that must outlast the next use of the host. In a module the sandbox writes straight into it.

use vatkeep_abi::{Fault, Handle, Host, Key, MapId, Value};

#[cfg(target_arch = "wasm32")]
pub struct Landing(crate::inbox::Inbox);

#[cfg(target_arch = "wasm32")]
impl Landing {
    #[inline(always)]
    pub fn empty() -> Self {
        Self(crate::inbox::Inbox::new())
    }

    #[inline(always)]
    pub fn read(&mut self, _: &mut dyn Host, object: Handle) -> Result<Value<'_>, Fault> {
        Ok(self.0.record(object))
    }

    #[inline(always)]
    pub fn map_get(
        &mut self,
        _: &mut dyn Host,
        map: MapId,
        key: Key<'_>,
    ) -> Result<Option<Value<'_>>, Fault> {
        Ok(self.0.entry(map, key))
    }
}

#[cfg(not(target_arch = "wasm32"))]
pub struct Landing(Option<vatkeep_abi::ValueBuf>);

#[cfg(not(target_arch = "wasm32"))]
impl Landing {
    pub fn empty() -> Self {
        Self(None)
    }

    pub fn read(&mut self, host: &mut dyn Host, object: Handle) -> Result<Value<'_>, Fault> {
        Ok(self.0.insert(host.read(object)?.to_buf()).as_value())
    }

    pub fn map_get(
        &mut self,
        host: &mut dyn Host,
        map: MapId,
        key: Key<'_>,
    ) -> Result<Option<Value<'_>>, Fault> {
        Ok(host.map_get(map, key)?.map(|value| self.0.insert(value.to_buf()).as_value()))
    }
}
