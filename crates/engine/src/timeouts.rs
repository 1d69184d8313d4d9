//! Every timeout between nodes, and the order in which they must stand.
//!
//! None of them decides an answer. One that is too short causes needless work, and one that is too
//! long makes a fault cost more time. Those that [`Peers`](crate::local::Peers) waits out are
//! stretched while many peers are slow at once.

use std::time::Duration;

const fn millis(count: u64) -> Duration {
    Duration::from_millis(count)
}

const fn seconds(count: u64) -> Duration {
    Duration::from_secs(count)
}

// A peer is *silent* from the first ping that it leaves unanswered.

/// While a call waits, a peer that has not been heard from for this long is pinged.
pub const PING_AFTER: Duration = millis(200);
/// A ping that is still unanswered after this long is followed by another.
pub const PING_AGAIN_AFTER: Duration = seconds(1);
/// How long a ping is waited for. A late answer still shows that the peer is alive, and how slow.
pub const PING: Duration = seconds(15);
/// The silence after which another replica is asked as well.
pub const HEDGE_SILENCE: Duration = millis(300);
/// The same for a large job's work, whose cells may hold a first ping up. The second passes them.
const LONG_HEDGE_SILENCE: Duration = millis(1400);
/// The silence after which a call fails.
pub const CALL_SILENCE: Duration = seconds(5);

/// The silence after which another node is asked for some of a job's work.
pub const fn work_silence(is_small_job: bool) -> Duration {
    if is_small_job { HEDGE_SILENCE } else { LONG_HEDGE_SILENCE }
}

/// The silence after which a coordinator looks for substitutes for one of this many workers.
/// Among many nodes, one is more likely to be late by chance.
pub const fn worker_silence(workers: usize) -> Duration {
    millis(800 + workers as u64)
}

/// The silence that is waited out in a stage that has run this long. Substitutes would do a worker's
/// share again, so the more it has done, the more a pause is worth waiting for.
pub fn earned_silence(elapsed: Duration) -> Duration {
    (elapsed / 10).min(CALL_SILENCE - PING_AGAIN_AFTER)
}

// A peer that answers pings may still be *slow*. A stage's coordinator finds that out by comparing
// its nodes. The waits below are for what it cannot see. After one, another peer is asked as well.

/// No node is slow for a wait that is only this much longer than its peers have.
pub const HICCUP: Duration = millis(150);
/// A node that is still at work is not late until it has fallen this far behind its peers.
/// Sound nodes do so by less on any busy machine.
pub const LEAST_LAG: Duration = worker_silence(0);
/// How long a node avoids a slow peer, unless it hears the same again.
pub const AVOIDANCE: Duration = seconds(2);
/// A node earns the right to one hedge of a peer that is neither silent nor slow in each such period.
pub const HEDGE_PERIOD: Duration = seconds(1);
/// Within a stage, nothing is asked again for being late until no node has worked for this long.
pub const STANDSTILL: Duration = seconds(2);
/// For stored bytes.
pub const SLOW_READ: Duration = seconds(3);
/// For a total or a halo. It is multiplied by the number of exchanges that the value waits for.
pub const SLOW_SUMMARY: Duration = seconds(3);
/// For a shard. Four times what the other nodes took is added to it.
pub const SLOW_TASK: Duration = seconds(3);
/// For tiles of an import. Their reader may have many files to read first, and a second reader would
/// only add to the work.
pub const SLOW_IMPORT: Duration = seconds(300);
/// For a witness that reads one box of an import's files.
pub const SLOW_IMPORT_WITNESS: Duration = seconds(30);
/// For a total that an identical job is making on the same node. After that it is made twice.
pub const SHARED_TOTAL: Duration = seconds(30);
/// A call that a live peer leaves unanswered is sent again after this long, and then at doubling intervals.
pub const RESEND_AFTER: Duration = seconds(4);
/// How long a reply that cannot leave may hold memory. Its reader has probably stalled.
pub const REPLY_SENDING: Duration = millis(500);

// The coordinator and its workers.

/// How long a worker may hold an assignment's reply back while it has no news. Early in a stage it
/// is less, so that a small job soon finds a slow node.
pub const REPORT_HOLD: Duration = millis(300);
/// How often a coordinator looks for nodes to take the shards that are short of receipts.
pub const STAFFING_PERIOD: Duration = millis(100);
/// How long a node may take to restart. A long stage's stripes wait this long for one, and a little more.
pub const RESTART: Duration = seconds(5);
/// A task that has failed is tried again after this long.
pub const TASK_RETRY: Duration = seconds(1);
/// Once nothing but retries has happened for this long, an attempt starts no more, and ends with the last.
pub const STAGE_STUCK: Duration = seconds(8);
/// The same in a job that has lost some of an earlier stage, where some tasks are bound to fail.
pub const SALVAGE_STUCK: Duration = seconds(2);
/// An attempt that finishes no brick for this long is over, although its tasks are still under way.
pub const STAGE_HUNG: Duration = seconds(3600);
/// The longest pause between the catalog's records of the progress of a job that has had a setback.
pub const PROGRESS_RECORD: Duration = seconds(30);
/// How long the catalog must have been up before a replica's absence can fail a job.
pub const REJOIN: Duration = seconds(6);
/// How long another worker's request waits for this node's own assignment to arrive.
pub const ASSIGNMENT_WAIT: Duration = seconds(3);
/// A worker drops a run that no coordinator has asked about for this long.
pub const RUN_LEASE: Duration = seconds(20);
/// Stages that have taken less than this are run again by a new coordinator.
pub const QUICK_STAGES: Duration = seconds(1);
/// How long the news that a job has ended is worth sending. A worker that misses it waits out its lease.
pub const RELEASE: Duration = seconds(2);
/// How often a coordinator, or a client's node, looks whether a job has been cancelled or moved.
pub const JOB_POLL: Duration = millis(500);
/// How long a coordinator may take to say how its stage stands.
pub const INSPECTION: Duration = seconds(3);
/// How long after a look at a job's chart its workers go on reporting their bricks.
pub const CHART_WATCH: Duration = seconds(5);

// Witnesses, and chores on files.

/// How often a node that is waiting for witnesses looks whether the catalog has missed them.
pub const WITNESS_POLL: Duration = millis(100);
/// A chore that the network may have lost is first sent again after this long.
pub const CHORE_RESEND: Duration = seconds(10);
/// After this long a chore goes to another node.
pub const CHORE: Duration = seconds(600);
/// The pause before a chore that has failed is given to another node.
pub const CHORE_RETRY: Duration = millis(500);
/// How long the storage of backups may answer none of a node's calls. A bucket's client gives up sooner.
pub const STORAGE_SILENCE: Duration = seconds(60);
/// The same while large files are on their way, and how long a silence is remembered.
pub const STORAGE_BUSY: Duration = seconds(300);
/// How long a call waits for storage that has lately been silent.
pub const STORAGE_GLANCE: Duration = seconds(5);
/// How long a restore waits for one of its jobs before it asks again.
pub const RESTORE_WATCH: Duration = seconds(5);

const fn is_shorter(first: Duration, second: Duration) -> bool {
    first.as_nanos() < second.as_nanos()
}

const _: () = {
    // A silent peer is got round by the cheapest means first: a hedge, a substitute, and then failure.
    assert!(is_shorter(PING_AFTER, HEDGE_SILENCE));
    assert!(is_shorter(HEDGE_SILENCE, worker_silence(0)));
    assert!(is_shorter(worker_silence(1000), CALL_SILENCE));
    assert!(is_shorter(PING_AGAIN_AFTER.saturating_add(HEDGE_SILENCE), LONG_HEDGE_SILENCE));
    assert!(is_shorter(CALL_SILENCE, PING));
    // A slow peer's work goes to another before the same peer is asked again.
    assert!(is_shorter(SLOW_READ, RESEND_AFTER) && is_shorter(SLOW_SUMMARY, RESEND_AFTER));
    // A worker that holds its reply back does not seem to be down.
    assert!(is_shorter(REPORT_HOLD, worker_silence(0)));
    // Workers hear again of a slow node, and of any work, before they forget it.
    assert!(is_shorter(REPORT_HOLD.saturating_mul(4), AVOIDANCE));
    assert!(is_shorter(REPORT_HOLD.saturating_mul(4), STANDSTILL));
    // A stage outlasts a failed call and a retry of its task.
    assert!(is_shorter(CALL_SILENCE.saturating_add(TASK_RETRY), STAGE_STUCK));
    // Workers keep their runs while a coordinator gives up and its successor starts.
    assert!(is_shorter(STAGE_STUCK.saturating_add(REJOIN), RUN_LEASE));
};

/// The longest that each half of a node's test of its disk and link takes, as a large job starts.
pub const RATE_TEST: Duration = Duration::from_millis(500);
