//! Commands about tokens, Zarr URLs and certificates.

use std::path::{Path, PathBuf};

use anyhow::Result;
use halocline_core::ensure;
use halocline_transport::Secrets;
use serde_json::json;

use super::values::Named;
use crate::{
    client::Client,
    local::Cluster,
    model::{TokenFilter, TokenInfo, TokenRequest, UrlFilter, UrlInfo},
    output::{Output, counted, headed, time},
};

#[derive(clap::Subcommand)]
pub enum TokenCommand {
    /// Print a new token for a user. It needs an administrator's token, or the cluster's keys
    Create {
        /// The user's name
        user: String,
        /// Make it an administrator's token
        #[arg(long)]
        admin: bool,
        /// With no token left, show the cluster's keys instead: the folder that `init` made
        #[arg(long, value_name = "DIR")]
        secrets: Option<PathBuf>,
    },
    /// List your tokens. An administrator sees everyone's
    Ls {
        /// Only this user's
        #[arg(long)]
        user: Option<String>,
    },
    /// End a token, or all of a user's, and the Zarr URLs that they made
    Revoke {
        /// Its id, from `token ls`
        #[arg(required_unless_present = "user")]
        id: Option<String>,
        /// All the tokens of this user
        #[arg(long, conflicts_with = "id")]
        user: Option<String>,
    },
}

impl TokenCommand {
    pub async fn run(
        self,
        cluster: Option<&str>,
        connect: impl Fn() -> halocline_core::Result<Client>,
        out: Output,
    ) -> Result<()> {
        match self {
            Self::Create { user, admin, secrets } => {
                let client = match secrets.zip(cluster) {
                    Some((secrets, cluster)) => rescuer(cluster, &secrets)?,
                    None => connect()?,
                };
                let token = client.request_token(&TokenRequest { user, admin }).await?;
                out.show(&token, &token.token);
            }
            Self::Ls { user } => {
                let tokens = connect()?.tokens(&TokenFilter { id: None, user }).await?;
                out.show(&tokens, token_table(&tokens));
            }
            Self::Revoke { id, user } => {
                let tokens = connect()?.revoke_tokens(&TokenFilter { id, user }).await?;
                ensure!(!tokens.is_empty(), NotFound, "no such token; see `halocline token ls`");
                let (table, count) = (token_table(&tokens), counted(tokens.len(), "token"));
                out.show(&tokens, format_args!("{table}\n\nRevoked {count}, on every node."));
            }
        }
        Ok(())
    }
}

/// A client that shows the cluster's keys. It can only make tokens, and recover the catalog.
pub fn rescuer(cluster: &str, secrets: &Path) -> Result<Client> {
    let urls: Vec<String> = if cluster.contains("://") {
        cluster.split(',').map(String::from).collect()
    } else {
        Cluster::read(Path::new(cluster))?.nodes.into_iter().map(|node| node.url).collect()
    };
    Ok(Client::new(urls, &Secrets::load(secrets)?.rescue_token())?.with_given_nodes_only())
}

fn token_table(tokens: &[TokenInfo]) -> String {
    let row = |token: &TokenInfo| {
        let role = if token.admin { "administrator" } else { "user" };
        let made = token.created_ms.map_or("with the keys".into(), time);
        let note = if token.current { "(in use here)" } else { "" };
        [token.id.clone(), token.user.clone(), role.into(), made, note.into()]
    };
    headed(["ID", "USER", "ROLE", "MADE", ""], tokens.iter().map(row))
}

#[derive(clap::Args)]
pub struct Urls {
    /// Only those of NAME, or NAME@VERSION
    array: Option<Named>,
    /// Only this one: its id, or the URL itself
    #[arg(long, value_name = "ID_OR_URL")]
    id: Option<String>,
    /// Only those that this user made
    #[arg(long)]
    user: Option<String>,
    /// End them, on every node at once
    #[arg(long)]
    revoke: bool,
}

impl Urls {
    pub async fn run(self, client: &Client, out: Output) -> Result<()> {
        let Self { array, id, user, revoke } = self;
        let (name, version) = array.map_or((None, None), |it| (Some(it.name), it.version));
        let filter = UrlFilter { id, user, name, version };
        if revoke {
            let urls = client.revoke_urls(&filter).await?;
            ensure!(!urls.is_empty(), NotFound, "no such URL works now; see `halocline urls`");
            let (table, count) = (url_table(&urls), counted(urls.len(), "URL"));
            out.show(&urls, format_args!("{table}\n\nRevoked {count}."));
        } else {
            let urls = client.urls(&filter).await?;
            out.show(&urls, url_table(&urls));
        }
        Ok(())
    }
}

fn url_table(urls: &[UrlInfo]) -> String {
    let row = |UrlInfo { id, name, version, user, token, expires_ms }: &UrlInfo| {
        [id.clone(), format!("{name}@{version}"), user.clone(), token.clone(), time(*expires_ms)]
    };
    headed(["ID", "ARRAY", "USER", "TOKEN", "EXPIRES"], urls.iter().map(row))
}

pub async fn ca(client: &Client, out: Output) -> Result<()> {
    let authority = client.ca().await?;
    out.show(&authority, authority.pem.trim_end());
    Ok(())
}

pub async fn dashboard(client: &Client, out: Output) -> Result<()> {
    let url = client.session().await?.dashboard;
    out.show(&json!({"url": url}), &url);
    Ok(())
}
