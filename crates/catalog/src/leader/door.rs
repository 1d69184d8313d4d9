//! The one place where a change is refused for its size, before it enters the log.
//!
//! An entry that most voters cannot write holds up every later one, even the removal that would
//! free their disks. So the voters set room aside first, and the leader logs no more than that.

use std::{collections::BTreeSet, time::Duration};

use futures::{StreamExt, stream::FuturesUnordered};
use halocline_core::{Error, ErrorKind, ensure, error};
use parking_lot::Mutex;
use tokio::{
    sync::{Semaphore, SemaphorePermit},
    time::{Instant, sleep, timeout},
};

use super::service::Service;
use crate::{
    User,
    codec::encoded_len,
    raft::peer,
    state::{Burden, Census, Change},
    timeouts,
    wire::{Message, Refusal, Request},
};

/// The most that one entry may take, and all those that are on their way into the log.
const ENTRY_BYTES: u64 = 32 << 20;
/// About what the log adds to a change.
const FRAME_BYTES: u64 = 160;
/// The voters are asked for this much more than is needed, so that few changes wait for them.
const SPARE_BYTES: u64 = 256 << 10;
/// How much of the logs' reserves [`Burden::Urgent`] changes may take. [`Burden::Reading`] has as much.
const URGENT_BYTES: u64 = 64 << 10;
/// The catalog may take this part of the leader's memory. A voter needs about three times the
/// catalog's size while it saves or opens a snapshot.
const MEMORY_DIVISOR: u64 = 4;
/// The time between censuses, and how much longer it is for each record.
const CENSUS_PAUSE: Duration = Duration::from_secs(1);
const CENSUS_PAUSE_PER_RECORD: Duration = Duration::from_micros(50);

pub(super) struct Door {
    in_flight: Semaphore,
    credit: tokio::sync::Mutex<Credit>,
    /// The last census, and until when it will do.
    census: Mutex<(Census, Instant)>,
    /// Whether the last small change found most voters without room.
    pub is_shut: Mutex<bool>,
}

#[derive(Default)]
struct Credit {
    /// The room that most voters have set aside, and that no change has been given.
    bytes: u64,
    /// What urgent changes have taken since the voters last had room.
    urgent: u64,
    /// The same, for those that let somebody read.
    reading: u64,
}

impl Credit {
    /// Takes room from the logs' reserves, if such a change may have it.
    fn overdraw(&mut self, bytes: u64, burden: &Burden) -> bool {
        let taken = match burden {
            Burden::Urgent => &mut self.urgent,
            Burden::Reading => &mut self.reading,
            _ => return false,
        };
        let fits = *taken + bytes <= URGENT_BYTES;
        *taken += if fits { bytes } else { 0 };
        fits
    }
}

impl Default for Door {
    fn default() -> Self {
        Self {
            in_flight: Semaphore::new(ENTRY_BYTES as usize),
            credit: Default::default(),
            census: Mutex::new((Census::default(), Instant::now())),
            is_shut: Mutex::default(),
        }
    }
}

pub(super) fn disks_full() -> Error {
    error!(Full, "the catalog's disks are full; free space with `halocline rm --purge`")
}

impl Service {
    /// Waits until a change may enter the log. Keep the result until it has been written.
    pub async fn let_in(
        &self,
        change: &Change,
        burden: Burden,
    ) -> Result<Option<SemaphorePermit<'_>>, Refusal> {
        if matches!(burden, Burden::Needed) {
            return Ok(None);
        }
        let bytes = encoded_len(change) + FRAME_BYTES;
        let most = ENTRY_BYTES >> 20;
        ensure!(
            bytes <= ENTRY_BYTES,
            Invalid,
            "the request's record is past the limit of {most} MiB"
        );
        let turn =
            self.door.in_flight.acquire_many(bytes as u32).await.expect("it is never closed");
        self.take_room(bytes, &burden).await?;
        if let Burden::Growth { user, more } = burden {
            self.count_growth(change, &user, bytes + more)?;
        }
        Ok(Some(turn))
    }

    /// Keeps asking voters that had no room, so that the cluster is ready again once they have.
    pub async fn watch_for_room(&self) {
        // A new leader does not know what its predecessor found.
        self.take_room(FRAME_BYTES, &Burden::Optional).await.ok();
        loop {
            sleep(timeouts::LOG_MAINTENANCE).await;
            if *self.door.is_shut.lock() {
                self.take_room(FRAME_BYTES, &Burden::Optional).await.ok();
            }
        }
    }

    fn count_growth(&self, change: &Change, user: &User, bytes: u64) -> Result<(), Error> {
        let state = &self.voter.metadata().state;
        if matches!(change, Change::Submit(_)) {
            state.check_running_share(&user.name)?;
        }
        let (census, until) = &mut *self.door.census.lock();
        if Instant::now() >= *until {
            *until = Instant::now()
                + CENSUS_PAUSE
                + CENSUS_PAUSE_PER_RECORD * census.count(state) as u32;
        }
        census.admit(state, user, bytes, self.link.platform.host.memory_bytes() / MEMORY_DIVISOR)
    }

    async fn take_room(&self, bytes: u64, burden: &Burden) -> Result<(), Refusal> {
        let mut credit = self.door.credit.lock().await;
        let mut room = self.check_room(&self.voter.metadata()).map_err(Refusal::from);
        if room.is_ok() && credit.bytes < bytes {
            // The changes that are on their way, this one among them, have yet to take their room.
            let in_flight = ENTRY_BYTES - self.door.in_flight.available_permits() as u64;
            room = self.ask_for_room(in_flight + SPARE_BYTES).await;
            if room.is_ok() {
                *credit = Credit { bytes: bytes + SPARE_BYTES, ..Credit::default() };
            }
        }
        if bytes <= SPARE_BYTES {
            *self.door.is_shut.lock() = matches!(room, Err(Refusal::Final(_)));
        }
        match room {
            Ok(()) => credit.bytes -= bytes,
            Err(Refusal::Final(_)) if credit.overdraw(bytes, burden) => {}
            Err(refusal) => return Err(refusal),
        }
        Ok(())
    }

    /// Returns once most voters have set this much room aside in their logs.
    async fn ask_for_room(&self, bytes: u64) -> Result<(), Refusal> {
        let (membership, request) =
            (self.voter.membership(), Request::Voter(Message::MakeRoom { bytes }));
        let voters: BTreeSet<_> = membership.voter_ids().collect();
        let ask = async |voter| {
            let voter = peer(voter);
            (
                voter.id.0,
                timeout(timeouts::VOTER_WRITE, self.link.send::<()>(&voter, &request)).await,
            )
        };
        let seated = membership.nodes().filter(|(id, _)| voters.contains(id));
        let mut answers: FuturesUnordered<_> = seated.map(ask).collect();
        let (mut willing, mut hoped_for, mut is_any_full) =
            (BTreeSet::new(), voters.clone(), false);
        let is_majority = |some: &BTreeSet<u64>| {
            let mut sets = membership.get_joint_config().iter();
            sets.all(|set| 2 * set.intersection(some).count() > set.len())
        };
        while is_majority(&hoped_for)
            && let Some((id, answer)) = answers.next().await
        {
            match answer {
                Ok(Ok(())) => drop(willing.insert(id)),
                refusal => {
                    is_any_full |= matches!(refusal, Ok(Err(Refusal::Final(it))) if it.kind == ErrorKind::Full);
                    hoped_for.remove(&id);
                }
            }
            if is_majority(&willing) {
                return Ok(());
            }
        }
        Err(if is_any_full {
            disks_full().into()
        } else {
            Refusal::retry("its leader cannot reach enough voters")
        })
    }
}
