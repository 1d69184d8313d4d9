//! The operator's list of the locations that nodes may touch.

use std::path::{Component, Path, PathBuf};

use halocline_core::{Result, ensure, error};
use serde::Deserialize;

/// The folders and buckets that nodes may read, and perhaps write. By default there are none.
#[derive(Default, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Locations {
    #[serde(default, rename = "location")]
    pub(crate) all: Vec<Location>,
}

/// It holds keys, so it has no `Debug`.
#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
pub(crate) struct Location {
    pub url: String,
    #[serde(default)]
    pub write: bool,
    pub endpoint: Option<String>,
    pub region: Option<String>,
    pub access_key_id: Option<String>,
    pub secret_access_key: Option<String>,
    pub session_token: Option<String>,
    /// The bucket is public, and requests are not signed.
    #[serde(default)]
    pub anonymous: bool,
}

/// What a location's URL names.
pub(crate) enum Target<'a> {
    Folder(PathBuf),
    Bucket { name: &'a str, prefix: &'a str },
}

impl Locations {
    /// Reads and checks a TOML file.
    pub fn load(path: &Path) -> Result<Self> {
        let text = std::fs::read_to_string(path).map_err(|cause| error!(Invalid, "{cause}"));
        let loaded = text.and_then(|text| Self::parse(&text));
        loaded.map_err(|cause| error!(Invalid, "cannot use {}: {cause}", path.display()))
    }

    pub(crate) fn parse(text: &str) -> Result<Self> {
        // The parser's own message may quote a key.
        let locations: Self = toml::from_str(text).map_err(|cause| {
            let before = cause.span().and_then(|span| text.get(..span.start)).unwrap_or_default();
            error!(
                Invalid,
                "line {} is wrong. Each [[location]] has a url, and may have write, endpoint, \
                 region, access_key_id, secret_access_key, session_token and anonymous",
                before.matches('\n').count() + 1
            )
        })?;
        for (index, location) in locations.all.iter().enumerate() {
            location.check().map_err(|cause| error!(Invalid, "location {}: {cause}", index + 1))?;
        }
        Ok(locations)
    }
}

impl Location {
    pub fn target(&self) -> Result<Target<'_>> {
        let is_plain =
            Path::new(&self.url).components().all(|it| matches!(it, Component::Normal(_)));
        let target = match self.url.split_once("://").filter(|_| is_plain) {
            Some(("file", path)) if path.starts_with('/') => Some(Target::Folder(path.into())),
            Some(("s3", path)) => {
                let (name, prefix) = path.split_once('/').unwrap_or((path, ""));
                (!name.is_empty() && !name.contains('@')).then_some(Target::Bucket { name, prefix })
            }
            _ => None,
        };
        target
            .ok_or_else(|| error!(Invalid, "its url must be file:///FOLDER or s3://BUCKET/PREFIX"))
    }

    fn check(&self) -> Result<()> {
        let keys = [&self.access_key_id, &self.secret_access_key];
        let keys =
            keys.iter().filter(|key| key.as_ref().is_some_and(|key| !key.is_empty())).count();
        if let Target::Folder(_) = self.target()? {
            let is_bare = keys == 0 && self.endpoint.is_none() && !self.anonymous;
            ensure!(is_bare, Invalid, "a folder takes only url and write");
            return Ok(());
        }
        let endpoint = self.endpoint.as_deref().and_then(|it| it.parse::<reqwest::Url>().ok());
        ensure!(
            endpoint.is_some_and(
                |it| ["http", "https"].contains(&it.scheme()) && !it.authority().contains('@')
            ),
            Invalid,
            "give its endpoint, such as https://s3.example.org"
        );
        ensure!(
            keys == if self.anonymous { 0 } else { 2 },
            Invalid,
            "give access_key_id and secret_access_key, or else anonymous = true"
        );
        let secrets =
            [&self.access_key_id, &self.secret_access_key, &self.session_token, &self.region];
        let mut letters = secrets.into_iter().flatten().flat_map(|text| text.chars());
        ensure!(
            letters.all(|it| it.is_ascii_graphic()),
            Invalid,
            "a key or its region has a space or an odd character"
        );
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_bucket_needs_explicit_keys_and_no_refusal_quotes_one() {
        let bucket = "[[location]]\nurl = 's3://sea/in'\nendpoint = 'http://127.0.0.1:9'\n";
        let refusal = |text: &str| Locations::parse(text).err().map(|cause| cause.message);
        assert_eq!(refusal(&format!("{bucket}anonymous = true")), None);
        assert_eq!(refusal(&format!("{bucket}access_key_id = 'a'\nsecret_access_key = 'b'")), None);
        for (text, cause) in [
            (bucket.to_owned(), "give access_key_id"),
            (format!("{bucket}secret_access_key = 'hush'"), "give access_key_id"),
            (format!("{bucket}secret_access_key = hush"), "line 4"),
            (format!("{bucket}write = 'hush'"), "line 4"),
            (bucket.replace("//127", "//me:hush@127"), "endpoint"),
            (bucket.replace("//sea", "//me:hush@sea"), "url"),
            ("[[location]]\nurl = '/data'".into(), "url"),
            ("[[location]]\nurl = 'file:///data/../hush'".into(), "url"),
        ] {
            let message = refusal(&text).unwrap();
            assert!(message.contains(cause) && !message.contains("hush"), "{message}");
        }
    }
}
