//! The simulated network.

use std::{
    sync::{
        Arc,
        atomic::{AtomicU8, Ordering},
    },
    time::Duration,
};

use bytes::Bytes;
use futures::{FutureExt, future::BoxFuture};
use halocline_platform::{
    Channel, Handler,
    sim::{Machine, Net, NetFaults},
};
use tokio::time::{sleep, timeout};

const LONG: Duration = Duration::from_secs(60);

/// Replies with the number of requests that it has handled.
#[derive(Default)]
struct Counter(AtomicU8);

impl Handler for Counter {
    fn handle(&self, _: Channel, _: Bytes) -> BoxFuture<'static, Bytes> {
        std::future::ready(vec![self.0.fetch_add(1, Ordering::Relaxed) + 1].into()).boxed()
    }
}

#[tokio::test(start_paused = true)]
async fn each_fault_does_what_it_says() {
    let net = Net::new(1);
    let faults = NetFaults { hang: 1.0, ..NetFaults::default() };
    net.set_faults(faults);
    let (a, b) = (Machine::new(&net, "a:1"), Machine::new(&net, "b:1"));
    let network = a.boot().network;
    let call = async || {
        let reply = timeout(LONG, network.call("b:1", Channel::Control, Bytes::new())).await;
        reply.ok().map(|reply| reply.ok().map(|count| count[0]))
    };
    let (refused, silent) = (Some(None), None);

    assert_eq!(call().await, refused);
    b.boot();
    b.serve(Arc::<Counter>::default());
    assert_eq!(call().await, Some(Some(1)));
    net.block("a:1", "b:1");
    assert_eq!(call().await, silent);
    net.heal();
    net.block("b:1", "a:1");
    assert_eq!(call().await, silent);
    net.heal();
    assert_eq!(call().await, Some(Some(3)), "only the call whose reply was blocked arrived");

    net.set_faults(NetFaults { duplicate: 1.0, ..faults });
    call().await;
    sleep(LONG).await;
    net.set_faults(faults);
    assert_eq!(call().await, Some(Some(6)));

    b.power_cut();
    assert_eq!(call().await, silent);
    b.crash();
    assert_eq!(call().await, refused);
    a.crash();
    assert_eq!(call().await, silent, "a dead node hears nothing");
}
