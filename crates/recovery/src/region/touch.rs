//! Holding a [term](pagefold_protocol::region::terms), and showing each server of the source that `follow` still reaches it.
//!
//! A source takes no writes once this has fallen silent without a farewell. So it has a thread and connections
//! of its own, which no slow link, no follower that is down and no unread output can hold up.

use std::collections::{BTreeSet, HashMap};
use std::sync::{Arc, Mutex, MutexGuard};
use std::time::Duration;
use std::{io, thread};

use pagefold_client::{Error as ClientError, Touch};
use pagefold_protocol::region::terms::{Holder, SILENT_AFTER, Sign, TermStatus, in_force};
use pagefold_protocol::region::{Answer, Doubt, Pledge, Request};
use tokio::runtime::Builder;
use tokio::sync::{Notify, oneshot};
use tokio::task::{JoinHandle, LocalSet, spawn_local};
use tokio::time::{Instant, sleep, timeout};

use super::farewell::{Farewell, Survivor};
use crate::Cluster;

pub(super) const EVERY: Duration = Duration::from_millis(200);
const REPORT_EVERY: Duration = Duration::from_millis(500);
/// Each takes a thread while it is asked.
const MOST_SERVERS: usize = 4096;
const LIST_EVERY: Duration = Duration::from_secs(10);
/// A server that has failed for so long is left until it is listed again.
const FORGET_AFTER: Duration = Duration::from_secs(60);
/// If the follower has issued no term for so long, the source gets pledges.
const TO_GET_TERM: Duration = Duration::from_secs(1);
/// How long `follow` puts off its first line for a term.
const TO_BIND: Duration = Duration::from_secs(4);
/// How long one that stands by puts off its end, to hear the holder or take over.
const TO_HAND_OVER: Duration = Duration::from_secs(10);
/// A server has acted on a farewell within this time.
const TO_HEED: Duration = Duration::from_secs(1);
const TO_RESUME: &str =
    "Start `pagefold follow` again, or run `pagefold promote --follower-was-not-promoted` on the source";

/// One `follow`'s hold on its source.
#[derive(Clone)]
pub struct Hold(Arc<Shared>);

struct Shared {
    source: Cluster,
    began: Instant,
    state: Mutex<State>,
    wants_term: Notify,
}

struct State {
    holder: Holder,
    survivor: Box<dyn Survivor>,
    /// What the survivor has been told.
    farewell: Farewell,
    /// What a new term must be above.
    above: u64,
    wanted_since: Option<Instant>,
    /// When a server last said that it had heard a holder lately.
    holder_heard: u64,
    /// The servers from before this began that may not know of the follower, and so would never stop.
    uninformed: Option<BTreeSet<String>>,
    /// The runs of the servers that stop without the signs of some `follow`.
    bound: HashMap<String, u64>,
    /// The servers that have taken a pledge last.
    pledged: BTreeSet<String>,
    has_ended: bool,
}

impl Hold {
    /// Its secret is that of its terms and its pledges.
    pub fn new(source: Cluster, survivor: impl Survivor, secret: [u8; 16]) -> Self {
        let state = State {
            holder: Holder::default(),
            survivor: Box::new(survivor),
            farewell: Farewell { secret, ..Farewell::default() },
            above: 0,
            wanted_since: None,
            holder_heard: 0,
            uninformed: None,
            bound: HashMap::new(),
            pledged: BTreeSet::new(),
            has_ended: false,
        };
        Self(Arc::new(Shared {
            source,
            began: Instant::now(),
            state: state.into(),
            wants_term: Notify::new(),
        }))
    }

    /// For one that is about to end, while it still signs. If it stands by, the holder may be lost already. So this waits until
    /// the holder has been heard since, or it has taken over and has a term to end.
    pub async fn hand_over(&self) -> Result<(), crate::Error> {
        let since = self.change(|_, now| now) + SILENT_AFTER + EVERY.as_micros() as u64;
        let wait = async {
            while self.change(|state, _| state.holder.stands_by() && state.holder_heard < since) {
                sleep(EVERY / 10).await;
            }
        };
        timeout(TO_HAND_OVER, wait).await.map_err(|_| {
            crate::Error::Refused(format!(
                "this stood by for another `follow`, and could neither hear that nor take over. If that has fallen silent too, \
                 the source takes no writes. {TO_RESUME}"
            ))
        })
    }

    /// Ends the signs, and lets the source go on without them. It fails if that may now stop.
    pub async fn end(&self) -> Result<(), crate::Error> {
        let (before, farewell, is_given_up) = self.change(|state, now| {
            let before = state.holder.clone();
            state.has_ended = true;
            state.holder.leave(now);
            (before, state.farewell.clone(), state.holder.report().is_some())
        });
        if !is_given_up && farewell.say(&self.0.source).await {
            // A farewell ends no doubt.
            let is_late = before.is_missed_at(self.change(|_, now| now) + TO_HEED.as_micros() as u64);
            if !is_late || self.is_source_sure().await {
                return Ok(());
            }
        }
        Err(crate::Error::Refused(format!(
            "the source could not be told that this has ended, and so takes no writes from 10 s after it last heard it. {TO_RESUME}"
        )))
    }

    async fn is_source_sure(&self) -> bool {
        sleep(TO_HEED).await;
        matches!(
            timeout(TO_HAND_OVER, self.0.source.ask(Request::Heads)).await,
            Ok(Ok(Answer::Heads(_, None)))
        )
    }

    /// Ends the signs with no farewell, since the follower has been promoted.
    pub(super) fn fall_silent(&self) {
        self.change(|state, _| {
            (state.has_ended, state.holder) = (true, Holder::default());
            state.farewell.pledged.clear();
            state.farewell.term = None;
            state.survivor.expect(&state.farewell);
        });
    }

    /// Takes note that the owner of every database has been reached.
    pub(super) fn note_all_informed(&self) {
        self.state().uninformed = Some(BTreeSet::new());
    }

    /// Whether a server may be told that the follower was not promoted. One whose store has lost its term must first get another.
    pub(super) fn may_reassure(&self, server: &str, doubt: Doubt) -> bool {
        let state = self.state();
        state.bound.get(server) == Some(&doubt.run) || state.pledged.contains(server)
    }

    /// Comes before a server is told so. One that has gone back to 0.2.0 heeds no term, though a holder that can't reach it would
    /// attest that it has stopped. So the follower issues another, which nobody holds.
    pub(super) async fn outdate_unheeded_term(
        &self,
        server: &str,
        follower: &Cluster,
    ) -> Result<(), crate::Error> {
        if !self.state().pledged.contains(server) {
            return Ok(());
        }
        match follower.ask(Request::NewestTerm(None)).await {
            Ok(Answer::Issued(Some(_))) => {
                follower.ask(Request::TakeTerm { above: 0, holder: [0; 16] }).await.map(drop)
            }
            // A follower of 0.2.0 has none.
            Ok(_) | Err(crate::Error::Cluster(ClientError::Invalid(_))) => Ok(()),
            Err(error) => Err(error),
        }
    }

    /// Goes on until the result is dropped. It returns once the source stops without this, or after a while if this stands by.
    pub(super) async fn begin(&self, follower: Cluster, identity: u64) -> io::Result<oneshot::Sender<()>> {
        let runtime =
            Builder::new_current_thread().enable_time().max_blocking_threads(MOST_SERVERS).build()?;
        let (this, (keep, dropped)) = (self.clone(), oneshot::channel());
        thread::Builder::new().spawn(move || {
            let tasks = LocalSet::new();
            tasks.spawn_local(this.clone().keep_taking_terms(follower.clone()));
            tasks.spawn_local(this.clone().keep_reporting(follower));
            tasks.spawn_local(this.keep_listing(identity));
            _ = tasks.block_on(&runtime, dropped);
            runtime.shutdown_background();
        })?;
        let has_bound =
            || self.change(|state, _| state.holder.has_bound_source() || !state.pledged.is_empty());
        let bind = async {
            while !has_bound() {
                sleep(EVERY / 10).await;
            }
        };
        _ = timeout(TO_BIND, bind).await;
        Ok(keep)
    }

    fn state(&self) -> MutexGuard<'_, State> {
        self.0.state.lock().expect("nothing panics under it")
    }

    /// The survivor hears of a change before anyone else can: of a term before it is signed, and before it is given up.
    fn change<T>(&self, change: impl FnOnce(&mut State, u64) -> T) -> T {
        let state = &mut *self.state();
        let outcome = change(state, self.0.began.elapsed().as_micros() as u64);
        if state.farewell.term != state.holder.farewell() {
            state.farewell.term = state.holder.farewell();
            state.survivor.expect(&state.farewell);
        }
        outcome
    }

    async fn keep_taking_terms(self, follower: Cluster) {
        loop {
            self.0.wants_term.notified().await;
            let Some(request) = self.change(|state, _| {
                state
                    .wanted_since
                    .map(|_| Request::TakeTerm { above: state.above, holder: state.farewell.secret })
            }) else {
                continue;
            };
            if let Ok(Answer::Issued(Some(issued))) = follower.ask(request).await {
                self.change(|state, _| {
                    state.wanted_since = None;
                    if !state.has_ended {
                        state.holder.take(issued.term);
                    }
                });
            }
        }
    }

    /// Lets `promote` know whether the source has stopped by itself.
    async fn keep_reporting(self, follower: Cluster) {
        loop {
            sleep(REPORT_EVERY).await;
            let report = self.change(|state, now| {
                if state.uninformed.as_ref().is_some_and(BTreeSet::is_empty) {
                    state.holder.give_up_if_due(now);
                }
                state.holder.report()
            });
            if let Some(report) = report
                && let Ok(Answer::Issued(newest)) = follower.ask(Request::NewestTerm(Some(report))).await
            {
                self.change(|state, now| {
                    state.holder.hear_follower(report.term, newest.map(|it| it.term), now)
                });
            }
        }
    }

    async fn keep_listing(self, follower: u64) {
        let mut tasks = HashMap::<String, JoinHandle<()>>::new();
        loop {
            let Ok(servers) = self.0.source.call(|admin| admin.servers()).await else {
                sleep(EVERY).await;
                continue;
            };
            tasks.retain(|_, task| !task.is_finished());
            for server in &servers {
                let sign = || spawn_local(self.clone().keep_signing(server.clone(), follower));
                tasks.entry(server.clone()).or_insert_with(sign);
            }
            self.change(|state, _| {
                state.uninformed.get_or_insert_with(|| servers.iter().cloned().collect());
                state.farewell.servers = tasks.keys().cloned().collect();
                state.survivor.expect(&state.farewell);
            });
            sleep(LIST_EVERY).await;
        }
    }

    async fn keep_signing(self, server: String, follower: u64) {
        let (touch, mut answered) = (Arc::new(Touch::new(server.clone())), Instant::now());
        let (mut after, mut serial) = (None, 0);
        let ask = async |request| self.0.source.touch(&touch, request).await;
        while answered.elapsed() < FORGET_AFTER && !self.state().has_ended {
            let (term, secret) = self.change(|state, _| (state.holder.term(), state.farewell.secret));
            let (mut answer, pledge) =
                (ask(Request::Sign(Sign { follower, term, after })).await, Pledge { secret, serial });
            let (needs_pledge, mut is_settled) = match answer {
                Ok(Some(Answer::TermStatus(status))) => {
                    // Only a moment that the holder has counted may be named.
                    let needs_pledge = self.hear(&server, &status);
                    after = Some(status.moment);
                    (needs_pledge, self.change(|state, _| state.is_settled()))
                }
                Err(ClientError::Invalid(_)) => {
                    // A source that has gone back to 0.2.0 heeds no term, so none may be attested.
                    self.change(|state, _| state.holder = Holder::default());
                    (true, true)
                }
                _ => (false, true),
            };
            if needs_pledge && self.expect_pledge(&server) {
                answer = ask(Request::Pledge(pledge)).await;
                if let Ok(Some(_)) = answer {
                    self.state().pledged.insert(server.clone());
                }
                is_settled = true;
            }
            match answer {
                Ok(Some(_)) => answered = Instant::now(),
                // The end of a token must not stop the source.
                Err(ClientError::Denied(_)) => {
                    serial += 1;
                    let left = self.change(|state, now| {
                        state.holder.leave(now);
                        state.holder.farewell()
                    });
                    _ = ask(Request::Farewell(pledge)).await;
                    if let Some(term) = left {
                        _ = ask(Request::EndTerm(term)).await;
                    }
                }
                Ok(None) | Err(_) => {}
            }
            sleep(if is_settled { EVERY } else { EVERY / 4 }).await;
        }
    }

    /// Says whether the server needs a pledge, for want of a term.
    fn hear(&self, server: &str, status: &TermStatus) -> bool {
        self.change(|state, now| {
            state.above = state.above.max(status.number());
            if state.holder.hear(status, now) {
                state.wanted_since.get_or_insert_with(Instant::now);
                self.0.wants_term.notify_one();
            } else if status.is_heard {
                state.wanted_since = None;
            }
            if status.is_heard {
                state.holder_heard = now;
            }
            if status.is_paired {
                state.uninformed.as_mut().map(|it| it.remove(server));
            }
            state.bound.remove(server);
            if in_force(status.tenure).is_some() {
                state.bound.insert(server.into(), status.moment.run);
                state.pledged.remove(server);
                // The term has taken the place of all pledges.
                if status.is_everywhere && !std::mem::take(&mut state.farewell.pledged).is_empty() {
                    state.survivor.expect(&state.farewell);
                }
                return false;
            }
            !status.takes_terms || state.wanted_since.is_some_and(|it| it.elapsed() > TO_GET_TERM)
        })
    }

    /// Says whether a server may be given a pledge, which the survivor then knows of.
    fn expect_pledge(&self, server: &str) -> bool {
        let state = &mut *self.state();
        if !state.has_ended && state.farewell.pledged.insert(server.into()) {
            state.survivor.expect(&state.farewell);
        }
        !state.has_ended
    }
}

impl State {
    /// False while a term is on its way. Until the source has stored that, a promotion would need the operator's word.
    fn is_settled(&self) -> bool {
        self.holder.has_bound_source() || self.holder.term().is_none() && self.wanted_since.is_none()
    }
}

impl Cluster {
    /// As [`Admin::touch`](pagefold_client::Admin::touch).
    pub(super) async fn touch(
        &self,
        touch: &Arc<Touch>,
        request: Request,
    ) -> Result<Option<Answer>, ClientError> {
        let touch = touch.clone();
        self.call(move |admin| admin.touch(&touch, request)).await
    }
}
