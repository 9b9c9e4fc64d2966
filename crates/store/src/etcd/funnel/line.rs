//! The reads, or the writes, that wait for one member. All that have come since one call began go in the next.

use std::collections::VecDeque;
use std::sync::Arc;
use std::time::Duration;

use futures::future::OptionFuture;
use parking_lot::Mutex;
use tokio::sync::{mpsc, oneshot};
use tokio::task::JoinHandle;
use tokio::time::{Instant, sleep_until};

use super::batch::{Batch, Fit};
use super::timetable::{Overlap, Timetable, Wish};
use crate::etcd::channel::{CALL_LIMIT, Channel, Failure};
use crate::etcd::wire::{TxnRequest, TxnResponse};
use crate::hurry::Haste;

/// A call that took longer says no more about the usual one.
const LONGEST_COUNTED: Duration = Duration::from_millis(100);
/// A log has up to three writes of one key under way. A crowd that wants one key is sent to etcd itself, which is quicker at that.
const MOST_CLASHES: u8 = 2;

type Outcome = Result<TxnResponse, Failure>;

pub struct Line {
    arrivals: mpsc::UnboundedSender<Waiting>,
    timetable: Arc<Mutex<Timetable>>,
}

struct Waiting {
    request: TxnRequest,
    /// The connection that is known to lead to the caller's group.
    connection: u64,
    wish: Wish,
    clashes: u8,
    reply: oneshot::Sender<Outcome>,
}

impl Line {
    pub fn start(member: Arc<Channel>, overlap: Overlap) -> Self {
        let (arrivals, receiver) = mpsc::unbounded_channel();
        let timetable = Arc::new(Mutex::new(Timetable::new(overlap, Instant::now())));
        tokio::spawn(run(member, timetable.clone(), receiver));
        Self { arrivals, timetable }
    }

    /// Sends a request once at most, and not at all if this is dropped while it waits.
    pub async fn call(&self, request: TxnRequest, connection: u64, haste: Haste) -> Outcome {
        let wish = self.timetable.lock().wish(haste, Instant::now());
        let (reply, outcome) = oneshot::channel();
        _ = self.arrivals.send(Waiting { request, connection, wish, clashes: 0, reply });
        outcome.await.unwrap_or_else(|_| Err(Failure::InDoubt("its funnel has stopped".into())))
    }
}

impl Waiting {
    fn decline(self, why: &str) {
        _ = self.reply.send(Err(Failure::NotSent(why.into())));
    }
}

async fn run(
    member: Arc<Channel>,
    timetable: Arc<Mutex<Timetable>>,
    mut arrivals: mpsc::UnboundedReceiver<Waiting>,
) {
    let (mut waiting, usual) = (VecDeque::<Waiting>::new(), Arc::new(Mutex::new(Duration::ZERO)));
    let mut last_call = None::<JoinHandle<()>>;
    loop {
        let start_for = |it: &Waiting| timetable.lock().start_for(it.wish);
        let mut start = waiting.iter().map(start_for).min();
        while start.is_none_or(|start| Instant::now() < start) {
            tokio::select! {
                biased;
                next = arrivals.recv() => {
                    let Some(next) = next else { return };
                    start = start.into_iter().chain([start_for(&next)]).min();
                    waiting.push_back(next);
                }
                Some(_) = OptionFuture::from(last_call.as_mut()) => {
                    last_call = None;
                    timetable.lock().ended(Instant::now());
                    start = waiting.iter().map(start_for).min();
                }
                () = sleep_until(start.unwrap_or_else(Instant::now)), if start.is_some() => {}
            }
        }
        waiting.extend(std::iter::from_fn(|| arrivals.try_recv().ok()));
        let (batch, began) = (gather(&mut waiting, &member), Instant::now());
        if batch.is_empty() {
            continue;
        }
        timetable.lock().began(batch.iter().filter(|it| it.wish.due <= began).count(), *usual.lock(), began);
        let (call, usual) = (send(member.clone(), batch), usual.clone());
        last_call = Some(tokio::spawn(async move {
            call.await;
            let mut usual = usual.lock();
            *usual = (*usual * 7 + began.elapsed().min(LONGEST_COUNTED)) / 8;
        }));
    }
}

/// Takes the next batch, and leaves the rest in their order.
fn gather(waiting: &mut VecDeque<Waiting>, member: &Channel) -> Vec<Waiting> {
    let (mut batch, mut joined, mut left) = (Batch::default(), Vec::new(), VecDeque::new());
    while let Some(next) = waiting.pop_front() {
        if next.reply.is_closed() || !member.is_connected_by(next.connection) {
            next.decline("the connection has ended");
            continue;
        }
        match batch.offer(&next.request) {
            Fit::Joins => joined.push(next),
            Fit::Clashes if next.clashes == MOST_CLASHES => next.decline("many want the same key"),
            Fit::Clashes => left.push_back(Waiting { clashes: next.clashes + 1, ..next }),
            Fit::NoRoom => {
                left.push_back(next);
                left.append(waiting);
            }
        }
    }
    *waiting = left;
    joined
}

async fn send(member: Arc<Channel>, batch: Vec<Waiting>) {
    let (mut merged, mut replies) = (TxnRequest::default(), Vec::new());
    for Waiting { request, reply, .. } in batch {
        replies.push((request.success.len(), reply));
        merged.success.extend(request.success);
    }
    let mut outcome = match member.call_within(CALL_LIMIT, &merged).await {
        Ok(answer) if answer.responses.len() == merged.success.len() => Ok((answer.header, answer.responses)),
        Ok(_) => Err(Failure::InDoubt("the answer was cut short".into())),
        // That may be the fault of one of them, or of their number.
        Err(Failure::Rejected(why)) => Err(Failure::NotSent(why)),
        Err(failure) => Err(failure),
    };
    // The last to come is answered first. If any is pressing, it has started the call.
    for (count, reply) in replies.into_iter().rev() {
        _ = reply.send(match &mut outcome {
            Ok((header, responses)) => Ok(TxnResponse {
                header: *header,
                succeeded: true,
                responses: responses.split_off(responses.len() - count),
            }),
            Err(failure) => Err(failure.clone()),
        });
    }
}
