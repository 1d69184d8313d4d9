//! Mends the faults that `object_store` has with a bucket's listings, as they arrive.
//!
//! It takes any XML or HTML with no continuation token for the last page, even an error or a page
//! that says that it is cut short. And it fails a whole listing for one key that is no path, such as
//! `in//notes.txt`. Such a key is handed to it in a disguise.

use std::{io, sync::LazyLock};

use async_trait::async_trait;
use object_store::{
    ClientOptions,
    client::{
        HttpClient, HttpConnector, HttpError, HttpErrorKind, HttpRequest, HttpResponse,
        HttpService, ReqwestConnector,
    },
    path::Path as Key,
};
use percent_encoding::{NON_ALPHANUMERIC, percent_decode_str, utf8_percent_encode};
use quick_xml::events::Event;
use regex::{Captures, Regex};

/// What the error of a listing that cannot be finished starts with. It is no outage.
pub const CUT_SHORT: &str = "the storage cut its listing short";

/// What a disguised key starts with. Unicode keeps this character for a program's own use.
const DISGUISE: char = '\u{fdd0}';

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
        let body = body.bytes().await?;
        if !is_page(&body) {
            // The library tries a read again after an error of this kind.
            let cause = io::Error::other("the storage sent something else in place of a listing");
            return Err(HttpError::new(HttpErrorKind::Interrupted, cause));
        }
        let page = mend(&String::from_utf8_lossy(&body));
        let page = page.map_err(|cause| HttpError::new(HttpErrorKind::Decode, cause))?;
        Ok(HttpResponse::from_parts(head, page.into()))
    }
}

/// Whether a reply's root element is that of a listing.
fn is_page(body: &[u8]) -> bool {
    let mut reader = quick_xml::Reader::from_reader(body);
    loop {
        match reader.read_event() {
            Ok(Event::Start(root) | Event::Empty(root)) => {
                return root.local_name().as_ref().starts_with("ListBucket");
            }
            Ok(Event::Eof) | Err(_) => return false,
            Ok(_) => {}
        }
    }
}

/// The true text of a listed key, if it is no path.
pub fn odd_key(listed: &Key) -> Option<String> {
    let escaped = listed.as_ref().strip_prefix(DISGUISE)?;
    Some(percent_decode_str(escaped).decode_utf8_lossy().into())
}

/// A page with the keys that are no paths in disguise. In XML a key has no `<`.
fn mend(page: &str) -> io::Result<String> {
    static PATTERNS: LazyLock<[Regex; 3]> = LazyLock::new(|| {
        [r"<IsTruncated>\s*true", r"<NextContinuationToken>[^<]", r"(<Key>|<Prefix>)([^<]+)"]
            .map(|pattern| Regex::new(pattern).expect("the pattern is valid"))
    });
    let [cut_short, token, key] = &*PATTERNS;
    if cut_short.is_match(page) && !token.is_match(page) {
        return Err(io::Error::other(format!(
            "{CUT_SHORT} and gave no way to the rest, as it lacks ListObjectsV2; name each NetCDF \
             file, or use another server"
        )));
    }
    let disguised = |found: &Captures| {
        let key = quick_xml::escape::unescape(&found[2]).unwrap_or(found[2].into());
        // The library would drop a first slash, and so take the key for another.
        if !key.starts_with(['/', DISGUISE]) && Key::parse(&key).is_ok() {
            return found[0].to_owned();
        }
        format!("{}{DISGUISE}{}", &found[1], utf8_percent_encode(&key, NON_ALPHANUMERIC))
    };
    Ok(key.replace_all(page, disguised).into_owned())
}
