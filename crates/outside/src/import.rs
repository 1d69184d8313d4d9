//! Planning an import on all the nodes, and reading by its plan.

use std::{
    collections::HashMap,
    path::PathBuf,
    sync::{
        Arc,
        atomic::{AtomicU64, Ordering},
    },
};

use bytes::Bytes;
use futures::{TryStreamExt, future::try_join_all};
use halocline_core::{Digest, Labels, Op, Packing, Region, Result, Schema, ensure, limits};
use halocline_engine::{Engine, Intake, Reading};
use halocline_formats::{Header, Question, Reader, Series};
use serde::{Serialize, de::DeserializeOwned};

use crate::{Gateway, check::Check, gateway::Work};

/// The headers that one chore reads.
const CHORE_FILES: usize = 32;

/// What a plan starts with. Raise its number when a [`Series`] is laid out differently, or when a
/// file comes to give other cells.
const PLAN_TAG: &str = "import plan 5\n";

/// An import that is ready to be submitted.
pub struct Import {
    /// What makes its cells.
    pub op: Op,
    /// The array, with the files' own chunks.
    pub schema: Schema,
    /// Its coordinates and attributes.
    pub labels: Labels,
    /// The number of files.
    pub files: usize,
    /// The variable's name in the first file, if it has one.
    pub variable: Option<String>,
    /// Whether a valid range can mask some of its cells.
    pub has_range: bool,
    /// The chunks that its files were found not to store.
    pub absent_chunks: u64,
}

/// All the files of an import, as one array.
pub(crate) struct Joined {
    series: Series,
    labels: Labels,
    absent_chunks: u64,
}

/// The bytes of the coordinates in the headers that have come so far.
#[derive(Default)]
struct Gathered(AtomicU64);

impl Gathered {
    fn add(&self, header: &Header) -> Result<()> {
        self.0.fetch_add(header.joined_bytes(), Ordering::Relaxed);
        self.check()
    }

    /// Fails once they could not fit in an array, even without the grids that may be left out.
    fn check(&self) -> Result<()> {
        ensure!(
            self.0.load(Ordering::Relaxed) <= 2 * limits::LABEL_BYTES as u64,
            Invalid,
            "the files' coordinates together are past the limit of {} MiB; import fewer files",
            limits::LABEL_BYTES >> 20
        );
        Ok(())
    }
}

impl Gateway {
    /// Finds, reads the headers of, checks and orders the files that some URLs or patterns name.
    pub async fn plan(
        &self,
        engine: &Engine,
        user: &str,
        sources: &[String],
        question: Question,
    ) -> Result<Import> {
        let survey = self.find_files(engine, user, sources, question).await?;
        let chore = |paths: &[PathBuf]| Work::Survey(survey.question.clone(), paths.into()).into();
        let chores: Vec<_> = survey.paths.chunks(CHORE_FILES).map(chore).collect();
        // This node reads the first header again, so two nodes must agree on what is in the folder.
        let answers = engine.ingest().share_out_to_others(user, chores.into_iter());
        let gathered = Arc::new(Gathered::default());
        let count = |answer: Bytes| {
            let gathered = gathered.clone();
            self.blocking(move |_| {
                let headers = decompress::<Vec<Header>>(&answer)?;
                headers.iter().try_for_each(|it| gathered.add(it))?;
                Ok((Vec::from_iter(headers.iter().map(|it| it.path().to_owned())), answer))
            })
        };
        // Files that no label orders are joined as they are listed, whichever node answered first.
        let answers: HashMap<Vec<PathBuf>, Bytes> = answers.and_then(count).try_collect().await?;
        let headers =
            Vec::from_iter(survey.paths.chunks(CHORE_FILES).map(|paths| answers[paths].clone()));

        let check = Check::Join { question: survey.question.clone(), headers: headers.clone() };
        let Joined { series, labels, absent_chunks } =
            self.confirm(check, self.join(survey.question, headers)).await?;
        let encoding = self.blocking(move |_| compress(&series).map(|plan| (plan, series)));
        let (plan, series) = encoding.await?;
        let plan = [PLAN_TAG.as_bytes(), &plan].concat();
        let (op, files) = (engine.ingest().plan_import(&plan).await?, series.files());
        let Series { schema, variable, has_range, .. } = series;
        Ok(Import { op, schema, labels, files, variable, has_range, absent_chunks })
    }

    /// Reads some headers for another node, and gives them compressed once a witness agrees.
    pub(crate) async fn survey(&self, question: Question, paths: Vec<PathBuf>) -> Result<Bytes> {
        let headers = self.read_headers(&question, &paths).await?;
        let fingerprints = headers.iter().map(Header::fingerprint).collect();
        let own = self.blocking(move |_| Ok((compress(&headers)?, Digest::of_value(&headers))));
        Ok(self.confirm(Check::Headers { question, paths, fingerprints }, own).await?.into())
    }

    pub(crate) async fn read_headers(
        &self,
        question: &Question,
        paths: &[PathBuf],
    ) -> Result<Vec<Header>> {
        let gathered = Arc::new(Gathered::default());
        let ask = |path: &PathBuf| {
            let (question, path, gathered) = (question.clone(), path.clone(), gathered.clone());
            self.blocking_at(&path.clone(), move |gateway| {
                gathered.check()?;
                let header = question.ask(&gateway.files(), &path)?;
                gathered.add(&header).map(|()| header)
            })
        };
        try_join_all(paths.iter().map(ask)).await
    }

    /// Joins the answers of [`Self::survey`], and gives the hash of the result too.
    pub(crate) async fn join(
        &self,
        question: Question,
        answers: Vec<Bytes>,
    ) -> Result<(Joined, Digest)> {
        let unpacking = self.blocking(move |_| {
            let mut headers = Vec::new();
            for answer in answers {
                headers.extend(decompress::<Vec<Header>>(&answer)?);
            }
            Result::<_>::Ok(headers)
        });
        let headers = unpacking.await?;
        let first = headers[0].path().to_owned();
        let joining = self.blocking_at(&first, move |gateway| {
            let absent_chunks = Header::absent_chunks(&headers);
            let (series, labels) = question.join(&gateway.files(), headers)?;
            let hash = Digest::of_value(&(&series, &labels));
            Ok((Joined { series, labels, absent_chunks }, hash))
        });
        joining.await
    }

    pub(crate) fn open_plan(&self, plan: &[u8]) -> Result<Box<dyn Intake>> {
        let plan = plan.strip_prefix(PLAN_TAG.as_bytes()).ok_or_else(|| {
            let cause =
                "an earlier release began this import, and it cannot go on after the upgrade";
            halocline_core::error!(Conflict, "{cause}; start the import again")
        })?;
        let reader = Reader::new(self.files(), decompress(plan)?);
        Ok(Box::new(Planned { gateway: self.clone(), reader }))
    }
}

/// Headers and plans are sent to other nodes, and their paths are much alike.
pub(crate) fn compress(value: &impl Serialize) -> Result<Vec<u8>> {
    Ok(zstd::encode_all(&postcard::to_stdvec(value)?[..], 0)?)
}

pub(crate) fn decompress<T: DeserializeOwned>(bytes: &[u8]) -> Result<T> {
    Ok(postcard::from_bytes(&zstd::decode_all(bytes)?)?)
}

struct Planned {
    gateway: Gateway,
    reader: Arc<Reader>,
}

impl Intake for Planned {
    fn grain(&self) -> &[u64] {
        &self.reader.series.grain
    }

    fn fingerprint(&self, region: &Region) -> Digest {
        self.reader.series.fingerprint(region)
    }

    fn packings(&self, region: &Region) -> Vec<Packing> {
        self.reader.series.packings(region)
    }

    fn reading(&self, masked: Arc<AtomicU64>) -> Reading {
        let (gateway, pass) = (self.gateway.clone(), Arc::new(self.reader.pass()));
        let (reader, masked_labels) = (self.reader.clone(), self.reader.series.masked_labels);
        Arc::new(move |region| {
            let (pass, masked) = (pass.clone(), masked.clone());
            gateway.blocking_at(reader.series.first_path(&region), move |_| {
                let cells = pass.read(1, &region)?;
                // The coordinates' cells are counted with the array's first.
                let is_first = region.start().iter().all(|&index| index == 0);
                let labels = if is_first { masked_labels } else { 0 };
                masked.fetch_add(cells.masked + labels, Ordering::Relaxed);
                Ok(cells.bytes)
            })
        })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_plan_of_an_unknown_layout_is_refused_by_name() {
        let gateway = Gateway::new(&<_>::default(), 1).unwrap();
        let plan = zstd::encode_all(&[1, 2, 3][..], 0).unwrap();
        let refusal = gateway.open_plan(&plan).err().unwrap();
        assert!(refusal.message.contains("an earlier release"), "{refusal}");
    }
}
