//! Clusters whose nodes fail a rack at a time.

use halocline::model::Racks;

use crate::{
    jobs::{SMALL_BRICKS, cumsum, sea},
    lab::{Lab, eventually},
};

impl Lab {
    /// Waits until nothing is to move, and no rack has two copies or three voters.
    async fn spread_out(&self) {
        let apart = Racks { count: 3, most_copies: 1, most_voters: 2, survives_loss: true };
        eventually("copies and voters are apart", async || {
            let status = self.status().await;
            status.settled && status.healthy && status.racks == Some(apart)
        })
        .await;
    }
}

#[tokio::test]
async fn a_cluster_in_three_racks_works_on_without_one() {
    let mut lab = Lab::start(&format!("--nodes 9 --racks 3 {SMALL_BRICKS}")).await;
    let old = lab.put("old", sea(1)).await;
    assert_eq!(lab.status().await.racks.unwrap().most_copies, 1);
    lab.spread_out().await;

    lab.kill(&[0]).await;
    let substituted = lab.compute(&old, &cumsum(), "stood-in").await;
    assert!(substituted.count("stand_ins") > 0);
    assert_eq!(lab.status().await.racks.unwrap().most_copies, 1);

    lab.kill(&[3, 6]).await;
    let total = lab.compute(&substituted, &cumsum(), "total").await;
    let new = lab.put("new", sea(2)).await;
    let said = lab.command("status").await.unwrap();
    assert!(said.contains("Some data has 2 copies in one rack"), "{said}");

    lab.up("").await;
    lab.spread_out().await;
    for stored in [old, substituted, total, new] {
        lab.check_copies(&stored).await;
    }
}

#[tokio::test]
async fn parity_survives_the_erasure_of_each_rack_in_turn() {
    let mut lab =
        Lab::start(&format!("--nodes 9 --racks 3 --striping always {SMALL_BRICKS}")).await;
    let mut stored = vec![lab.put("sea", sea(1)).await];
    for rack in 0..3 {
        lab.command("status --wait --wait-healthy").await.unwrap();
        let total = lab.compute(&stored[rack], &cumsum(), &format!("total{rack}")).await;
        assert!(lab.has_parity(total.job.id) && lab.status().await.racks.unwrap().survives_loss);
        lab.erase(&[rack, rack + 3, rack + 6]).await;
        lab.check(&total).await;
        lab.compute(&total, &cumsum(), "meanwhile").await;
        lab.up("").await;
        lab.settle().await;
        stored.push(total);
    }
    for stored in stored {
        lab.check_copies(&stored).await;
    }
}

#[tokio::test]
async fn racks_that_are_named_later_are_used_and_too_few_are_reported() {
    let mut lab = Lab::start(&format!("--nodes 6 {SMALL_BRICKS}")).await;
    let sea = lab.put("sea", sea(1)).await;
    assert_eq!(lab.status().await.racks, None);
    let said = lab.command("status").await.unwrap();
    assert!(said.contains("Its nodes are on one machine"), "{said}");

    lab.command("down").await.unwrap();
    lab.up("--racks 2").await;
    let said = lab.command("status --wait --wait-healthy").await.unwrap();
    assert!(
        said.contains("would not survive the loss of any one")
            && said.contains("takes three racks"),
        "{said}"
    );
    assert_eq!(lab.status().await.racks.unwrap().most_copies, 2);

    lab.command("down").await.unwrap();
    lab.up("--racks 3").await;
    lab.spread_out().await;
    lab.check_copies(&sea).await;
}
