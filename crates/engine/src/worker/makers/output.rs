//! The producer that turns a pass into a brick on the disk.

use std::{
    collections::BTreeMap,
    mem,
    sync::{
        Arc,
        atomic::{AtomicU64, Ordering::Relaxed},
    },
    task::{Context, Poll},
};

use bytes::Bytes;
use futures::FutureExt;
use halocline_core::{Digest, Result};
use halocline_pass::FinishedScan;
use halocline_platform::Host;
use halocline_store::{Inheritance, Key, Packer, parity::Imprint};
use parking_lot::Mutex;
use tokio::sync::oneshot;

use crate::{
    local::Producer,
    source::Slot,
    wire::hash_lanes,
    worker::{
        exchange::{Launched, PromisedTotal, pass_bytes},
        inputs::BrickInputs,
    },
};

/// The totals that a pass finds on its way, and those who wait for them. The maps are by operator.
pub struct ScanTotals {
    states: BTreeMap<usize, TotalState>,
    waiting: BTreeMap<usize, oneshot::Sender<Vec<Bytes>>>,
}

enum TotalState {
    /// The scan meets no other brick, so the pass need not find its total.
    Unwanted,
    Awaited,
    Found(Vec<Bytes>),
}

impl ScanTotals {
    pub fn of(inputs: &BrickInputs) -> Self {
        let states = inputs.scans().map(|(operator, carry)| {
            (operator, if carry.is_isolated { TotalState::Unwanted } else { TotalState::Awaited })
        });
        Self { states: states.collect(), waiting: BTreeMap::new() }
    }

    /// A scan's total, which comes when its last lane ends. None if no other brick needs it.
    pub fn promise(&mut self, inputs: &BrickInputs, operator: usize) -> Option<PromisedTotal> {
        let key = inputs.total_key(operator)?;
        let (sender, receiver) = oneshot::channel();
        self.waiting.insert(operator, sender);
        Some(PromisedTotal { operator, key, lanes: receiver.shared() })
    }

    fn note(&mut self, FinishedScan { operator, total, .. }: FinishedScan) {
        if let Some(sender) = self.waiting.remove(&operator) {
            drop(sender.send(total.clone()));
        }
        if let Some(state @ TotalState::Awaited) = self.states.get_mut(&operator) {
            *state = TotalState::Found(total);
        }
    }

    fn hashes(&self) -> Vec<Digest> {
        let hash = |state: &TotalState| match state {
            TotalState::Unwanted => Digest::default(),
            TotalState::Awaited => panic!("a pass ended without one of its totals"),
            TotalState::Found(total) => hash_lanes(total),
        };
        self.states.values().map(hash).collect()
    }
}

/// A pass that makes some slabs, with all else that goes into their brick.
pub struct Output {
    launched: Launched,
    totals: ScanTotals,
    slab_keys: Vec<Digest>,
    kept: Option<Inheritance>,
    host: Arc<dyn Host>,
    imprint: Option<(Key, Arc<Mutex<Imprint>>)>,
    /// Whether the pass lacks a tile, so that trying again in the same turn would be in vain.
    is_waiting: bool,
    _slot: Option<Slot>,
    cells_made: Arc<AtomicU64>,
}

impl Output {
    pub fn new(
        launched: Launched,
        totals: ScanTotals,
        slab_keys: Vec<Digest>,
        kept: Option<Inheritance>,
        host: Arc<dyn Host>,
    ) -> Self {
        Self {
            launched,
            totals,
            slab_keys,
            kept,
            host,
            imprint: None,
            is_waiting: false,
            _slot: None,
            cells_made: Arc::default(),
        }
    }

    /// Has it count its cells as it makes them.
    pub fn counting(self, cells_made: Arc<AtomicU64>) -> Self {
        Self { cells_made, ..self }
    }

    /// Has it keep a slot until its last tile is made. The next brick does not wait for the disk.
    pub fn in_slot(self, slot: Option<Slot>) -> Self {
        Self { _slot: slot, ..self }
    }

    /// Has it add each tile that it makes to an imprint of the brick with this key.
    pub fn imprinting(self, key: Key, imprint: Option<Arc<Mutex<Imprint>>>) -> Self {
        Self { imprint: imprint.map(|imprint| (key, imprint)), ..self }
    }
}

impl Producer for Output {
    fn advance(&mut self, packer: &mut Packer) -> Result<bool> {
        if self.is_waiting {
            return Ok(true);
        }
        let has_more = self.launched.pass.advance(|position, tile| {
            self.host.computed("cells", &mut tile.cells);
            packer.add_with(position, &tile.cells, &tile.packings);
            self.cells_made.fetch_add(tile.region.cells(), Relaxed);
            if let Some((key, imprint)) = &self.imprint {
                let (number, form) = packer.latest_form();
                imprint.lock().add(Imprint::of_tile(*key, number, form));
            }
        })?;
        self.is_waiting = self.launched.pass.has_stopped();
        for scan in self.launched.take_finished_scans() {
            self.totals.note(scan);
        }
        Ok(has_more)
    }

    fn poll_ready(&mut self, context: &mut Context) -> Poll<Result<()>> {
        self.is_waiting = false;
        self.launched.pass.poll_ready(context)
    }

    fn inheritance(&mut self) -> Option<Inheritance> {
        self.kept.take()
    }

    fn slab_keys(&mut self) -> Vec<Digest> {
        mem::take(&mut self.slab_keys)
    }

    fn memory_bytes(&self) -> u64 {
        pass_bytes(&self.launched.pass)
    }

    fn total_hashes(&self) -> Vec<Digest> {
        self.totals.hashes()
    }
}
