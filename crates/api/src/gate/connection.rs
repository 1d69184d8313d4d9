//! What a client's connection may carry, and the addresses that its client is given.
//!
//! Plain HTTP cannot tell a node from a program that has taken its port. So it carries only secrets
//! that [end with this process](crate::sessions), unless the operator has allowed more.

use std::net::{IpAddr, SocketAddr};

use axum::{
    extract::FromRequestParts,
    http::{header, request::Parts},
};

use crate::{
    Api,
    failure::{Failure, Reply},
    node_url,
};

/// How a request came. The server adds it to every request as an extension.
#[derive(Clone, Copy)]
pub struct Connection {
    /// Whether it may carry a token, or a Zarr URL that outlasts this process.
    pub takes_tokens: bool,
    /// The client's address.
    pub from: IpAddr,
}

impl Connection {
    /// The socket that the client dialled, if plain HTTP reaches this node there. Behind an SSH
    /// tunnel, that is not the node's own.
    fn loopback_socket(self, host: &str) -> Option<SocketAddr> {
        let from = self.from.to_canonical();
        // `localhost` has two addresses, and another program may listen on the one that is free.
        let socket = match host.strip_prefix("localhost:") {
            Some(port) => SocketAddr::new(from, port.parse().ok()?),
            None => host.parse().ok()?,
        };
        (from.is_loopback() && socket.ip().is_loopback()).then_some(socket)
    }
}

/// The starts of the URLs at which the caller's other programs reach this node.
pub struct Origins {
    /// The plain one, if the caller came by loopback.
    pub plain: Option<String>,
    /// The plain one for a node of a local cluster, and otherwise the advertised one, with TLS.
    pub usual: String,
}

impl FromRequestParts<Api> for Origins {
    type Rejection = Failure;

    async fn from_request_parts(parts: &mut Parts, api: &Api) -> Reply<Self> {
        let host = parts.headers.get(header::HOST).and_then(|host| host.to_str().ok());
        let socket = parts.extensions.get::<Connection>().and_then(|it| it.loopback_socket(host?));
        let plain = socket.map(|socket| format!("http://{socket}"));
        let advertised = node_url(&api.catalog().me().addr);
        let usual = plain.clone().filter(|_| is_plain(&advertised)).unwrap_or(advertised);
        Ok(Self { plain, usual })
    }
}

/// Whether a URL is read without TLS.
pub fn is_plain(url: &str) -> bool {
    url.starts_with("http:")
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_plain_url_names_the_very_socket_that_was_dialled() {
        let cases = [
            ("127.0.0.1", "127.0.0.2:9000", Some("127.0.0.2:9000")),
            ("::ffff:127.0.0.1", "localhost:7400", Some("127.0.0.1:7400")),
            ("::1", "localhost:7400", Some("[::1]:7400")),
            ("127.0.0.1", "tide:7400", None),
            ("127.0.0.1", "192.0.2.1:7400", None),
            ("192.0.2.1", "127.0.0.1:7400", None),
        ];
        for (from, host, expected) in cases {
            let connection = Connection { takes_tokens: true, from: from.parse().unwrap() };
            assert_eq!(connection.loopback_socket(host), expected.map(|it| it.parse().unwrap()));
        }
    }
}
