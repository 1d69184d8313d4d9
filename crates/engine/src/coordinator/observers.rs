//! The channel between a job's driver and the clients that ask how the job stands.

use std::time::Duration;

use halocline_catalog::Job;
use tokio::{
    sync::{mpsc, oneshot, watch},
    time::{Instant, timeout},
};

use crate::{
    timeouts,
    wire::{Inspection, JobNews, Progress},
};

/// Asks a job's driver how its stage stands. The answer has no chart if nobody was watching before.
pub struct Look {
    pub wants_chart: bool,
    pub reply: oneshot::Sender<Inspection>,
}

/// The driver's end.
pub struct Observers {
    news: watch::Sender<JobNews>,
    looks: mpsc::Receiver<Look>,
    /// Until when the workers report each brick. It outlasts a stage, which may be shorter than a look.
    watched_until: Instant,
}

/// The clients' end.
#[derive(Clone)]
pub struct JobHandle {
    fence: u64,
    news: watch::Receiver<JobNews>,
    looks: mpsc::Sender<Look>,
}

impl Observers {
    pub fn new(fence: u64) -> (Self, JobHandle) {
        let (news_sender, news) = watch::channel(JobNews::default());
        let (looks, look_receiver) = mpsc::channel(1);
        let observers =
            Self { news: news_sender, looks: look_receiver, watched_until: Instant::now() };
        (observers, JobHandle { fence, news, looks })
    }

    pub fn progress(&self) -> Progress {
        self.news.borrow().progress.clone()
    }

    pub fn set_progress(&self, progress: Progress) {
        self.news.send_modify(|news| news.progress = progress);
    }

    pub fn set_ended(&self, job: Box<Job>) {
        self.news.send_modify(|news| news.ended = Some(job));
    }

    pub async fn next_look(&mut self) -> Option<Look> {
        self.looks.recv().await
    }

    /// Whether somebody has lately asked for a chart of the bricks.
    pub fn is_watched(&self) -> bool {
        Instant::now() < self.watched_until
    }

    pub fn note_chart_wanted(&mut self) {
        self.watched_until = Instant::now() + timeouts::CHART_WATCH;
    }
}

impl JobHandle {
    /// The fence under which the job is being driven.
    pub fn fence(&self) -> u64 {
        self.fence
    }

    /// Waits for the job to end. False if its driver stopped first, because another has taken over.
    pub async fn wait_for_end(&mut self) -> bool {
        self.news.wait_for(|news| news.ended.is_some()).await.is_ok()
    }

    /// The news once the job has ended or `hold` has passed. None if its driver has stopped.
    pub async fn news_within(mut self, hold: Duration) -> Option<JobNews> {
        match timeout(hold, self.wait_for_end()).await {
            Ok(false) => None,
            Ok(true) | Err(_) => Some(self.news.borrow().clone()),
        }
    }

    /// None if the job's driver has stopped.
    pub async fn look(&self, wants_chart: bool) -> Option<Inspection> {
        let (reply, answer) = oneshot::channel();
        self.looks.send(Look { wants_chart, reply }).await.ok()?;
        answer.await.ok()
    }
}
