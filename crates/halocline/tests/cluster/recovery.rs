//! The operator's procedures for a lost rack, and for restoring the nodes' folders from a backup.

use std::{collections::BTreeSet, ffi::OsString, fs, process::Command};

use halocline::{
    client::Client,
    local::Cluster,
    model::{TokenFilter, UrlFilter, UrlRequest},
};
use halocline_core::ErrorKind;

use crate::{
    jobs::{SMALL_BRICKS, cumsum, sea},
    lab::{Lab, eventually},
};

impl Lab {
    /// The nodes of the one of two racks that has three voters, and then the other nodes.
    async fn racks_by_voters(&self) -> (Vec<usize>, Vec<usize>) {
        self.command("status --wait --wait-healthy").await.unwrap();
        let voters = self.nodes_where(|node| node.voter).await;
        let rack = usize::from(voters.iter().filter(|&node| node % 2 == 1).count() >= 3);
        (0..self.size()).partition(|node| node % 2 == rack)
    }

    /// The folders of the shards that any of these nodes has.
    fn shards(&self, nodes: impl IntoIterator<Item = usize>) -> BTreeSet<OsString> {
        let files = nodes.into_iter().flat_map(|node| self.files(node));
        files.map(|file| file.parent().unwrap().file_name().unwrap().to_owned()).collect()
    }

    /// Gives a dead node the catalog that [`Lab::back_up`] copied. It keeps its shards.
    fn roll_back_catalog(&self, node: usize) {
        let dir = &self.cluster.nodes[node].dir;
        fs::remove_dir_all(dir.join("catalog")).unwrap();
        fs::rename(dir.with_extension("old").join("catalog"), dir.join("catalog")).unwrap();
    }

    /// Runs `halocline recover`, and then the command that it suggests. Gives what that prints.
    async fn recover(&mut self) -> String {
        let plan = self.command("recover").await.unwrap();
        let (_, flags) = plan.split_once("run this again with: ").expect(&plan);
        let said = self.command(&format!("recover {flags}")).await.unwrap();
        self.take_new_token();
        said
    }

    fn take_new_token(&mut self) {
        self.cluster = Cluster::read(self.cluster.nodes[0].dir.parent().unwrap()).unwrap();
        self.client = Client::of(&self.cluster).unwrap();
    }

    async fn is_refused(&self, client: &Client) -> bool {
        client.status().await.is_err_and(|error| error.kind == ErrorKind::Unauthenticated)
    }

    async fn zarr_status(&self, node: usize, path: &str) -> u16 {
        self.get(node, &format!("{path}/zarr.json")).await.status().as_u16()
    }
}

#[tokio::test]
async fn the_rack_with_three_voters_is_lost_for_good_and_every_array_comes_back() {
    let mut lab = Lab::start(&format!("--nodes 6 --racks 2 {SMALL_BRICKS}")).await;
    let sea = lab.put("sea", sea(1)).await;
    let heat = lab.compute(&sea, &cumsum(), "heat").await;
    let url = lab.client.zarr_url(&sea.info, &UrlRequest::default()).await.unwrap();
    let ((lost, left), first) = (lab.racks_by_voters().await, lab.client.clone());
    let refusal = lab.command("recover").await.unwrap_err();
    assert!(refusal.contains("the catalog is alive"), "{refusal}");

    lab.erase(&lost).await;
    let said = lab.recover().await;
    for fact in ["has 2 arrays", "last job is 2", "may be missing", "Every array has a copy"] {
        assert!(said.contains(fact), "{said}");
    }
    assert!(said.contains(&lab.cluster.token) && lab.is_refused(&first).await);
    assert_eq!(lab.zarr_status(left[0], &url.path).await, 410);

    // Three nodes are left. They serve and repair everything before any is replaced.
    lab.check(&sea).await;
    lab.command("status --wait").await.unwrap();
    lab.check_copies(&sea).await;
    lab.check_copies(&heat).await;

    lab.up("").await;
    lab.settle().await;
    let again = lab.compute(&heat, &cumsum(), "heat").await;
    lab.check_copies(&again).await;
}

#[tokio::test]
async fn shards_that_moved_after_the_newest_surviving_log_are_found_and_old_voters_rejoin() {
    // The three voters that will be lost share one of two racks, so they never have every copy.
    let mut lab = Lab::start(&format!("--nodes 10 --racks 2 {SMALL_BRICKS}")).await;
    let (rack, _) = lab.racks_by_voters().await;
    let kept = lab.put("sea", sea(1)).await;
    let ann = lab.client.create_token("ann").await.unwrap().token;
    let voters = lab.nodes_where(|node| node.voter).await;
    let others = lab.nodes_where(|node| !node.voter).await;
    let (three, two): (Vec<usize>, Vec<usize>) = voters.iter().partition(|it| rack.contains(it));
    let (all_shards, known_to_survive) = (lab.shards(0..10), lab.shards(two.clone()));
    assert_ne!(all_shards, known_to_survive, "some shards must be found by listing them");

    // Two voters' catalogs will be put back to this moment, so all that follows is lost with the
    // other three.
    for &node in &two {
        lab.back_up(node).await;
    }
    let lost = lab.put("later", sea(2)).await;
    let anns = TokenFilter { id: None, user: Some("ann".into()) };
    lab.client.revoke_tokens(&anns).await.unwrap();
    // Everything moves to five new nodes, so the surviving logs know of no copy outside their own.
    lab.up("--nodes 15").await;
    for &node in &others {
        lab.command(&format!("node drain {} --wait", lab.cluster.nodes[node].url)).await.unwrap();
    }
    lab.command("status --wait").await.unwrap();
    eventually("they delete", async || others.iter().all(|&it| lab.files(it).is_empty())).await;
    assert_eq!(lab.nodes_where(|node| node.voter).await, voters);
    lab.kill(&voters).await;
    let dir = lab.cluster.nodes[0].dir.parent().unwrap().to_owned();
    for &node in &two {
        lab.roll_back_catalog(node);
        lab.command(&format!("up --only {node} --dir {}", dir.display())).await.unwrap();
    }
    assert!(all_shards.is_subset(&lab.shards(two.into_iter().chain(10..15))));

    let said = lab.recover().await;
    assert!(said.contains("It is known to lack at least"), "{said}");
    assert!(lab.is_refused(&lab.client.for_token(&ann).unwrap()).await);
    assert_eq!(lab.current("later").await.unwrap_err().kind, ErrorKind::NotFound);
    lab.settle_at(12).await;
    lab.check_copies(&kept).await;
    let new = lab.put("later", sea(3)).await;
    assert!(new.info.version > lost.info.version && new.job.id > lost.job.id);

    // The three have their disks, and are a quorum of the old catalog.
    lab.up("").await;
    lab.settle().await;
    for node in three {
        let client = lab.via(node).with_given_nodes_only();
        assert_eq!(client.array("later", None).await.unwrap().version, new.info.version);
    }
    lab.check_copies(&kept).await;
    lab.check_copies(&new).await;
}

#[tokio::test]
async fn places_of_stripes_that_moved_after_the_newest_surviving_log_are_found() {
    let mut lab = Lab::start(&format!("--nodes 9 --striping always {SMALL_BRICKS}")).await;
    lab.command("status --wait --wait-healthy").await.unwrap();
    let heat = lab.compute(&lab.put("sea", sea(1)).await, &cumsum(), "heat").await;
    assert!(lab.has_parity(heat.job.id));
    let voters = lab.nodes_where(|node| node.voter).await;
    let (others, (two, three)) = (lab.nodes_where(|node| !node.voter).await, voters.split_at(2));
    for &node in two {
        lab.back_up(node).await;
    }
    lab.up("--nodes 14").await;
    for &node in &others {
        lab.command(&format!("node drain {} --wait", lab.cluster.nodes[node].url)).await.unwrap();
    }
    lab.command("status --wait").await.unwrap();
    eventually("they delete", async || others.iter().all(|&it| lab.files(it).is_empty())).await;
    assert_eq!(lab.nodes_where(|node| node.voter).await, voters);

    // Two of the three are lost for good, and the third comes back after the recovery.
    lab.kill(&[two[0], two[1], three[0]]).await;
    lab.erase(&three[1..]).await;
    let dir = lab.cluster.nodes[0].dir.parent().unwrap().to_owned();
    for &node in two {
        lab.roll_back_catalog(node);
        lab.command(&format!("up --only {node} --dir {}", dir.display())).await.unwrap();
    }
    lab.recover().await;
    lab.up("").await;
    lab.settle().await;
    lab.check(&heat).await;
    lab.check_copies(&heat).await;
}

#[tokio::test]
async fn a_restore_never_accepts_what_was_revoked_after_the_backup() {
    let mut lab = Lab::start(&format!("--nodes 5 {SMALL_BRICKS}")).await;
    let kept = lab.put("sea", sea(1)).await;
    let token = lab.client.create_token("ann").await.unwrap().token;
    let ann = lab.client.for_token(&token).unwrap();
    let url = lab.client.zarr_url(&kept.info, &UrlRequest::default()).await.unwrap();
    let nodes = lab.cluster.nodes.clone();
    let tar = |mode: &str| {
        for dir in nodes.iter().map(|node| &node.dir) {
            let mut tar = Command::new("tar");
            tar.arg("-C").arg(dir).arg(mode).arg(dir.with_extension("tar"));
            assert!(tar.arg(".").status().unwrap().success());
        }
    };
    lab.command("down").await.unwrap();
    tar("-cf");
    lab.up("").await;
    let mut lost = lab.put("sea", sea(2)).await;
    lab.command("token revoke --user ann").await.unwrap();
    let all = UrlFilter { name: Some("sea".into()), ..UrlFilter::default() };
    lab.client.revoke_urls(&all).await.unwrap();

    // The second time, the folder's token is one that the backup has never heard of.
    for _ in 0..2 {
        lab.command("down").await.unwrap();
        for node in &nodes {
            fs::remove_dir_all(&node.dir).unwrap();
            fs::create_dir(&node.dir).unwrap();
        }
        tar("-xf");
        lab.up("").await;
        let listing = lab.bare_request(0, "/v1/arrays").bearer_auth(&token).send();
        let (listing, zarr_status) = tokio::join!(listing, lab.zarr_status(0, &url.path));
        assert_eq!((listing.unwrap().status().as_u16(), zarr_status), (503, 503));

        let before = lab.client.clone();
        lab.command("recover --restored").await.unwrap();
        lab.take_new_token();
        assert!(lab.is_refused(&ann).await && lab.is_refused(&before).await);
        for node in 0..5 {
            assert_eq!(lab.zarr_status(node, &url.path).await, 410);
        }
        lab.check_copies(&kept).await;
        let new = lab.put("sea", sea(3)).await;
        assert!(new.info.version > lost.info.version && new.job.id > lost.job.id);
        lost = new;
    }
}
