//! What waits to go down one trunk. Any thread may add to it, and all of it leaves in one write.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::SeqCst};

use pagefold_protocol::trunk::Down;
use pagefold_protocol::{Refusal, frame};
use parking_lot::Mutex;
use tokio::sync::Notify;

use super::echoes::Echoes;
use super::jobs::OpenJobs;
use crate::request::reply::Peer;

/// No larger buffer is kept from one write to the next.
const LARGEST_KEPT: usize = 256 << 10;

/// A relay applies this much in under a millisecond, for which its next reader then waits.
const MOST_LOG_KEPT_BACK: usize = 16 << 10;

/// The way to one relay.
pub struct Trunk {
    /// The relay's address.
    pub relay: String,
    /// Whether clients may be sent there.
    pub is_serving: AtomicBool,
    /// Whether the relay is sure to understand the messages of version 8.
    pub(super) is_current: AtomicBool,
    pub(super) jobs: OpenJobs,
    pub(super) echoes: Mutex<Echoes>,
    wire: Arc<dyn Peer>,
    /// `None` once it has ended.
    queue: Mutex<Option<Queue>>,
    /// Shared by a database's trunks, and set while their queues have commits beyond the owner's head.
    is_held: Arc<AtomicBool>,
    knock: Notify,
}

#[derive(Default)]
struct Queue {
    frames: Vec<u8>,
    /// Whether somebody is going to flush it anyway.
    is_due: bool,
    /// Whether it has more than the log.
    is_awaited: bool,
}

impl Trunk {
    pub(super) fn new(relay: String, wire: Arc<dyn Peer>, is_held: Arc<AtomicBool>) -> Arc<Self> {
        let queue = Mutex::new(Some(Queue::default()));
        Arc::new(Self {
            relay,
            is_serving: false.into(),
            is_current: false.into(),
            jobs: OpenJobs::default(),
            echoes: Mutex::default(),
            wire,
            queue,
            is_held,
            knock: Notify::new(),
        })
    }

    pub fn put(&self, message: &Down) {
        match frame::encode(frame::ONE_WAY, message) {
            Ok(frame) => self.put_frame(&frame),
            // The relay would wait for it for ever.
            Err(error) => self.end(Refusal::Unavailable(error.to_string())),
        }
    }

    /// Tells the relay that part of a long message has come, behind which its questions wait.
    pub fn show_life(&self) {
        if self.is_current.load(SeqCst) {
            self.put(&Down::Alive);
        }
    }

    fn put_frame(&self, frame: &[u8]) {
        if let Some(queue) = &mut *self.queue.lock() {
            queue.frames.extend_from_slice(frame);
            queue.is_awaited = true;
            if !std::mem::replace(&mut queue.is_due, true) {
                self.knock.notify_one();
            }
        }
    }

    /// Adds a frame of the log, and corks. Nobody waits for that, so as a rule it leaves with the next message.
    pub(super) fn put_log(&self, frame: &[u8]) {
        if let Some(queue) = &mut *self.queue.lock() {
            queue.frames.extend_from_slice(frame);
            queue.is_due = true;
        }
    }

    /// Says that the caller will flush, so that nobody need be woken for what is put until then.
    pub(super) fn cork(&self) {
        self.queue.lock().iter_mut().for_each(|queue| queue.is_due = true);
    }

    /// Sends what has been put. If that is held, whoever holds it will.
    pub fn flush(&self) {
        if let Some(queue) = self.queue.lock().as_mut().filter(|_| !self.is_held.load(SeqCst)) {
            if std::mem::take(&mut queue.is_awaited) || queue.frames.len() > MOST_LOG_KEPT_BACK {
                self.wire.send(&queue.frames);
                queue.frames.clear();
                queue.frames.shrink_to(LARGEST_KEPT);
            }
            queue.is_due = false;
        }
    }

    /// Sends nothing after this but why.
    pub fn end(&self, why: Refusal) {
        let mut queue = self.queue.lock();
        let Some(Queue { mut frames, .. }) = queue.take() else { return };
        if self.is_held.load(SeqCst) {
            frames.clear();
        }
        frames
            .extend(frame::encode(frame::ONE_WAY, &Down::Detached(why)).expect("a refusal fits in a frame"));
        self.wire.send(&frames);
        self.jobs.end();
        self.knock.notify_one();
    }

    pub fn has_ended(&self) -> bool {
        self.queue.lock().is_none()
    }

    /// Sends what other threads put, until it has ended.
    pub async fn keep_flushing(&self) {
        while !self.has_ended() {
            self.knock.notified().await;
            self.flush();
        }
    }
}
