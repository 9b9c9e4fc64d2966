//! The background work that an owner has given this relay.

use std::collections::BTreeMap;
use std::panic::AssertUnwindSafe;
use std::sync::Arc;

use bytes::Bytes;
use futures::FutureExt;
use pagefold_protocol::trunk::{JobNo, Up};
use tokio::sync::oneshot;

use super::Uplink;

/// Dropping it stops them all.
#[derive(Default)]
pub struct Jobs(BTreeMap<JobNo, oneshot::Sender<()>>);

impl Jobs {
    /// The owner is told once it has ended, in whichever way.
    pub fn start(
        &mut self,
        number: JobNo,
        work: impl Future<Output = Result<Bytes, String>> + Send + 'static,
        uplink: Arc<Uplink>,
    ) {
        let (cancel, cancelled) = oneshot::channel();
        self.0.retain(|_, cancel| !cancel.is_closed());
        self.0.insert(number, cancel);
        tokio::spawn(async move {
            let outcome = tokio::select! {
                biased;
                _ = cancelled => Err("it was cancelled".into()),
                done = AssertUnwindSafe(work).catch_unwind() => done.unwrap_or_else(|_| Err("it met a bug".into())),
            };
            uplink.tell(&Up::Done(number, outcome));
        });
    }

    pub fn cancel(&mut self, number: JobNo) {
        self.0.remove(&number);
    }
}
