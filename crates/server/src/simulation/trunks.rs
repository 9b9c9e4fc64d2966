//! A simulated trunk, which delays messages, keeps their order, and can be cut in either direction or reset.

use std::io;
use std::sync::Arc;
use std::time::Duration;

use futures::stream::BoxStream;
use futures::{FutureExt, StreamExt};
use pagefold_format::Version;
use pagefold_protocol::frame::{self, Decoder, Frame};
use pagefold_protocol::trunk::{Down, Up, Vouch};
use tokio::sync::mpsc::{UnboundedReceiver, UnboundedSender, unbounded_channel};
use tokio::time::{interval, sleep, sleep_until};

use super::machine::Wiring;
use super::{NOW, Relaying, World, millis};
use crate::access::authorization::Security;
use crate::access::overload::AdmissionQueue;
use crate::node::Node;
use crate::relay::{Dial, TrunkEnd};
use crate::request::reply::Peer;
use crate::trunk::OwnerEnd;

type Pipe = (UnboundedSender<Vec<u8>>, UnboundedReceiver<Vec<u8>>);

/// How one machine opens trunks.
pub(super) fn dialer(world: Arc<World>, relay: usize) -> Dial {
    Box::new(move |owner, _| {
        let (world, owner) = (world.clone(), owner.parse().unwrap());
        async move {
            sleep(world.latency()).await;
            open(&world, relay, owner).ok_or(io::ErrorKind::ConnectionRefused.into())
        }
        .boxed()
    })
}

fn open(world: &Arc<World>, relay: usize, owner: usize) -> Option<TrunkEnd> {
    let (node, runtime) = world.wiring[owner].process()?;
    let ((up, ups), (down, downs)) = (pipe(world, relay, owner), pipe(world, owner, relay));
    runtime.spawn(be_owners_end(node, ups, down));
    let end = (Arc::new(up) as _, messages(downs));
    Some(if world.relaying == Relaying::WithoutAsking {
        without_asking(end, world.wiring[owner].clone())
    } else {
        end
    })
}

/// Decodes what comes down.
pub fn messages(mut downs: UnboundedReceiver<Vec<u8>>) -> BoxStream<'static, io::Result<Down>> {
    let mut decoder = Decoder::greeted();
    Box::pin(futures::stream::poll_fn(move |context| {
        loop {
            if let Some(frame) = decoder.frame().unwrap() {
                return Some(Ok(frame.message)).into();
            }
            match std::task::ready!(downs.poll_recv(context)) {
                Some(bytes) => decoder.extend(&bytes),
                None => return None.into(),
            }
        }
    }))
}

/// One direction. It ends when either side lets go, or now and then by itself.
fn pipe(world: &Arc<World>, from: usize, to: usize) -> Pipe {
    let ((entry, mut sent), (stamp, mut on_the_way), (arrive, exit)) =
        (unbounded_channel::<Vec<u8>>(), unbounded_channel(), unbounded_channel());
    let (runtime, world) = (&world.runtime, world.clone());
    runtime.spawn(async move {
        // A killed server says nothing as its tasks are dropped.
        let is_alive = || world.wiring[from].process().is_some();
        while let Some(bytes) = sent.recv().await.filter(|_| is_alive() && !world.strikes(3000)) {
            let cut = world.wiring[from].trunks_cut.lock()[to].saturating_sub(NOW.get());
            let delay = cut + millis(if world.strikes(1500) { 0..2000 } else { 0..8 });
            _ = stamp.send((tokio::time::Instant::now() + delay, bytes));
        }
    });
    runtime.spawn(async move {
        while let Some((arrival, bytes)) = on_the_way.recv().await {
            sleep_until(arrival).await;
            _ = arrive.send(bytes);
        }
    });
    (entry, exit)
}

/// What `net` does with a trunk's socket.
pub async fn be_owners_end(
    node: Arc<Node>,
    mut ups: UnboundedReceiver<Vec<u8>>,
    down: UnboundedSender<Vec<u8>>,
) {
    let (mut decoder, queue) = (Decoder::greeted(), Arc::<AdmissionQueue>::default());
    let Some(first) = ups.recv().await else { return };
    decoder.extend(&first);
    let Some(Frame { message: Up::Attach { database, relay }, .. }) = decoder.frame::<Up>().unwrap() else {
        panic!("a relay attaches first")
    };
    let (security, wire) = (Security::default(), Arc::new(down));
    node.standbys.hear_call(database);
    node.await_takeover(database).await;
    let Some(mut end) = OwnerEnd::attach(&node, queue.clone(), security, (database, relay), wire) else {
        return;
    };
    let (trunk, mut seconds) = (end.trunk().clone(), interval(Duration::from_secs(1)));
    let mut chores = std::pin::pin!(async {
        tokio::select! {
            biased;
            () = trunk.keep_flushing() => {}
            () = queue.keep() => {}
        }
    });
    loop {
        tokio::select! {
            biased;
            () = &mut chores => return,
            _ = seconds.tick() => end.tick(),
            bytes = ups.recv() => {
                let Some(bytes) = bytes else { return };
                decoder.extend(&bytes);
                queue.start_round();
                end.handle(std::iter::from_fn(|| decoder.frame().unwrap()));
            }
        }
    }
}

/// Has a relay answer its own questions, and so begin its readers on whatever it has.
struct Unasking(Arc<dyn Peer>, UnboundedSender<io::Result<Down>>, Arc<Wiring>);

impl Peer for Unasking {
    fn send(&self, frames: &[u8]) {
        let mut decoder = Decoder::greeted();
        decoder.extend(frames);
        while let Some(Frame { message, .. }) = decoder.frame::<Up>().unwrap() {
            if let Up::Ask(_) = message {
                let (head, gap, stopwatch) = (Version(0), Duration::ZERO, self.2.reading());
                _ = self.1.send(Ok(Down::Vouch(Ok(Vouch {
                    head,
                    gap,
                    stopwatch,
                    entry: None,
                    wants_pages: false,
                    roster: 0,
                }))));
            } else {
                self.0.send(&frame::encode(frame::ONE_WAY, &message).unwrap());
            }
        }
    }
}

fn without_asking((up, downs): TrunkEnd, owner: Arc<Wiring>) -> TrunkEnd {
    let (vouch, mut vouches) = unbounded_channel();
    let vouches = futures::stream::poll_fn(move |context| vouches.poll_recv(context));
    let downs = downs.chain(futures::stream::iter([Err(io::ErrorKind::UnexpectedEof.into())]));
    (Arc::new(Unasking(up, vouch, owner)), futures::stream::select(downs, vouches).boxed())
}
