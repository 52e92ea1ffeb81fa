//! What `apply` last wrote to the roster and the config, by which it tells a change of the file from one made by hand.
//!
//! It is a file in the kernel's directory, since `apply` writes those at a stopped kernel too.

use std::collections::BTreeMap;

use anyhow::Result;
use serde::{Deserialize, Serialize};
use vatkeep_node::{Config, Dir, History, Member, Roster, files};

const FILE: &str = "applied.toml";

/// Each value, under the words for it.
#[derive(Default, PartialEq, Serialize, Deserialize)]
pub struct Applied(BTreeMap<String, String>);

impl Applied {
    pub fn of(roster: &Roster, config: &Config) -> Self {
        let mut values = BTreeMap::from([
            ("`name`".to_owned(), config.name.clone()),
            ("`peer_listen`".to_owned(), config.peer_listen.to_string()),
            ("`client_listen`".to_owned(), config.client_listen.to_string()),
        ]);
        if let Some(tls) = &config.client_tls {
            values.insert(
                "`client_tls`".into(),
                format!("{} {}", tls.certificate.display(), tls.key.display()),
            );
        }
        if let Some(copies) = &config.copies {
            values.insert("`copies.listen`".into(), copies.listen.to_string());
            values
                .extend(copies.members.iter().map(|it| (format!("copy {}", it.number), it.address.clone())));
        }
        for Member { id, name, addresses, .. } in &roster.members {
            values.insert(format!("the name of member {id}"), name.clone());
            values.insert(format!("the addresses of member {id}"), addresses.join(" "));
        }
        Self(values)
    }

    fn load(dir: &Dir) -> Result<Self> {
        let path = dir.path().join(FILE);
        if files::exists(&path)? { files::read_toml(&path) } else { Ok(Self::default()) }
    }

    pub fn save(&self, dir: &Dir) -> Result<()> {
        if *self == Self::load(dir)? { Ok(()) } else { files::write_toml(&dir.path().join(FILE), self) }
    }
}

/// What the operator must agree to before this roster and config replace those that are there.
pub fn consequences(
    dir: &Dir,
    (seen, was): (&History, &Config),
    (roster, config): (&Roster, &Config),
) -> Result<Vec<String>> {
    let (mut consequences, before) = (Vec::new(), seen.in_force());
    let numbers = |config: &Config| config.copies.as_ref().map(|it| it.numbers()).unwrap_or_default();
    let mut losses = losses(&before, roster);
    losses.extend(
        numbers(was).iter().filter(|it| !numbers(config).contains(it)).map(|it| format!("copy {it}")),
    );
    if !losses.is_empty() {
        consequences.push(format!("the file drops {}, which will be unable to connect", losses.join(", ")));
    }
    if was.client_tls.is_some() && config.client_tls.is_none() {
        consequences.push("the file drops `client_tls`, so only this machine's clients will connect".into());
    }
    let listed = before.by_id();
    for Member { id, name, keys, .. } in &roster.members {
        if !listed.contains_key(id) && seen.was_removed(*id) && !keys.is_empty() {
            consequences.push(format!(
                "{name} was locked out, and the file lets it back in with all that it still holds"
            ));
        }
    }
    let (last, wanted) = (Applied::load(dir)?.0, Applied::of(roster, config).0);
    let is_new = last.is_empty() && !dir.may_have_run()?;
    for (what, present) in Applied::of(&before, was).0 {
        let is_by_hand = !is_new && last.get(&what) != Some(&present);
        if let Some(wanted) = wanted.get(&what).filter(|wanted| is_by_hand && **wanted != present) {
            consequences.push(format!(
                "no earlier file is known to have given {present} for {what}, and this one makes that {wanted}"
            ));
        }
    }
    Ok(consequences)
}

fn losses(before: &Roster, after: &Roster) -> Vec<String> {
    let after = after.by_id();
    let of = |was: &Member| match after.get(&was.id) {
        None => vec![format!("the member {}", was.name)],
        Some(member) => {
            let withdrawn = was.keys.iter().filter(|key| !member.keys.contains(key));
            withdrawn.map(|key| format!("{}'s key {key}", was.name)).collect()
        }
    };
    before.members.iter().flat_map(of).collect()
}
