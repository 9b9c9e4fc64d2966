//! The reads, or the writes, that wait for one member. All that have come since one call began go in the next.

use std::collections::VecDeque;
use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use tokio::sync::{mpsc, oneshot};
use tokio::time::{Instant, sleep, sleep_until, timeout};

use super::batch::{Batch, Fit};
use crate::etcd::channel::{CALL_LIMIT, Channel, Failure};
use crate::etcd::wire::{TxnRequest, TxnResponse};
use crate::hurry;

/// A call holds up the next for no longer. One that an election has dropped gets no answer for seconds.
const LONGEST_WAIT: Duration = Duration::from_millis(50);
/// Calls that overlap begin at least this far apart.
const SHORTEST_WAIT: Duration = Duration::from_millis(4);
/// After a call, the line rests this long for each request in it beyond the first few. A lone caller never waits for that.
const REST_FOR_A_REQUEST: Duration = Duration::from_micros(500);
const FEW: usize = 2;
const LONGEST_REST: Duration = Duration::from_millis(3);
/// A log has up to three writes of one key under way. A crowd that wants one key is sent to etcd itself, which is quicker at that.
const MOST_CLASHES: u8 = 2;

type Outcome = Result<TxnResponse, Failure>;

/// When a line may start a call beside one that is under way.
#[derive(Clone, Copy)]
pub enum Overlap {
    /// Only if that is overdue.
    None,
    /// Half way through a usual one. A log writes again just after its answer, and would otherwise always miss a call.
    Half,
}

pub struct Line(mpsc::UnboundedSender<Waiting>);

struct Waiting {
    request: TxnRequest,
    /// The connection that is known to lead to the caller's group.
    connection: u64,
    /// When it starts a call, if no other has.
    due: Instant,
    clashes: u8,
    reply: oneshot::Sender<Outcome>,
}

impl Line {
    pub fn start(member: Arc<Channel>, overlap: Overlap) -> Self {
        let (sender, arrivals) = mpsc::unbounded_channel();
        tokio::spawn(run(member, overlap, arrivals));
        Self(sender)
    }

    /// Sends a request once at most, and not at all if this is dropped while it waits.
    pub async fn call(&self, request: TxnRequest, connection: u64, may_wait: bool) -> Outcome {
        let due = Instant::now() + if may_wait { hurry::LONGEST_WAIT } else { Duration::ZERO };
        let (reply, outcome) = oneshot::channel();
        _ = self.0.send(Waiting { request, connection, due, clashes: 0, reply });
        outcome.await.unwrap_or_else(|_| Err(Failure::InDoubt("its funnel has stopped".into())))
    }
}

impl Waiting {
    fn decline(self, why: &str) {
        _ = self.reply.send(Err(Failure::NotSent(why.into())));
    }
}

async fn run(member: Arc<Channel>, overlap: Overlap, mut arrivals: mpsc::UnboundedReceiver<Waiting>) {
    let (mut waiting, usual) = (VecDeque::new(), Arc::new(Mutex::new(Duration::ZERO)));
    loop {
        let mut due = waiting.iter().map(|it: &Waiting| it.due).min();
        while due.is_none_or(|due| Instant::now() < due) {
            tokio::select! {
                biased;
                next = arrivals.recv() => {
                    let Some(next) = next else { return };
                    due = Some(due.map_or(next.due, |due| due.min(next.due)));
                    waiting.push_back(next);
                }
                () = sleep_until(due.unwrap_or_else(Instant::now)), if due.is_some() => {}
            }
        }
        waiting.extend(std::iter::from_fn(|| arrivals.try_recv().ok()));
        let batch = gather(&mut waiting, &member);
        let crowd = batch.iter().filter(|it| it.due <= Instant::now()).count().saturating_sub(FEW) as u32;
        if batch.is_empty() {
            continue;
        }
        let wait = match overlap {
            Overlap::None => LONGEST_WAIT,
            Overlap::Half => (*usual.lock() / 2).max(SHORTEST_WAIT),
        };
        let (call, usual, began) = (send(member.clone(), batch), usual.clone(), Instant::now());
        let call = tokio::spawn(async move {
            call.await;
            let mut usual = usual.lock();
            *usual = (*usual * 7 + began.elapsed().min(2 * LONGEST_WAIT)) / 8;
        });
        if timeout(wait, call).await.is_ok() && crowd > 0 {
            sleep(LONGEST_REST.min(REST_FOR_A_REQUEST * crowd)).await;
        }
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
        Ok(answer) if answer.responses.len() == merged.success.len() => {
            Ok((answer.header, answer.responses.into_iter()))
        }
        Ok(_) => Err(Failure::InDoubt("the answer was cut short".into())),
        // That may be the fault of one of them, or of their number.
        Err(Failure::Rejected(why)) => Err(Failure::NotSent(why)),
        Err(failure) => Err(failure),
    };
    for (count, reply) in replies {
        _ = reply.send(match &mut outcome {
            Ok((header, responses)) => Ok(TxnResponse {
                header: *header,
                succeeded: true,
                responses: responses.take(count).collect(),
            }),
            Err(failure) => Err(failure.clone()),
        });
    }
}
