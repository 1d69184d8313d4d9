//! `halocline seal` and `halocline resume`: the beginning and the end of a move by copying.

use anyhow::Result;

use super::recover::Keys;
use crate::{
    model::Attendance,
    output::{Output, counted, join},
};

pub async fn seal(keys: Keys, cluster: &str, out: Output) -> Result<()> {
    let sealed = keys.client(cluster)?.seal().await?;
    let text = format!(
        "The cluster is sealed on {}, and serves nothing.{}\n\
         Stop the nodes, copy their folders, start the copies, and run `halocline resume` on them.\n\
         To give up the move instead, run `halocline resume` here.",
        counted(sealed.present, "node"),
        absentees(&sealed)
    );
    out.show(&sealed, text);
    Ok(())
}

#[derive(clap::Args)]
pub struct Resume {
    #[command(flatten)]
    keys: Keys,
    /// Go on even if so many nodes are absent that some cells may have no copy until one returns
    #[arg(long)]
    allow_absent: bool,
}

impl Resume {
    pub async fn run(self, cluster: &str, out: Output) -> Result<()> {
        let resumed = self.keys.client(cluster)?.resume(self.allow_absent).await?;
        let text = format!(
            "The cluster has resumed on {}, with its tokens and jobs.{}\n\
             Any other copy of its folders is now out of date, and must not be resumed.",
            counted(resumed.present, "node"),
            absentees(&resumed)
        );
        out.show(&resumed, text);
        Ok(())
    }
}

fn absentees(Attendance { absent, .. }: &Attendance) -> String {
    if absent.is_empty() {
        return String::new();
    }
    format!("\nThese nodes are absent, and can join the resumed cluster: {}.", join(absent, ", "))
}
