//! Two fields are left out when they are empty, and have a default that is not empty.
use vatkeep_sdk::prelude::*;
vat!(Shop);
export!(run);

fn usual_overdraft() -> Option<u64> {
    Some(500)
}

fn welcome_vouchers() -> Vec<u64> {
    vec![10, 20]
}

#[object]
pub struct Shop {
    #[serde(default = "usual_overdraft")]
    #[cfg_attr(v = "skipped", serde(skip_serializing_if = "Option::is_none"))]
    overdraft: Option<u64>,
    #[serde(default = "welcome_vouchers")]
    #[cfg_attr(v = "skipped", serde(skip_serializing_if = "Vec::is_empty"))]
    vouchers: Vec<u64>,
}

impl Vat for Shop {
    fn start(_: Args) -> Result<Ref<Self>> {
        Ok(Ref::new(Shop { overdraft: usual_overdraft(), vouchers: welcome_vouchers() }))
    }
}

#[methods]
impl Shop {
    pub fn revoke_overdraft(&mut self) -> Option<u64> {
        self.overdraft = None;
        self.overdraft
    }

    pub fn overdraft(&self) -> Option<u64> {
        self.overdraft
    }

    pub fn use_up_vouchers(&mut self) -> Vec<u64> {
        self.vouchers.clear();
        self.vouchers.clone()
    }

    pub fn vouchers(&self) -> Vec<u64> {
        self.vouchers.clone()
    }
}
