//! Letting the requests by which a holder keeps its lock pass those that wait for their tenant's time.
//!
//! A new owner waits only 3 s for claims, and a tenant can be held back for longer. So a connection that waits goes on
//! reading, and has its claims carried out in a share of time that nothing else uses.

use std::future::pending;
use std::io;
use std::time::Duration;

use pagefold_protocol::frame::IDLE_BUFFER;

use super::{ClientSession, Inbox};
use crate::access::budget::Charge;
use crate::access::tenant::Tenant;
use crate::access::throttle::measure;

/// A turn that comes sooner than this is not worth decoding any request twice.
const LONG_WAIT: Duration = Duration::from_millis(20);
/// A claim passes so many bytes at most.
const FURTHEST: usize = 16 << 20;

impl Inbox<'_> {
    /// Goes on until it is cancelled, which loses nothing, or the connection must be closed.
    pub(super) async fn let_claims_pass(&mut self) -> io::Error {
        let Some(claims) = self.tenant.claims.clone() else { return pending().await };
        tokio::time::sleep(LONG_WAIT).await;
        loop {
            while self.take_claims(&claims).await {}
            if self.unopened == 0 {
                // If the socket has ended, the requests that came before that are still due.
                let Some(Ok(count)) = async {
                    self.make_room_ahead()?;
                    Some(self.read_socket().await)
                }
                .await
                else {
                    return pending().await;
                };
                self.unopened = count;
            }
            if let Err(error) = self.fill().await {
                return error;
            }
        }
    }

    /// Carries out the claims that it finds in one slice of time, and says whether there may be more.
    async fn take_claims(&mut self, claims: &Tenant) -> bool {
        let slice = claims.slice(self.reactor).await;
        let has_more = loop {
            let look = || self.decoder.look_ahead(|request| self.client_session.is_claim(request));
            let Some(found) = measure(self.tenant.throttle.as_deref(), look) else {
                break false;
            };
            if let Some((frame, version)) = found.zip(self.decoder.version()) {
                self.pass_on(frame, version, ClientSession::handle_claim);
            }
            if !slice.has_time() {
                break true;
            }
        };
        slice.end().await;
        has_more
    }

    /// Charges for reading further. That never takes the second half of the tenant's memory, which requests need.
    fn make_room_ahead(&mut self) -> Option<()> {
        let (backlog, budget) = (self.decoder.backlog(), &self.client_session.authorization.budget);
        if backlog < IDLE_BUFFER || self.large_frame.as_ref().map_or(0, Charge::bytes) >= 2 * backlog {
            return Some(());
        }
        let has_room = backlog < FURTHEST && budget.used() + 2 * backlog <= budget.limit / 2;
        self.large_frame = Some(has_room.then(|| budget.charge(2 * backlog)).flatten()?);
        Some(())
    }
}
