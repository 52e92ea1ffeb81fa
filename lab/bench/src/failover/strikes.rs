//! The ways in which a kernel's leader is made to fail, and then healed.

use std::net::Ipv4Addr;
use std::time::{Duration, Instant};

use anyhow::Result;
use tokio::time::{sleep, timeout};
use vatkeep_faulty::{Control, Faults};
use vatkeep_local::{Network, Slot};
use vatkeep_proxy::{End, Ends, Proxy, Shape};

use crate::rig::Rig;
use crate::waits::until;

/// A fault lasts this long after another copy leads, so that no wait is ended by the healing.
const HOLD: Duration = Duration::from_millis(1000);
/// It is healed after this long if none does. A full disk is not noticed until the store next grows.
const GIVE_UP: Duration = Duration::from_secs(20);
/// Between all three being sound and the next strike.
const INTERVAL: Duration = Duration::from_millis(700);
const POLL: Duration = Duration::from_millis(50);

#[derive(Clone, Copy, PartialEq, Debug, clap::ValueEnum)]
pub enum Kind {
    Killed,
    PowerLost,
    Paused,
    /// It hears nothing from the other copies, which hear it.
    Deaf,
    DiskFull,
    DiskHung,
}

impl Kind {
    pub fn name(self) -> &'static str {
        ["killed", "power-lost", "paused", "deaf", "disk-full", "disk-hung"][self as usize]
    }
}

/// The kernel whose leader is struck.
pub struct Target {
    slots: [Slot; 3],
    proxy: Proxy,
}

fn end(slot: Slot) -> End {
    End(slot.copy as u32)
}

impl Target {
    /// Call it before the network starts.
    pub fn new(network: &Network, kernel: usize) -> Result<Self> {
        let (slots, proxy) = ([0, 1, 2].map(|copy| Slot { kernel, copy }), Proxy::start(2)?);
        for from in slots {
            network.set_args(from, Faults { power_loss: true, ..Faults::default() }.args());
            for to in slots.into_iter().filter(|&to| to != from) {
                let (listen, address) = ((Ipv4Addr::LOCALHOST, 0).into(), network.addresses(to).copies);
                network.route(from, to, proxy.route(listen, address, Some(end(from)), end(to))?);
            }
        }
        Ok(Self { slots, proxy })
    }

    pub fn set_round_trip(&self, round_trip: Duration) {
        self.proxy.shape_all(Shape::half_of(round_trip, Duration::ZERO));
    }

    pub async fn until_sound(&self, rig: &Rig) -> Result<()> {
        for slot in self.slots {
            until("all three copies are sound", async || {
                let copies = rig.network.admin(slot).info().await.ok().and_then(|info| info.copies);
                Ok(copies.is_some_and(|it| it.leader.is_some() && it.copies.iter().all(|copy| copy.sound)))
            })
            .await?;
        }
        Ok(())
    }

    /// Strikes the leader, and heals it. Returns whether another copy took over meanwhile.
    pub async fn strike(&self, rig: &Rig, kind: Kind) -> Result<bool> {
        let network = &rig.network;
        let leader = network.ready(self.slots[0].kernel).await?;
        let (disk, mut cut) = (Control::new(network.dir(leader)), None);
        match kind {
            Kind::Killed => network.kill(leader),
            Kind::PowerLost => drop(disk.lose_power().await?),
            Kind::Paused => network.pause(leader),
            Kind::Deaf => cut = Some(self.proxy.cut_one_way(Ends::All, end(leader))),
            Kind::DiskFull => disk.set_full(true).await?,
            Kind::DiskHung => disk.set_hung(true).await?,
        }
        let (began, mut has_passed) = (Instant::now(), false);
        while !has_passed && began.elapsed() < GIVE_UP {
            sleep(POLL).await;
            for slot in self.slots.into_iter().filter(|&slot| slot != leader) {
                has_passed |= matches!(timeout(GIVE_UP, network.admin(slot).status()).await, Ok(Ok(_)));
            }
        }
        sleep(HOLD).await;
        match kind {
            Kind::Killed | Kind::PowerLost => {
                network.kill(leader);
                network.start(leader)?;
            }
            Kind::Paused => network.resume(leader),
            Kind::Deaf => drop(cut),
            Kind::DiskFull => disk.set_full(false).await?,
            Kind::DiskHung => disk.set_hung(false).await?,
        }
        self.until_sound(rig).await?;
        sleep(INTERVAL).await;
        Ok(has_passed)
    }
}
