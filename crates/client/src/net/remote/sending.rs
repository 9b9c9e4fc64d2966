//! A request's way out: to the owner, once that has proved its history, and through the gate or in its turn.

use std::cell::Cell;
use std::sync::Arc;
use std::task::{Poll, ready};
use std::thread::JoinHandle;

use pagefold_protocol::admin::Manage;
use pagefold_protocol::identity::Comparison;
use pagefold_protocol::stopwatch::Reading;
use pagefold_protocol::{Answer, At, Request, transaction};

use super::relayed::is_read;
use super::{Hindrance, Outcome, Remote};
use crate::Error;
use crate::net::call::Call;
use crate::net::gate::{Cause, Gate};
use crate::net::link::Link;
use crate::net::outage::Try;
use crate::net::relay::Condition;
use crate::net::relays::Way;
use crate::net::route::Inquiry;
use crate::net::{Deadline, Departure, SLICE, background};

/// Whether a request that begins a transaction wants no turn.
pub fn is_for_reader(request: &transaction::Request) -> bool {
    matches!(
        request,
        transaction::Request::Begin { writer_hints: None, .. } | transaction::Request::Resolve { .. }
    )
}

impl Remote {
    pub(super) fn send_any(
        &mut self,
        request: &Request<&transaction::Request>,
        deadline: &mut Deadline,
    ) -> Result<Call, Error> {
        loop {
            if let Poll::Ready(call) = self.poll_send_any(request, false, deadline) {
                return call;
            }
        }
    }

    pub(super) fn poll_send_any(
        &mut self,
        request: &Request<&transaction::Request>,
        begins: bool,
        deadline: &mut Deadline,
    ) -> Poll<Result<Call, Error>> {
        // A new link in the middle of a transaction would cost it its turn.
        if begins || matches!(request, Request::Manage(..) | Request::Counted(..)) {
            self.network.follow_token_file();
        }
        self.is_for_reader = matches!(request, Request::Transaction(.., step) if is_for_reader(step));
        let repeatable = match request {
            Request::Transaction(.., step) if is_read(step) => Some(*step),
            _ => None,
        };
        // A holder's read goes its own way first, where it is known as one.
        let read = repeatable.filter(|_| self.claim.is_none());
        match request {
            Request::Transaction(.., transaction::Request::Resolve { .. }) => {}
            // A relay would only pass that on.
            Request::Transaction(.., transaction::Request::Begin { at, .. }) if *at != At::Latest => {
                self.course.turn_to_owner();
            }
            _ if begins && read.is_some() => self.course.take_share(),
            _ if begins && self.claim.is_none() => self.course.reconsider(),
            _ => {}
        }
        if repeatable.is_none() {
            self.course.follow_lock(self.handle);
        }
        if self.shuns_relays && (begins || read.is_none()) {
            self.course.turn_to_owner();
        }
        let way = ready!(match request {
            // A commit's id means the same in every history.
            Request::Transaction(.., transaction::Request::Resolve { .. }) => self.way_with_claim(deadline),
            Request::Manage(_, Manage::Inquire(_)) => self.way_for_snapshot(Self::way_to_owner, deadline),
            // It rests on nothing that has been seen, and may be for a database that can't be opened.
            Request::Manage(..) | Request::Counted(..) => {
                self.route.poll_link(&self.network, deadline).map_ok(Way::direct)
            }
            _ if read.is_some() && !begins => self.way_for_snapshot(Self::way_for_read, deadline),
            _ => self.way_for_snapshot(Self::way_with_claim, deadline),
        })?;
        if request.since() > way.link.version {
            return Poll::Ready(Err(Error::refused(way.link.too_old(), &self.route.name)));
        }
        if self.snapshot.is_none()
            && let Request::Transaction(.., transaction::Request::Begin { at, .. }) = request
        {
            self.located_amid = (*at != At::Latest).then(|| self.lineage().doubts());
        }
        if begins {
            self.began_amid_stuck_reads = self.route.read_outage.is_stuck();
            ready!(self.pass_gate(deadline));
        }
        if self.has_met_outage || begins && self.route.outages[0].stuck().is_some() {
            ready!(self.await_turn(&way, deadline))?;
        }
        let read = repeatable.filter(|_| way.via.is_some()).map(|it| Box::new(it.clone()));
        let named = self.named(request).filter(|_| way.link.takes_names());
        let mut call = self.send_over(way, named.as_ref().unwrap_or(request))?;
        call.read = read;
        if let (Some(via), Request::Transaction(.., step)) = (&mut call.via, request) {
            via.asks_for_turn = self.asks_for_turn(step);
        }
        Poll::Ready(Ok(call))
    }

    /// Finds the owner, and says what its stopwatch last showed, with a time after that.
    pub fn stopwatch(
        &mut self,
        deadline: &mut Deadline,
    ) -> Result<Option<(Reading, std::time::Instant)>, Error> {
        loop {
            if let Poll::Ready(way) = self.way_for_snapshot(Self::way_with_claim, deadline) {
                return way.map(|way| way.link.stopwatch());
            }
        }
    }

    /// Whether a transaction has been let through the gate, and its request goes out with the next poll.
    pub fn has_passed_gate(&self) -> bool {
        matches!(self.place, Some((_, None)))
    }

    /// Whether the process's new transactions have to wait for their turn to ask.
    pub fn is_gate_narrow(&self) -> bool {
        self.route.gates.is_any_narrow()
    }

    /// Whether the process has a relay at hand for the database.
    pub fn has_relays(&self) -> bool {
        self.route.relays.ready_besides(None).is_some()
    }

    /// What may be keeping a request to begin that has been sent. It leaves the owner's admission queue with `GiveUp`.
    pub fn overload(&self) -> Option<Hindrance> {
        let cause = self.gate().overload()?;
        Some(Hindrance::Overload { is_lasting: cause == Cause::LastingOverload })
    }

    /// That of the request in hand.
    pub(super) fn gate(&self) -> &Arc<Gate> {
        if self.is_for_reader { &self.route.gates.readers } else { &self.route.gates.writers }
    }

    fn pass_gate(&mut self, deadline: &mut Deadline) -> Poll<()> {
        if self.has_passed_gate() {
            return Poll::Ready(());
        }
        let Some(place) = self.place.take().map(|(place, _)| place).or_else(|| self.gate().join()) else {
            return Poll::Ready(());
        };
        // A thread is woken as its turn comes, so it looks up only for the sake of its busy timeout.
        let cause =
            place.wait((deadline.began().elapsed() / 8).clamp(SLICE / 2, 5 * SLICE).max(self.nap)).err();
        self.place = Some((place, cause));
        deadline.skip();
        Poll::Pending
    }

    /// In an outage only one of the threads tries again at a time, and that one first sees whether the owner can be replaced.
    fn await_turn(&mut self, way: &Way, deadline: &mut Deadline) -> Poll<Result<(), Error>> {
        let [own, group] = &self.route.outages;
        // Nobody else can do a holder's work for it.
        if (way.via.is_some() || self.route.inquire(&self.network, &way.link, false) == Inquiry::Over)
            && (self.network.heartbeat.keeps_lock(self.handle)
                || own.await_turn(Try::Request) && (!self.has_met_outage || group.await_turn(Try::Request)))
        {
            return Poll::Ready(Ok(()));
        }
        deadline.check(|| own.reason().unwrap_or_default())?;
        Poll::Pending
    }

    fn send_over(
        &mut self,
        Way { link, via }: Way,
        request: &Request<&transaction::Request>,
    ) -> Result<Call, Error> {
        // On another thread, since this one has the link's lock, and asking takes that of another link.
        let inquiry = Cell::new(None::<JoinHandle<bool>>);
        let is_replaced = || match inquiry.take() {
            _ if via.is_some() => self.route.relays.ready_besides(Some(&link)).is_some(),
            Some(thread) if thread.is_finished() => thread.join().unwrap_or(false),
            running => {
                let (route, network, link) = (self.route.clone(), self.network.clone(), link.clone());
                let ask = move || loop {
                    match route.inquire(&network, &link, true) {
                        Inquiry::UnderWay => {}
                        verdict => return verdict == Inquiry::Replaced,
                    }
                };
                inquiry.set(running.or_else(|| background::spawn(ask).ok()));
                false
            }
        };
        let shown_link = self.show_link_to_heartbeat(&link);
        let mut call = Call::send(link.clone(), Some(self.route.id), request, &is_replaced)?;
        (call.shown_link, call.via) = (shown_link, via);
        self.traffic.round_trips += 1;
        self.traffic.bytes_sent += call.length as u64;
        Ok(call)
    }

    /// The way that `find` gives, unless the open transaction may be of another history than the owner's.
    fn way_for_snapshot(
        &mut self,
        find: fn(&mut Self, &mut Deadline) -> Poll<Result<Way, Error>>,
        deadline: &mut Deadline,
    ) -> Poll<Result<Way, Error>> {
        let way = ready!(find(self, deadline))?;
        Poll::Ready(
            self.snapshot
                .map_or(Ok(()), |snapshot| self.lineage().check_snapshot(snapshot, self.located_amid))
                .map(|()| way),
        )
    }

    /// The connection's own way, unless that is through a relay which is slow. A read does not change its course.
    fn way_for_read(&mut self, deadline: &mut Deadline) -> Poll<Result<Way, Error>> {
        if self.shuns_relays {
            return self.way_to_owner(deadline);
        }
        let own = ready!(self.way_with_claim(deadline))?;
        let is_slow = own.via.as_ref().is_some_and(|it| it.relay.condition() != Condition::Well);
        Poll::Ready(Ok(is_slow.then(|| self.route.relays.ready_besides(None)).flatten().unwrap_or(own)))
    }

    /// The connection's own way. Over a new link the reservation is reclaimed first, or the request would wait for it.
    fn way_with_claim(&mut self, deadline: &mut Deadline) -> Poll<Result<Way, Error>> {
        self.lineage().check()?;
        let way = match ready!(self.course.poll_relay(&self.network, deadline))? {
            Some(way) => way,
            None => ready!(self.way_to_owner(deadline))?,
        };
        if let Some((number, _)) = self.let_go.take_if(|(_, told)| told.as_ptr() != Arc::as_ptr(&way.link)) {
            let again = transaction::Request::LetGo { is_ended: false };
            way.link.tell_step(self.route.id, self.handle, Some(number), &again, Departure::WithNext);
        }
        if let Some((claim, last)) = &mut self.claim
            && !std::mem::replace(last, Arc::downgrade(&way.link)).ptr_eq(last)
        {
            let request = self.course.reclaim(*claim);
            self.tell(&request);
        }
        Poll::Ready(Ok(way))
    }

    /// The link to the owner, once that has shown that it has what this process has seen of the database.
    fn way_to_owner(&mut self, deadline: &mut Deadline) -> Poll<Result<Way, Error>> {
        self.lineage().check()?;
        let link = ready!(self.route.poll_link(&self.network, deadline))?;
        if self.lineage().is_owner_on(&link) {
            return Poll::Ready(Ok(Way::direct(link)));
        } else if self.compare(&link, deadline)? {
            if self.lineage().is_owner_on(&link) {
                return Poll::Ready(Ok(Way::direct(link)));
            }
            // That server was the owner, and is a relay now. Or it is the owner once more, and has yet to say so.
            self.lineage().doubt(&link);
            self.route.disown(&link);
        }
        self.route.outages[0].note_waiting();
        deadline.check(|| format!("{} is slow to answer", link.address))?;
        Poll::Pending
    }

    /// Goes on with that for a moment, unless another thread does. Says whether it has been shown.
    fn compare(&mut self, link: &Arc<Link>, deadline: &mut Deadline) -> Result<bool, Error> {
        let route = self.route.clone();
        let Some(mut under_way) = route.comparison.take(SLICE) else { return Ok(false) };
        let Some(seen) = route.lineage.unproven(link) else { return Ok(true) };
        let (mut call, seen) = match under_way.take().filter(|(call, _)| Arc::ptr_eq(&call.link, link)) {
            Some(under_way) => under_way,
            None => {
                // While relays go on answering, only an owner that says who it is can be found to be theirs.
                let is_named = route.relays.has_any();
                let request =
                    if is_named { Request::CompareVia } else { Request::Compare }(route.id, seen.clone());
                if seen.is_empty() && !is_named {
                    // Every history has that much, so there is no answer to wait for.
                    let sent = link.tell(&request, Departure::WithNext);
                    (self.traffic.bytes_sent, under_way.has_news) =
                        (self.traffic.bytes_sent + sent.unwrap_or(0) as u64, true);
                    return Ok(route.lineage.settle(link, &seen, Comparison::Continues, None));
                }
                let way = Way::direct(link.clone());
                if self.has_met_outage && self.await_turn(&way, deadline)?.is_pending() {
                    return Ok(false);
                }
                (self.send_over(way, &request)?, seen)
            }
        };
        let Some(outcome) = self.wait_any(&mut call, SLICE) else {
            *under_way = Some((call, seen));
            return Ok(false);
        };
        under_way.has_news = true;
        match outcome {
            Outcome::Answered(Answer::Compared(comparison)) => {
                return Ok(route.lineage.settle(link, &seen, comparison, None));
            }
            Outcome::Answered(Answer::ComparedBy(comparison, owner)) => {
                return Ok(route.lineage.settle(link, &seen, comparison, Some(owner)));
            }
            Outcome::Answered(_) => Err(Error::unexpected_answer()),
            Outcome::Again(retry) => retry.wait(deadline),
            Outcome::Lost(reason) => deadline.retry(&reason),
            // That was the answer for an earlier caller.
            Outcome::Failed(_) if call.sent < deadline.began() => Ok(()),
            Outcome::Failed(error) => Err(error),
        }
        .map(|()| false)
    }
}
