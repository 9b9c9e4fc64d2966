//! Keeping a connection's lock, or its turn, while its application thinks.

use std::sync::{Arc, Weak};
use std::thread;
use std::time::{Duration, Instant};

use pagefold_protocol::transaction::{self, HeldLock, HoldNo, SURELY_HELD};
use pagefold_protocol::{Handle, Request};

use super::{Outcome, Remote};
use crate::Error;
use crate::net::Deadline;
use crate::net::heartbeat::{Beat, KeptLock};
use crate::net::link::Link;
use crate::net::offer::Offer;

/// What rests on the connection's reservation.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Reservation {
    /// It has none, and has asked for none.
    None,
    /// The same, but the owner is told that the process is alive.
    OnlyHeartbeat,
    /// The same, and the heartbeat claims what the transaction has locked for being large.
    Protection,
    /// The heartbeat keeps it.
    KeptAlive,
    /// That, and the application has had rows whose commit is still to be made.
    Owed,
}

/// How long a commit that is owed waits between its tries, once it has tried for the usual time.
const OWED_PAUSE: Duration = Duration::from_millis(100);
/// If so many answers in a row are slow, then it is the owner that is, and this process is being heard from.
const MOST_CONFIRMATIONS: usize = 3;

impl Remote {
    /// [`Remote::renew_until`], for use while the connection is in the middle of a request.
    pub fn renewal_limiter(&self) -> impl Fn(Option<Instant>) + use<> {
        let (heartbeat, handle) = (self.network.heartbeat.clone(), self.handle);
        move |time| heartbeat.beat_until(handle, time)
    }

    /// Keeps the connection's reservation in the background, from now until it is told to stop.
    pub fn keep_alive(&mut self) -> Result<(), Error> {
        self.network.heartbeat.start(self.handle, &self.course, Beat::Renewal).map_err(|error| {
            Error::Unavailable(format!("the thread that would keep a lock could not be started: {error}"))
        })?;
        (self.reservation, self.claim, self.hold) = (Reservation::KeptAlive, None, None);
        Ok(())
    }

    /// Comes before each try of a request for a reservation. Whatever an earlier one has been granted is given up.
    pub fn name_next_hold(&mut self) {
        self.last_hold = self.last_hold.next();
        self.open_hold = Some(self.last_hold);
    }

    /// The hold that a step is for.
    pub(super) fn hold_of(&self, step: &transaction::Request) -> Option<HoldNo> {
        use transaction::Request::*;
        self.open_hold.filter(|_| match step {
            Lock { .. } | LockFor { .. } | PredicateLock(_) | ConvertLock { .. } => true,
            Reclaim(_) | ReclaimOn(..) | End { .. } => true,
            step => step.may_commit() && self.claim.is_some(),
        })
    }

    /// A request with the name of that hold, if it is for one.
    pub(super) fn named<'a>(
        &self,
        request: &Request<&'a transaction::Request>,
    ) -> Option<Request<&'a transaction::Request>> {
        let (step, note) = match request {
            Request::Transaction(.., step) => (*step, None),
            Request::Noted(.., note, step) => (*step, Some(note)),
            _ => return None,
        };
        Some(Request::Named(self.route.id, self.handle, self.hold_of(step)?, note.cloned(), step))
    }

    /// Until the same, watches the owner of the lock that is being kept, and reclaims the lock over any new link. A
    /// predicate lock comes with the request that has got it.
    pub fn keep_reclaiming(&mut self, claim: HeldLock, description: Option<transaction::Request>) {
        let (network, description) = (Arc::downgrade(&self.network), description.map(Arc::new));
        let hold = self.hold.insert(Arc::default()).clone();
        self.network
            .heartbeat
            .watch(self.handle, KeptLock { network, claim, number: self.open_hold, description, hold });
        // The link that brought the grant may have been replaced since, so the next request reclaims in any case.
        self.claim = Some((claim, Weak::new()));
    }

    /// Has the owner keep the next turn for another connection of this process.
    pub fn pass_lock(&mut self, successor: Handle) {
        self.course.leave_to(successor);
        self.tell(&transaction::Request::PassLock(successor));
    }

    /// Whether it has been granted a lock that it would reclaim, or on which rows rest.
    pub fn is_holder(&self) -> bool {
        self.claim.is_some() || self.has_answered()
    }

    /// Tells that no rows rest on the lock that is being kept.
    pub fn note_insistence(&self) {
        self.network.heartbeat.note_insistence(self.handle);
    }

    /// Has the lock that is being kept give way to this thread's other connections. Returns the number of that offer.
    pub fn offer_lock(&self) -> u64 {
        let offer = Offer::make();
        self.network.heartbeat.set_offer(self.handle, Some(offer));
        offer.number
    }

    pub fn withdraw_offer(&self) {
        if self.claim.is_some() {
            self.network.heartbeat.set_offer(self.handle, None);
        }
    }

    pub fn is_offered_lock(&self) -> bool {
        self.network.heartbeat.offerer(self.route.id, self.handle).is_some()
    }

    /// Comes before a request that would wait for the lock.
    pub fn take_up_offer(&self) {
        self.network.heartbeat.take_up_offer(self.route.id, self.handle);
    }

    /// Whether another connection has taken up this one's offer.
    pub fn has_given_way(&self) -> bool {
        self.claim.is_some() && !self.network.heartbeat.keeps_lock(self.handle) && self.check_hold().is_ok()
    }

    /// Fails if its hold on the lock has been ended.
    pub fn check_hold(&self) -> Result<(), Error> {
        match self.hold.as_ref().is_some_and(|hold| hold.is_ended()) {
            true => Err(Error::Ended),
            false => Ok(()),
        }
    }

    /// The same, and it can't be ended from now until its next statement.
    pub fn secure_hold(&self) -> Result<(), Error> {
        self.hold.iter().for_each(|hold| hold.spare());
        self.check_hold()
    }

    /// Sets the time at which the lock that is being kept is left to lapse.
    pub fn renew_until(&self, time: Option<Instant>) {
        self.network.heartbeat.beat_until(self.handle, time);
    }

    /// The holder of a predicate lock is about to commit.
    pub fn note_commit(&self) {
        self.network.heartbeat.note_commit(self.handle);
    }

    /// Whether the owner confirms that lock. One that has no name can't be asked about.
    pub fn has_lock_still(&mut self) -> Result<bool, Error> {
        self.claim.as_ref().map(|(claim, _)| *claim).map_or(Ok(false), |claim| self.has_lock(claim))
    }

    /// Whether the lock that is being kept is still held, if it was some time after `confirmed`. That is brought up to date.
    pub fn confirm_claim(&mut self, confirmed: &mut Instant) -> Result<bool, Error> {
        let Some(&(claim, _)) = self.claim.as_ref().filter(|_| confirmed.elapsed() >= SURELY_HELD) else {
            return Ok(true);
        };
        self.confirm_grant(claim, std::mem::replace(confirmed, Instant::now()))
    }

    /// Whether a reservation that was granted some time after `asked` is still held. An answer is good only for a moment
    /// from its question, since nothing tells how long it has lain unread.
    pub fn confirm_grant(&mut self, claim: HeldLock, mut asked: Instant) -> Result<bool, Error> {
        for _ in 0..MOST_CONFIRMATIONS {
            if asked.elapsed() < SURELY_HELD {
                break;
            }
            asked = Instant::now();
            // Or it could be confirmed in its last moment.
            self.tell(&transaction::Request::Renew);
            if !self.has_lock(claim)? {
                return Ok(false);
            }
        }
        Ok(true)
    }

    fn has_lock(&mut self, claim: HeldLock) -> Result<bool, Error> {
        let answer = self.ask(&self.claim_for(claim))?;
        self.obey(&answer);
        self.check_hold().map(|()| matches!(answer, transaction::Answer::Reserved(true)))
    }

    /// Learns whether its hold is to be ended, if the heartbeat has had no word for a while, as when the process was frozen.
    /// Otherwise it could commit before it has heard. It does not wait for an owner that is away.
    pub fn look_for_end(&mut self) {
        if let Some(&(claim, _)) = self.claim.as_ref()
            && self.hold.as_ref().is_some_and(|hold| hold.is_endable())
            && self.network.heartbeat.unconfirmed(self.handle) >= SURELY_HELD
            && let Outcome::Answered(answer) =
                self.ask_once(&self.claim_for(claim), &mut Deadline::after(SURELY_HELD))
        {
            self.obey(&answer);
        }
    }

    fn claim_for(&self, claim: HeldLock) -> transaction::Request {
        self.course.reclaim(match claim {
            HeldLock::Exclusive(name) if self.hold.as_ref().is_some_and(|hold| hold.is_endable()) => {
                HeldLock::Endable(name, Duration::ZERO)
            }
            claim => claim,
        })
    }

    fn obey(&self, answer_to_claim: &transaction::Answer) {
        if let (transaction::Answer::Lost(_), Some(hold)) = (answer_to_claim, &self.hold) {
            self.network.heartbeat.end_hold(self.handle, hold, &self.course);
        }
    }

    /// Until the same, tells the owner that the process is alive. If that fails, it is only taken for a frozen one.
    pub fn start_heartbeat(&mut self) {
        if self.reservation == Reservation::None
            && self.network.heartbeat.start(self.handle, &self.course, Beat::Alive).is_ok()
        {
            self.reservation = Reservation::OnlyHeartbeat;
        }
    }

    /// Until the same, keeps what a large transaction has locked, over any link and through a move.
    pub fn keep_protection(&mut self) {
        if matches!(self.reservation, Reservation::None | Reservation::OnlyHeartbeat)
            && self.network.heartbeat.start(self.handle, &self.course, Beat::Alive).is_ok()
        {
            self.network.heartbeat.claim_protection(self.handle, Arc::downgrade(&self.network));
            self.reservation = Reservation::Protection;
        }
    }

    /// For a call that is about to be sent. See [`Call::shown_link`](crate::net::call::Call::shown_link).
    pub(super) fn show_link_to_heartbeat(&self, link: &Arc<Link>) -> Option<Arc<Weak<Link>>> {
        (self.reservation != Reservation::None).then(|| self.network.heartbeat.note_call(self.handle, link))
    }

    /// Tells that the connection has begun or ceased to wait for an answer. An owner needs no sign of life from one that does.
    pub fn note_wait(&self, is_waiting: bool) {
        if self.reservation == Reservation::OnlyHeartbeat {
            self.network.heartbeat.beat_until(self.handle, is_waiting.then(Instant::now));
        }
    }

    pub fn stop_keeping_alive(&mut self) {
        (self.claim, self.hold) = (None, None);
        if std::mem::replace(&mut self.reservation, Reservation::None) != Reservation::None {
            self.network.heartbeat.stop(self.handle);
        }
    }

    /// Tells that the application has had rows under the reservation, and would not hear if their commit failed.
    pub fn owe_commit(&mut self) {
        self.hold.iter().for_each(|hold| hold.spare());
        if self.reservation == Reservation::KeptAlive {
            self.reservation = Reservation::Owed;
        }
    }

    pub fn has_answered(&self) -> bool {
        self.reservation == Reservation::Owed
    }

    /// Whether a commit is owed, and the owner says that it still keeps the reservation for it. No timeout applies then.
    pub fn is_commit_owed(&mut self) -> bool {
        if !self.has_answered() {
            return false;
        }
        let request = transaction::Request::ConfirmReservation;
        let answer = self.ask_until(&request, &mut self.network.deadline());
        // Only an owner that lives says that it is overloaded.
        matches!(answer, Ok(transaction::Answer::Reserved(true)) | Err(Error::Busy(_)))
    }

    /// Pauses before another try if an error will pass and a commit is owed. Otherwise it fails with that error.
    pub fn wait_out(&mut self, error: Error) -> Result<(), Error> {
        if !matches!(error, Error::Unavailable(_) | Error::Busy(_)) || !self.is_commit_owed() {
            return Err(error);
        }
        thread::sleep(OWED_PAUSE);
        Ok(())
    }
}
