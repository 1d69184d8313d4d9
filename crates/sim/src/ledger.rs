//! All that clients have asked and been told, and the rules that each new answer must obey.
//!
//! A version's description is the id of the request that made it, so any version that turns up can
//! be traced to the cells that it must have.

use std::{
    collections::{BTreeMap, BTreeSet},
    rc::Rc,
};

use halocline_catalog::{Job, JobState, Version};
use halocline_core::{Error, ErrorKind, JobId};
use halocline_reference::Array;

use crate::arrays;

/// A count of the ledger's entries, which orders the starts and ends of requests.
pub type Moment = u64;

struct Asked {
    at: Moment,
    /// None if the job must fail, because a sum overflows.
    expected: Option<Rc<Array>>,
    job: Option<JobId>,
    end: Option<JobState>,
    cancelled: bool,
    was_refused: bool,
    /// For each part of an upload, the replicas that had it when it was acknowledged, or all its
    /// replicas if it was refused.
    holders: Vec<Vec<usize>>,
}

struct Removal {
    name: String,
    asked: Moment,
    answered: Option<Moment>,
    /// Whether it is only a time to live, which may not have run out before it was lifted.
    is_expiry: bool,
}

#[derive(Default)]
pub struct Ledger {
    clock: Moment,
    requests: BTreeMap<String, Asked>,
    /// Each version by name and number, and when it was first seen.
    versions: BTreeMap<(String, u64), (Version, Moment)>,
    removals: Vec<Removal>,
    /// The names whose restores have yet to be answered.
    restoring: BTreeSet<String>,
    /// Whether any disk has been full, which excuses a failure that says so.
    pub disk_was_full: bool,
    /// The node that miscalculates, if one does.
    pub flawed: Option<usize>,
    /// The nodes that may have lost files since repair last finished.
    pub harmed: BTreeSet<usize>,
    /// When repair last finished.
    pub repaired_at: Moment,
    /// When each node's latest fault ended, or the end of time while it lasts.
    faulty_until: BTreeMap<usize, Moment>,
}

impl Ledger {
    pub fn now(&mut self) -> Moment {
        self.clock += 1;
        self.clock
    }

    pub fn commits(&self) -> usize {
        self.versions.len()
    }

    pub fn requests(&self) -> usize {
        self.requests.len()
    }

    pub fn names(&self) -> Vec<String> {
        let mut names: Vec<_> = self.versions.keys().map(|(name, _)| name.clone()).collect();
        names.dedup();
        names
    }

    /// Notes a job that is about to be submitted, and gives its request's id.
    pub fn request(&mut self, expected: Option<Array>, is_archive: bool) -> String {
        let (id, at) = (format!("r{}", self.requests.len()), self.now());
        let id = if is_archive { id } else { format!(r#"{{"kind":"derive","id":"{id}"}}"#) };
        let asked = Asked {
            at,
            expected: expected.map(Rc::new),
            job: None,
            end: None,
            cancelled: false,
            was_refused: false,
            holders: Vec::new(),
        };
        self.requests.insert(id.clone(), asked);
        id
    }

    fn asked(&mut self, request: &str) -> &mut Asked {
        self.requests.get_mut(request).expect("every job was asked for")
    }

    pub fn refused(&mut self, request: &str) {
        self.asked(request).was_refused = true;
    }

    /// Whether every job is known to have ended.
    pub fn is_idle(&self) -> bool {
        self.requests.values().all(|asked| asked.end.is_some() || asked.was_refused)
    }

    pub fn fault_begins(&mut self, node: usize) {
        self.faulty_until.insert(node, Moment::MAX);
    }

    pub fn fault_ends(&mut self, node: usize) {
        let now = self.now();
        self.faulty_until.insert(node, now);
    }

    pub fn part_depends_on(&mut self, job: &Job, holders: Vec<usize>) {
        self.asked(&job.submission.request_id).holders.push(holders);
    }

    /// Whether every holder of some part has failed since the upload began.
    pub fn may_have_lost_a_part(&self, job: &Job) -> bool {
        let Asked { at, holders, .. } = &self.requests[&job.submission.request_id];
        let has_failed = |node| self.faulty_until.get(node).is_some_and(|until| until > at);
        let met_fault = self.faulty_until.keys().any(has_failed);
        met_fault && holders.iter().any(|nodes| nodes.iter().all(has_failed))
    }

    /// Whether a job may have lacked the third vote that settles a disagreement, because a second
    /// node has failed since the job was asked for, or has yet to be repaired.
    fn may_have_lacked_a_majority(&self, request: &str) -> bool {
        let Some(flawed) = self.flawed else { return false };
        let since = self.requests[request].at.min(self.repaired_at);
        self.faulty_until.iter().any(|(&node, &until)| node != flawed && until > since)
    }

    pub fn cancelling(&mut self, job: &Job) {
        self.asked(&job.submission.request_id).cancelled = true;
    }

    pub fn removing(&mut self, name: &str) -> usize {
        let asked = self.now();
        self.removals.push(Removal {
            name: name.to_owned(),
            asked,
            answered: None,
            is_expiry: false,
        });
        self.removals.len() - 1
    }

    pub fn expiring(&mut self, name: &str) -> usize {
        let removal = self.removing(name);
        self.removals[removal].is_expiry = true;
        removal
    }

    pub fn restoring(&mut self, name: &str) -> Moment {
        assert!(self.restoring.insert(name.to_owned()), "a name has one restore at a time");
        self.now()
    }

    /// Checks the answer to a restore, which was asked at `start`.
    pub fn restored(&mut self, name: &str, start: Moment, made: Option<&Version>) {
        if let Some(version) = made {
            let known = self.newest(name, start);
            assert!(known.is_none_or(|it| it.number < version.number), "{name} has gone back");
            self.saw_version(version);
        }
        self.restoring.remove(name);
    }

    pub fn removed(&mut self, removal: usize) {
        self.removals[removal].answered = Some(self.now());
    }

    /// Whether a removal of the name could have taken effect after this request was made.
    fn may_be_removed(&self, name: &str, request: &str) -> bool {
        let since = self.requests[request].at;
        let removals = self.removals.iter().filter(|removal| removal.name == name);
        removals.into_iter().any(|removal| removal.answered.is_none_or(|at| at > since))
    }

    /// The cells that a version must have.
    pub fn expected(&self, version: &Version) -> Rc<Array> {
        let expected = self.requests[&version.description].expected.clone();
        expected.unwrap_or_else(|| panic!("a sum that overflows was committed: {version:?}"))
    }

    /// Every version that has been seen.
    pub fn versions(&self) -> impl Iterator<Item = &Version> {
        self.versions.values().map(|(version, _)| version)
    }

    pub fn saw_version(&mut self, version: &Version) {
        assert_eq!(version.schema.shown(), arrays::schema(&self.expected(version)));
        let (key, now) = ((version.name.clone(), version.number), self.now());
        let is_new = !self.versions.contains_key(&key);
        let (first, _) = self.versions.entry(key).or_insert_with(|| (version.clone(), now));
        assert_eq!(first, version, "one number names two versions");
        match version.restored_from {
            Some(_) => {
                assert!(!is_new || self.restoring.contains(&version.name), "nobody restored it")
            }
            None => {
                self.saw_end(&version.description, &JobState::Committed(Box::new(version.clone())))
            }
        }
    }

    fn saw_end(&mut self, request: &str, state: &JobState) {
        let end = self.asked(request).end.get_or_insert_with(|| state.clone());
        assert_eq!(end, state, "request {request} ended twice");
    }

    pub fn saw_job(&mut self, job: &Job) {
        let (request, output) = (&job.submission.request_id, &job.submission.output);
        assert_eq!(
            *self.asked(request).job.get_or_insert(job.id),
            job.id,
            "{request} made two jobs"
        );
        let rewrites = job.submission.input.versions().find(|(name, ..)| name == output);
        match &job.state {
            JobState::Running => return,
            JobState::Committed(version) => {
                assert_eq!((&version.description, &version.name), (request, output));
                assert!(
                    rewrites.is_none_or(|(_, read, _)| version.number == read + 1),
                    "an update was lost"
                );
                self.saw_version(version);
            }
            JobState::Cancelled => {
                assert!(self.asked(request).cancelled, "nobody cancelled {request}")
            }
            JobState::Failed { error, .. } => {
                let op = &job.submission.program.stages[0].op;
                let excused = match error.kind {
                    // Until its upload is committed, a part may be on just one replica.
                    ErrorKind::Unavailable => self.may_have_lost_a_part(job),
                    ErrorKind::Invalid => self.asked(request).expected.is_none(),
                    ErrorKind::Conflict => {
                        rewrites.is_some() || self.may_be_removed(output, request)
                    }
                    ErrorKind::Full => self.disk_was_full,
                    ErrorKind::Corrupt if error.message.contains("no majority settled it") => {
                        self.may_have_lacked_a_majority(request)
                    }
                    _ => false,
                };
                assert!(excused, "job {} ({op:?}) failed for no good reason: {error:?}", job.id);
            }
        }
        self.saw_end(request, &job.state);
    }

    /// The newest version of a name that had been seen before a moment.
    fn newest(&self, name: &str, before: Moment) -> Option<&Version> {
        let seen =
            self.versions.values().filter(|(version, at)| version.name == name && *at < before);
        seen.map(|(version, _)| version).next_back()
    }

    /// Checks the answer to opening a name, which was asked at `start`.
    pub fn opened(&mut self, name: &str, start: Moment, found: Option<&Version>) {
        let known = self.newest(name, start);
        let Some(version) = found else {
            let lost = known.filter(|known| !self.may_be_removed(name, &known.description));
            return assert_eq!(lost, None, "a committed version has vanished");
        };
        assert!(known.is_none_or(|known| known.number <= version.number), "{name} has gone back");
        for removal in self.removals.iter().filter(|it| it.name == name && !it.is_expiry) {
            let removed = self
                .newest(name, removal.asked)
                .filter(|_| removal.answered.is_some_and(|at| at < start));
            assert!(
                removed.is_none_or(|it| it.number < version.number),
                "{name} is back from removal"
            );
        }
        self.saw_version(version);
    }

    /// Checks a claim that one of these versions has expired or been purged.
    pub fn saw_gone<'a>(&self, versions: impl IntoIterator<Item = &'a Version>, cause: &Error) {
        // Any request still open when the version was made might have replaced it.
        let unsettled = self.requests.values().any(|asked| asked.end.is_none());
        let is_past = versions.into_iter().any(|Version { name, number, description, .. }| {
            self.versions.contains_key(&(name.clone(), number + 1))
                || self.may_be_removed(name, description)
                || self.restoring.contains(name)
        });
        assert!(cause.kind == ErrorKind::Gone && (unsettled || is_past), "{cause:?}");
    }

    /// Checks that the versions of each name are numbered from 1, with no gaps, and that each
    /// restored one has the cells of the one that it names.
    pub fn check_numbers(&self) {
        for ((name, number), (version, _)) in &self.versions {
            if let Some(from) = version.restored_from {
                let (Version { cells, description, .. }, _) = &self.versions[&(name.clone(), from)];
                assert_eq!((cells, description), (&version.cells, &version.description));
            }
            let follows = *number == 1 || self.versions.contains_key(&(name.clone(), number - 1));
            assert!(follows, "{name}@{number} follows nothing");
        }
    }
}
