//! Turns at planning, which bound its memory and keep one user's plans out of another's way.

use std::{collections::HashMap, sync::Arc};

use parking_lot::Mutex;
use tokio::sync::{OwnedSemaphorePermit, Semaphore};

/// A turn lasts until this is dropped.
pub type Turn = OwnedSemaphorePermit;

/// Some turns, first come first served.
#[derive(Clone)]
pub struct Turns(Arc<Semaphore>);

impl Turns {
    pub fn new(count: usize) -> Self {
        Self(Arc::new(Semaphore::new(count)))
    }

    pub async fn take(&self) -> Turn {
        self.0.clone().acquire_owned().await.expect("turns are never closed")
    }
}

/// As many turns for each user.
pub struct UserTurns {
    each: usize,
    users: Mutex<HashMap<String, Turns>>,
}

impl UserTurns {
    pub fn new(each: usize) -> Self {
        Self { each, users: Mutex::default() }
    }

    pub async fn take(&self, user: &str) -> Turn {
        let new = || Turns::new(self.each);
        let turns = self.users.lock().entry(user.into()).or_insert_with(new).clone();
        turns.take().await
    }
}
