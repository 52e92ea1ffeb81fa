//! Changes of members and keys, made at each copy as its operator's commands would make them.

use anyhow::{Result, ensure};
use tokio::task::block_in_place;
use vatkeep_api::node::NodeCommand;
use vatkeep_local::Slot;
use vatkeep_node::{Dir, History, Member, Withdrawn};

use super::site::Site;

/// `edit` is given the kernel's entry in that copy's roster, if it has one.
async fn amend(site: &Site, slot: Slot, kernel: usize, edit: impl FnOnce(&mut Option<Member>)) -> Result<()> {
    block_in_place(|| {
        let (dir, id) = (Dir::new(site.network.dir(slot)), site.network.id(kernel));
        let config = dir.config()?;
        let seen = History::read(&dir, &config)?;
        let mut roster = seen.in_force();
        let mut member = roster.members.extract_if(.., |member| member.id == id).next();
        edit(&mut member);
        roster.members.extend(member);
        History::change(&dir, &config, Some(&seen), &roster, Withdrawn::MayReturn)
    })?;
    reload(site, slot).await
}

async fn reload(site: &Site, slot: Slot) -> Result<()> {
    Ok(site.network.admin(slot).node(NodeCommand::Reload).await.map(drop)?)
}

pub async fn leave(site: &Site, kernel: usize, until_s: f64) -> Result<()> {
    let mut cards = Vec::new();
    for slot in site.network.slots().into_iter().filter(|slot| slot.kernel != kernel) {
        let roster = Dir::new(site.network.dir(slot)).roster()?;
        cards.push((slot, roster.member(site.network.id(kernel)).cloned()));
    }
    for (slot, _) in &cards {
        amend(site, *slot, kernel, |member| *member = None).await?;
    }
    site.clock.until_s(until_s).await;
    for (slot, card) in cards {
        amend(site, slot, kernel, |member| *member = card).await?;
    }
    Ok(())
}

pub async fn change_keys(site: &Site, kernel: usize, until_s: f64) -> Result<()> {
    ensure!(site.machine.placement.machines == 1, "`new_key` needs a drill on one machine");
    let dirs = Vec::from_iter(site.copies_of(kernel).map(|slot| (slot, Dir::new(site.network.dir(slot)))));
    let keys = block_in_place(|| dirs.iter().map(|(_, dir)| dir.prepare_key()).collect::<Result<Vec<_>>>())?;
    let everywhere = async |keeps_old: bool| {
        for slot in site.network.slots() {
            let list = |member: &mut Member| {
                member.keys.retain(|key| keeps_old && !keys.contains(key));
                member.keys.extend(&keys);
            };
            amend(site, slot, kernel, |member| member.iter_mut().for_each(list)).await?;
        }
        anyhow::Ok(())
    };
    everywhere(true).await?;
    for (slot, dir) in &dirs {
        block_in_place(|| dir.switch_key())?;
        reload(site, *slot).await?;
    }
    site.clock.until_s(until_s).await;
    everywhere(false).await
}
