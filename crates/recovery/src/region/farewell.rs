//! Telling a source that it needs no more signs from a `follow`.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

use futures::FutureExt;
use futures::future::{join_all, select_all};
use pagefold_client::Touch;
use pagefold_protocol::region::terms::Term;
use pagefold_protocol::region::{Answer, DOWN_AFTER, Pledge, Request};
use serde::{Deserialize, Serialize};
use tokio::time::{sleep, timeout};

use super::touch::EVERY;
use crate::Cluster;

/// A server that is down holds up a farewell to pledges for no longer.
const TO_TELL_ALL: Duration = Duration::from_secs(3);

/// Whoever will say farewell for a `follow` that is killed.
pub trait Survivor: Send + 'static {
    /// Takes note of what to say, in place of all that it was told before. Once this has returned, it must say nothing else.
    fn expect(&mut self, farewell: &Farewell);
}

/// All that the source must be told once a `follow` has ended.
#[derive(Clone, Default, Serialize, Deserialize)]
pub struct Farewell {
    pub(super) secret: [u8; 16],
    /// Its last term, unless it has given that up.
    pub(super) term: Option<Term>,
    pub(super) servers: BTreeSet<String>,
    /// Those that may have had a pledge.
    pub(super) pledged: BTreeSet<String>,
}

impl Farewell {
    /// Tries for as long as that can count, and says whether the source has heard.
    pub async fn say(&self, source: &Cluster) -> bool {
        let say = async {
            let (has_stored, has_heard) = tokio::join!(self.end_term(source), self.end_pledges(source));
            has_stored && has_heard
        };
        // Only a client that has met a server at the URL knows the way to the address that it advertises. No answer is needed.
        let meet = async {
            _ = source.ask(Request::Describe).await;
            sleep(DOWN_AFTER).await;
        };
        tokio::select! {
            has_heard = say => has_heard,
            () = meet => false,
        }
    }

    /// Any one server can store that.
    async fn end_term(&self, source: &Cluster) -> bool {
        let Some(term) = self.term else { return true };
        let is_stored = move |answer: &Answer| matches!(answer, Answer::TermStatus(it) if it.is_past(term));
        let tell = |server| repeat(source, server, Request::EndTerm(term), is_stored).boxed_local();
        !self.servers.is_empty()
            && timeout(DOWN_AFTER, select_all(self.servers.iter().cloned().map(tell))).await.is_ok()
    }

    /// The others live on the pulse of any that has heard.
    async fn end_pledges(&self, source: &Cluster) -> bool {
        let request = Request::Farewell(Pledge { secret: self.secret, serial: u64::MAX });
        let tell = |server| repeat(source, server, request.clone(), |_| true).boxed_local();
        if self.pledged.is_empty() {
            return true;
        }
        let Ok((_, _, others)) =
            timeout(DOWN_AFTER, select_all(self.pledged.iter().cloned().map(tell))).await
        else {
            return false;
        };
        _ = timeout(TO_TELL_ALL, join_all(others)).await;
        true
    }
}

async fn repeat(source: &Cluster, server: String, request: Request, is_done: impl Fn(&Answer) -> bool) {
    let touch = Arc::new(Touch::new(server));
    while !source.touch(&touch, request.clone()).await.is_ok_and(|it| it.is_some_and(|it| is_done(&it))) {
        sleep(EVERY / 4).await;
    }
}
