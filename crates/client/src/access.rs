//! Calls about tokens and Zarr URLs. A user sees their own, and an administrator everyone's.

use halocline_core::Result;
use reqwest::Method;

use super::{Call, Client, without_scheme};
use crate::model::{
    Authority, Recover, Recovery, Session, Token, TokenFilter, TokenInfo, TokenRequest, UrlFilter,
    UrlInfo,
};

impl Client {
    /// Makes a token for a user. It needs an administrator's token.
    pub async fn create_token(&self, user: &str) -> Result<Token> {
        self.request_token(&TokenRequest { user: user.into(), admin: false }).await
    }

    /// Makes a token of either kind. It needs an administrator's token.
    pub async fn request_token(&self, request: &TokenRequest) -> Result<Token> {
        self.json(Call::post(&["tokens"]).once().json(request)).await
    }

    /// The tokens that work.
    pub async fn tokens(&self, filter: &TokenFilter) -> Result<Vec<TokenInfo>> {
        self.json(tokens(Method::GET, filter)).await
    }

    /// Revokes tokens and their URLs, and gives them once no node can accept them.
    pub async fn revoke_tokens(&self, filter: &TokenFilter) -> Result<Vec<TokenInfo>> {
        self.json(tokens(Method::DELETE, filter).once()).await
    }

    /// Rebuilds a catalog whose voters at these addresses or URLs are lost. With none, it only says
    /// what that would do. It needs the token that is derived from the cluster's keys.
    pub async fn recover(&self, lost: Option<&[String]>) -> Result<Recovery> {
        let lost = lost.map(|lost| lost.iter().map(|node| without_scheme(node).into()).collect());
        self.json(Call::post(&["recovery"]).json(&Recover { lost })).await
    }

    /// Revokes every token and URL after a restore from a backup. It needs the same token.
    pub async fn end_restore(&self) -> Result<()> {
        self.bytes(Call::post(&["recovery", "restored"])).await.map(drop)
    }

    /// The Zarr URLs that have not expired.
    pub async fn urls(&self, filter: &UrlFilter) -> Result<Vec<UrlInfo>> {
        self.json(urls(Method::GET, filter)).await
    }

    /// Revokes Zarr URLs, and gives them.
    pub async fn revoke_urls(&self, filter: &UrlFilter) -> Result<Vec<UrlInfo>> {
        self.json(urls(Method::DELETE, filter).once()).await
    }

    /// A key with which a browser reads as this user, at one node, until that node stops.
    pub async fn session(&self) -> Result<Session> {
        self.json(Call::post(&["sessions"])).await
    }

    /// A certificate for other programs to trust, which is good only for the nodes' hosts.
    pub async fn ca(&self) -> Result<Authority> {
        self.json(Call::get(&["ca"])).await
    }
}

fn tokens(method: Method, TokenFilter { id, user }: &TokenFilter) -> Call {
    Call::new(method, &["tokens"]).query_some("id", id.as_ref()).query_some("user", user.as_ref())
}

fn urls(method: Method, UrlFilter { id, user, name, version }: &UrlFilter) -> Call {
    let call = Call::new(method, &["urls"]).query_some("id", id.as_ref());
    let call = call.query_some("user", user.as_ref()).query_some("name", name.as_ref());
    call.query_some("version", *version)
}
