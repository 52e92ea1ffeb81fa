//! What a copy knows of how long ago something happened.

use serde::{Deserialize, Serialize};

#[derive(Clone, Copy, PartialEq, Eq, Debug, Serialize, Deserialize)]
pub struct Age {
    pub least_us: u64,
    /// `u64::MAX` if there is no bound.
    pub most_us: u64,
}

impl Age {
    pub const UNKNOWN: Self = Self { least_us: 0, most_us: u64::MAX };

    #[must_use]
    pub fn after_us(self, us: u64) -> Self {
        Self { least_us: self.least_us.saturating_add(us), most_us: self.most_us.saturating_add(us) }
    }

    pub fn doubt_us(self) -> u64 {
        if self.most_us == u64::MAX { u64::MAX } else { self.most_us.saturating_sub(self.least_us) }
    }
}
