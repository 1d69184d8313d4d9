//! Planning an import on all the nodes, and reading by its plan.

use std::{path::PathBuf, sync::Arc};

use bytes::Bytes;
use futures::{TryStreamExt, future::try_join_all};
use halocline_core::{Digest, Error, Labels, Op, Packing, Region, Result, Schema, ensure};
use halocline_engine::{Engine, Intake, Reading};
use halocline_formats::{Header, Question, Reader, Survey};

use crate::{Gateway, gateway::Work};

/// The headers that one chore reads.
const CHORE_FILES: usize = 32;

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
}

impl Gateway {
    /// Finds, reads the headers of, checks and orders the files that some URLs or patterns name.
    pub async fn plan(
        &self,
        engine: &Engine,
        user: &str,
        sources: &[String],
        (variable, dim): (Option<String>, Option<String>),
    ) -> Result<Import> {
        let sources: Vec<PathBuf> = sources.iter().map(Into::into).collect();
        let survey = self.blocking(move |gateway| {
            let survey =
                Survey::new(&gateway.files(), &sources, variable.as_deref(), dim.as_deref())?;
            let odd = survey.paths.iter().find(|path| path.to_str().is_none());
            ensure!(odd.is_none(), Invalid, "the name of {odd:?} is not UTF-8");
            Ok::<_, Error>(survey)
        });
        let survey = survey.await?;
        let chore = |paths: &[PathBuf]| Work::Survey(survey.question.clone(), paths.into()).into();
        let chores: Vec<_> = survey.paths.chunks(CHORE_FILES).map(chore).collect();
        let answers: Vec<Bytes> = engine.share_out(user, chores.into_iter()).try_collect().await?;

        let finishing = self.blocking(move |gateway| -> Result<_> {
            let mut headers = Vec::new();
            for answer in answers {
                headers.extend(postcard::from_bytes::<Vec<Header>>(&answer)?);
            }
            let (series, labels) = survey.finish(&gateway.files(), headers)?;
            // Every node fetches the plan, and its paths are much alike.
            let plan = zstd::encode_all(&postcard::to_stdvec(&series)?[..], 0)?;
            Ok((plan, series.files(), series.schema, labels))
        });
        let (plan, files, schema, labels) = finishing.await?;
        Ok(Import { op: engine.plan_import(&plan).await?, schema, labels, files })
    }

    pub(crate) async fn read_headers(
        &self,
        question: Question,
        paths: Vec<PathBuf>,
    ) -> Result<Bytes> {
        let ask = |path: PathBuf| {
            let question = question.clone();
            self.blocking(move |gateway| question.ask(&gateway.files(), &path))
        };
        Ok(postcard::to_stdvec(&try_join_all(paths.into_iter().map(ask)).await?)?.into())
    }

    pub(crate) fn open_plan(&self, plan: &[u8]) -> Result<Box<dyn Intake>> {
        let series = postcard::from_bytes(&zstd::decode_all(plan)?)?;
        Ok(Box::new(Planned { gateway: self.clone(), reader: Reader::new(self.files(), series) }))
    }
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

    fn reading(&self) -> Reading {
        let (gateway, pass) = (self.gateway.clone(), Arc::new(self.reader.pass()));
        Arc::new(move |region| {
            let pass = pass.clone();
            gateway.blocking(move |_| pass.read(1, &region))
        })
    }
}
