//! A simulated client's connection, which delays messages and keeps their order.

use std::sync::Arc;
use std::time::Duration;

use pagefold_protocol::frame::{self, Frame};
use pagefold_protocol::{Request, Response};
use tokio::sync::mpsc::{self, UnboundedReceiver, UnboundedSender};
use tokio::time::{Instant, sleep, sleep_until, timeout};

use super::{NOW, World};
use crate::request::reply::Peer;

/// A client waits for one answer at a time, and hangs up if it does not come. What it has sent still arrives.
pub struct Link {
    world: Arc<World>,
    client: usize,
    pub server: usize,
    /// Each with the earliest time of its arrival.
    requests: UnboundedSender<(Instant, Frame<Request>)>,
    responses: UnboundedReceiver<Vec<u8>>,
}

impl Peer for UnboundedSender<Vec<u8>> {
    fn send(&self, frame: &[u8]) {
        let _ = UnboundedSender::send(self, frame.into());
    }
}

/// Passes on answers, and not what a server sends unasked.
struct Answers(UnboundedSender<Vec<u8>>);

impl Peer for Answers {
    fn send(&self, frame: &[u8]) {
        if frame[4..8] != frame::ONE_WAY.to_le_bytes() {
            Peer::send(&self.0, frame);
        }
    }
}

impl Link {
    /// `None` if the server is dead.
    pub fn open(world: Arc<World>, client: usize, server: usize) -> Option<Self> {
        let ((peer, responses), (requests, mut on_the_way)) =
            (mpsc::unbounded_channel(), mpsc::unbounded_channel());
        let socket = world.wiring[server].connect(client, Arc::new(Answers(peer)))?;
        tokio::spawn(async move {
            while let Some((arrival, frame)) = on_the_way.recv().await {
                sleep_until(arrival).await;
                let _ = socket.send(frame);
            }
        });
        Some(Self { world, client, server, requests, responses })
    }

    pub fn ask(&self, request: Request) {
        self.post(1, request);
    }

    /// Sends a request that gets no answer.
    pub fn tell(&self, notice: Request) {
        self.post(frame::ONE_WAY, notice);
    }

    /// The next response, or `None` if the server has died. A notice can be sent if that takes longer than some time.
    pub async fn response(&mut self, reminder: Option<(Duration, Request)>) -> Option<Response> {
        let mut frame = None;
        if let Some((after, notice)) = reminder {
            frame = timeout(after, self.responses.recv()).await.inspect_err(|_| self.tell(notice)).ok();
        }
        let frame = if let Some(frame) = frame { frame } else { self.responses.recv().await };
        sleep(self.delay()).await;
        let mut decoder = frame::Decoder::default();
        decoder.extend(&[&frame::GREETING[..], &frame?].concat());
        Some(decoder.frame().unwrap()?.message)
    }

    fn post(&self, id: u32, message: Request) {
        let _ = self.requests.send((Instant::now() + self.delay(), Frame { id, length: 0, message }));
    }

    fn delay(&self) -> Duration {
        let cut_until = self.world.wiring[self.server].clients_cut.lock()[self.client];
        cut_until.saturating_sub(NOW.get()) + self.world.latency()
    }
}
