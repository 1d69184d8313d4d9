//! The nodes that a client knows of, and which to try next.

use std::{
    collections::{HashMap, HashSet},
    hash::{BuildHasher, Hash, RandomState},
    net::IpAddr,
    time::{Duration, Instant},
};

use halocline_core::{Result, ensure, error};
use parking_lot::Mutex;
use reqwest::Url;

/// How long a failure counts against a node, and how long the list of nodes stays fresh.
const MEMORY: Duration = Duration::from_secs(60);

pub(super) struct Nodes {
    /// Those that the user named. They are never forgotten.
    given: Vec<Url>,
    /// Differs from client to client.
    taste: RandomState,
    state: Mutex<State>,
}

#[derive(Default)]
struct State {
    /// The node that is asked first. It changes when it has failed and another answers.
    current: Option<Url>,
    learnt: Vec<Url>,
    refreshed: Option<Instant>,
    failed: HashMap<Url, Instant>,
    has_answered: bool,
}

impl Nodes {
    pub fn new(urls: impl IntoIterator<Item = impl AsRef<str>>) -> Result<Self> {
        let given: Vec<Url> =
            urls.into_iter().map(|url| parse(url.as_ref())).collect::<Result<_>>()?;
        ensure!(!given.is_empty(), Invalid, "give the URL of at least one node");
        Ok(Self { given, taste: RandomState::new(), state: Mutex::default() })
    }

    /// The first node that has not failed lately, or else the one that failed longest ago.
    pub fn pick(&self, preferred: &[Url]) -> Url {
        let state = self.state.lock();
        let failure = |url: &&Url| state.failed.get(url).filter(|at| at.elapsed() < MEMORY);
        let all = || preferred.iter().chain(self.in_order(&state));
        let best = all().find(|url| failure(url).is_none()).or_else(|| all().min_by_key(failure));
        best.expect("there is always a given node").clone()
    }

    /// The next node to try that has not failed lately, if there is another.
    pub fn besides(&self, node: &Url) -> Option<Url> {
        let state = self.state.lock();
        let has_failed = |url| state.failed.get(url).is_some_and(|at| at.elapsed() < MEMORY);
        self.in_order(&state).find(|&url| url != node && !has_failed(url)).cloned()
    }

    /// Notes a failure, and says whether every known node has failed since `start`.
    pub fn failed(&self, url: &Url, start: Instant) -> bool {
        let mut state = self.state.lock();
        state.failed.retain(|_, at| at.elapsed() < MEMORY || *at >= start);
        state.failed.insert(url.clone(), Instant::now());
        let has_failed = |url| state.failed.get(url).is_some_and(|&at| at >= start);
        self.given.iter().chain(&state.learnt).all(has_failed)
    }

    pub fn answered(&self, url: &Url) {
        let mut state = self.state.lock();
        state.failed.remove(url);
        state.has_answered = true;
        if state.current.as_ref().is_none_or(|current| state.failed.contains_key(current)) {
            state.current = Some(url.clone());
        }
    }

    /// Whether the user named this node, or the client has moved to it.
    pub fn is_chosen(&self, url: &Url) -> bool {
        self.given.contains(url) || self.state.lock().current.as_ref() == Some(url)
    }

    pub fn assume_answered(&self) {
        self.state.lock().has_answered = true;
    }

    pub fn current(&self) -> Url {
        self.state.lock().current.as_ref().unwrap_or(&self.given[0]).clone()
    }

    /// Each known node once, in the order in which they are tried.
    pub fn known(&self) -> Vec<Url> {
        let (state, mut seen) = (self.state.lock(), HashSet::new());
        self.in_order(&state).filter(|&url| seen.insert(url)).cloned().collect()
    }

    fn in_order<'a>(&'a self, state: &'a State) -> impl Iterator<Item = &'a Url> {
        state.current.iter().chain(&self.given).chain(&state.learnt)
    }

    pub fn has_answered(&self) -> bool {
        self.state.lock().has_answered
    }

    /// Says whether the list is stale, and counts it as fresh from now.
    pub fn begin_refresh(&self) -> bool {
        let mut state = self.state.lock();
        let is_stale = state.refreshed.is_none_or(|at| at.elapsed() >= MEMORY);
        if is_stale {
            state.refreshed = Some(Instant::now());
        }
        is_stale
    }

    pub fn learn<'a>(&self, alive: impl IntoIterator<Item = &'a String>) {
        self.state.lock().learnt = self.usable(alive);
    }

    /// The URLs that the cluster gave, less any that would not lead to it from here, shuffled.
    /// A user who gave `https` keeps it at every node, since it decides the kind of a Zarr URL.
    pub fn usable<'a>(&self, urls: impl IntoIterator<Item = &'a String>) -> Vec<Url> {
        let is_local = self.given.iter().any(is_loopback);
        let parsed = urls.into_iter().filter_map(|url| parse(url).ok());
        let mut urls: Vec<Url> = parsed.filter(|url| is_local || !is_loopback(url)).collect();
        if self.given.iter().all(|url| url.scheme() == "https") {
            urls = urls.into_iter().map(with_tls).collect();
        }
        fastrand::shuffle(&mut urls);
        urls
    }

    /// The same, in an order that this client keeps for each `key`. A second read then finds its
    /// cells in the page cache, while clients and keys still spread over the nodes.
    pub fn usable_for(&self, key: impl Hash, urls: &[String]) -> Vec<Url> {
        let mut urls = self.usable(urls);
        urls.sort_by_cached_key(|url| self.taste.hash_one((&key, url)));
        urls
    }

    /// One node at random, so that many reads do not all pass through the same one.
    pub fn spread(&self) -> Vec<Url> {
        let state = self.state.lock();
        let known = if state.learnt.is_empty() { &self.given } else { &state.learnt };
        fastrand::choice(known).cloned().into_iter().collect()
    }

    pub fn shuffled(&self) -> Vec<Url> {
        let learnt = self.state.lock().learnt.clone();
        let mut urls = if learnt.is_empty() { self.given.clone() } else { learnt };
        fastrand::shuffle(&mut urls);
        urls
    }
}

pub(super) fn parse(text: &str) -> Result<Url> {
    let url = Url::parse(text.trim()).ok().filter(|url| matches!(url.scheme(), "http" | "https"));
    let url = url.ok_or_else(|| error!(Invalid, "{text:?} is not a URL like https://tide:7400"))?;
    ensure!(
        url.scheme() == "https" || is_loopback(&url),
        Invalid,
        "{text} would send the token unencrypted; use https:// for another machine"
    );
    Ok(url)
}

/// The same host and port, by `https`.
pub(super) fn with_tls(mut url: Url) -> Url {
    let port = url.port_or_known_default();
    url.set_scheme("https").and_then(|()| url.set_port(port)).expect("it is an HTTP URL");
    url
}

pub(super) fn is_loopback(url: &Url) -> bool {
    let host = url.host_str().unwrap_or_default();
    let address = host.trim_matches(['[', ']']).parse::<IpAddr>();
    host == "localhost" || address.is_ok_and(|address| address.is_loopback())
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn each_node_is_tried_before_any_is_tried_again() {
        let nodes = Nodes::new(["https://a:1", "https://b:1"]).unwrap();
        let (replica, start) = (parse("https://replica:1").unwrap(), Instant::now());
        let attempt = |_| {
            let url = nodes.pick(std::slice::from_ref(&replica));
            (url.host_str().unwrap().to_owned(), nodes.failed(&url, start))
        };
        let tried: Vec<_> = (0..4).map(attempt).collect();
        let expected = [("replica", false), ("a", false), ("b", true), ("replica", true)];
        assert_eq!(tried, expected.map(|(host, all)| (host.to_owned(), all)));
    }

    #[test]
    fn a_node_that_fails_any_call_is_left_for_the_next_that_answers() {
        let nodes = Nodes::new(["https://a:1", "https://b:1"]).unwrap();
        let [a, replica] = ["https://a:1", "https://replica:1"].map(|url| parse(url).unwrap());
        nodes.answered(&a);
        nodes.answered(&replica);
        assert_eq!(nodes.current(), a);
        nodes.failed(&a, Instant::now());
        nodes.answered(&replica);
        nodes.answered(&a);
        assert_eq!([nodes.current(), nodes.pick(&[])], [replica.clone(), replica]);
    }

    #[test]
    fn a_key_keeps_its_node_and_keys_spread() {
        let nodes = Nodes::new(["https://a:1"]).unwrap();
        let replicas = ["https://b:1", "https://c:1", "https://d:1"].map(String::from);
        let firsts = || (0..200).map(|key| nodes.usable_for(key, &replicas).remove(0));
        assert!(firsts().eq(firsts()));
        assert_eq!(firsts().collect::<std::collections::HashSet<_>>().len(), 3);
    }

    #[test]
    fn learnt_nodes_keep_the_scheme_that_the_user_gave() {
        for scheme in ["http", "https"] {
            let nodes = Nodes::new([format!("{scheme}://127.0.0.1:1")]).unwrap();
            assert_eq!(nodes.usable(&["http://127.0.0.1:2".into()])[0].scheme(), scheme);
        }
    }

    #[test]
    fn a_token_never_leaves_the_machine_unencrypted() {
        assert!(parse("http://tide:7400").unwrap_err().message.contains("use https"));
        assert!(parse("http://[::1]:7400").is_ok());
        let remote = Nodes::new(["https://a:1"]).unwrap();
        let offered = ["http://b:1", "http://127.0.0.1:1", "https://c:1"].map(String::from);
        assert_eq!(remote.usable(&offered), [parse("https://c:1").unwrap()]);
    }
}
