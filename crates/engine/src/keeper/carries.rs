//! A scan's exchange: totals up the tree, and carries down.
//!
//! The tree is cut into blocks of a few levels, and one keeper of the bricks below a block
//! evaluates it. No node then sees more than a few totals of a column, however long that is.
//! A term is named by its subtree and is the same wherever it is evaluated, so if a block's
//! owner is silent the next is asked, and in the end the asker evaluates it itself.

use std::{sync::Arc, time::Duration};

use bytes::Bytes;
use futures::{
    FutureExt,
    future::{BoxFuture, OptionFuture, join},
};
use halocline_core::{
    BrickId, Column, DType, Digest, Op, Region, Result, Scan, ScanKind, Subtree, error,
};
use halocline_kernels::Scanner;
use halocline_store::{Account, Counts};
use tokio::time::Instant;

use super::{
    claims::Claim,
    resume::Scanning,
    run::{Run, Source},
    runs::{Answer, Question},
    scan::{ScanPass, hash},
    shard::{Recipe, Start},
};
use crate::{
    Engine,
    wire::{Face, GetFace, PackedFace, Term},
};

/// Levels of the tree in one block.
const BLOCK_LEVELS: u32 = 3;
/// How long a live keeper may take over a summary before another is asked too.
pub const PATIENCE: Duration = Duration::from_secs(3);
/// A larger total costs more to store than to make again.
const STORED_TOTAL_BYTES: usize = 4 << 20;

/// What a brick's total adds to the proof of each carry that it goes into.
pub fn proof(brick: BrickId, total: Digest) -> u128 {
    Digest::of_value(&(brick, total)).number()
}

/// The top of the block in which a term is evaluated. A brick's total is in none.
fn block(term: Term) -> Option<Subtree> {
    let node = match term {
        Term::Brick(_) => return None,
        Term::Total(subtree) => subtree,
        Term::Carry(subtree) => subtree.ancestor(subtree.level + 1),
    };
    Some(node.ancestor(node.level.next_multiple_of(BLOCK_LEVELS)))
}

/// The terms that a term combines, the earlier first.
fn operands(column: &Column, term: Term) -> [Option<Term>; 2] {
    let total = |subtree: Subtree| match subtree.level {
        0 => Term::Brick(column.last_brick(subtree)),
        _ => Term::Total(subtree),
    };
    match term {
        Term::Brick(_) => [None, None],
        Term::Total(subtree) => column.children(subtree).map(|child| child.map(total)),
        Term::Carry(subtree) => {
            let [parent, sibling] = column.carry_terms(subtree);
            [parent.map(Term::Carry), sibling.map(total)]
        }
    }
}

impl Engine {
    pub(crate) async fn serve_face(
        &self,
        GetFace { run, column, term }: GetFace,
    ) -> Result<(PackedFace, Counts)> {
        let run = self.runs.find(run).await?;
        let face = run.evaluate(column, term).await?;
        let (dtype, compress) = (run.face_dtype(), self.settings.compress);
        let face = self
            .workers()
            .compute(run.exchange.share, move || PackedFace::pack(&face, dtype, compress))
            .await;
        self.platform.host.reached(if matches!(term, Term::Carry(_)) {
            "carry.before_send"
        } else {
            "total.before_send"
        });
        Ok((face, run.exchange.take()))
    }
}

impl Run {
    pub fn scanner(&self, scan: Scan) -> Scanner {
        Scanner::new(scan, self.stage.input, self.layout.cuts[scan.axis].chunk)
    }

    /// What a face's cells mostly are.
    fn face_dtype(&self) -> DType {
        match self.stage.op {
            Op::Scan(Scan { kind: ScanKind::Sum { .. }, .. }) => DType::Float64,
            _ => self.stage.input,
        }
    }

    fn column(&self, scan: Scan, through: BrickId) -> Column<'_> {
        Column::new(&self.layout, scan, &self.reads, through)
    }

    pub async fn scan_recipe(
        self: &Arc<Self>,
        scan: Scan,
        brick: BrickId,
        cells: &Region,
        source: Source,
    ) -> Result<Recipe> {
        let column = self.column(scan, brick);
        let carry = column.has_carry(column.leaf()).then(|| Term::Carry(column.leaf()));
        let [carry, seed] = self
            .ask_both(&column, [carry, column.seed().map(Term::Brick)], None, &self.account)
            .await?;
        if carry.is_some() {
            self.engine.platform.host.reached("carry.received");
        }
        let scanned = self.cells_read(brick)?;
        let hashes = [&carry, &seed].map(|face| face.as_ref().map(|face| hash(&face.lanes)));
        let incoming =
            carry.iter().chain(&seed).fold(0u128, |sum, face| sum.wrapping_add(face.proof));
        let dependants = column.dependants();
        let is_first = carry.is_none() && seed.is_none();
        let is_apart = scan.axis != self.layout.time_axis && is_first && dependants == 0;
        let key = self.key("scan", cells, &(source.entry.hash, &scanned, hashes, is_apart));
        let (run, cells) = (self.clone(), cells.clone());
        let method = Scanning { run, scan, cells, scanned, carry, seed, is_apart };
        Ok(Recipe {
            key,
            proofs: (incoming, dependants),
            start: Start::From(source, Box::new(method)),
        })
    }

    /// Gets two terms at once. Those of the block `here` are evaluated on this node.
    async fn ask_both(
        self: &Arc<Self>,
        column: &Column<'_>,
        terms: [Option<Term>; 2],
        here: Option<Subtree>,
        account: &Account,
    ) -> Result<[Option<Face>; 2]> {
        let [first, second] = terms
            .map(|term| OptionFuture::from(term.map(|term| self.ask(column, term, here, account))));
        let (first, second) = join(first, second).await;
        Ok([first.transpose()?, second.transpose()?])
    }

    async fn ask(
        self: &Arc<Self>,
        column: &Column<'_>,
        term: Term,
        here: Option<Subtree>,
        account: &Account,
    ) -> Result<Face> {
        // A term with one operand is that operand, so go straight to it.
        let mut term = term;
        while let [Some(only), None] | [None, Some(only)] = operands(column, term) {
            term = only;
        }
        let (owners, patience) = match (term, block(term)) {
            (Term::Brick(brick), _) => (self.keepers(brick), PATIENCE),
            (_, Some(top)) if Some(top) != here => {
                let draw = Digest::of_value(&(column.id(), top)).number() as u64;
                let mut owners = self.keepers(column.pick(top, draw));
                if !owners.contains(self.engine.me()) {
                    owners.push(self.engine.me().clone());
                }
                // An owner may be waiting out a slow keeper itself.
                (owners, 2 * PATIENCE)
            }
            _ => return self.evaluate(column.id(), term).await,
        };
        let call = GetFace { run: self.id, column: column.id(), term };
        let (face, counts) = self.engine.peers.any(owners, &call, patience, account).await?;
        account.merge(&counts);
        let dtype = self.face_dtype();
        let face =
            self.engine.workers().compute(self.exchange.share, move || face.unpack(dtype)).await?;
        account.add("most_rounds", face.rounds + 1);
        Ok(Face { rounds: face.rounds + 1, ..face })
    }

    /// Evaluates a term on this node, once.
    fn evaluate(self: &Arc<Self>, column: BrickId, term: Term) -> BoxFuture<'static, Result<Face>> {
        let run = self.clone();
        let make = async move {
            let Op::Scan(scan) = run.stage.op else {
                return Err(error!(Invalid, "this stage is not a scan"));
            };
            let column = run.column(scan, column);
            let terms = match term {
                Term::Brick(brick) => return run.summarise(scan, brick).await.map(Answer::Face),
                _ => operands(&column, term),
            };
            match run.ask_both(&column, terms, block(term), &run.exchange).await? {
                [Some(earlier), Some(later)] => {
                    Ok(Answer::Face(run.combine(scan, earlier, later).await))
                }
                _ => Err(error!(Invalid, "{term:?} is not a sum of two terms")),
            }
        };
        self.answer(Question::Face { column, term }, make.boxed())
            .map(|answer| match answer? {
                Answer::Face(face) => Ok(face),
                Answer::Rim(_) => unreachable!("a face's key holds a face"),
            })
            .boxed()
    }

    async fn combine(&self, scan: Scan, earlier: Face, later: Face) -> Face {
        let scanner = self.scanner(scan);
        let combining = self.engine.workers().compute(self.exchange.share, move || Face {
            lanes: earlier
                .lanes
                .iter()
                .zip(&later.lanes)
                .map(|(a, b)| scanner.combine(a, b).into())
                .collect(),
            proof: earlier.proof.wrapping_add(later.proof),
            rounds: earlier.rounds.max(later.rounds),
        });
        combining.await
    }

    /// A brick's total: from this node's stored totals, or else by reading the brick.
    async fn summarise(self: &Arc<Self>, scan: Scan, brick: BrickId) -> Result<Face> {
        let (source, cells, column) =
            (self.source(brick).await?, self.cells_read(brick)?, self.column(scan, brick));
        let [seed, _] = self
            .ask_both(&column, [column.seed().map(Term::Brick), None], None, &self.exchange)
            .await?;
        let key = self.key(
            "total",
            &cells,
            &(source.entry.hash, seed.as_ref().map(|seed| hash(&seed.lanes))),
        );
        let rounds = seed.as_ref().map_or(0, |seed| seed.rounds);
        let claim = self.claim(key).await;
        let lanes = match self.stored_total(key).await {
            Some(lanes) => {
                self.exchange.add("totals_reused", 1);
                lanes
            }
            None => {
                let _turn = self.summary_turns.acquire().await;
                let start = Instant::now();
                let source = self.open(source, &self.exchange).await?;
                let checkpoints =
                    self.checkpoints(scan, source.contents(), &cells, seed.as_ref(), None).await;
                let pass = ScanPass::new(self, scan, source, &cells, [None, seed], checkpoints);
                let lanes = self
                    .engine
                    .in_steps(&self.exchange, pass, |pass| pass.step(None))
                    .await?
                    .totals;
                self.exchange.add("totals_computed", 1);
                self.exchange.add("summarise_us", start.elapsed().as_micros() as u64);
                lanes
            }
        };
        self.store_total(key, lanes.clone(), claim);
        // Only a brick that is part of the output has keepers who will confirm its total.
        let is_output = cells.intersect(&self.stage.output).is_some();
        Ok(Face { proof: if is_output { proof(brick, hash(&lanes)) } else { 0 }, lanes, rounds })
    }

    pub async fn stored_total(&self, key: Digest) -> Option<Vec<Bytes>> {
        let engine = self.reuse.then(|| self.engine.clone())?;
        self.engine.workers().io(move || postcard::from_bytes(&engine.totals.get(key)?).ok()).await
    }

    /// Stores a total in the background. One that was reused is stored again, to outlive its first job.
    pub fn store_total(&self, key: Digest, lanes: Vec<Bytes>, claim: Option<Claim>) {
        if lanes.iter().map(Bytes::len).sum::<usize>() <= STORED_TOTAL_BYTES {
            let (engine, job, account) =
                (self.engine.clone(), self.id.stage.job, self.exchange.clone());
            self.engine.workers().spawn_io(Box::new(move || {
                let bytes = postcard::to_stdvec(&lanes).expect("plain data always serialises");
                drop((engine.totals.put(job, key, &bytes, &account), claim));
            }));
        }
    }
}
