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

/// What a machine's clocks read at one moment.
#[derive(Clone, Copy, PartialEq, Eq, Debug, Serialize, Deserialize)]
pub struct Clocks {
    /// Of its monotonic clock. It changes whenever that may have jumped, as at a reboot.
    pub name: [u8; 16],
    pub monotonic_us: u64,
    pub wall_ms: u64,
}

/// What the copies can tell a new leader's kernel of its outage.
#[derive(Clone, Debug)]
pub struct Dating {
    pub last_record: Age,
    /// Of the other copies' machines, each with the age of that reading.
    pub clocks: Vec<(Clocks, Age)>,
}

impl Dating {
    pub const UNKNOWN: Self = Self { last_record: Age::UNKNOWN, clocks: Vec::new() };

    #[must_use]
    pub fn after_us(&self, us: u64) -> Self {
        let clocks = self.clocks.iter().map(|(clocks, age)| (*clocks, age.after_us(us))).collect();
        Self { last_record: self.last_record.after_us(us), clocks }
    }
}
