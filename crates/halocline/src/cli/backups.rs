//! `backup` and `restore-backup`.

use std::time::{Duration, UNIX_EPOCH};

use anyhow::{Context, Result};

use crate::{
    client::{Client, request_id},
    interrupt::Interrupt,
    model::{Backup, NewBackup, RestoreBackup},
    output::{Output, Unit, counted, size},
};

#[derive(clap::Args)]
pub struct Save {
    /// A file:// or s3:// URL that the nodes may write to. It is empty, or holds earlier backups
    url: String,
    /// It has no effect, since every backup reads and checks all its files
    #[arg(long, hide = true)]
    verify: bool,
}

#[derive(clap::Args)]
pub struct Restore {
    /// The file:// or s3:// URL that `backup` was given
    url: String,
    /// Which of the backups there [default: the newest, which must have finished]
    #[arg(long, value_name = "ID")]
    backup: Option<String>,
    /// Restore only this name, without the policy and the quotas. It may be repeated
    #[arg(long, value_name = "NAME")]
    only: Vec<String>,
    /// Read and check the backup, and restore nothing
    #[arg(long)]
    check: bool,
}

impl Save {
    pub async fn run(self, client: &Client, out: Output) -> Result<()> {
        let request = NewBackup { request_id: request_id(), url: self.url, verify: self.verify };
        let bar = out.bar(Unit::Bytes, "backing up".into(), 0);
        let saving = client.back_up(&request, |news| {
            bar.set_length(news.bytes_total);
            bar.set_position(news.bytes_done);
        });
        let advice = "the backup is unfinished; the next one will use what it has copied";
        let done = Interrupt::catch()?.or(saving).await.context(advice)??;
        bar.finish_and_clear();
        let (what, copied) = (contents(&done), size(done.bytes_copied));
        let (url, id) = (&request.url, &done.backup);
        out.show(&done, format!("Backed up {what} to {url} as backup {id}, and copied {copied}."));
        Ok(())
    }
}

impl Restore {
    pub async fn run(self, client: &Client, out: Output) -> Result<()> {
        let Self { url, backup, only, check } = self;
        let request = RestoreBackup { request_id: request_id(), url, backup, only, check };
        let bar = out.bar(Unit::Bytes, "checking".into(), 0);
        let restoring = client.restore_backup(&request, |news| {
            let is_checked = news.bytes_total > 0 && news.bytes_checked == news.bytes_total;
            bar.set_message(if is_checked { "restoring" } else { "checking" });
            bar.set_length(news.bytes_total);
            bar.set_position(if is_checked { news.bytes_done } else { news.bytes_checked });
        });
        let advice = "it is unfinished; run it again to do the rest";
        let done = Interrupt::catch()?.or(restoring).await.context(advice)??;
        bar.finish_and_clear();
        let taken = UNIX_EPOCH + Duration::from_millis(done.taken_ms);
        let which =
            format!("backup {} of {}", done.backup, humantime::format_rfc3339_seconds(taken));
        let what = contents(&done);
        let mut text = match done.versions_skipped {
            _ if check => format!("Checked {what} in {which}, and found no damage."),
            0 => format!("Restored {what} from {which}."),
            skipped => format!(
                "Restored {what} from {which}. An earlier run had brought back {}, which this one \
                 left alone.",
                counted(skipped, "version")
            ),
        };
        if done.versions_gone > 0 {
            let gone = counted(done.versions_gone, "version");
            text += &format!(" That leaves out {gone} that came back and can no longer be read.");
        }
        if !done.names_changed.is_empty() {
            let names = done.names_changed.join(", ");
            text += &format!(" These have changed since they came back, and stay so: {names}.");
        }
        if !done.names_renumbered.is_empty() {
            let names = done.names_renumbered.join(", ");
            text +=
                &format!(" These have new version numbers, as the old were used here: {names}.");
        }
        out.show(&done, text);
        Ok(())
    }
}

fn contents(&Backup { names, versions, bytes_total, .. }: &Backup) -> String {
    format!(
        "{} of {} ({})",
        counted(versions, "version"),
        counted(names, "name"),
        size(bytes_total)
    )
}
