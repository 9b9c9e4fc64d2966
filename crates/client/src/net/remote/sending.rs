//! A request's way out: to the owner, once that has proved its history, and through the gate or in its turn.

use std::cell::Cell;
use std::sync::Arc;
use std::task::{Poll, ready};
use std::thread::JoinHandle;

use pagefold_protocol::admin::Manage;
use pagefold_protocol::identity::Comparison;
use pagefold_protocol::stopwatch::Reading;
use pagefold_protocol::{Answer, At, Request, frame, transaction};

use super::{Outcome, Remote};
use crate::Error;
use crate::net::call::Call;
use crate::net::link::Link;
use crate::net::outage::Try;
use crate::net::route::Inquiry;
use crate::net::{Deadline, SLICE, background};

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
        let link = ready!(match request {
            // A commit's id means the same in every history.
            Request::Transaction(.., transaction::Request::Resolve { .. }) => self.link_with_claim(deadline),
            Request::Manage(_, Manage::Inquire(_)) => self.link_for_snapshot(deadline),
            // It rests on nothing that has been seen, and may be for a database that can't be opened.
            Request::Manage(..) | Request::Counted(..) => self.route.poll_link(&self.network, deadline),
            _ => self.link_for_snapshot(deadline),
        })?;
        if request.oldest_server() > link.version {
            return Poll::Ready(Err(Error::refused(link.too_old(), &self.route.name)));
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
            ready!(self.await_turn(&link, deadline))?;
        }
        Poll::Ready(self.send_over(link, request))
    }

    /// Finds the owner, and says what its stopwatch shows at least.
    pub fn stopwatch(&mut self, deadline: &mut Deadline) -> Result<Option<Reading>, Error> {
        loop {
            if let Poll::Ready(link) = self.link_for_snapshot(deadline) {
                return link.map(|link| link.stopwatch());
            }
        }
    }

    /// Whether a transaction has been let through the gate, and its request goes out with the next poll.
    pub fn has_passed_gate(&self) -> bool {
        matches!(self.place, Some((_, None)))
    }

    /// Whether the process's new transactions have to wait for their turn to ask.
    pub fn is_gate_narrow(&self) -> bool {
        self.route.gate.is_narrow()
    }

    fn pass_gate(&mut self, deadline: &mut Deadline) -> Poll<()> {
        if self.has_passed_gate() {
            return Poll::Ready(());
        }
        let Some(place) = self.place.take().map(|(place, _)| place).or_else(|| self.route.gate.join()) else {
            return Poll::Ready(());
        };
        // A thread is woken as its turn comes, so it looks up only for the sake of its busy timeout.
        let cause = place.wait((deadline.began().elapsed() / 8).clamp(SLICE / 2, 5 * SLICE)).err();
        self.place = Some((place, cause));
        deadline.skip();
        Poll::Pending
    }

    /// In an outage only one of the threads tries again at a time, and that one first sees whether the owner can be replaced.
    fn await_turn(&mut self, link: &Arc<Link>, deadline: &mut Deadline) -> Poll<Result<(), Error>> {
        let [own, group] = &self.route.outages;
        // Nobody else can do a holder's work for it.
        if self.route.inquire(&self.network, link, false) == Inquiry::Over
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
        link: Arc<Link>,
        request: &Request<&transaction::Request>,
    ) -> Result<Call, Error> {
        // On another thread, since this one has the link's lock, and asking takes that of another link.
        let inquiry = Cell::new(None::<JoinHandle<bool>>);
        let is_replaced = || match inquiry.take() {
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
        call.shown_link = shown_link;
        self.traffic.round_trips += 1;
        self.traffic.bytes_sent += call.length as u64;
        Ok(call)
    }

    /// As [`Remote::link_with_claim`], unless the open transaction may be of another history than the owner's.
    fn link_for_snapshot(&mut self, deadline: &mut Deadline) -> Poll<Result<Arc<Link>, Error>> {
        let link = ready!(self.link_with_claim(deadline))?;
        Poll::Ready(
            self.snapshot
                .map_or(Ok(()), |snapshot| self.lineage().check_snapshot(snapshot, self.located_amid))
                .map(|()| link),
        )
    }

    /// As [`Remote::proven_link`]. Over a new link the reservation is reclaimed first, or the request would wait for it.
    fn link_with_claim(&mut self, deadline: &mut Deadline) -> Poll<Result<Arc<Link>, Error>> {
        let link = ready!(self.proven_link(deadline))?;
        if let Some((claim, last)) = &mut self.claim
            && !std::mem::replace(last, Arc::downgrade(&link)).ptr_eq(last)
        {
            let request = transaction::Request::Reclaim(*claim);
            self.tell(&request);
        }
        Poll::Ready(Ok(link))
    }

    /// The link to the owner, once that has shown that it has what this process has seen of the database.
    fn proven_link(&mut self, deadline: &mut Deadline) -> Poll<Result<Arc<Link>, Error>> {
        self.lineage().check()?;
        let link = ready!(self.route.poll_link(&self.network, deadline))?;
        if self.lineage().unproven(&link).is_none() || self.compare(&link, deadline)? {
            return Poll::Ready(Ok(link));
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
                let request = Request::Compare(route.id, seen.clone());
                if seen.is_empty() {
                    // Every history has that much, so there is no answer to wait for.
                    let sent = link.send(frame::ONE_WAY, &request);
                    (self.traffic.bytes_sent, under_way.has_news) =
                        (self.traffic.bytes_sent + sent.unwrap_or(0) as u64, true);
                    return Ok(route.lineage.settle(link, &seen, Comparison::Continues));
                }
                if self.has_met_outage && self.await_turn(link, deadline)?.is_pending() {
                    return Ok(false);
                }
                (self.send_over(link.clone(), &request)?, seen)
            }
        };
        let Some(outcome) = self.wait_any(&mut call, SLICE) else {
            *under_way = Some((call, seen));
            return Ok(false);
        };
        under_way.has_news = true;
        match outcome {
            Outcome::Answered(Answer::Compared(comparison)) => {
                return Ok(route.lineage.settle(link, &seen, comparison));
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
