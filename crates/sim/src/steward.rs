//! A user who restores, prunes and sets times to live, beside those who run jobs.

use std::time::Duration;

use fastrand::Rng;
use halocline_catalog::{Act, Acted, Pruning, Scope, Ttl, Version};
use halocline_core::{ErrorKind, Result};
use tracing::info;

use crate::{
    Client,
    client::{USER, user},
    workload::NAMES,
};

const ACTIONS: usize = 5;

pub async fn run(client: &Client<'_>, mut rng: Rng) {
    for _ in 0..ACTIONS {
        client.cluster.sleep(Duration::from_millis(rng.u64(..6000))).await;
        let name = NAMES[rng.usize(..NAMES.len())];
        match rng.u8(..5) {
            0 => client.prune(name, rng.u64(..3)).await,
            1 => client.let_expire(name, Duration::from_millis(rng.u64(..3000))).await,
            _ => {
                if let Some(version) = client.restore(name, rng.bool().then(|| rng.u64(1..5))).await
                {
                    client.read(&version, &version.schema.region).await;
                }
            }
        }
    }
}

impl Client<'_> {
    /// From now on this name may vanish.
    pub fn expect_expiry(&self, name: &str) {
        self.ledger.borrow_mut().expiring(name);
    }

    /// Asks for something as the arrays' owner, until there is an answer.
    pub async fn act(&self, act: Act) -> Result<Acted> {
        info!(?act, "act");
        let id = format!("act{}", self.ledger.borrow_mut().now());
        self.insist("an act", async move |engine| engine.catalog().act(&id, &user(USER), act).await)
            .await
    }

    /// Makes an older version current again, if it is still kept.
    pub async fn restore(&self, name: &str, number: Option<u64>) -> Option<Version> {
        let start = self.ledger.borrow_mut().restoring(name);
        let answer = self
            .act(Act::Restore { name: name.into(), number, ttl: None, spares_archive: false })
            .await;
        let version = match answer {
            Ok(Acted::Restored(version)) => Some(*version),
            Err(cause) if cause.kind != ErrorKind::Denied => None,
            other => panic!("{other:?}"),
        };
        let from = version.as_ref().and_then(|version| version.restored_from);
        assert!(number.zip(from).is_none_or(|(asked, got)| asked == got));
        self.ledger.borrow_mut().restored(name, start, version.as_ref());
        version
    }

    async fn prune(&self, name: &str, keep: u64) {
        let answer = self.act(Act::Prune(Pruning { scope: Scope::Name(name.into()), keep })).await;
        assert!(answer.is_ok() || answer.is_err_and(|cause| cause.kind == ErrorKind::NotFound));
    }

    /// Gives a name a short life, and lifts that once it may have ended.
    async fn let_expire(&self, name: &str, life: Duration) {
        let expiry = self.ledger.borrow_mut().expiring(name);
        for (ttl, pause) in
            [(Ttl::Ms(life.as_millis() as u64), 2 * life), (Ttl::Never, Duration::ZERO)]
        {
            let answer = self.act(Act::SetTtl { name: name.into(), ttl }).await;
            assert!(answer.is_ok() || answer.is_err_and(|cause| cause.kind == ErrorKind::NotFound));
            self.cluster.sleep(pause).await;
        }
        self.ledger.borrow_mut().removed(expiry);
    }
}
