//! Comparing a home's exports with a peer's imports while traffic runs.
//!
//! The two tables rightly differ by what is in flight, so they are compared at a marker. The importer echoes its
//! table as it takes the marker. The home compares that with its own table as it would be had it mentioned
//! nothing since the marker.

use serde::{Deserialize, Serialize};

use crate::{Export, bounded::cut_after};

/// A report counts every difference, and describes this many.
pub const MAX_LISTED_DIFFERENCES: usize = 1000;

/// A set of names, summed so that it can be kept up to date as rows come and go.
#[derive(Clone, Copy, PartialEq, Eq, Debug, Default, Serialize, Deserialize)]
pub struct Digest {
    pub rows: u64,
    pub sum: u64,
}

impl Digest {
    /// Adds `object` if `present`, and otherwise removes it.
    #[inline]
    pub fn change(&mut self, object: Export, present: bool) {
        let hash = siphasher::sip::SipHasher13::new_with_keys(object.number, 0).hash(&object.tag.0);
        // A count that damage has left too low stops at zero.
        self.rows = self.rows.saturating_add_signed(if present { 1 } else { -1 });
        self.sum = self.sum.wrapping_add(if present { hash } else { hash.wrapping_neg() });
    }
}

#[derive(Clone, Copy, PartialEq, Eq, Debug, Serialize, Deserialize)]
pub enum Scope {
    /// The digest that the importer keeps up to date.
    Total,
    /// Rows with numbers in `from..=upto`, read afresh. The importer may cover less. With `list` it names them.
    Range { from: u64, upto: u64, list: bool },
}

#[derive(Clone, PartialEq, Eq, Debug, Serialize, Deserialize)]
pub enum Reconcile {
    /// From the home. An echo to a marker that it has forgotten is ignored.
    Marker {
        id: u64,
        scope: Scope,
    },
    Echo {
        id: u64,
        upto: u64,
        digest: Digest,
        rows: Vec<Export>,
    },
    /// From the home: it exports these, and the importer has no row. This is a mention. The importer restores the
    /// row of any that it still holds, and drops the rest.
    Missing(Vec<Export>),
    /// From the home: the importer has rows for these, and they name nothing. The importer breaks them.
    Unknown(Vec<Export>),
    /// Asks the receiver to compare all its exports to the sender, row by row, and report.
    Audit {
        id: u64,
    },
    Report {
        id: u64,
        compared: u64,
        difference_count: u64,
        #[serde(deserialize_with = "cut_after::<MAX_LISTED_DIFFERENCES, _, _>")]
        differences: Vec<String>,
    },
}
