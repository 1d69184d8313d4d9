//! What must come true once the faults have ended.

use halocline_catalog::{NodeStatus, Phase, Sanction, Status};
use halocline_core::{ErrorKind, Result, ensure};

use crate::{Client, decode_stripes, workload::NAMES};

/// Waits until every node is back, and every version has three good copies.
pub async fn repaired(client: &Client<'_>) {
    let attempt = async || {
        check_nodes(client).await?;
        check_copies(client).await?;
        check_nodes(client).await
    };
    client.cluster.eventually("repair", attempt).await;
    let mut ledger = client.ledger.borrow_mut();
    ledger.harmed.clear();
    ledger.repaired_at = ledger.now();
    tracing::info!("repaired");
}

/// Waits until nothing is left to move: new nodes have their share, draining ones have nothing, and
/// no substitute remains.
pub async fn settled(client: &Client<'_>) {
    let attempt = async || {
        let status = client.ask(async |engine| engine.catalog().status().await).await?;
        let serving = status.nodes.iter().filter(|node| node.phase == Phase::Serving).count();
        let is_done = |node: &NodeStatus| match node.phase {
            Phase::Serving | Phase::Drained => true,
            // The catalog keeps it while it has too few others.
            Phase::Draining | Phase::Leaving => serving < 5 && node.voter,
            Phase::Joining => false,
        };
        ensure!(
            status.backlog.is_clear && status.nodes.iter().all(is_done),
            Unavailable,
            "{status:?}"
        );
        Ok(())
    };
    client.cluster.eventually("the end of all moves", attempt).await;
}

async fn check_nodes(client: &Client<'_>) -> Result<()> {
    let (cluster, mut peers) = (client.cluster, Vec::new());
    for node in 0..cluster.machines.len() {
        cluster.start(node).transpose()?;
        let peer = cluster.ask(node, async move |engine| {
            ensure!(
                engine.catalog().directives().borrow().is_some(),
                Unavailable,
                "node {node} has not joined"
            );
            Ok(engine.catalog().me().clone())
        });
        peers.push(peer.await?);
    }
    peers.sort();
    let status = client.ask(async |engine| engine.catalog().status().await).await?;
    let Status { ready, backlog, catalog_losses_tolerable, data_losses_tolerable, .. } = status;
    let all_back =
        status.nodes.iter().map(|node| node.alive.then_some(&node.peer)).eq(peers.iter().map(Some));
    // A node that is set aside, and cannot be spared, has copies that count for nothing.
    let is_kept_aside = |node: &&NodeStatus| {
        matches!(node.phase, Phase::Joining | Phase::Serving)
            && node.suspicion.is_some_and(|it| it.sanction == Sanction::SetAside)
    };
    let kept_aside = status.nodes.iter().filter(is_kept_aside).count() as u32;
    let is_safe = (backlog.groups_filling, backlog.repair_bytes) == (0, 0)
        && catalog_losses_tolerable == 2
        && data_losses_tolerable + kept_aside >= 2;
    ensure!(ready && all_back && is_safe, Unavailable, "{status:?}");
    Ok(())
}

async fn check_copies(client: &Client<'_>) -> Result<()> {
    for version in client.versions().await {
        let name = format!("{}@{}", version.name, version.number);
        let found = match client
            .ask(async move |engine| engine.replicator().verify(&version).await)
            .await
        {
            Err(cause) if cause.kind == ErrorKind::Gone => continue,
            found => found?,
        };
        let is_whole = found.copies_good >= 3 * found.bricks && found.copies_damaged == 0;
        ensure!(is_whole, Unavailable, "{name} has {found:?}");
    }
    Ok(())
}

/// Checks that the cluster mends itself, has lost nothing, and deletes all once it is purged.
pub async fn audit(client: &Client<'_>) {
    repaired(client).await;
    let jobs = client.insist("the jobs", async |engine| engine.catalog().jobs(usize::MAX).await);
    for job in jobs.await.expect("jobs can be listed") {
        client.wait(&job).await;
    }
    settled(client).await;
    repaired(client).await;
    client.ledger.borrow().check_numbers();
    for name in NAMES {
        client.open(name).await;
    }
    for version in client.versions().await {
        client.read(&version, &version.schema.region).await;
        client.read_labels(&version).await;
    }
    decode_stripes(client).await;

    for name in NAMES {
        client.remove(name, true).await;
    }
    let is_empty = async || {
        for machine in &client.cluster.machines {
            let files = machine.files();
            let stays = |path: &str| {
                let is_marker = ["disks", ".disks", "probe"].contains(&path)
                    || path.starts_with(halocline_platform::SET_ASIDE_PREFIX);
                path.starts_with("catalog/") || (is_marker && machine.drives().len() > 1)
            };
            let left = files.iter().find(|(path, _)| !stays(path));
            ensure!(left.is_none(), Unavailable, "{} still has {left:?}", machine.addr());
        }
        Ok(())
    };
    client.cluster.eventually("deletion", is_empty).await;
}
