//! The cluster's queue: a job starts once each of its nodes has room for it.
//!
//! A running job costs its nodes messages, memory and open files even while it gets no core, so too
//! many at once finish fewer than a few do. A waiting one costs them nothing, and spends no attempts.
//!
//! Each coordinator tells the catalog's leader its jobs' [claims](claim), and the [`usher`] there
//! applies the [`rules`]. Nothing is stored, and no answer depends on the queue: a new leader hears
//! all claims again, and a coordinator that reaches none starts a few jobs by itself.
//!
//! A large job also waits for a running *twin*, which has the same program and sources, and then links its bricks.

mod claim;
mod rules;
mod usher;

use std::{collections::BTreeMap, sync::Arc, time::Duration};

use futures::{StreamExt, stream::FuturesUnordered};
use halocline_catalog::Job;
use halocline_core::{JobId, Placement};
use parking_lot::Mutex;
use tokio::{
    sync::{Notify, watch},
    time::{Instant, sleep, timeout},
};
pub use usher::Usher;

use crate::{
    local::LocalNode,
    timeouts,
    wire::{Claim, Positions, TakeTurns},
};

/// How many small jobs a coordinator runs without asking while the cluster is quiet, and how many
/// of each user and line while it cannot ask.
const UNASKED: usize = 2;
/// The cluster is quiet once none of this node's jobs has had to ask for this long.
const QUIET_AFTER: Duration = Duration::from_secs(1);
/// How many of a coordinator's waiting jobs in each line the leader hears of.
const MOST_TOLD: usize = 64;
/// It also hears of this many of a user's on each set of nodes, since those in front may have no room.
const TOLD_ALIKE: usize = 4;

/// The turns of the jobs that this node coordinates.
pub struct Turns {
    local: LocalNode,
    state: Mutex<State>,
    has_news: Notify,
}

#[derive(Default)]
struct State {
    jobs: BTreeMap<(JobId, u64), Entry>,
    /// When a job last found others in its way here.
    crowded: Option<Instant>,
}

struct Entry {
    claim: Claim,
    since: Instant,
    position: watch::Sender<u32>,
    twin: Option<JobId>,
}

/// A job's position in the queue, and then its room on the nodes, until this is dropped.
pub struct Turn {
    turns: Arc<Turns>,
    key: (JobId, u64),
    /// From 1, or 0 once the job may run.
    pub position: watch::Receiver<u32>,
    /// Whether its room is mostly memory, which its workers should give up as soon as it ends.
    pub is_heavy: bool,
}

impl Turn {
    /// The job with the same recipe that this one has waited for, and how long ago it began to wait.
    pub fn twin(&self) -> Option<(JobId, Duration)> {
        let state = self.turns.state.lock();
        state.jobs.get(&self.key).and_then(|entry| Some((entry.twin?, entry.since.elapsed())))
    }
}

impl Drop for Turn {
    fn drop(&mut self) {
        self.turns.state.lock().jobs.remove(&self.key);
        self.turns.has_news.notify_one();
    }
}

impl Turns {
    pub fn start(local: LocalNode) -> Arc<Self> {
        let turns = Arc::new(Self { local, state: Mutex::default(), has_news: Notify::new() });
        tokio::spawn(turns.clone().keep_leader_told());
        turns
    }

    /// Puts a job in the queue. `placement` has the nodes that it will run on, if those are known.
    pub fn join(self: &Arc<Self>, job: &Job, placement: Option<&Placement>) -> Turn {
        let (mut claim, since) = (claim::of(&self.local, job, placement), Instant::now());
        let mut state = self.state.lock();
        if state.claims().filter(|other| other.line == claim.line).nth(UNASKED - 1).is_some() {
            state.crowded = Some(since);
        }
        let is_quiet = state.crowded.is_none_or(|at| at.elapsed() >= QUIET_AFTER);
        claim.is_running = claim.line == 0 && is_quiet;
        let (sender, position) = watch::channel(u32::from(!claim.is_running));
        let (key, is_heavy) = ((job.id, job.fence), claim.line == claim::HEAVY_LINE);
        state.jobs.insert(key, Entry { claim, since, position: sender, twin: None });
        self.has_news.notify_one();
        Turn { turns: self.clone(), key, position, is_heavy }
    }

    /// A small job in a quiet cluster ends before the leader is told of it.
    async fn keep_leader_told(self: Arc<Self>) {
        let is_worth_telling =
            |it: &Entry| !it.claim.is_running || it.since.elapsed() >= timeouts::JOB_POLL;
        loop {
            if self.state.lock().jobs.is_empty() {
                self.has_news.notified().await;
            } else if self.state.lock().jobs.values().any(is_worth_telling) {
                self.converse().await;
            } else {
                drop(timeout(timeouts::JOB_POLL, self.has_news.notified()).await);
            }
        }
    }

    /// Keeps a call open at the leader, until it has been told that this node has no job left.
    async fn converse(&self) {
        let (mut calls, mut answered, mut has_told_of_some) =
            (FuturesUnordered::new(), Instant::now(), true);
        loop {
            tokio::select! {
                biased;
                reply = calls.next() => {
                    match reply {
                        Some(Some(positions)) => {
                            answered = Instant::now();
                            self.state.lock().take_positions(&positions);
                        }
                        Some(None) if answered.elapsed() > 2 * timeouts::JOB_POLL => {
                            self.state.lock().start_unasked();
                        }
                        _ => {}
                    }
                    if !calls.is_empty() {
                        continue;
                    } else if !has_told_of_some {
                        return;
                    }
                }
                () = self.has_news.notified(), if calls.len() < 2 => {}
            }
            let claims = self.state.lock().to_tell();
            has_told_of_some = !claims.is_empty();
            calls.push(self.ask(claims));
        }
    }

    /// None if the leader does not answer, or is replaced.
    async fn ask(&self, claims: Vec<Claim>) -> Option<Positions> {
        let (local, leader, asked) = (&self.local, self.local.catalog.leader(), Instant::now());
        let call = TakeTurns { coordinator: local.me().id, claims };
        let asking = async {
            if let Some(leader) = &leader
                && let Ok(positions) = local.peers.send(leader, call, None).await
            {
                return Some(positions);
            }
            sleep(timeouts::STAFFING_PERIOD).await;
            None
        };
        let giving_up = async {
            while local.catalog.leader() == leader && asked.elapsed() < timeouts::INSPECTION {
                sleep(timeouts::STAFFING_PERIOD).await;
            }
        };
        tokio::select! {
            biased;
            positions = asking => positions,
            () = giving_up => None,
        }
    }
}

impl State {
    fn claims(&self) -> impl Iterator<Item = &Claim> {
        self.jobs.values().map(|entry| &entry.claim)
    }

    /// The running jobs, and of each line's waiting ones the first few and the oldest. Each user may
    /// add as many again that are unlike those.
    fn to_tell(&self) -> Vec<Claim> {
        let mut lines = BTreeMap::new();
        for claim in self.claims().filter(|claim| !claim.is_running) {
            lines.entry(claim.line).or_insert((claim.job, 0));
        }
        let (mut alike, mut added) = (BTreeMap::<_, usize>::new(), BTreeMap::<_, usize>::new());
        let waiting = rules::in_order(self.claims()).into_iter().filter(|claim| {
            let (oldest, count) = lines.get_mut(&claim.line).expect("the job is in its line");
            *count += 1;
            let alike = alike.entry((claim.line, claim.user, claim.nodes.clone())).or_default();
            *alike += 1;
            if *count <= MOST_TOLD || claim.job == *oldest {
                return true;
            }
            let added = added.entry((claim.line, claim.user)).or_default();
            *added += usize::from(*alike <= TOLD_ALIKE);
            *alike <= TOLD_ALIKE && *added <= MOST_TOLD
        });
        waiting.chain(self.claims().filter(|claim| claim.is_running)).cloned().collect()
    }

    /// A job of which the leader has not heard stands behind this node's others in its line.
    fn take_positions(&mut self, Positions { positions: told, twins }: &Positions) {
        let (mut last, mut positions) = (BTreeMap::<_, u32>::new(), BTreeMap::new());
        for claim in rules::in_order(self.claims()) {
            let last = last.entry(claim.line).or_default();
            let position = told.get(&claim.job).copied().unwrap_or(*last + 1);
            *last = position.max(*last);
            positions.insert(claim.job, position);
        }
        for entry in self.jobs.values_mut().filter(|entry| !entry.claim.is_running) {
            if entry.since.elapsed() >= timeouts::STAFFING_PERIOD {
                self.crowded = Some(Instant::now());
            }
            entry.twin = twins.get(&entry.claim.job).copied().or(entry.twin);
            let position = positions[&entry.claim.job];
            entry.claim.is_running = position == 0;
            entry.position.send_if_modified(|shown| std::mem::replace(shown, position) != position);
        }
    }

    /// Starts just one job, since a leader that does not answer may be overloaded.
    fn start_unasked(&mut self) {
        let mut running = BTreeMap::<_, usize>::new();
        for claim in self.claims().filter(|claim| claim.is_running) {
            *running.entry((claim.user, claim.line)).or_default() += 1;
        }
        for Entry { claim, position, .. } in self.jobs.values_mut() {
            let count = running.entry((claim.user, claim.line)).or_default();
            if !claim.is_running && *count < UNASKED {
                claim.is_running = true;
                position.send_replace(0);
                return;
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use halocline_core::NodeId;

    use super::*;

    #[test]
    fn a_flood_hides_no_job_of_another_user_or_on_other_nodes_from_the_leader() {
        let mut state = State::default();
        let jobs = [(1, 1, 0); 1000].into_iter().chain([(2, 5000, 0), (1, 5000, 1)]);
        for ((user, work, node), job) in jobs.zip((0..).map(JobId)) {
            let nodes = Some(vec![NodeId(node)]);
            let claim =
                Claim { job, user, line: 0, work, part: 1, nodes, is_running: false, recipe: None };
            let entry =
                Entry { claim, since: Instant::now(), position: watch::Sender::new(1), twin: None };
            state.jobs.insert((job, 1), entry);
        }
        let told = Vec::from_iter(state.to_tell().iter().map(|claim| claim.job.0));
        assert_eq!(told[MOST_TOLD..], [1000, 1001]);
    }
}
