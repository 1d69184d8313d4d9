//! Work that is under way when the cluster is sealed.

use std::cell::Cell;

use futures::future::join;
use halocline_platform::sim::NetFaults;
use halocline_sim::{Cluster, Setup};

use crate::{SECOND, chain, committed, derive, noise, play};

#[test]
fn jobs_uploads_and_appends_wait_out_a_seal_and_commit_once() {
    for moment in 0..12 {
        let (cluster, is_done) = (Cluster::new(Setup::new(moment)), Cell::new(false));
        play(&cluster, async |client, source| {
            cluster.net.set_faults(NetFaults { delay: SECOND / 5, ..NetFaults::default() });
            let work = async {
                assert_eq!(derive(client, &source, &chain()).await.0.number, 1);
                assert_eq!(committed(client, client.upload("c", noise(3)).await).await.0.number, 1);
                let night = client.edit(&source, source.schema.region.with(0, 64..65)).await;
                assert_eq!(committed(client, night.unwrap()).await.0.number, 2);
                is_done.set(true);
            };
            let pause = async {
                cluster.sleep(SECOND * moment as u32).await;
                let seal = async || cluster.ask(0, async |it| it.catalog().seal().await).await;
                cluster.eventually("the seal", seal).await;
                cluster.net.set_faults(NetFaults::default());
                cluster.sleep(60 * SECOND).await;
                assert!(!is_done.get(), "at {moment}, the seal came too late");
                for node in (0..7).filter(|_| moment % 2 == 1) {
                    cluster.machines[node].power_cut();
                    cluster.boot(node);
                }
                let resume =
                    async || cluster.ask(1, async |it| it.catalog().resume(false).await).await;
                cluster.eventually("the resumption", resume).await;
            };
            join(work, pause).await;
        });
    }
}
