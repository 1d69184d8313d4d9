//! The catalog's messages and files, starting from those of a short life of three nodes.

use std::{
    collections::BTreeMap,
    sync::{Arc, LazyLock},
    time::Duration,
};

use bytes::Bytes;
use fastrand::Rng;
use futures::future::BoxFuture;
use halocline_catalog::{Catalog, Config, User};
use halocline_core::Digest;
use halocline_platform::{
    Channel, Handler,
    sim::{Machine, Net},
};
use parking_lot::Mutex;

use crate::{
    simulate,
    storage::{Files, read, write},
};

const ADDRESSES: [&str; 3] = ["a:1", "b:1", "c:1"];

/// Keeps one message of each length.
struct Tap(Catalog, Arc<Mutex<BTreeMap<usize, Vec<u8>>>>);

impl Handler for Tap {
    fn handle(&self, channel: Channel, request: Bytes) -> BoxFuture<'static, Bytes> {
        let (reply, heard) = (self.0.handle(channel, request.clone()), self.1.clone());
        Box::pin(async move {
            let reply = reply.await;
            heard.lock().extend([&request, &reply].map(|it| (it.len(), it.to_vec())));
            reply
        })
    }
}

fn config(address: &str) -> Config {
    let config = Config::new(address.into(), vec![ADDRESSES[0].into()], Digest::default());
    Config { copies: 1, founders: 1, ..config }
}

struct Life {
    messages: Vec<Vec<u8>>,
    /// The first node's.
    files: Files,
}

static LIFE: LazyLock<Life> = LazyLock::new(|| simulate(live()).expect("nothing goes wrong in it"));

async fn live() -> halocline_core::Result<Life> {
    let (net, heard, mut nodes) = (Net::new(0), Arc::default(), Vec::new());
    let machines = ADDRESSES.map(|address| Machine::new(&net, address));
    for machine in &machines {
        let catalog = Catalog::start(machine.boot(), config(machine.addr())).await?;
        machine.serve(Arc::new(Tap(catalog.clone(), Arc::clone(&heard))));
        nodes.push(catalog);
    }
    tokio::time::sleep(Duration::from_secs(5)).await;
    let ann = User { name: "ann".into(), admin: false };
    nodes[1].add_token(Digest([1; 16]), ann, Digest::default()).await?;
    nodes[1].put_labels("ann", vec![Bytes::from("labels")], &[]).await?;
    nodes[2].status().await?;
    machines[0].crash();
    let disk = machines[0].drive().mount();
    let file = |(path, _): (String, u64)| {
        let mut bytes = read(&*disk, &path);
        // The log ends in megabytes of zeros.
        bytes.truncate(bytes.iter().rposition(|&byte| byte != 0).unwrap_or(0) + 64);
        (path, bytes)
    };
    let files = machines[0].drive().files().into_iter().map(file).collect();
    Ok(Life { messages: heard.lock().values().cloned().collect(), files })
}

pub fn record_seeds(_: &mut Rng) -> Vec<Vec<u8>> {
    LIFE.messages.clone()
}

/// Starts a node. The first byte chooses which of its files the rest replace.
pub fn files(bytes: &[u8]) -> bool {
    let Some((&which, bytes)) = bytes.split_first() else { return false };
    let files = &LIFE.files;
    simulate(async {
        let machine = Machine::new(&Net::new(0), ADDRESSES[0]);
        let platform = machine.boot();
        for (number, (path, sound)) in files.iter().enumerate() {
            let is_chosen = number == usize::from(which) % files.len();
            write(&*platform.disk, path, if is_chosen { bytes } else { sound });
        }
        let started = Catalog::start(platform, config(ADDRESSES[0])).await;
        tokio::time::sleep(Duration::from_secs(1)).await;
        started.is_ok()
    })
}

pub fn file_seeds(_: &mut Rng) -> Vec<Vec<u8>> {
    (0..).zip(&LIFE.files).map(|(number, (_, bytes))| [&[number], &bytes[..]].concat()).collect()
}
