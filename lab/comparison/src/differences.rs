//! Where two runs differ, and why they may.

use std::{collections::BTreeSet, fmt};

use serde_json::Value as Json;

use crate::Seen;

/// One field that differs. An absent one is `null`.
#[derive(Debug)]
pub struct Difference<'a> {
    pub what: &'a str,
    pub path: Vec<String>,
    pub old: &'a Json,
    pub new: &'a Json,
    /// All that the second run saw.
    run: &'a [Seen],
}

pub struct Known {
    pub reason: &'static str,
    covers: fn(&Difference<'_>) -> bool,
}

/// Each is as narrow as its reason.
pub const KNOWN: [Known; 7] = [
    Known {
        reason: "a `reason` is for people, and its `code` is the same",
        covers: |found| found.field() == "reason" && found.old.is_string() && found.new.is_string(),
    },
    Known {
        reason: "an ID that its bank has voided is now `declined`, since no account was at fault",
        covers: |found| {
            found.field() == "code"
                && (found.old.as_str(), found.new.as_str()) == (Some("no_account"), Some("declined"))
                && found.parent()["reason"].as_str().is_some_and(|it| it.contains("has voided the ID"))
        },
    },
    Known {
        reason: "a line whose time a restore has lost now gives the span in which it lies",
        covers: |found| found.field() == "between" && found.old.is_null() && found.new.is_array(),
    },
    Known {
        reason: "an old repeat of another escrow's refund is listed only there, since it may be of one that this has pruned",
        covers: |found| {
            let is_repeat = |row: &Json| row["code"] == "refunded_before" && row["payer"].is_object();
            let is_listed_by_the_other = |page: &Seen| {
                lister(&page.what).is_some_and(|it| Some(it) != lister(found.what))
                    && page.value[found.field()][0]["outcome"] == "refunded"
            };
            lister(found.what).is_some()
                && found.new.is_null()
                && found.old.as_array().is_some_and(|rows| rows.len() == 1 && is_repeat(&rows[0]))
                && found.run.iter().any(is_listed_by_the_other)
        },
    },
    Known {
        reason: "a restored escrow now gets back a repeat that it had called committed for another escrow",
        covers: |found| {
            let (Some(escrow), Some(key)) = (found.what.rsplit(' ').nth(1), found.path.first()) else {
                return false;
            };
            let pages = found.run.iter().filter(|page| lister(&page.what) == Some(escrow));
            let mut repeats =
                pages.map(|page| &page.value[key][0]).filter(|row| row["settled_by"].is_string());
            let is_told =
                |row: &Json| found.answers_for(&row["id"], true).any(|it| it["outcome"] == "committed");
            let is_kept = found.old.is_null()
                && found
                    .new
                    .as_array()
                    .is_some_and(|rows| rows.len() == 1 && rows[0]["outcome"] == "committed");
            // 0.7 listed it anew at its next repeat.
            let is_earlier = matches!(found.field(), "at" | "submitted")
                && found.new.as_u64().zip(found.old.as_u64()).is_some_and(|(new, old)| new < old);
            (is_kept || is_earlier) && repeats.any(is_told)
        },
    },
    Known {
        reason: "a repeat of another escrow's refund now says so, even if its payee declines it first",
        covers: |found| {
            let is_first_refund = |it: &Json| it["outcome"] == "refunded" && it["code"] != "refunded_before";
            let status = found.parent();
            matches!(found.field(), "code" | "leg")
                && status["code"] == "refunded_before"
                && found.answers_for(&status["id"], false).any(is_first_refund)
        },
    },
    Known {
        reason: "a restored escrow now gives a refund the code that it had, or says that that is unknown",
        covers: |found| {
            let id = &found.parent()["id"];
            let first = || found.earlier(true).find_map(|seen| code_of(id, &seen.value));
            let is_restored = || found.earlier(true).any(|seen| seen.what.ends_with(" is restored"));
            found.field() == "code"
                && *found.old == "refunded_before"
                && is_restored()
                && (*found.new == "unknown" || first() == Some(found.new))
        },
    },
];

/// That of the first refund of this ID, anywhere in an answer or a page.
fn code_of<'a>(id: &Json, json: &'a Json) -> Option<&'a Json> {
    match json {
        Json::Object(_) if json["id"] == *id && json["outcome"] == "refunded" => Some(&json["code"]),
        Json::Object(fields) => fields.values().find_map(|it| code_of(id, it)),
        Json::Array(rows) => rows.iter().find_map(|it| code_of(id, it)),
        _ => None,
    }
}

/// The escrow whose outcomes a page has.
fn lister(what: &str) -> Option<&str> {
    what.strip_suffix(" outcomes")?.rsplit(' ').next()
}

impl Difference<'_> {
    fn field(&self) -> &str {
        self.path.last().map_or("", |field| field)
    }

    /// What has this field in the second run.
    fn parent(&self) -> &Json {
        let whole =
            self.run.iter().find(|seen| seen.what == self.what).map_or(&Json::Null, |seen| &seen.value);
        let steps = &self.path[..self.path.len().saturating_sub(1)];
        steps.iter().fold(whole, |json, step| step.parse::<usize>().map_or(&json[step], |place| &json[place]))
    }

    /// The earlier answers and pages, of the escrow whose answer or page this is, or else of another.
    fn earlier(&self, are_its_own: bool) -> impl Iterator<Item = &Seen> {
        let giver =
            |what: &str| what.split_once(": ").and_then(|it| it.1.split(' ').next()).map(str::to_owned);
        let earlier = self.run.iter().take_while(|seen| seen.what != self.what);
        earlier.filter(move |seen| (giver(&seen.what) == giver(self.what)) == are_its_own)
    }

    fn answers_for(&self, id: &Json, are_its_own: bool) -> impl Iterator<Item = &Json> {
        self.earlier(are_its_own).map(|seen| &seen.value["result"]).filter(move |result| result["id"] == *id)
    }

    pub fn reason(&self) -> Option<&'static str> {
        KNOWN.iter().find(|known| (known.covers)(self)).map(|known| known.reason)
    }
}

impl fmt::Display for Difference<'_> {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Self { what, path, old, new, .. } = self;
        write!(f, "{what}\n  at /{}\n  0.7.0: {old}\n  today: {new}", path.join("/"))
    }
}

pub fn between<'a>(old: &'a [Seen], new: &'a [Seen]) -> Vec<Difference<'a>> {
    assert_eq!(old.len(), new.len(), "both runs play one script");
    let (mut found, run) = (Vec::new(), new);
    for (old, new) in old.iter().zip(new) {
        descend(
            Difference { what: &old.what, path: Vec::new(), old: &old.value, new: &new.value, run },
            &mut found,
        );
    }
    found
}

fn descend<'a>(whole: Difference<'a>, found: &mut Vec<Difference<'a>>) {
    let mut visit = |step: String, old: &'a Json, new: &'a Json| {
        let path = whole.path.iter().cloned().chain([step]).collect();
        descend(Difference { what: whole.what, path, old, new, run: whole.run }, found);
    };
    match (whole.old, whole.new) {
        (old, new) if old == new => {}
        (old @ Json::Object(old_fields), new @ Json::Object(new_fields)) => {
            let names = BTreeSet::from_iter(old_fields.keys().chain(new_fields.keys()));
            names.into_iter().for_each(|name| visit(name.clone(), &old[name], &new[name]));
        }
        (Json::Array(old), Json::Array(new)) if old.len() == new.len() => {
            (0..old.len()).for_each(|place| visit(place.to_string(), &old[place], &new[place]));
        }
        _ => found.push(whole),
    }
}
