//! Saving a node's identity and memory, one write at a time.
//!
//! A write goes on if its caller is cancelled, and two at once would share a draft. So the turn goes
//! with the write, which also records what it has saved.

use std::io;

use halocline_core::Result;
use halocline_platform::Disk;
use tokio::sync::OwnedMutexGuard;

use super::{Identity, Link, MEMORY, Memory, home::Home};
use crate::{
    config::Cluster,
    files,
    lineage::{Hold, Standing},
};

type Turn = OwnedMutexGuard<(Standing, Memory)>;

impl Link {
    pub(super) async fn turn_to_save(&self) -> Turn {
        self.saved.clone().lock_owned().await
    }

    async fn write_in_turn(
        &self,
        mut turn: Turn,
        write: impl FnOnce(&dyn Disk, u32, &mut Turn) -> io::Result<()> + Send + 'static,
    ) -> Result<Turn> {
        let (disk, format) = (self.platform.disk.clone(), self.format());
        let write = move || write(&*disk, format, &mut turn).map(|()| turn);
        Ok(self.platform.workers.io(write).await?)
    }

    /// What the file is to hold. A node that has moved keeps its old home until it is let in.
    fn identity(&self, cluster: Option<Cluster>, mut standing: Standing) -> Identity {
        let home = match standing.hold.take_if(|hold| *hold == Hold::Moved) {
            Some(_) => self.first_home.clone(),
            None => Some(Home::of(&self.config)),
        };
        Identity { node: self.me.id, cluster, standing, home, tenure: self.tenure() }
    }

    pub(super) async fn save_identity(
        &self,
        turn: Turn,
        cluster: Option<Cluster>,
        standing: Standing,
    ) -> Result<Turn> {
        let identity = self.identity(cluster, standing.clone());
        let write = move |disk: &dyn Disk, format, saved: &mut Turn| {
            identity.save(disk, format).map(|()| saved.0 = standing)
        };
        self.write_in_turn(turn, write).await
    }

    async fn write_memory(&self, turn: Turn, memory: Memory) -> Result<()> {
        let write = move |disk: &dyn Disk, format, saved: &mut Turn| {
            files::save(disk, MEMORY, format, &memory).map(|()| saved.1 = memory)
        };
        self.write_in_turn(turn, write).await.map(drop)
    }

    pub async fn save_standing(&self) -> Result<()> {
        let turn = self.turn_to_save().await;
        let (cluster, standing) = (self.cluster.get().copied(), self.standing());
        if cluster.is_some() && standing != turn.0 {
            // Only a leader of this release can have made a seal, and no earlier format holds one.
            if standing.seal().is_some() {
                self.adopt_format().await?;
            }
            self.save_identity(turn, cluster, standing).await?;
        }
        Ok(())
    }

    /// Saves this node's standing and memory, unless they are just as they were last saved.
    pub async fn save_memory(&self) -> Result<()> {
        self.save_standing().await?;
        let turn = self.turn_to_save().await;
        let memory = Memory { generation: turn.0.generation, ..self.memory.lock().clone() };
        if self.cluster.initialized() && memory != turn.1 {
            self.write_memory(turn, memory).await?;
        }
        Ok(())
    }

    /// See [`Disk::fall_back`]. The old copy gets this node's identity and memory, and no log.
    pub async fn fall_back(&self) -> Result<()> {
        let turn = self.turn_to_save().await;
        let identity = self.identity(self.cluster.get().copied(), turn.0.clone());
        let write = move |disks: &dyn Disk, format, saved: &mut Turn| {
            disks.fall_back(&|disk| {
                for name in ["log", "snapshot", MEMORY] {
                    files::remove(disk, name)?;
                }
                identity.save(disk, format)?;
                // A node can start without its memory.
                files::save(disk, MEMORY, format, &saved.1).ok();
                Ok(())
            })
        };
        self.write_in_turn(turn, write).await.map(drop)
    }

    /// Writes both files again as they were last saved.
    pub async fn rewrite_files(&self) -> Result<()> {
        let turn = self.turn_to_save().await;
        let Some(&cluster) = self.cluster.get() else { return Ok(()) };
        let (standing, memory) = (*turn).clone();
        self.write_memory(self.save_identity(turn, Some(cluster), standing).await?, memory).await
    }
}

#[cfg(test)]
mod tests {
    use std::time::Duration;

    use futures::FutureExt;
    use halocline_core::Digest;
    use halocline_platform::sim::{Machine, Net};

    use super::*;

    #[tokio::test(start_paused = true)]
    async fn no_save_overtakes_one_that_was_cancelled() {
        const SECOND: Duration = Duration::from_secs(1);
        let machine = Machine::new(&Net::new(0), "a:1").with_work_delay(SECOND);
        let config = crate::Config::new("a:1".into(), Vec::new(), Digest::default());
        let link = Link::open(machine.boot(), config).await.unwrap();
        link.join(Cluster { id: 1, copies: 3 }).await.unwrap();
        for generation in (2..40).step_by(2) {
            link.change_standing(|own| own.generation = generation - 1);
            assert!(link.save_standing().now_or_never().is_none());
            link.change_standing(|own| own.generation = generation);
            link.save_standing().await.unwrap();
            tokio::time::sleep(2 * SECOND).await;
            let found = files::load::<Identity>(&*link.platform.disk, super::super::IDENTITY);
            assert_eq!(found.unwrap().unwrap().standing.generation, generation);
        }
    }
}
