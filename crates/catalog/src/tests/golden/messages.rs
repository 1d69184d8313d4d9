//! The messages between nodes, which are frozen for each protocol number.

use std::{sync::Arc, time::Duration};

use halocline_core::{JobId, NodeId, error};
use openraft::{
    BasicNode, EntryPayload, StoredMembership,
    raft::{
        AppendEntriesRequest, SnapshotResponse, TransferLeaderRequest, VoteRequest, VoteResponse,
    },
    vote::leader_id_adv::LeaderId,
};

use super::{
    Sample, assert_every_variant, assert_frozen,
    history::{History, PIECE, SHARE, peer, token},
    variant,
};
use crate::{
    Acted, DeadNode, Disks, Inquiry, JobFilter, Listing, NodeStatus, Outlook, Pruning, Scope,
    ShareFilter, ShareList, SharedVersion, Status, Trouble, UsageListing, Verdict,
    config::Cluster,
    lineage::{Branch, Hold, Lineage, Standing},
    raft::{Entry, Membership, Meta, Position, Types, Vote},
    state::{Applied, State, change::Register},
    tests::fixtures::user,
    wire::{
        Envelope, Greeting, Heartbeat, HeartbeatReply, Leader, LeaderRequest, Message, Recipient,
        Refusal, Rejected, Relayed, Reply, Report, Request, Roster, SnapshotPart, WrittenAndRead,
        read::{
            Query, Read, {self},
        },
        recovery::{
            Assess, Compare, Enrol, Fence, Finding, Inspect, Probe, Propose, Rebuild,
            RecoveryRequest, Rejoin, SealedMembers,
        },
    },
};

const NODE: NodeId = NodeId(3);

#[test]
fn the_messages_of_this_protocol_have_not_changed() {
    let History { log, state } = History::restored();
    let reads = Reads::on(&History::new().state);
    assert_every_variant(&reads.queries);
    let (messages, recoveries) = (voter_messages(), recovery_requests());
    assert_every_variant(&messages);
    assert_every_variant(&recoveries);

    let mut leader_requests = vec![
        LeaderRequest::Heartbeat(Heartbeat {
            oldest_check: Some(Duration::from_secs(1)),
            ..Heartbeat::default()
        }),
        LeaderRequest::Barrier,
        LeaderRequest::Reads(vec![PIECE]),
        LeaderRequest::WriteAndRead(log[0].change.clone(), read::Clock {}.into()),
    ];
    leader_requests.extend(log.into_iter().map(|command| LeaderRequest::Write(command.change)));
    leader_requests.extend(reads.queries.into_iter().map(LeaderRequest::Read));
    assert_every_variant(&leader_requests);

    let mut requests = vec![Request::Hello(greeting()), Request::Proxy(PIECE), Request::CallBack];
    let greet = Request::Greet { addr: peer(2).addr, greeting: greeting() };
    requests.extend([Request::Relay(LeaderRequest::Barrier), Request::ProbeRelay, greet]);
    requests.push(Request::RollCall);
    requests.extend(messages.into_iter().map(Request::Voter));
    requests.extend(recoveries.into_iter().map(Request::Recovery));
    requests.extend(leader_requests.into_iter().map(Request::Leader));
    assert_every_variant(&requests);

    let to = Some(Recipient { cluster: 7, node: NODE });
    let envelope = Envelope {
        from: peer(1),
        to,
        seen: Some(position()),
        leaps: vec![leap()],
        tenures: [Some(position()), None],
        request: (),
    };
    let mut samples = vec![Sample::new("envelope", &envelope)];
    samples.extend(requests.iter().map(|request| Sample::new(&variant(request), request)));
    samples.extend(reads.replies);
    samples.extend(other_replies(&state));
    let file = format!("messages-{}.txt", halocline_transport::PROTOCOL);
    let advice = "Raise halocline_transport::PROTOCOL. If no release has this number yet, you may \
                  delete its golden file instead.";
    assert_frozen(&file, &samples, advice);
}

fn position() -> Position {
    Position::new(LeaderId { term: 2, node_id: 1 }, 30)
}

fn leap() -> crate::raft::Leap {
    crate::raft::Leap { term: 9, from: position() }
}

fn vote() -> Vote {
    Vote::new(2, 1)
}

fn membership() -> Membership {
    std::collections::BTreeMap::from([(1, BasicNode::new("n1:1"))]).into()
}

fn roster(state: &State) -> Roster {
    Roster { update: state.roster_since(8), silent: [(NODE, Duration::from_secs(2))].into() }
}

fn greeting() -> Greeting {
    Greeting {
        from: peer(1),
        attempt: 5,
        cluster: Some(Cluster { id: 7, copies: 3 }),
        founder: true,
        may_found: true,
        registered: true,
        has_formed: true,
        seated: true,
        leader: Some(Leader { term: 2, peer: peer(1) }),
        contacts: vec![peer(2).addr],
        nodes: 9,
        seen: Some(position()),
        voters: 5,
        standing: standing(),
    }
}

const BRANCH: Branch = Branch { id: 8, is_restore: true, seal: Some(4) };

fn standing() -> Standing {
    let lineage = Lineage::default().then(BRANCH);
    Standing {
        lineage,
        generation: 1,
        hold: Some(Hold::Awaits(9)),
        provisional: 1,
        attempts: [9].into(),
        base: Some(position()),
    }
}

fn voter_messages() -> Vec<Message> {
    let (vote, last) = (vote(), Some(position()));
    let command = History::new().log.swap_remove(0);
    let payloads = [
        EntryPayload::Blank,
        EntryPayload::Normal(command),
        EntryPayload::Membership(membership()),
    ];
    let entries = payloads.map(|payload| Entry { log_id: position(), payload }).into();
    let last_membership = StoredMembership::new(last, membership());
    let meta = Meta { last_log_id: last, last_membership };
    let hash = token("snapshot");
    vec![
        Message::Append(AppendEntriesRequest {
            vote,
            prev_log_id: last,
            entries,
            leader_commit: last,
        }),
        Message::PreVote(VoteRequest::new(vote, last)),
        Message::Vote(VoteRequest::new(vote, last)),
        Message::Snapshot(SnapshotPart { vote, meta, hash, offset: 0, bytes: PIECE, last: true }),
        Message::Transfer(TransferLeaderRequest::new(vote, 2, last)),
        Message::Survey { fence: Some(3) },
        Message::MakeRoom { bytes: 4096 },
        Message::Misses(vote),
    ]
}

fn recovery_requests() -> Vec<RecoveryRequest> {
    vec![
        Inspect {}.into(),
        Assess { survivors: [NODE].into() }.into(),
        Fence {
            lineage: standing().lineage,
            generation: 2,
            hold: Some(Hold::Copied),
            attempts: [9].into(),
        }
        .into(),
        Fence {
            lineage: <_>::default(),
            generation: 0,
            hold: Some(Hold::Sealed { seal: 4, awaits: Some(8) }),
            attempts: [].into(),
        }
        .into(),
        Compare { applied: Some(position()), mark: <_>::default() }.into(),
        SealedMembers { seal: 4 }.into(),
        Propose { branch: 8 }.into(),
        Rejoin { node: peer(1), seal: 4 }.into(),
        Enrol(Register {
            peer: peer(1),
            attempt: 5,
            copies: 3,
            info: <_>::default(),
            tenure: Some(position()),
            is_copy: true,
        })
        .into(),
        Probe { voters: [peer(1)].into() }.into(),
        Rebuild {
            lineage: <_>::default(),
            provisional: 0,
            branch: BRANCH,
            generation: 1,
            survivors: [NODE].into(),
        }
        .into(),
    ]
}

fn other_replies(state: &State) -> Vec<Sample> {
    let (seen, job) = (Some(position()), state.job(JobId(1)).unwrap());
    let reply = |body| Reply { seen, leaps: vec![leap()], body };
    let refusals =
        [Refusal::retry("it has no leader"), Refusal::Final(error!(Gone, "it has gone"))];
    let to_heartbeat = HeartbeatReply {
        directives: state.directives(NodeId(1)),
        established: true,
        has_all_voters: true,
        roster: roster(state),
        seats: vec![peer(1)],
        position: seen,
        pause: Duration::from_millis(500),
        has_quick_jobs: true,
    };
    let verdicts = [
        Verdict::Ended(Box::new(job.as_ref().clone())),
        Verdict::Stale(vec![NODE]),
        Verdict::Fenced,
    ];
    let version = Box::new(state.open("sst", None).unwrap().clone());
    let acted = [Acted::Done, Acted::Restored(version), Acted::Pruned(<_>::default())];
    let conflict = Rejected::Conflict { log_id: position(), hint: Some(vec![position()]) };
    let log = Some(Report { term: 2, last: seen, membership: membership() });
    vec![
        Sample::new("reply", &reply(Ok(PIECE))),
        Sample::new("refusals", &refusals.map(|refusal| reply(Err(refusal)))),
        Sample::new("relayed", &Relayed { leader: greeting().leader, answer: Ok(PIECE) }),
        Sample::new("reply to a heartbeat", &to_heartbeat),
        Sample::new("replies to writes", &[Applied::Done, Applied::Incarnation(1)]),
        Sample::new("verdicts", &verdicts.map(Applied::Verdict)),
        Sample::new("replies to acts", &acted.map(Applied::Acted)),
        Sample::new("written and read", &WrittenAndRead { written: (), read: Some(PIECE) }),
        Sample::new("rejected appends", &[conflict, Rejected::HigherVote(vote())]),
        Sample::new("reply to a vote", &VoteResponse::<Types>::new(vote(), seen, true)),
        Sample::new("reply to a snapshot", &SnapshotResponse::<Types>::new(vote())),
        Sample::new(
            "finding",
            &Finding {
                peer: peer(1),
                standing: standing(),
                is_opening: false,
                has_leader: false,
                log,
            },
        ),
        Sample::new("salvage", &state.salvage(&[NODE].into(), Some(1 << 40))),
    ]
}

/// One of each read, and a reply to each.
#[derive(Default)]
struct Reads {
    queries: Vec<Query>,
    replies: Vec<Sample>,
}

impl Reads {
    fn on(state: &State) -> Self {
        let mut reads = Self::default();
        reads.add_arrays_and_jobs(state);
        reads.add_nodes(state);
        reads.add_access_and_space(state);
        reads
    }

    fn add<R: Read>(&mut self, read: R, reply: R::Reply) {
        let query = read.into();
        self.replies.push(Sample::new(&format!("reply to {}", variant(&query)), &reply));
        self.queries.push(query);
    }

    fn add_arrays_and_jobs(&mut self, state: &State) {
        let (name, version) = (String::from("sst"), state.open("sst", None).unwrap());
        let (cells, id) = (version.cells, version.cells.job);
        let located = state.locate(cells, None).unwrap();
        let job = state.job(id).unwrap();
        self.add(read::Open { name: name.clone(), number: Some(2) }, version.clone());
        self.add(read::CurrentNumbers { names: vec![name.clone()] }, vec![version.number]);
        self.add(read::DraftHolders { drafts: vec![name.clone()] }, vec![peer(1)]);
        self.add(read::List { after: "mean".into() }, Listing::first_of(state.list("mean")));
        self.add(read::Versions { name, after: 2 }, Listing::default());
        self.add(read::Locate { cells, shards: None }, located.clone());
        self.add(read::LocateRecent { cells, shards: read::Block(0..=63) }, located);
        self.add(read::LabelPiece { hash: token("piece") }, PIECE);
        self.add(read::Job { id }, Arc::clone(job));
        let filter = JobFilter { limit: 100, ..JobFilter::default() };
        self.add(read::Jobs { filter: filter.clone() }, filter.apply(state.jobs()));
        self.add(read::Submitter { job: id }, "ann".into());
        let job = state.jobs().find(|it| it.submission.precedent_key.is_some()).unwrap().id;
        self.add(read::Precedent { job }, state.precedent(job));
    }

    fn add_nodes(&mut self, state: &State) {
        let facts = read::SiteFacts {
            is_unsure: false,
            roster: roster(state),
            shares: [(NODE, 90)].into(),
            last_try: Some((state.open("sst", None).unwrap().layout.clone(), <_>::default())),
        };
        let inquiry = Inquiry { jobs: (1..9).map(JobId).collect(), since: Some(0) };
        let holdings = state.holdings(NODE, &inquiry, &[].into());
        let outlook = Outlook { copies: Some(2), spare_voters: Some(-1), nodes: 6 };
        self.add(read::Roster { since: 8 }, roster(state));
        self.add(read::Sites { since: 8, placement_key: Some(token("key")) }, facts);
        self.add(read::FindNode { name: peer(3).addr }, read::FoundNode { id: NODE, stamp: 8 });
        self.add(read::Holdings { inquiry, after: None }, holdings);
        self.add(read::Ready {}, true);
        self.add(read::Status { missing: [NODE].into() }, status(state));
        self.add(read::Outlook { nodes: vec![peer(3).addr] }, outlook);
        self.add(read::Clock {}, 1000);
    }

    fn add_access_and_space(&mut self, state: &State) {
        let tokens = Some(state.tokens(token("admin")));
        let filter = ShareFilter::default();
        let shares = state.shares_after(&filter, None).unwrap().collect();
        let version = state.open("sst", None).unwrap().clone();
        let usage = state.usage_of("mean", 0).unwrap();
        let page = UsageListing { names: vec![usage.clone()], has_more: false };
        let pruning = Pruning { scope: Scope::All, keep: 0 };
        let pruned = state.rehearse(&user("admin"), &pruning).unwrap();
        self.add(
            read::Tokens { known: 0 },
            read::TokenUpdate { position: Some(position()), stamp: 4, tokens },
        );
        self.add(read::Shares { filter, after: None }, ShareList { clock_ms: 1000, shares });
        self.add(read::Shared { key: SHARE }, SharedVersion { user: "ann".into(), version });
        self.add(read::Usage {}, state.usage(Disks::default()));
        self.add(read::UsageOf { name: "mean".into() }, usage);
        self.add(read::UsageByName { owner: None, after: String::new() }, page);
        self.add(read::Rehearse { user: user("admin"), pruning }, pruned);

        let pinned = crate::Pinned {
            taken_ms: 1,
            rules: <_>::default(),
            versions: Vec::new(),
            has_more: false,
        };
        self.add(read::Pinned { id: token("backup"), after: 0 }, pinned);
        let cells = halocline_core::StageId { job: halocline_core::JobId(1), index: 0 };
        let dataset = read::Dataset {
            name: "sea".into(),
            number: Some(1),
            cells,
            variables: vec!["u".into()],
        };
        self.add(dataset, crate::DatasetVersions { record: 1, variables: vec![Some(2)] });
        self.add(read::Revived { name: "mean".into(), backup: token("backup") }, <_>::default());
        let restore = crate::Restore { backup: "1-a".into(), fence: 1, ending: Some(Ok(())) };
        self.add(read::Restore { id: token("restore") }, Some(restore));
        self.add(read::RestoreRoom { backup: token("backup") }, crate::RestoreRoom(Some(9)));
    }
}

fn status(state: &State) -> Status {
    let node = NodeStatus {
        lacks_inodes: true,
        failed_disks: vec![crate::FailedDisk { dir: "/b".into(), fault: "broken".into() }],
        peer: state.peer(NODE),
        info: state.node_info(NODE).clone(),
        alive: true,
        trouble: None,
        voter: true,
        leader: false,
        phase: state.phase(NODE, true),
        waits_for_jobs: vec![JobId(1)],
        waits_for_nodes: vec![peer(2)],
        reserved_for: Some(Duration::from_secs(60)),
        suspicion: state.suspicion(NODE),
        stored_bytes: 1,
        free_bytes: 2,
        total_bytes: 3,
        oldest_check: Some(Duration::from_secs(1)),
    };
    Status {
        dead_nodes: vec![DeadNode {
            peer: node.peer.clone(),
            info: node.info.clone(),
            trouble: Some(Trouble::DiskFails),
            has_last_copy: false,
        }],
        nodes: vec![node],
        copies: 3,
        ready: true,
        data_losses_tolerable: 2,
        catalog_losses_tolerable: 1,
        spread: state.spread_over(crate::Domain::Rack, &[NODE].into()),
        survives_rack_loss: false,
        hosts: state.spread_over(crate::Domain::Host, &[NODE].into()),
        survives_host_loss: true,
        groups: 3,
        backlog: state.backlog(&[].into()).0,
        arrays: 2,
        jobs_running: 1,
        catalog_writes: 30,
    }
}
