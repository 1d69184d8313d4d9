//! Tokens and shares, on nodes that are connected and on one that is not.

use halocline_core::{Digest, ErrorKind::*};
use tokio::time::sleep;

use super::rig::{Rig, seconds, until};
use crate::{Share, ShareFilter, ShareKey, SharedVersion, User};

fn hash(token: &str) -> Digest {
    Digest::of(token.as_bytes())
}

fn first() -> Digest {
    hash("admin token")
}

impl Rig {
    /// Makes a token whose text is its user's name.
    pub async fn add_user(&self, name: &str, admin: bool) -> halocline_core::Result<()> {
        self.node(0).add_token(hash(name), User { name: name.into(), admin }, first()).await
    }
}

#[tokio::test(start_paused = true)]
async fn a_new_token_works_everywhere_at_once() {
    let rig = Rig::founded(2, 6).await;
    assert!(rig.node(5).authenticate(first()).await.unwrap().admin);
    assert_eq!(rig.node(5).authenticate(hash("ann")).await.unwrap_err().kind, Unauthenticated);
    assert_eq!(rig.add_user("admin", false).await.unwrap_err().kind, Invalid);
    rig.add_user("ann", false).await.unwrap();
    let user = rig.node(5).authenticate(hash("ann")).await.unwrap();
    assert_eq!((user.name.as_str(), user.admin), ("ann", false));
}

/// A node whose clock has stood still, as in a suspend, cannot tell this from a cut of hours.
#[tokio::test(start_paused = true)]
async fn a_node_that_is_cut_off_takes_no_token_however_little_time_has_passed() {
    let rig = Rig::founded(6, 6).await;
    let ranks = rig.by_rank().await;
    for at in [ranks[5], ranks[0]] {
        rig.node(at).authenticate(first()).await.unwrap();
        rig.isolate(&[at]);
        assert_eq!(rig.node(at).authenticate(first()).await.unwrap_err().kind, Unavailable);
    }
}

#[tokio::test(start_paused = true)]
async fn no_node_takes_a_token_once_its_revocation_has_returned() {
    // The node that is cut off is the leader, another voter, or neither.
    for rank in [0, 1, 5] {
        let rig = Rig::founded(3, 6).await;
        rig.add_user("ann", false).await.unwrap();
        let ranks = rig.by_rank().await;
        for at in 0..6 {
            rig.node(at).authenticate(hash("ann")).await.unwrap();
        }
        let cut_off = ranks[rank];
        rig.isolate(&[cut_off]);
        rig.node(ranks[2]).revoke_tokens([hash("ann")].into(), first()).await.unwrap();
        let verdicts = (0..6).map(|at| rig.node(at).authenticate(hash("ann")));
        for (at, verdict) in futures::future::join_all(verdicts).await.into_iter().enumerate() {
            let due = if at == cut_off { Unavailable } else { Unauthenticated };
            assert_eq!(verdict.unwrap_err().kind, due);
        }

        rig.net.heal();
        let node = rig.node(cut_off);
        until("it hears", async || node.status().await.ok()).await;
        // A late copy of the call that made it.
        rig.add_user("ann", false).await.unwrap();
        assert_eq!(node.authenticate(hash("ann")).await.unwrap_err().kind, Unauthenticated);
    }
}

#[tokio::test(start_paused = true)]
async fn one_administrators_token_always_remains() {
    let mut rig = Rig::founded(4, 5).await;
    let refusal = rig.node(0).revoke_tokens([first()].into(), first()).await.unwrap_err();
    assert_eq!(refusal.kind, Conflict);
    rig.add_user("bo", true).await.unwrap();
    rig.add_user("cy", true).await.unwrap();
    rig.node(0).revoke_tokens([first()].into(), first()).await.unwrap();
    assert_eq!(rig.add_user("di", true).await.unwrap_err().kind, Unauthenticated);

    let (one, other) = tokio::join!(
        rig.node(1).revoke_tokens([hash("bo")].into(), hash("cy")),
        rig.node(2).revoke_tokens([hash("cy")].into(), hash("bo")),
    );
    assert!(one.is_ok() != other.is_ok());

    // The first token is in every node's keys, and a restart must not bring it back.
    rig.cut_power(0..5);
    rig.start_all(0..5).await;
    assert!(rig.node(3).authenticate(first()).await.is_err());
    rig.healthy().await;
    assert_eq!(rig.node(3).authenticate(first()).await.unwrap_err().kind, Unauthenticated);
    assert_eq!(rig.node(3).tokens().await.unwrap().len(), 1);
}

#[tokio::test(start_paused = true)]
async fn a_share_ends_with_its_time_its_revocation_or_its_token() {
    let rig = Rig::founded(5, 5).await;
    rig.add_user("ann", false).await.unwrap();
    let (node, version) = (rig.node(1), rig.create("sst", &[0, 1, 2]).await);
    let now_ms = node.clock_ms().await.unwrap();
    let share = |id, life_ms, token| Share {
        key: ShareKey { expires_ms: now_ms + life_ms, id },
        user: "ann".into(),
        token,
        name: "sst".into(),
        version: 1,
        cells: version.cells,
        end_date_ms: None,
    };
    let hour = 3_600_000;
    let [brief, revoked, anns, lasting] = [
        share(1, 5_000, first()),
        share(2, hour, first()),
        share(3, hour, hash("ann")),
        share(4, hour, first()),
    ];
    for share in [&brief, &revoked, &anns, &lasting] {
        node.share(share.clone()).await.unwrap();
        assert_eq!(
            rig.node(2).shared(share.key).await,
            Ok(SharedVersion { user: "ann".into(), version: version.clone() })
        );
    }
    node.revoke_shares(vec![revoked.key]).await.unwrap();
    node.share(revoked.clone()).await.unwrap();
    node.revoke_tokens([hash("ann")].into(), first()).await.unwrap();
    assert_eq!(node.share(share(5, hour, hash("ann"))).await.unwrap_err().kind, Unauthenticated);
    sleep(seconds(5)).await;
    for (share, how) in [(brief, "expired"), (revoked, "revoked"), (anns, "revoked")] {
        let refusal = rig.node(2).shared(share.key).await.unwrap_err();
        assert!(refusal.kind == Gone && refusal.message.contains(how), "{refusal}");
    }
    let left = node.shares(ShareFilter::default()).await.unwrap().shares;
    assert_eq!(left, [Share { end_date_ms: left[0].end_date_ms, ..lasting }]);
}

impl Rig {
    /// A share of a new array for this many seconds, which has yet to be recorded.
    async fn draft_share(&self, life_seconds: u64) -> Share {
        let version = self.create("sst", &[0, 1, 2]).await;
        let expires_ms = self.node(0).clock_ms().await.unwrap() + 1000 * life_seconds;
        Share {
            key: ShareKey { expires_ms, id: 1 },
            user: "ann".into(),
            token: first(),
            name: version.name,
            version: version.number,
            cells: version.cells,
            end_date_ms: None,
        }
    }

    /// Shares a new array for this many seconds.
    async fn share_for(&self, life_seconds: u64) -> ShareKey {
        let (node, share) = (self.node(0), self.draft_share(life_seconds).await);
        node.share(share.clone()).await.unwrap();
        node.shared(share.key).await.unwrap();
        share.key
    }

    async fn assert_expired(&self, at: usize, key: ShareKey) {
        let node = self.node(at);
        let answer = until("the catalog answers", async || {
            Some(node.shared(key).await).filter(|it| !matches!(it, Err(e) if e.kind == Unavailable))
        });
        let refusal = answer.await.unwrap_err();
        assert!(refusal.kind == Gone && refusal.message.contains("expired"), "{refusal}");
        assert_eq!(node.shares(ShareFilter::default()).await.unwrap().shares, []);
    }
}

#[tokio::test(start_paused = true)]
async fn a_share_with_no_date_is_revoked_before_it_is_read_or_listed() {
    for is_listed_first in [false, true] {
        let rig = Rig::founded(9, 5).await;
        let (ranks, undated) = (rig.by_rank().await, rig.draft_share(3600).await);
        let (node, dated) = (rig.node(ranks[1]), ShareKey { id: 2, ..undated.key });
        node.share(Share { key: dated, ..undated.clone() }).await.unwrap();
        rig.node(ranks[0]).share_undated(undated.clone()).await;
        if is_listed_first {
            assert_eq!(node.shares(ShareFilter::default()).await.unwrap().shares.len(), 1);
        }
        let refusal = node.shared(undated.key).await.unwrap_err();
        assert!(refusal.kind == Gone && refusal.message.contains("halocline url"), "{refusal}");
        node.shared(dated).await.unwrap();
    }
}

const YEAR_MS: i64 = 365 * 24 * 3_600_000;

#[tokio::test(start_paused = true)]
async fn an_expired_share_stays_expired_under_a_new_leader_whatever_the_date() {
    // It is read, or listed, the moment that it expires. Or else nobody looks for a while.
    for greeting in ["read", "list", "none"] {
        let mut rig = Rig::founded(6, 5).await;
        let (ranks, key) = (rig.by_rank().await, rig.share_for(60).await);
        rig.machines.iter().for_each(|machine| machine.set_clock_skew(-YEAR_MS));
        sleep(seconds(60)).await;
        let node = rig.node(ranks[1]);
        match greeting {
            "read" => assert_eq!(node.shared(key).await.unwrap_err().kind, Gone),
            "list" => assert_eq!(node.shares(ShareFilter::default()).await.unwrap().shares, []),
            _ => sleep(seconds(2)).await,
        }
        rig.crash(ranks[0]);
        rig.assert_expired(ranks[1], key).await;
    }
}

#[tokio::test(start_paused = true)]
async fn a_share_is_not_prolonged_by_an_election_or_by_a_stop_of_the_cluster() {
    for stops_all in [false, true] {
        let mut rig = Rig::founded(7, 5).await;
        let (ranks, key) = (rig.by_rank().await, rig.share_for(60).await);
        sleep(seconds(50)).await;
        let stopped = if stops_all { &ranks[..] } else { &ranks[..1] };
        rig.cut_power(stopped.iter().copied());
        sleep(seconds(11)).await;
        rig.start_all(stopped.iter().copied()).await;
        rig.assert_expired(ranks[1], key).await;
    }
}

#[tokio::test(start_paused = true)]
async fn two_voters_with_wrong_dates_do_not_end_a_share_early() {
    for skew_ms in [-YEAR_MS, YEAR_MS] {
        let rig = Rig::founded(8, 5).await;
        let ranks = rig.by_rank().await;
        let set_dates = async |skew_ms| {
            ranks[..2].iter().for_each(|&at| rig.machines[at].set_clock_skew(skew_ms));
            sleep(seconds(2)).await;
        };
        set_dates(skew_ms).await;
        let key = rig.share_for(60).await;
        set_dates(-skew_ms).await;
        sleep(seconds(57)).await;
        rig.node(ranks[2]).shared(key).await.unwrap();
    }
}
