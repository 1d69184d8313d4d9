//! Reaching many workers through a few.
//!
//! A coordinator is a worker too, and would finish last if it spoke to a thousand nodes itself. So
//! it divides them into a few *groups*. The first node of each is its *forwarder*, which passes the
//! assignments on and brings the reports back. In a small job every group is one node. A forwarder
//! remembers nothing, so any other node can take its place.

use std::time::Duration;

use futures::{FutureExt, future::join_all};
use halocline_core::{Counters, ErrorKind, JobId, Peer, Result};
use halocline_platform::Account;
use postcard::ser_flavors::Size;
use tokio::time::{sleep, timeout};

use crate::{
    local::{LocalNode, errand},
    timeouts,
    wire::{Assignment, Forward, Heard, Release, Report, TaskState},
};

/// Sends a coordinator's messages to its workers, and forwards those of other coordinators.
pub struct FanOut {
    local: LocalNode,
}

impl FanOut {
    pub fn new(local: LocalNode) -> Self {
        Self { local }
    }

    /// Divides nodes into groups. The same nodes give the same groups whoever asks, so a forwarder's
    /// connections are still open from the last job. A silent node is a group of its own.
    pub fn groups(&self, nodes: &[Peer], max_silence: Duration) -> Vec<Vec<Peer>> {
        let mut nodes = nodes.to_vec();
        nodes.sort();
        let mut groups = Vec::new();
        for group in nodes.chunks(nodes.len().div_ceil(self.local.settings.lines).max(1)) {
            let (silent, answering): (Vec<_>, Vec<_>) = group
                .iter()
                .cloned()
                .partition(|peer| self.local.peers.is_silent(peer, max_silence));
            groups.extend(silent.into_iter().map(|peer| vec![peer]));
            if !answering.is_empty() {
                groups.push(answering);
            }
        }
        groups
    }

    /// Gives a group its assignments, and says what came of each.
    pub async fn send(&self, call: Forward, account: &Account) -> Vec<Heard> {
        let count = call.assignments.len();
        if count == 1 {
            return self.send_each(call, account).await;
        }
        let (forwarder, max_silence) = (call.assignments[0].0.clone(), call.max_silence);
        let hold = call.assignments.iter().map(|(_, it)| it.hold).max().unwrap_or_default();
        let network = &self.local.platform.network;
        // The forwarder must take the setups in, and then pass each on.
        let setups = call.assignments.iter().map(|(_, it)| setup_bytes(it, &call.spec));
        let passing_on = network.carrying(&forwarder.addr, setups.sum());
        let taking_in = network.carrying(&forwarder.addr, call.spec.len());
        let silence = self.local.peers.silence(&forwarder, max_silence);
        let of_forwarder = tokio::select! {
            biased;
            reply = self.local.peers.send(&forwarder, call, Some(account)) => match reply {
                Ok((heard, counts)) => {
                    account.merge(&counts);
                    return heard;
                }
                Err(_) => Heard::Down,
            },
            () = silence.then(|()| taking_in) => Heard::Down,
            () = sleep(hold + 4 * max_silence).then(|()| passing_on) => Heard::Nothing,
        };
        // A forwarder that fails says nothing about the rest of its group.
        let mut heard = vec![Heard::Nothing; count];
        heard[0] = of_forwarder;
        heard
    }

    /// Acts as the forwarder of a group.
    pub async fn forward(&self, call: Forward) -> Result<(Vec<Heard>, Counters)> {
        let account = errand(0);
        Ok((self.send_each(call, &account).await, account.take()))
    }

    async fn send_each(&self, call: Forward, account: &Account) -> Vec<Heard> {
        let Forward { spec, assignments, max_silence } = call;
        let send = |(peer, mut assignment): (Peer, Assignment)| {
            if let Some(setup) = &mut assignment.setup {
                setup.spec = spec.clone();
            }
            self.send_one(peer, assignment, max_silence, account)
        };
        join_all(assignments.into_iter().map(send)).await
    }

    async fn send_one(
        &self,
        peer: Peer,
        assignment: Assignment,
        max_silence: Duration,
        account: &Account,
    ) -> Heard {
        let (peers, hold) = (&self.local.peers, assignment.hold);
        let bytes = assignment.setup.as_ref().map_or(0, |it| setup_bytes(&assignment, &it.spec));
        let carrying = self.local.platform.network.carrying(&peer.addr, bytes).shared();
        let silence = sleep(hold).then(|()| peers.silence(&peer, max_silence));
        let attempts =
            Vec::from_iter(assignment.tasks.iter().map(|(&shard, task)| (shard, task.0)));
        tokio::select! {
            biased;
            reply = peers.send(&peer, assignment, Some(account)) => match reply {
                Ok(Some(report)) => Heard::Report(report.into()),
                Ok(None) => Heard::Forgotten,
                // Any other node would meet the same bug, so its tasks have failed for good.
                Err(error) if error.kind == ErrorKind::Internal && !attempts.is_empty() => {
                    let failed = TaskState::Failed { error, unfinished: Vec::new() };
                    let tasks = attempts.into_iter().map(|(shard, it)| (shard, (it, failed.clone())));
                    Heard::Report(Report { tasks: tasks.collect(), ..Report::default() }.into())
                }
                Err(_) => Heard::Down,
            },
            () = silence.then(|()| carrying.clone()) => Heard::Down,
            () = sleep(hold + 3 * max_silence).then(|()| carrying.clone()) => Heard::Nothing,
        }
    }

    /// Tells these workers, in the background, that a job has ended.
    pub fn release(&self, workers: &[Peer], job: JobId, has_leftovers: bool) {
        for mut group in self.groups(workers, timeouts::JOB_POLL) {
            let forwarder = group.remove(0);
            self.send_release(forwarder, Release { job, has_leftovers, pass_to: group });
        }
    }

    /// Passes a release on to the rest of this node's group.
    pub fn forward_release(&self, call: &Release) {
        for peer in &call.pass_to {
            self.send_release(peer.clone(), Release { pass_to: Vec::new(), ..*call });
        }
    }

    fn send_release(&self, peer: Peer, call: Release) {
        let peers = self.local.peers.clone();
        tokio::spawn(
            async move { timeout(timeouts::RELEASE, peers.send(&peer, call, None)).await },
        );
    }
}

/// The size of an assignment's setup, if it has one, once that holds this spec.
pub(super) fn setup_bytes(assignment: &Assignment, spec: &[u8]) -> usize {
    assignment.setup.as_ref().map_or(0, |setup| {
        let manifests =
            postcard::serialize_with_flavor::<_, _, usize>(&setup.manifests, Size::default());
        spec.len() + manifests.expect("plain data always serialises")
    })
}
