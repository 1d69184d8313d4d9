//! What a commit reads of the tiles that it shares, if it is told to trust recent checks.

use halocline_catalog::Version;
use halocline_sim::{Client, Cluster, Setup};

use crate::{
    SECOND, committed, cumsum, derive, play,
    rot::{rot, verify},
};

fn trusting_a_minute() -> Cluster {
    let mut setup = Setup::new(0);
    setup.settings.trust_checks_within = 60 * SECOND;
    Cluster::new(setup)
}

/// Appends a step, and reruns a sum. Gives the bytes that each of the two checked.
async fn night(client: &Client<'_>, archive: &mut Version) -> [u64; 2] {
    let (region, end) = (&archive.schema.region, archive.schema.region.0[0].end);
    let appending = client.edit(archive, region.with(0, end..end + 1)).await.unwrap();
    let (longer, append) = committed(client, appending).await;
    *archive = longer;
    let (_, rerun) = derive(client, archive, &cumsum()).await;
    assert!(rerun.stats.counts["bricks_reused"] > 0);
    [append, rerun].map(|job| job.stats.counts.get("bytes_checked").copied().unwrap_or(0))
}

#[test]
fn shared_tiles_are_read_only_once_their_last_check_is_too_old() {
    let cluster = trusting_a_minute();
    play(&cluster, async |client, mut archive| {
        client.always_reuse();
        derive(client, &archive, &cumsum()).await;
        assert_eq!(night(client, &mut archive).await, [0, 0]);

        rot(&cluster.machines[..1], archive.cells);
        cluster.sleep(61 * SECOND).await;
        assert!(night(client, &mut archive).await.iter().all(|&bytes| bytes > 0));
        assert_eq!(night(client, &mut archive).await, [0, 0], "that reading was a check");
        let found = verify(&cluster, &archive).await;
        assert_eq!(found.copies_good, 3 * found.bricks, "{found:?}");
    });
}
