//! A brick's inputs, once the stored bricks among them are open.

use std::{collections::BTreeMap, sync::Arc};

use futures::future::try_join_all;
use halocline_core::{Action, Result, Stored};
use halocline_platform::Account;

use super::{BrickFingerprints, BrickInputs};
use crate::{
    source::{OpenBrick, Pinned},
    worker::context::Context,
};

/// The stored tiles that are in memory, of one brick of each of some arrays.
pub type Loaded = BTreeMap<Stored, Arc<Pinned>>;

pub struct Opened {
    pub inputs: BrickInputs,
    /// By the operator that reads them.
    pub bricks: BTreeMap<usize, OpenBrick>,
    pub fingerprints: BrickFingerprints,
}

impl Opened {
    /// Gets each stored brick's index, but none of its tiles.
    pub async fn new(inputs: BrickInputs, context: &Context, account: &Account) -> Result<Self> {
        Self::with(inputs, &Loaded::new(), context, account).await
    }

    /// The same, if the tiles of some arrays have been `loaded`.
    pub async fn with(
        inputs: BrickInputs,
        loaded: &Loaded,
        context: &Context,
        account: &Account,
    ) -> Result<Self> {
        let (mut opening, mut bricks, brick) = (Vec::new(), BTreeMap::new(), inputs.brick);
        let sharers = context.sharers(brick);
        for &operator in inputs.parts.keys() {
            let Action::Read(array) = inputs.plan.operator(operator).action else { continue };
            if let Some(tiles) = loaded.get(&array) {
                bricks
                    .insert(operator, context.sources.open_loaded(array, tiles.clone(), account)?);
            } else {
                let open = context.sources.open(array, brick, sharers.clone(), account);
                opening.push(async move { Result::<_>::Ok((operator, open.await?)) });
            }
        }
        bricks.extend(try_join_all(opening).await?);
        let hashing = context.local.store.blocking(move |_| {
            let fingerprints =
                BrickFingerprints::new(&inputs, |operator| bricks[&operator].contents())?;
            Ok(Self { inputs, bricks, fingerprints })
        });
        hashing.await
    }

    /// Opens the inputs of a pass that other bricks wait for.
    pub async fn for_summary(inputs: BrickInputs, context: &Context) -> Result<Self> {
        Self::new(inputs, context, context.resources.exchange_account()).await
    }
}
