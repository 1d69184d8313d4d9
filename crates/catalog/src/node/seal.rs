//! Sealing a cluster so that its folders can be copied, and resuming it from one set of them.
//!
//! A seal is an entry of the log. Once that is committed, each node that hears of it takes a
//! [`Hold::Sealed`], which its folder and every copy of that keep. Sealed voters elect nobody.
//!
//! Resuming begins a new [lineage](crate::lineage) on most of the voters, in two steps.
//!
//! 1. Each sealed node durably records the id of the branch that it awaits. A run that finds such
//!    an id uses it, so an interrupted run and its repetition begin the same branch.
//! 2. One node takes the branch, and the others follow as they hear of it. The voters start on their
//!    own logs, as after a power cut, and their leader lifts the seal.
//!
//! A folder takes only one branch, so one set of folders never has two histories that can commit.

use std::collections::BTreeMap;

use futures::future::join_all;
use halocline_core::{Error, Peer, Result, ensure, error};
use tokio::{
    select,
    time::{sleep, timeout},
};

use super::{
    census::Census,
    recovery::{addresses, newest},
};
use crate::{
    Attendance,
    lineage::{Branch, Hold},
    node::LocalNode,
    state::change,
    timeouts,
    wire::{
        Greeting,
        recovery::{Fence, Propose, SealedMembers},
    },
};

impl LocalNode {
    /// Returns once most voters, and every other node that answers, have the seal on their disks.
    pub async fn seal(&self) -> Result<Attendance> {
        self.check_joined()?;
        let seal = select! {
            biased;
            seal = self.link.sealed() => seal,
            failure = self.log_seal() => return Err(failure),
        };
        let census = self.sealed_census(self.greet_whole_cluster().await, seal).await?;
        ensure!(
            has_most_voters(&census),
            Unavailable,
            "the seal is in the catalog's log, but most of its voters have yet to confirm it; \
             start them, and run this again before you copy any folder"
        );
        Ok(attendance(&census, &self.sealed_members(&census, seal).await?))
    }

    /// Commits a seal, and asks for news of it. It returns only if this node gets none in time.
    async fn log_seal(&self) -> Error {
        let link = &self.link;
        if let Err(refusal) = link.write(change::Seal { id: link.platform.host.random() }).await {
            return refusal;
        }
        let ask = async {
            loop {
                sleep(timeouts::TICK).await;
                link.greet_all(link.contacts()).await;
            }
        };
        timeout(timeouts::REQUEST, ask).await.ok();
        link.unavailable("its leader was lost as it was sealed")
    }

    /// Resumes the cluster from the sealed folders that this node can reach. It does nothing if this
    /// node's history began so already.
    pub async fn resume(&self, allows_absent: bool) -> Result<()> {
        self.check_joined()?;
        let greetings = self.greet_whole_cluster().await;
        let Some(seal) = greetings[0].standing.seal() else { return check_resumed(&greetings) };
        check_only_site(&greetings, seal)?;
        let census = self.sealed_census(greetings.clone(), seal).await?;
        ensure!(
            has_most_voters(&census),
            Unavailable,
            "most of the catalog's voters must run on sealed folders, and these do not: [{}] (by \
             their addresses before the move). Start them, or if their folders are lost, see \
             `halocline recover --help`",
            addresses(census.silent_voters()).join(", ")
        );
        let members = self.sealed_members(&census, seal).await?;
        // Nodes that have moved have forgotten their old addresses, but the catalog has them.
        let old_site = self.link.look_at(members.iter().map(|it| it.addr.clone()).collect()).await;
        check_only_site(&[greetings, old_site].concat(), seal)?;
        let Attendance { absent, .. } = attendance(&census, &members);
        ensure!(
            allows_absent || absent.len() < self.link.config.copies as usize,
            Unavailable,
            "these nodes do not run on sealed folders, and may have every copy of some cells: [{}] \
             (by their addresses before the move). Start them, on folders that were copied after \
             the seal, or go on without them with --allow-absent",
            absent.join(", ")
        );
        self.begin_resumed_branch(census, seal).await
    }

    async fn begin_resumed_branch(&self, mut census: Census, seal: u64) -> Result<()> {
        let (link, lineage) = (&self.link, census.lineage.clone());
        let peers = Vec::from_iter(census.findings.values().map(|it| it.peer.clone()));
        let ids = census.findings.values().filter_map(|it| match it.standing.hold {
            Some(Hold::Sealed { awaits, .. }) => awaits,
            _ => None,
        });
        // If runs have left different ids, the one on most nodes is likeliest to have been taken.
        let awaited =
            ids.clone().max_by_key(|&id| ids.clone().filter(|&other| other == id).count());
        // Two runs at once ask the same node, and so get the same id.
        let id = match awaited {
            Some(id) => id,
            None => {
                self.call_peer(&peers[0], Propose { branch: link.platform.host.random() }).await?
            }
        };
        let (hold, generation) =
            (Some(Hold::Sealed { seal, awaits: Some(id) }), census.generation());
        let fence = || Fence { lineage: lineage.clone(), generation, hold, attempts: [].into() };
        let answers = join_all(peers.iter().map(|peer| self.call_peer(peer, fence()))).await;
        // A node that fails here asks for its place later, as one does that was down.
        for (peer, _) in peers.iter().zip(answers).filter(|(_, answer)| answer.is_err()) {
            census.findings.remove(&peer.id);
        }
        ensure!(has_most_voters(&census), Unavailable, "most voters fell silent; run this again");

        let branch = Branch { id, is_restore: false, seal: Some(seal) };
        link.change_standing(|own| {
            if own.hold == hold {
                own.take_branch(branch);
            }
        });
        let has_begun = link.standing().lineage == lineage.then(branch);
        ensure!(has_begun, Unavailable, "this node could not resume; run this again");
        link.save_standing().await?;
        link.greet_all(peers.into_iter().map(|peer| peer.addr).collect()).await;
        Ok(())
    }

    /// A census of those who have this seal.
    async fn sealed_census(&self, mut greetings: Vec<Greeting>, seal: u64) -> Result<Census> {
        let lineage = greetings[0].standing.lineage.clone();
        greetings.retain(|it| it.standing.seal() == Some(seal) && it.standing.lineage == lineage);
        self.census_of(lineage, greetings).await
    }

    /// The cluster's members, provided that the newest log ends with this seal.
    pub(super) async fn sealed_members(&self, census: &Census, seal: u64) -> Result<Vec<Peer>> {
        let (source, _) = newest(census)?;
        self.call_peer(source, SealedMembers { seal }).await?.ok_or_else(|| {
            error!(
                Conflict,
                "the folder of the node at {} is sealed, but its catalog's log is from another \
                 time; remove that folder, and copy it again",
                source.addr
            )
        })
    }
}

fn has_most_voters(census: &Census) -> bool {
    census.newest().is_some_and(|(_, log)| census.has_majority(log, |_| true))
}

fn attendance(census: &Census, members: &[Peer]) -> Attendance {
    Attendance::of(members, |id| census.findings.contains_key(&id))
}

/// Answers a request to resume that has come to a node with no seal. Its greeting is the first.
fn check_resumed(greetings: &[Greeting]) -> Result<()> {
    let own = &greetings[0].standing;
    if own.hold.is_none() {
        let is_resumed = own.lineage.ends_with_resumption();
        ensure!(is_resumed, Conflict, "this cluster is not sealed, so there is nothing to resume");
        return Ok(());
    }
    // The client tries another node after `Unavailable`.
    let is_better = |it: &&Greeting| it.standing.hold.is_none() || it.standing.seal().is_some();
    Err(match greetings.iter().find(is_better) {
        Some(Greeting { from, .. }) => error!(
            Unavailable,
            "this node's folder has no seal; send the command to the node at {}", from.addr
        ),
        None => error!(
            Conflict,
            "these folders have no seal, so the cluster that they came from may have gone on \
             without them. To move it, run `halocline seal` there, and copy its folders again. To \
             use these as a backup, run `halocline recover --restored`"
        ),
    })
}

/// Refuses to resume beside another set of the same folders.
fn check_only_site(greetings: &[Greeting], seal: u64) -> Result<()> {
    let mut homes = BTreeMap::new();
    for Greeting { from, standing, .. } in greetings {
        ensure!(
            !standing.lineage.resumes(seal),
            Conflict,
            "this cluster has been resumed already, and goes on at {}; these folders lack whatever \
             it has done since, so stop their nodes",
            from.addr
        );
        if standing.seal() == Some(seal) {
            let home = *homes.entry(from.id).or_insert(&from.addr);
            ensure!(
                *home == from.addr,
                Conflict,
                "the nodes at {home} and {} run on copies of one folder; stop the machines that \
                 the cluster is not to use",
                from.addr
            );
        }
    }
    Ok(())
}
