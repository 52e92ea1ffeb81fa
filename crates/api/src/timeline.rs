//! The timeline in a slow settlement's evidence.

use serde::Deserialize;
use serde_json::Value;

/// Why a settlement that is still open has no proof. The admin socket carries no `retry`, so commands go by this text.
pub const NO_OUTCOME_YET: &str = "that settlement has no outcome yet";

/// An escrow's wait for one ledger. Times are from the settlement's submission.
#[derive(PartialEq, Debug, Deserialize)]
pub struct Step {
    pub ledger: String,
    /// `reserve` or `end`.
    pub step: String,
    /// When the escrow read the answer.
    pub ms: u64,
    /// For an end, when the escrow decided, or read the last vote before it. That is zero if neither was slow.
    #[serde(default)]
    pub began_ms: u64,
}

impl Step {
    pub fn all_of(evidence: &Value) -> Vec<Self> {
        let (mut steps, mut voted_ms) =
            (Vec::<Self>::deserialize(&evidence["timeline"]).unwrap_or_default(), 0);
        steps.sort_by_key(|step| (step.ms, step.step != "reserve"));
        let decided_ms = evidence["decided_ms"].as_u64().unwrap_or(0);
        for step in &mut steps {
            match &*step.step {
                "reserve" => voted_ms = step.ms,
                _ if decided_ms <= step.ms => step.began_ms = voted_ms.max(decided_ms),
                _ => step.began_ms = voted_ms,
            }
        }
        steps
    }
}
