//! Mends the two faults that `object_store` has with a bucket's listings, as they arrive.
//!
//! It takes a page with no continuation token for the last, even if the page says that it is cut
//! short. And it fails a whole listing for one key such as `in//notes.txt`.

use std::{io, sync::LazyLock};

use async_trait::async_trait;
use object_store::{
    ClientOptions,
    client::{
        HttpClient, HttpConnector, HttpError, HttpErrorKind, HttpRequest, HttpResponse,
        HttpService, ReqwestConnector,
    },
};
use regex::bytes::{Captures, Regex};

/// What the error of a listing that cannot be finished starts with. It is no outage.
pub const CUT_SHORT: &str = "the storage cut its listing short";

/// Makes clients whose listings are mended.
#[derive(Debug)]
pub struct Connector;

impl HttpConnector for Connector {
    fn connect(&self, options: &ClientOptions) -> object_store::Result<HttpClient> {
        Ok(HttpClient::new(Mending(ReqwestConnector::default().connect(options)?)))
    }
}

#[derive(Debug)]
struct Mending(HttpClient);

#[async_trait]
impl HttpService for Mending {
    async fn call(&self, request: HttpRequest) -> Result<HttpResponse, HttpError> {
        let query = request.uri().query().unwrap_or_default();
        let is_listing = query.split('&').any(|pair| pair == "list-type=2");
        let response = self.0.execute(request).await?;
        if !is_listing || !response.status().is_success() {
            return Ok(response);
        }
        let (head, body) = response.into_parts();
        let page = mend(&body.bytes().await?);
        let page = page.map_err(|cause| HttpError::new(HttpErrorKind::Decode, cause))?;
        Ok(HttpResponse::from_parts(head, page.into()))
    }
}

/// A page without the keys that no path leads to. In XML a key has no `<`.
fn mend(page: &[u8]) -> io::Result<Vec<u8>> {
    static PATTERNS: LazyLock<[Regex; 4]> = LazyLock::new(|| {
        [
            r"<IsTruncated>\s*true",
            r"<NextContinuationToken>[^<]",
            r"(?s-u)<Contents>.*?</Contents>|<CommonPrefixes>.*?</CommonPrefixes>",
            r"(?-u)<(Key|Prefix)>[^<]*(/(\.\.?)?/|/\.\.?<)",
        ]
        .map(|pattern| Regex::new(pattern).expect("the pattern is valid"))
    });
    let [cut_short, token, entry, nameless] = &*PATTERNS;
    if cut_short.is_match(page) && !token.is_match(page) {
        return Err(io::Error::other(format!(
            "{CUT_SHORT} and gave no way to the rest, as it lacks ListObjectsV2; name each NetCDF \
             file, or use another server"
        )));
    }
    let kept = |found: &Captures| match nameless.is_match(&found[0]) {
        true => Vec::new(),
        false => found[0].to_vec(),
    };
    Ok(entry.replace_all(page, kept).into_owned())
}
