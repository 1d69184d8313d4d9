# Proving a node, and what browsers trust

## A program on a stopped node's port

**Problem.** Clients used plain HTTP on loopback. When a local cluster was stopped, any user of the machine could listen on one of its ports, and the
next command sent them the administrator's token. A server of ten lines heard it from the command line, from Python, and from an open dashboard.

| Option | Why not, or why |
|---|---|
| Check the pid's lock before connecting | It works only with the folder, and the node can die between the check and the request |
| Compare `/ca.pem` with the token | The certificate is public, so an impostor can serve it |
| A signed challenge on the plain connection | An impostor can pass the challenge on to a node that still runs. Signing the port as well would break SSH tunnels, and each pooled connection would need the exchange |
| A Unix socket in the cluster's folder | It leaves URLs on loopback as they were, and is a second transport |
| **TLS on loopback too** | Nodes already serve it on the same port, and the client loses its plain pool |

Only the last was built. An `http://` URL is still what users type and see, and the client connects with TLS whatever the scheme. That covers
reconnections, learnt addresses and the rescue token, since there is only one way to make a request that has a token. It costs 2.4 ms for each new
client, and about 0.4 s of CPU, client and nodes together, for each GiB that is read on loopback. [One client](one-client.md) has the measurements.

An address with the wrong certificate used to end a call at once. It now counts as a node that has failed, since the rest of the cluster may be well.

### The dashboard

A browser cannot be moved to TLS without trusting a certificate, and an open tab asks every few seconds. An impostor's page also has the same origin, so
after a reload it can read `sessionStorage`. Nothing of value can therefore stay in the tab. It exchanges the token for a key that is signed with a secret of that one
process, and that only reads. When the port is free, the process has gone and so has the key. The price is signing in again after a restart. Over TLS the tab keeps the token.

### Scripts, Zarr readers and pasted tokens

Release 0.3.0 left these on plain HTTP, and the manual advised `https`. So the unsafe form was the default: a mock on a stopped node's port heard the secret of
the Zarr URL that `url` had printed, and the secret worked again after `up`.

| Option | Why not, or why |
|---|---|
| Print only `https` URLs | Stock xarray would then open no URL of a local cluster until it was given a certificate |
| Revoke whatever arrives over plain HTTP | What reaches the node has not leaked, and what has leaked never reached it |
| End a URL at a restart only when it is read over plain HTTP | Whoever heard the secret would use it over TLS |
| Sign a plain URL with the process's own secret, as the dashboard's key is | No other node could read its id, so `urls --revoke --id URL` would work only by luck. An ended URL would also look like an altered one |
| **Put the process's id in the grant, under the cluster's signature** | Chosen. Every node can revoke it or say why it has ended, and only one serves it. The catalog stores nothing new |

Tokens and lasting URLs are refused over plain HTTP. A refusal cannot unsend one, but no script that sends them so can come into daily use.
The page asks for no token there either. `halocline dashboard` gets a key over TLS, and prints it in a link's fragment.

A plain URL names the socket that the client dialled, so it works through an SSH tunnel. It never says `localhost`, because another user can listen
on `[::1]` while the node has `127.0.0.1`. A tunnel that closes before its node does is not covered, and neither is a person who pastes a token into an impostor's page.

### Other places that were searched

Redirects were already off, and proxies see only TLS. No token is in a log, a message or a process's arguments. But a data folder that was made by hand
kept its mode of 755, so other users could read every array in it, and local logs had 644. Both are now closed.

## An authority that was good for any site

**Problem.** The manual asked users to trust the cluster's CA in their browsers. Every node holds its key, so any of them could sign for a bank.

| Option | Why not, or why |
|---|---|
| Constrain the CA when it is made | `init` does not know the hosts, and tokens hold the hash of the certificates that exist |
| Trust each node's own certificate | Its key is new at each start, and there is one for each node |
| A second CA for browsers | Stored secrets would need a migration, and it would still need the hosts |
| **Issue the CA's certificate again, with name constraints** | The subject and key are the same, so the nodes' certificates and old secrets work unchanged |

A permitted name covers every name below it. A node called `dev` or `data` would cover a whole top-level domain, so each name also has an exclusion for what lies below.
The certificate must be fetched again when a node is added at a new host. `/ca.pem` stays as it was, because programs check it against the hash in a token.

A verifier may ignore the constraints of a root, so we tried three. Each was given a certificate for `bank.example` that the cluster's key had signed, with the
unconstrained CA in its chain.

| Verifier | Trusting the CA itself | Trusting the constrained one |
|---|---|---|
| rustls-webpki, in a unit test | Accepts | Refuses |
| OpenSSL, in a Python test | Accepts | Refuses |
| Chromium with an NSS store, by hand | Accepts | Refuses, and opens the dashboard |

Firefox, Safari and Windows were not tried.
