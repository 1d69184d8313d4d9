//! One call, moved from node to node until one answers.
//!
//! No fixed timeout suits both a small job and a `verify`. So while a call waits, its node is
//! pinged, and the call moves on only when the pings go unanswered too. A small call does not wait for
//! that, if another node has shown itself to be far quicker.

use std::{
    error::Error as _,
    sync::{Arc, OnceLock},
    time::{Duration, Instant},
};

use bytes::Bytes;
use halocline_core::{Error, ErrorKind, Result, ensure, error};
use reqwest::{Method, StatusCode, Url, header};
use serde::{Serialize, de::DeserializeOwned};
use tokio::time::sleep;

use super::{Client, request_id, trust};
use crate::model::Contacts;

/// The time between pings, and half the time that the first may take.
const PING: Duration = Duration::from_secs(1);
/// How long a small call waits before its node is pinged, and that ping before another node is.
const PROMPT: Duration = Duration::from_millis(100);
/// The longest that any call may take.
const LONGEST: Duration = Duration::from_hours(24);

/// A request under `/v1`.
pub(super) struct Call {
    method: Method,
    /// Its path and query, on a host that stands for any node.
    target: Url,
    body: Option<(&'static str, Bytes)>,
    preferred: Vec<Url>,
    /// The longest that a node may take, even though it answers pings.
    limit: Duration,
    /// The first `unavailable` that a node has answered, even if another has then succeeded.
    pub setback: Arc<OnceLock<Error>>,
}

impl Call {
    pub fn new(method: Method, path: &[&str]) -> Self {
        let mut target = Url::parse("http://node/v1").expect("it is a URL");
        target.path_segments_mut().expect("it has a host").extend(path);
        let limit = Duration::from_secs(300);
        Self { method, target, body: None, preferred: Vec::new(), limit, setback: Arc::default() }
    }

    pub fn get(path: &[&str]) -> Self {
        Self::new(Method::GET, path)
    }

    pub fn post(path: &[&str]) -> Self {
        Self::new(Method::POST, path)
    }

    pub fn query(mut self, name: &'static str, value: impl ToString) -> Self {
        self.target.query_pairs_mut().append_pair(name, &value.to_string());
        self
    }

    pub fn json(self, body: &impl Serialize) -> Self {
        let body = serde_json::to_vec(body).expect("plain data always serialises");
        Self { body: Some(("application/json", body.into())), ..self }
    }

    pub fn cells(self, cells: Bytes) -> Self {
        Self { body: Some(("application/octet-stream", cells)), ..self }
    }

    /// Adds the parameter if there is a value.
    pub fn query_some(self, name: &'static str, value: Option<impl ToString>) -> Self {
        value.into_iter().fold(self, |call, value| call.query(name, value))
    }

    /// Gives it a request id in its query.
    pub fn once(self) -> Self {
        self.query("request_id", request_id())
    }

    /// Names the nodes to try first.
    pub fn prefer(self, preferred: Vec<Url>) -> Self {
        Self { preferred, ..self }
    }

    /// Marks a call that reads a whole array before it answers.
    pub fn long(self) -> Self {
        Self { limit: LONGEST, ..self }
    }

    /// How to find out whether it took effect, if it is a call that changes something for good.
    fn way_to_check(&self) -> Option<&'static str> {
        let path: Vec<_> = self.target.path_segments()?.skip(1).collect();
        match path[..] {
            _ if self.method == Method::GET => None,
            ["jobs" | "generate" | "imports"] | ["jobs", _, "resubmit"] => Some("jobs"),
            ["arrays", _] | ["arrays", _, "restore"] | ["prune"] => Some("versions NAME"),
            ["arrays", _, "ttl" | "owner"] | ["quotas" | "policy"] => Some("usage"),
            ["tokens"] => Some("token ls"),
            ["urls"] => Some("urls"),
            ["nodes", ..] => Some("status"),
            _ => None,
        }
    }

    /// Whether it only waits for something, which a node that is well may take any time over.
    fn only_waits(&self) -> bool {
        self.method == Method::GET && self.target.query_pairs().any(|(name, _)| name == "wait")
    }

    /// Whether it costs little, and does no harm, if two nodes work on it at once.
    fn may_be_hedged(&self) -> bool {
        let is_light =
            self.method == Method::GET && self.preferred.is_empty() && self.limit < LONGEST;
        is_light || self.target.path() == "/v1/jobs"
    }

    fn url(&self, node: &Url) -> Url {
        let mut url = node.clone();
        url.set_path(self.target.path());
        url.set_query(self.target.query());
        url
    }
}

/// Why an attempt failed.
enum Miss {
    /// The node answered with an error.
    Refused(Error),
    /// It could not be reached, or did not prove that it is one of the cluster's nodes.
    Silent(Error),
    /// It may have got the request, and did not answer.
    /// It `was_held` if the node answered pings meanwhile, and was lost within the call's limit.
    Lost { cause: Error, was_held: bool },
    /// This user has made too many requests, and should wait so long.
    Limited(Error, Duration),
}

impl Client {
    /// Makes any call of the HTTP API that is safe to repeat, and gives the answer's body.
    ///
    /// `target` is a percent-encoded path with its query. `limit` is how long a node that is alive
    /// may take.
    pub async fn request_raw(
        &self,
        method: &str,
        target: &str,
        json: Option<Bytes>,
        limit: Duration,
    ) -> Result<Bytes> {
        let method = method.parse().map_err(|_| error!(Invalid, "{method:?} is no HTTP method"))?;
        let body = json.map(|json| ("application/json", json));
        let mut call = Call { body, limit: limit.min(LONGEST), ..Call::new(method, &[]) };
        let (path, query) = target.split_once('?').unzip();
        let path = path.unwrap_or(target);
        call.target.set_path(path);
        call.target.set_query(query);
        // A URL resolves `.` and `..` as folders, which would make this a call to another route.
        ensure!(call.target.path() == path, Invalid, "a name may not start with '.', as in {path}");
        self.bytes(call).await
    }

    /// Asks the cluster for its live nodes now. That also shows whether the token works.
    pub async fn learn_nodes(&self) -> Result<()> {
        self.nodes.begin_refresh();
        let Contacts { urls } =
            parse(&self.fail_over(&Call::get(&["contacts"]), &mut false).await?)?;
        self.nodes.learn(&urls);
        Ok(())
    }

    pub(super) async fn json<T: DeserializeOwned>(&self, call: Call) -> Result<T> {
        parse(&self.bytes(call).await?)
    }

    pub(super) async fn bytes(&self, call: Call) -> Result<Bytes> {
        if self.learns && self.nodes.begin_refresh() {
            // A failure here is left for the user's own call to report.
            let client = self.clone();
            tokio::spawn(async move { client.learn_nodes().await });
        }
        let mut is_in_doubt = false;
        self.fail_over(&call, &mut is_in_doubt).await.map_err(|cause| {
            // Any other refusal is remembered under the request's id, and so is its outcome.
            let says_nothing = matches!(
                cause.kind,
                ErrorKind::Unavailable | ErrorKind::Unauthenticated | ErrorKind::Full
            );
            match call.way_to_check().filter(|_| is_in_doubt && says_nothing) {
                Some(command) => cause.reworded(|it| {
                    format!(
                        "{it}. The request may have been committed all the same; \
                         see `halocline {command}` before you repeat it"
                    )
                }),
                None => cause,
            }
        })
    }

    /// Sets `is_in_doubt` once a node may have acted on the call without saying so.
    async fn fail_over(&self, call: &Call, is_in_doubt: &mut bool) -> Result<Bytes> {
        let (start, mut first_failure) = (Instant::now(), None);
        let mut stranger = None;
        let (mut refusal, mut pause) = (None, Duration::from_millis(50));
        loop {
            let node = self.nodes.pick(&call.preferred);
            let failing = first_failure.map_or(Duration::ZERO, |at: Instant| at.elapsed());
            // If every node seems stalled, they may just be busy, so allow each one longer.
            let answer = tokio::select! {
                biased;
                answer = self.attempt(&node, call, 2 * PING + failing / 4) => answer,
                Some(body) = self.hedge(&node, call), if call.may_be_hedged() => Ok(body),
            };
            let silence = match answer {
                Ok(body) => return Ok(body),
                // The node is well, and moving to another would only spread the flood.
                Err(Miss::Limited(cause, wait)) => {
                    if first_failure.get_or_insert_with(Instant::now).elapsed()
                        >= self.retry_timeout
                    {
                        return Err(cause);
                    }
                    sleep(wait.mul_f64(1.0 + fastrand::f64())).await;
                    continue;
                }
                Err(Miss::Refused(cause)) if cause.kind != ErrorKind::Unavailable => {
                    return Err(cause);
                }
                Err(Miss::Lost { cause, was_held }) => {
                    *is_in_doubt = true;
                    // The cluster has been well since any earlier failure, so this is a new one.
                    if was_held && call.only_waits() {
                        (first_failure, refusal, stranger) = (None, None, None);
                    }
                    Some(unanswered(&node, &cause))
                }
                Err(Miss::Silent(cause)) if cause.kind == ErrorKind::Unavailable => {
                    Some(unanswered(&node, &cause))
                }
                // Another cluster has this address now, but ours may be at the next.
                Err(Miss::Silent(cause)) => {
                    stranger = Some(cause);
                    None
                }
                Err(Miss::Refused(cause)) => {
                    call.setback.get_or_init(|| cause.clone());
                    (refusal, *is_in_doubt) = (Some(cause), true);
                    None
                }
            };
            let all_failed = self.nodes.failed(&node, start);
            let failing = first_failure.get_or_insert_with(Instant::now).elapsed();
            let is_certain = stranger.is_some() || start.elapsed() < PING;
            let is_down = all_failed && !self.nodes.has_answered() && is_certain;
            if is_down || failing >= self.retry_timeout {
                // A node's own account says more than another's silence.
                let cause = refusal.or(stranger).or(silence);
                return Err(cause.expect("the last attempt failed"));
            }
            if silence.is_none() || all_failed {
                sleep(pause).await;
                pause = PING.min(pause * 2);
            }
        }
    }

    /// Puts a call to a second node too, if the first leaves a ping unanswered for far longer than
    /// that one takes. When all are busy, or the link is slow, nothing is sent twice.
    async fn hedge(&self, first: &Url, call: &Call) -> Option<Bytes> {
        sleep(PROMPT).await;
        let second = self.nodes.besides(first)?;
        let http = self.connections.to(&second, PING).await.ok()?;
        let outrun = async {
            sleep(PROMPT).await;
            let sent = Instant::now();
            ping(&http, &second, PING).await.ok()?;
            sleep(3 * sent.elapsed()).await;
            Some(())
        };
        tokio::select! {
            biased;
            _ = ping(&http, first, 2 * PING) => return None,
            outrun = outrun => outrun?,
        }
        let body = Box::pin(self.attempt(&second, call, 2 * PING)).await.ok()?;
        self.nodes.failed(first, Instant::now());
        self.nodes.answered(&second);
        Some(body)
    }

    async fn attempt(&self, node: &Url, call: &Call, ping_limit: Duration) -> Result<Bytes, Miss> {
        let http = self.connections.to(node, ping_limit).await.map_err(Miss::Silent)?;
        let mut request = http.request(call.method.clone(), call.url(node));
        if let Some((kind, body)) = &call.body {
            request = request.header(header::CONTENT_TYPE, *kind).body(body.clone());
        }
        let exchange = async {
            let response = request.bearer_auth(&self.token).timeout(call.limit).send().await?;
            Ok((response.status(), retry_after(&response), receive(response).await?))
        };
        let (sent, mut was_well) = (Instant::now(), false);
        let answer = tokio::select! {
            biased;
            answer = exchange => answer,
            cause = stall(&http, node, ping_limit, &mut was_well) => Err(cause),
        };
        let was_held = was_well && sent.elapsed() < call.limit;
        let (status, wait, body) =
            answer.map_err(|cause| Miss::Lost { cause: silence(cause), was_held })?;
        // A trial restore has the live cluster's keys, and for a while names its nodes as its own.
        let is_only_suggested = call.preferred.contains(node) && !self.nodes.is_chosen(node);
        if status == StatusCode::UNAUTHORIZED && is_only_suggested {
            return Err(Miss::Silent(refusal(node, status, &body)));
        }
        self.nodes.answered(node);
        match wait {
            _ if status.is_success() => Ok(body),
            Some(wait) => Err(Miss::Limited(refusal(node, status, &body), wait)),
            None => Err(Miss::Refused(refusal(node, status, &body))),
        }
    }
}

fn parse<T: DeserializeOwned>(answer: &[u8]) -> Result<T> {
    serde_json::from_slice(answer).map_err(|cause| {
        error!(Corrupt, "cannot read the cluster's answer ({cause}); do the versions match?")
    })
}

/// How long to wait, if the answer is that there were too many requests.
fn retry_after(response: &reqwest::Response) -> Option<Duration> {
    let seconds: u8 = response.headers().get(header::RETRY_AFTER)?.to_str().ok()?.parse().ok()?;
    (response.status() == StatusCode::TOO_MANY_REQUESTS)
        .then(|| Duration::from_secs(seconds.into()))
}

/// A response's body, copied piece by piece so that it is never in memory twice.
async fn receive(mut response: reqwest::Response) -> reqwest::Result<Bytes> {
    let declared = response.content_length().unwrap_or(0).min(halocline_core::limits::READ_BYTES);
    let mut body = Vec::with_capacity(declared as usize);
    while let Some(piece) = response.chunk().await? {
        body.extend_from_slice(&piece);
    }
    Ok(body.into())
}

fn unanswered(node: &Url, cause: &Error) -> Error {
    error!(
        Unavailable,
        "no node answers (the last tried was {node}: {cause}); \
         check the address, or start the cluster with `halocline up`"
    )
}

/// Returns when the node stops answering pings. It sets `was_well` once one is answered.
async fn stall(
    http: &trust::Pool,
    node: &Url,
    limit: Duration,
    was_well: &mut bool,
) -> reqwest::Error {
    // With the first ping's limit, this leaves time to commit elsewhere within three seconds.
    sleep(PING / 2).await;
    loop {
        if let Err(cause) = ping(http, node, limit).await {
            return cause;
        }
        *was_well = true;
        sleep(PING).await;
    }
}

async fn ping(http: &trust::Pool, node: &Url, limit: Duration) -> reqwest::Result<Bytes> {
    http.request(Method::GET, trust::ca_url(node)).timeout(limit).send().await?.bytes().await
}

fn refusal(node: &Url, status: StatusCode, body: &[u8]) -> Error {
    serde_json::from_slice(body).unwrap_or_else(|_| {
        let kind =
            if status.is_server_error() { ErrorKind::Unavailable } else { ErrorKind::Invalid };
        Error::new(kind, format!("{node} answered {status}; is it a Halocline node?"))
    })
}

/// Keeps the root cause. The layers above it only say that a request failed.
pub(super) fn silence(error: reqwest::Error) -> Error {
    match std::iter::successors(error.source(), |cause| (*cause).source()).last() {
        Some(root) => error!(Unavailable, "{root}"),
        None => error!(Unavailable, "{error}"),
    }
}
