//! A node takes up a new format only once its cluster has accepted it.

use std::{
    collections::BTreeSet,
    io,
    sync::{
        Arc,
        atomic::{AtomicU32, Ordering::Relaxed},
    },
};

use halocline_platform::Access;
use tokio::time::sleep;

use super::rig::{Rig, seconds};
use crate::{FORMAT, FormatMark};

const EARLIER: u32 = FORMAT - 1;

/// The mark of a folder in the earlier format, under a release whose own format is `newest`.
#[derive(Debug)]
struct Mark {
    format: AtomicU32,
    newest: u32,
}

impl FormatMark for Mark {
    fn catalog_format(&self) -> u32 {
        self.format.load(Relaxed)
    }

    fn is_raised(&self) -> bool {
        self.catalog_format() == self.newest
    }

    fn raise(&self) -> io::Result<()> {
        self.format.store(self.newest, Relaxed);
        Ok(())
    }
}

impl Rig {
    async fn start_release(&mut self, at: usize, newest: u32) -> Arc<Mark> {
        let mark = Arc::new(Mark { format: EARLIER.into(), newest });
        self.config.format_mark = mark.clone();
        self.start_all([at]).await;
        mark
    }

    /// Stops a node, and gives the formats in the headers of its files.
    fn stop_and_read_formats(&mut self, at: usize) -> BTreeSet<u32> {
        self.crash(at);
        let disk = self.machines[at].boot().disk;
        let format_of = |name| {
            let (file, mut bytes) = (disk.open(&format!("catalog/{name}"), Access::Read), [0; 4]);
            file.ok()?.read_at(&mut bytes, 12).unwrap();
            Some(u32::from_le_bytes(bytes))
        };
        let names = ["identity", "memory", "log", "snapshot"];
        let formats = names.into_iter().filter_map(format_of).collect();
        self.crash(at);
        formats
    }
}

#[tokio::test(start_paused = true)]
async fn nodes_keep_the_earlier_format_until_most_voters_are_upgraded() {
    for (nodes, copies, early_ranks) in [(6, 3, &[0, 1, 5][..]), (3, 1, &[0])] {
        let mut rig = Rig::new(50, nodes);
        (rig.config.copies, rig.config.founders) = (copies, nodes.min(5) as u32);
        for at in 0..nodes {
            rig.start_release(at, EARLIER).await;
        }
        let ranks = rig.by_rank().await;
        let sst = rig.create("sst", &ranks[..copies as usize]).await;
        sleep(seconds(3)).await;

        // Releases with different protocols cannot hear each other.
        let early = Vec::from_iter(early_ranks.iter().map(|&rank| ranks[rank]));
        rig.isolate(&early);
        let mut marks = Vec::new();
        for &at in &early {
            rig.crash(at);
            marks.push(rig.start_release(at, FORMAT).await);
        }
        sleep(seconds(30)).await;
        for &at in &early {
            rig.node(at).rewrite_files().await;
            sleep(seconds(1)).await;
            assert_eq!(rig.stop_and_read_formats(at), [EARLIER].into());
        }
        assert!(!marks.drain(..).any(|mark| mark.is_raised()));

        rig.cut_power(0..nodes);
        rig.net.heal();
        for at in 0..nodes {
            marks.push(rig.start_release(at, FORMAT).await);
        }
        let leader = rig.by_rank().await[0];
        assert!(marks.iter().all(|mark| mark.is_raised()));
        assert_eq!(rig.open(0, "sst").await, Ok(sst));
        assert!(rig.stop_and_read_formats(leader).contains(&FORMAT));
        rig.cut_power(0..nodes);
    }
}

#[tokio::test(start_paused = true)]
async fn an_upgrade_keeps_room_for_the_identity() {
    const SPARE: &str = "catalog/identity.new";
    let mut rig = Rig::founded(51, 5).await;
    rig.crash(4);
    rig.machines[4].boot().disk.remove_file(SPARE).unwrap();
    rig.crash(4);
    rig.start_release(4, FORMAT).await;
    rig.healthy().await;
    assert!(rig.machines[4].drive().files().iter().any(|(path, size)| path == SPARE && *size > 0));
}
