//! The timeline in a slow settlement's evidence.

use serde::Deserialize;
use serde_json::Value;

/// An escrow's wait for one ledger. Times are from the settlement's submission.
#[derive(PartialEq, Debug, Deserialize)]
pub struct Step {
    pub ledger: String,
    /// `reserve` or `end`.
    pub step: String,
    /// When the escrow read the answer.
    pub ms: u64,
    /// For an end, when the last vote before it was read. That is zero if none was slow.
    #[serde(default)]
    pub began_ms: u64,
}

impl Step {
    pub fn all_of(evidence: &Value) -> Vec<Self> {
        let (mut steps, mut voted_ms) =
            (Vec::<Self>::deserialize(&evidence["timeline"]).unwrap_or_default(), 0);
        steps.sort_by_key(|step| (step.ms, step.step != "reserve"));
        for step in &mut steps {
            match &*step.step {
                "reserve" => voted_ms = step.ms,
                _ => step.began_ms = voted_ms,
            }
        }
        steps
    }
}
