//! A brick's inputs, once the stored bricks among them are open.

use std::{collections::BTreeMap, sync::Arc};

use halocline_core::{Action, Result};
use halocline_platform::Account;
use halocline_store::Brick;

use super::{BrickFingerprints, BrickInputs, Supplied};
use crate::worker::context::{Context, Hold, Sources};

pub struct Opened {
    pub inputs: BrickInputs,
    /// By the operator that reads them.
    pub bricks: BTreeMap<usize, Brick>,
    pub fingerprints: BrickFingerprints,
}

/// The borrowed bricks that are kept after a pass, since a brick's total, halos and output each take one.
const KEPT_BRICKS: usize = 4;

impl BrickInputs {
    /// Borrows those of the stored bricks that this node lacks, if it may.
    pub async fn fetch(&mut self, sources: &Sources) -> Result<Vec<Hold>> {
        let mut holds = Vec::new();
        for (&operator, part) in &mut self.parts {
            if let Action::Read(array) = self.plan.operator(operator).action
                && let Supplied::Stored(brick) = &mut part.supplied
            {
                holds.push(sources.borrower.hold(*brick));
                sources.borrower.give_back(KEPT_BRICKS).await;
                *brick = sources.fetch(array, self.brick).await?;
            }
        }
        Ok(holds)
    }
}

impl Opened {
    /// Reads each stored brick's index, but none of its tiles. It blocks.
    pub fn new(inputs: BrickInputs, sources: &Sources, account: &Account) -> Result<Self> {
        let mut bricks = BTreeMap::new();
        for (&operator, part) in &inputs.parts {
            if let Supplied::Stored(brick) = part.supplied {
                bricks.insert(operator, sources.open(brick, account)?);
            }
        }
        let fingerprints =
            BrickFingerprints::new(&inputs, |operator| bricks[&operator].contents())?;
        Ok(Self { inputs, bricks, fingerprints })
    }

    /// Opens the inputs of a pass that other bricks wait for.
    pub async fn for_summary(mut inputs: BrickInputs, context: &Arc<Context>) -> Result<Self> {
        let (_holds, shared) = (inputs.fetch(&context.sources).await?, context.clone());
        let open = move || Self::new(inputs, &shared.sources, shared.resources.exchange_account());
        context.local.store.blocking(move |_| open()).await
    }
}
