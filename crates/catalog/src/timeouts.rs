//! Every timeout and period of the catalog, and the relations that must hold between them.
//!
//! The compiler checks the relations between constants, at the end of this file. A test checks
//! those that involve the size of the cluster.

use std::time::Duration;

const fn millis(count: u64) -> Duration {
    Duration::from_millis(count)
}

const fn seconds(count: u64) -> Duration {
    Duration::from_secs(count)
}

// Calls to the leader.

/// How long a request is retried before its caller gets `Unavailable`.
pub const REQUEST: Duration = seconds(10);
/// How long a request's first attempt may take. The limit doubles each time that it is reached.
pub const FIRST_ATTEMPT: Duration = millis(1500);
/// How long a read may wait its turn at a leader that is serving others.
pub const READ_QUEUE: Duration = seconds(300);
/// How long the leader waits for the voters to confirm a round of reads.
pub const READ_ROUND: Duration = millis(1500);
/// A leader that cannot serve a read has refused it after this long: in the round after the one in
/// which it came.
pub const READ_REFUSED: Duration = millis(3500);
/// How much one round's replies may delay the leader's other messages.
pub const ROUND_DELAY: Duration = millis(40);
/// How much longer a round lasts for each relay's batch in it. That allows about 2,000 a second.
pub const BATCH_GAP: Duration = Duration::from_micros(500);
/// The longest pause between a node's searches for a new leader, while the last is still connected.
pub const SEARCH_PAUSE_MAX: Duration = seconds(4);
/// How long a greeting may take. The first greeting to a node includes a TLS handshake.
pub const GREETING: Duration = seconds(1);

/// The time between one node's attempts at something that every node may be attempting.
pub fn retry_pause(nodes: usize) -> Duration {
    (FASTEST_HEARTBEAT / 4).max(heartbeat_interval(nodes) / 20)
}

/// How long a call through a relay may take before the relay is probed, and the probe before other
/// relays are.
pub const RELAY_LATE: Duration = millis(200);
/// How long a relay that is probed waits to hear from the leader.
pub const RELAY_PROBE: Duration = millis(150);
/// How long a relay goes on looking for a leader, before it refuses a call.
pub const RELAY_RETRIES: Duration = seconds(2);

// What a node may believe without asking the leader.

/// How long a reader may use the locations of a version's shards. Its relay may have had them for as
/// long again.
pub const LOCATION_MAX_AGE: Duration = seconds(10);

// Heartbeats. The leader stores and computes like any other node, and a job waits for its slowest
// node. So these periods grow with the cluster, which keeps the leader's extra work constant.

/// The shortest time between a node's heartbeats. Voters always use it.
pub const FASTEST_HEARTBEAT: Duration = millis(500);
/// How often the leader counts silence, and looks for work to do.
pub const TICK: Duration = millis(250);
/// The ticks between the rounds in which the leader looks at every replica set and deadline.
pub const SLOW_ROUND_TICKS: u64 = 4;
/// How long the leader answers heartbeats without confirming again that it still leads.
pub const LEADERSHIP_TRUSTED: Duration = TICK.saturating_mul(2);
/// A node has lost contact with the leader if a heartbeat's reply is later than this.
pub const CONTACT_LOST: Duration = seconds(4);
/// How often the leader greets the addresses of retired nodes.
pub const GREET_RETIRED: Duration = seconds(5);
/// How long a new leader waits to hear the voters' dates, before it goes on without them.
pub const VOTERS_DATES: Duration = seconds(2);
/// The most of the catalog's clock that a change of leader may lose while a deadline is pending.
pub const CLOCK_STEP_MS: u64 = 5 * MINUTE_MS;
/// How long after unused labels were stored a repeat is answered without storing them again.
pub const FRESH_LABELS_MS: u64 = MINUTE_MS;
/// How long new nodes wait before data is moved to them. Nodes tend to be added together, and the
/// first must not take the shares of the others.
pub const GROW_AFTER_MS: u64 = 3000;

/// The time between heartbeats at which this many nodes send 100 a second in all.
pub fn heartbeat_interval(nodes: usize) -> Duration {
    FASTEST_HEARTBEAT.max(millis(10 * nodes as u64))
}

/// How late a heartbeat may be before the leader counts its node as silent.
pub fn grace(nodes: usize) -> Duration {
    seconds(1).max(heartbeat_interval(nodes) / 2)
}

/// How long a node waits for a heartbeat's reply. It gives up on a lost heartbeat early enough for
/// the next one to arrive within the [`grace`].
pub fn heartbeat_reply(nodes: usize) -> Duration {
    3 * grace(nodes) / 4
}

// Whether a node can serve.

/// How long the test of a disk may take before the disk counts as stalled. A busy disk must pass.
pub const DISK_STALL: Duration = seconds(20);
/// How long a roll call waits for a node to test its disks.
pub const ROLL_CALL: Duration = seconds(2);
/// How long a call may wait on a node whose disk has stalled, before it is refused.
pub const STALLED_CALL: Duration = seconds(3);
/// A node that comes back for less than this, or than half of `--dead-after`, is taken to have
/// never come back, and its next silence is added to the last.
pub const STEADY: Duration = seconds(30);
/// How long a node that has failed at a repair is given no other.
pub const FAILED_TO_FILL: Duration = seconds(20);
/// How far a voter's log may lag before the voter is no longer counted on.
pub const VOTER_LAG: Duration = seconds(3);

/// How often a node tests its disk.
pub fn disk_check(nodes: usize) -> Duration {
    seconds(2).max(2 * heartbeat_interval(nodes))
}

/// The longest between a node's tests of whether it can be called. The voters answer about a dozen
/// a second in all.
pub fn call_check(nodes: usize) -> Duration {
    seconds(2).max(millis(100 * nodes as u64))
}

/// How long a voter tries to call a node that has asked for it.
pub fn call_back(nodes: usize) -> Duration {
    seconds(2) + grace(nodes)
}

// Raft. Followers wait out the leader's lease, which is the longest election timeout, and then one
// timeout more. So a leader may be busy for 1.2 s, and is replaced about 1.4 s after it is lost.

/// How often the leader sends Raft's own heartbeat to the other voters.
pub const RAFT_HEARTBEAT: Duration = millis(250);
/// The shortest time between two of those.
pub const RAFT_HEARTBEAT_MIN: Duration = millis(100);
pub const ELECTION_MIN: Duration = millis(400);
pub const ELECTION_MAX: Duration = millis(800);
/// About how long the last leader had been silent when a new one is elected.
pub const ELECTION_WAIT: Duration = millis(1250);
/// How often a leader that has lost its quorum tries to regain it. It is silent in between, since
/// the others would never replace a leader that they can hear, even if it cannot hear them.
pub const QUORUM_PROBE: Duration = seconds(2);
/// How long a leader stays while the voters' replies come too late for it to write.
pub const SLOW_LEADER: Duration = seconds(8);
/// How long the reply to one of Raft's heartbeats is waited for. More are sent meanwhile.
pub const RAFT_HEARTBEAT_REPLY: Duration = seconds(3);
/// The pauses between attempts to reach a voter, in openraft's notation.
pub const RAFT_BACKOFF: &str = "100ms 100ms 200ms ...400ms";
/// How long a message between voters may take, if it writes nothing to a disk.
pub const VOTER_MESSAGE: Duration = seconds(1);
/// The longest that a message may take if it does write.
pub const VOTER_WRITE: Duration = seconds(16);
/// How long one part of a snapshot may take. The last part's reply waits for the installation.
pub const SNAPSHOT_PART: Duration = seconds(30);
/// How long sending a whole snapshot may take.
pub const SNAPSHOT: Duration = seconds(600);
/// How long a voter may be away before it is replaced. No array data moves, so this can be short.
pub const VOTER_LOST: Duration = seconds(10);
/// How often the voters greet each other, so that an election need not wait for a handshake.
pub const VOTER_KEEPALIVE: Duration = seconds(10);
/// How often a voter checks the health of its log, and whether a snapshot is due.
pub const LOG_MAINTENANCE: Duration = seconds(1);
/// How long a voter waits before it opens its log again after an error.
pub const REOPEN_PAUSE: Duration = seconds(1);
/// How often a node polls its own Raft while that is starting, stopping or being elected.
pub const RAFT_POLL: Duration = millis(50);

/// How long no voter campaigns against a new leader. Every node connects to a new leader at once,
/// which can delay its messages for seconds, and replacing it would only start that again.
pub fn settling_time(nodes: usize) -> Duration {
    2 * heartbeat_interval(nodes)
}

// Starting and stopping.

/// An empty node's first pause between searches for a cluster. Each pause is longer by as much.
pub const JOIN_PAUSE_STEP: Duration = millis(25);
/// The longest that those pauses become.
pub const JOIN_PAUSE_MAX: Duration = millis(500);
/// How often a node measures its disk, and saves what it knows of the cluster.
pub const SAVE_MEMORY: Duration = seconds(2);
/// How long a restarted voter waits for silent voters, before it goes on with a majority.
pub const RESTART_GRACE: Duration = seconds(10);
/// The pause between a restarted voter's attempts to find how far its log must reach.
pub const RESTART_PAUSE: Duration = millis(100);
/// How long it waits for its log to reach that far. It then asks again, since the only voter that
/// had those entries may have gone.
pub const CATCH_UP: Duration = seconds(5);
/// How long a leader that is stopping waits for its chosen successor to be elected. After that the
/// voters choose for themselves.
pub const SUCCESSION: Duration = seconds(1);
/// How often a node that is stopping checks whether others have taken over from it.
pub const SHUTDOWN_POLL: Duration = millis(20);

// Recovery from the loss of most voters.

/// How long a node may take to describe its log.
pub const INSPECTION: Duration = seconds(5);
/// The pause between rounds of inspections, while some node still believes in a leader.
pub const INSPECTION_PAUSE: Duration = seconds(1);
/// How long each later step may take. A large catalog takes seconds to copy and to save.
pub const RECOVERY_STEP: Duration = seconds(60);
/// How long a recovery waits for the new catalog to be copied to its other voters.
pub const NEW_VOTERS: Duration = seconds(60);
/// How often it checks on that.
pub const NEW_VOTERS_POLL: Duration = millis(100);

// The defaults of the periods that an operator may set.

/// How long replaced versions, and the work of failed jobs, are kept.
pub const DEFAULT_RETENTION: Duration = millis(DAY_MS);
/// How long a node may be silent before its shards are copied elsewhere.
pub const DEFAULT_DEAD_AFTER: Duration = millis(5 * MINUTE_MS);

// Periods on the catalog's clock that the state machine applies. Changing one of these changes the
// state that a stored log replays to.

/// How long a result that has no name is kept, and the work that made it.
pub const UNNAMED_RESULT_MS: u64 = 15 * MINUTE_MS;
/// The longest that a committed job's earlier stages are kept for jobs with the same first steps.
pub const VARIANT_WORK_MS: u64 = HOUR_MS;
/// How long labels are kept while no job or version refers to them.
pub const UNUSED_LABELS_MS: u64 = 10 * MINUTE_MS;
/// How long an upload may take.
pub const UPLOAD_MS: u64 = DAY_MS;
/// How long a backup's pin lasts after its last renewal.
pub const PIN_MS: u64 = 2 * MINUTE_MS;
/// How long the removal of an expired name is put off, each time that a job is writing it.
pub const WRITER_REPRIEVE_MS: u64 = 10_000;
/// How long owners have after a recovery to renew a ttl, in case their last renewal was lost.
pub const RECOVERY_REPRIEVE_MS: u64 = DAY_MS;

const MINUTE_MS: u64 = 60 * 1000;
pub const HOUR_MS: u64 = 60 * MINUTE_MS;
const DAY_MS: u64 = 24 * HOUR_MS;

/// A job that ends within this spends much of its time on round trips.
pub const QUICK_JOB: Duration = Duration::from_secs(2);
/// How long the leader tells of such a job, and how long a node then expects more.
pub const QUICK_JOBS_EXPECTED: Duration = Duration::from_secs(15);

/// A period in whole milliseconds.
pub const fn ms(period: Duration) -> u64 {
    period.as_millis() as u64
}

const _: () = {
    // A follower hears from a healthy leader before its shortest election timeout.
    assert!(ms(RAFT_HEARTBEAT_MIN) <= ms(RAFT_HEARTBEAT) && ms(RAFT_HEARTBEAT) < ms(ELECTION_MIN));
    assert!(ms(ELECTION_MIN) < ms(ELECTION_MAX));
    // An election begins after the leader's lease and one election timeout.
    let (earliest, latest) = (ms(ELECTION_MAX) + ms(ELECTION_MIN), 2 * ms(ELECTION_MAX));
    assert!(earliest <= ms(ELECTION_WAIT) && ms(ELECTION_WAIT) <= latest);
    assert!(2 * ms(READ_ROUND) < ms(READ_REFUSED) && ms(READ_REFUSED) < ms(REQUEST));
    // Replies to reads leave Raft's lease unbroken, which takes two round trips within it.
    assert!(8 * ms(ROUND_DELAY) < ms(ELECTION_MAX));
    // A leader that cannot hear is silent for long enough to be replaced.
    assert!(ms(QUORUM_PROBE) > latest);
    // A change of leader fails no request, breaks no node's contact, and costs no voter its seat.
    assert!(ms(REQUEST) > latest + ms(FIRST_ATTEMPT) + ms(GREETING));
    assert!(ms(CONTACT_LOST) > latest + ms(GREETING));
    assert!(ms(VOTER_LOST) > latest + ms(FASTEST_HEARTBEAT));
    // A relay answers a probe in time, and carries a call over an election.
    assert!(ms(RELAY_PROBE) < ms(RELAY_LATE));
    assert!(latest < ms(RELAY_RETRIES) && ms(RELAY_RETRIES) < ms(READ_REFUSED));
    // Such labels then last four minutes more, however far the state's clock lags.
    assert!(FRESH_LABELS_MS + CLOCK_STEP_MS + 4 * MINUTE_MS <= UNUSED_LABELS_MS);
    // A recovery waits one request's time for nodes to notice that their leader is gone.
    assert!(ms(REQUEST) > ms(CONTACT_LOST) + ms(FASTEST_HEARTBEAT) + ms(INSPECTION_PAUSE));
    // Describing a log may wait three messages' time for the log to open.
    assert!(ms(INSPECTION) > 3 * ms(VOTER_MESSAGE));
    // Pauses between heartbeats are rounded down to a tick, and must not become zero.
    assert!(ms(FASTEST_HEARTBEAT) >= 2 * ms(TICK));
    // A new leader has had a heartbeat from each live voter before it goes on without their dates.
    assert!(ms(VOTERS_DATES) > ms(FASTEST_HEARTBEAT) + ms(GREETING));
    assert!(ms(VOTER_MESSAGE) <= ms(VOTER_WRITE) && ms(SNAPSHOT_PART) < ms(SNAPSHOT));
    // Moving the catalog off a node is cheap and moving its data is not, so the catalog goes first.
    assert!(ms(VOTER_LOST) < ms(DEFAULT_DEAD_AFTER));
};

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_periods_that_grow_with_the_cluster_keep_their_order_up_to_a_thousand_nodes() {
        for nodes in 1..=1000 {
            let interval = heartbeat_interval(nodes);
            assert!(heartbeat_reply(nodes) + TICK <= grace(nodes), "{nodes}");
            assert!(3 * RELAY_LATE < heartbeat_reply(nodes), "{nodes}");
            assert!(heartbeat_reply(nodes) <= REQUEST, "{nodes}");
            assert!(10 * retry_pause(nodes) <= REQUEST, "{nodes}");
            assert!(settling_time(nodes) >= interval + retry_pause(nodes), "{nodes}");
            assert!(10 * (interval + grace(nodes)) <= DEFAULT_DEAD_AFTER, "{nodes}");
        }
    }
}
