//! The faults. Each strikes, lasts a while and is undone, and several may be under way at once.

use proofs::Shard;
use rand::RngExt;

use crate::Life;
use crate::host::{Disks, Host, Restore};
use crate::kinds::Fault;
use crate::network::{MachineId, Partition, Weather};
use crate::outside::Outside;
use crate::world::{OFFICES, Sim, World};

impl Fault {
    /// `number` tells this strike from all others.
    pub(crate) async fn strike(self, sim: Sim, number: u64) {
        let victims = sim.victims(if matches!(self, Self::Blackout | Self::LostShard) {
            1.0
        } else {
            sim.one_of(&[0.0, 0.0, 0.2, 0.5])
        });
        tracing::debug!("{} ms: fault {number} is {self:?}, of {victims:?}", sim.now_ms());
        if matches!(self, Self::LostRow | Self::LostShard | Self::EmptyDisk) && !sim.has_archived_its_rows() {
            return;
        }
        match self {
            Self::Crash | Self::Blackout => {
                let loses_power = self == Self::Blackout || sim.chance(0.5);
                sim.each(&victims, |host, outside| host.kill(outside, loses_power));
                sim.last().await;
                sim.each(&victims, |host, outside| {
                    let boots_in = outside.rng.random_range(0..500);
                    host.release(outside, boots_in);
                });
            }
            Self::CrashAfterVote => {
                sim.each(&victims, |host, _| host.is_trapped = true);
                sim.rest_ms(1500..=1500).await;
                sim.each(&victims, |host, _| host.is_trapped = false);
            }
            Self::Pause => {
                let ms = if sim.chance(0.1) { 60_000 } else { sim.within(100..5000) };
                sim.each(&victims, |host, outside| {
                    host.paused_until = host.paused_until.max(outside.now + ms)
                });
                sim.rest_ms(ms..=ms).await;
            }
            Self::Partition | Self::OneWayPartition => {
                sim.partition(number, self == Self::OneWayPartition).await
            }
            Self::Storm => {
                let weather = Weather {
                    delay_ms: sim.one_of(&[20, 200, 600]),
                    loss: sim.within(0.0..0.4),
                    duplicates: sim.within(0.0..0.2),
                    stragglers: sim.within(0.0..0.1),
                };
                sim.with(|world| world.outside.network.storms.insert(number, weather));
                sim.last().await;
                sim.with(|world| world.outside.network.storms.remove(&number));
            }
            Self::ClockJump => {
                // If a quorum's clocks were an hour fast, they would date a block then, and the log would wait for it.
                let jump = sim.one_of(&[-3_600_000, -15_000, -5000, 5000, 15_000]);
                sim.each(&victims, |host, _| host.jump_ms = jump);
                sim.last().await;
                sim.each(&victims, |host, _| host.jump_ms = 0);
            }
            Self::SlowMachine => {
                let more = sim.one_of(&[200, 2000]);
                sim.each(&victims, |host, _| host.slowness_ms += more);
                sim.last().await;
                sim.each(&victims, |host, _| host.slowness_ms -= more);
            }
            Self::FullDisk => {
                let room = sim.within(0..20_000);
                sim.each(&victims, |host, _| host.disks.set_room(Some(room)));
                sim.last().await;
                sim.each(&victims, |host, _| host.disks.set_room(None));
            }
            Self::LostRow => {
                let shard = Shard(sim.within(0..sim.plan.settings.shards.count() as u16));
                sim.each(&victims, |host, _| _ = host.disks.rows.rows.damage(shard, 0));
            }
            Self::LostShard => {
                let shard = Shard(sim.within(0..sim.plan.settings.shards.count() as u16));
                sim.each(&victims, |host, outside| host.lose_shard(outside, shard));
                sim.rest_ms(20_000..=20_000).await;
            }
            Self::FlippedBit | Self::OldDisk | Self::EmptyDisk => {
                if !sim.spoil_disk(self, victims[0]).await {
                    return;
                }
            }
        }
        sim.count(format!("fault: {self:?}"));
        tracing::debug!("{} ms: fault {number} is over", sim.now_ms());
    }
}

impl Sim {
    /// Until the archive has them, imported rows are promised to last only as long as their keepers do.
    pub fn has_archived_its_rows(&self) -> bool {
        let snapshots = self.oracle().registry().archive().snapshots;
        self.plan.imported == 0 || usize::from(snapshots) == self.plan.settings.shards.count()
    }

    /// One machine, and about this share of the others.
    fn victims(&self, share: f64) -> Vec<MachineId> {
        let hosts = self.with(|world| world.hosts.len());
        let first = self.within(0..hosts);
        [first].into_iter().chain((0..hosts).filter(|place| *place != first && self.chance(share))).collect()
    }

    fn each(&self, victims: &[MachineId], act: impl Fn(&mut Host, &mut Outside)) {
        self.with(|world| victims.iter().for_each(|place| act(&mut world.hosts[*place], &mut world.outside)));
    }

    async fn last(&self) {
        self.rest_ms(0..=self.one_of(&[300, 3000, 3000, 12_000])).await;
    }

    /// Brokers are on the sides too, and twins are on opposite ones.
    async fn partition(&self, number: u64, is_one_way: bool) {
        let count = self.one_of(&[2, 2, 2, 3]);
        let places =
            self.with(|world| world.hosts.len()) + OFFICES + self.plan.life.as_ref().map_or(0, Life::offices);
        let mut sides: Vec<u8> = (0..places).map(|_| self.within(0..count)).collect();
        self.with(|World { hosts, outside, .. }| {
            for twin in hosts.iter().filter(|host| host.place != host.peer) {
                sides[twin.place] = (sides[twin.peer] + 1) % count;
            }
            tracing::debug!("the sides are {sides:?}");
            if !is_one_way {
                outside.oracle.split(number, outside.now, sides.clone());
            }
            outside.network.partitions.insert(number, Partition { sides, is_one_way });
        });
        self.last().await;
        self.last().await;
        self.with(|World { outside, .. }| {
            outside.network.partitions.remove(&number);
            outside.oracle.rejoin(number);
        });
    }

    /// Does so only if this peer, the liars and the disks that have not caught up can hold no more than 66 seats.
    async fn spoil_disk(&self, fault: Fault, place: MachineId) -> bool {
        let backup = self.with(|world| world.hosts[place].disks.copy());
        let mut restore = Restore::Data;
        if fault == Fault::OldDisk {
            restore = self.one_of(&[Restore::Data, Restore::Folder, Restore::Image]);
            self.last().await;
        }
        let is_spoiled = self.with(|world| {
            // A machine that has not joined, or has gone, would never be mended.
            let is_idle =
                (self.plan.life.is_some() || self.plan.has_churn()) && !world.hosts[place].is_wanted;
            if !world.can_spare(&self.plan, place) || is_idle {
                return false;
            }
            let World { hosts, outside, .. } = world;
            let host = &mut hosts[place];
            host.kill(outside, true);
            outside.oracle.damage(place, restore != Restore::Data);
            match fault {
                Fault::OldDisk => host.disks.restore(backup, restore),
                Fault::EmptyDisk => host.disks.restore(Disks::default(), restore),
                _ => host.disks.files.flip_bit(&mut outside.rng),
            }
            true
        });
        if is_spoiled {
            self.rest_ms(0..=self.one_of(&[50, 3000])).await;
            self.each(&[place], |host, outside| host.release(outside, 0));
        }
        is_spoiled
    }
}

impl World {
    /// A peer counts as faulty until it says that it has caught up, and is then held to its word.
    pub fn pardon_the_mended(&mut self) {
        let oracle = &mut self.outside.oracle;
        for host in &self.hosts {
            if oracle.is_faulty(host.place)
                && !host.is_faulty
                && !host.is_writing()
                && host
                    .status()
                    .is_some_and(|(status, _)| status.mending.is_none() && status.seat.doubt.is_none())
            {
                oracle.pardon(host.place);
            }
        }
    }
}
