//! What one connection is allowed to do.

use std::future::pending;
use std::sync::Arc;
use std::time::Duration;

use pagefold_access::tls::Identity;
use pagefold_access::{Access, BadToken, Grant, Keyring, Quota, Scope};
use pagefold_format::{Label, Timestamp};
use pagefold_history::Archive;
use pagefold_protocol::{Name, Refusal, Token};
use tokio::sync::watch;
use tokio::time::timeout;

use crate::access::budget::Budget;
use crate::access::limits::Limits;
use crate::access::tenant::{Tenant, Tenants};
use crate::naming::counts::Counting;
use crate::request::expiry::Expiry;

/// A wait for a token to expire is no longer than this at a time, since the time of day can jump.
const LOOK_AT_CLOCK_EVERY: Duration = Duration::from_secs(10);
/// A token that has less time left than this gets no reservation. Its statement could hand out rows, and then not commit.
const LEAST_FOR_A_RESERVATION: Duration = Duration::from_secs(2);
/// For so long after its token has expired, the holder of a reservation may still save the rows that it has handed out.
const OVERTIME: Duration = Duration::from_secs(10);
const LOOK_AT_HOLDERS_EVERY: Duration = Duration::from_millis(20);

/// How a server guards itself. The keys can change while it runs. The default lets anyone in.
#[derive(Clone, Default)]
pub struct Security {
    /// Clients must use TLS, and are shown this.
    pub identity: Option<watch::Receiver<Identity>>,
    /// Clients must show a token that one of these keys signed.
    pub keyring: Option<watch::Receiver<Keyring>>,
    /// Where that comes from. A change there takes a moment to be taken up.
    pub keyring_file: Option<std::path::PathBuf>,
    /// What a token may store, unless it says otherwise.
    pub limits: Limits,
    /// Whether the metrics, which need no token, name databases though there is a keyring.
    pub names_in_metrics: bool,
}

/// What a connection may do. A signature is checked once, and again whenever the keyring changes; the
/// clock and the scope are checked for every request.
pub struct Authorization {
    /// For its trusted clock. This machine's own date may have been overruled.
    archive: Arc<Archive>,
    keyring: Option<watch::Receiver<Keyring>>,
    token: Option<Token>,
    grant: Result<Arc<Grant>, Refusal>,
    /// What that was, if it has only expired, and its key is still trusted.
    expired: Option<Arc<Grant>>,
    /// Whether it has yet to show a good token. Until then the three below are an unauthenticated peer's.
    is_unauthenticated: bool,
    pub tenant: Arc<Tenant>,
    pub budget: Arc<Budget>,
    pub limits: Limits,
    /// Whom its token was issued to.
    pub subject: Option<Label>,
}

/// Who makes a request that runs as a task of its own.
pub struct Requester {
    pub grant: Arc<Grant>,
    pub tenant: Arc<Tenant>,
    pub limits: Limits,
    pub counting: Counting,
    /// When its client may have called the outcome unknown.
    pub expiry: Expiry,
}

impl Requester {
    /// Must come directly before the write that makes a change. A client that still waits sends that again.
    pub fn unless_expired(&self) -> Result<(), Refusal> {
        match self.counting {
            Counting::Given(Some(count)) if self.expiry.has_passed() => Err(Refusal::Recount(count)),
            _ => Ok(()),
        }
    }
}

impl Authorization {
    pub fn new(security: &Security, tenants: &Tenants, archive: Arc<Archive>) -> Self {
        let everything = || Grant {
            databases: Scope("*".into()),
            access: Access::Admin,
            expires: u64::MAX,
            subject: None,
            quota: Quota::default(),
        };
        let grant = match security.keyring {
            Some(_) => Err(denied("this cluster needs a token; set PAGEFOLD_TOKEN")),
            None => Ok(Arc::new(everything())),
        };
        let mut authorization = Self {
            archive,
            keyring: security.keyring.clone(),
            token: None,
            grant,
            expired: None,
            is_unauthenticated: true,
            tenant: tenants.unauthenticated_peers.clone(),
            budget: Tenants::unauthenticated_budget(),
            limits: security.limits,
            subject: None,
        };
        _ = authorization.grant(tenants);
        authorization
    }

    /// Takes a connection's token. Only the first counts.
    pub fn show(&mut self, token: Token, tenants: &Tenants) {
        if self.token.is_none() && self.keyring.is_some() {
            self.token = Some(token);
            self.verify();
            _ = self.grant(tenants);
        }
    }

    /// What the connection has shown, for an owner to check again.
    pub fn token(&self) -> Option<Token> {
        self.token.clone()
    }

    pub fn is_unauthenticated(&self) -> bool {
        self.is_unauthenticated
    }

    /// What the connection may do at this moment. The first time that is anything, it joins its tenant.
    pub fn grant(&mut self, tenants: &Tenants) -> Result<&Arc<Grant>, Refusal> {
        if let Some(keyring) = &self.keyring {
            if keyring.has_changed().unwrap_or(false) {
                self.verify();
            }
            let now = self.archive.trusted_clock().date();
            if self.grant.as_ref().is_ok_and(|grant| time_left(grant, now).is_zero()) {
                let denial = denied("the token has expired; ask for a new one");
                self.expired = std::mem::replace(&mut self.grant, Err(denial)).ok();
            }
        }
        let grant = self.grant.as_ref().map_err(Refusal::clone)?;
        if std::mem::take(&mut self.is_unauthenticated) {
            let tenant = tenants.of(&grant.databases);
            let readers = tenant.readers.clone().filter(|_| grant.access == Access::Read);
            (self.tenant, self.subject) = (readers.unwrap_or(tenant), subject_of(grant));
            (self.budget, self.limits) = (self.tenant.budget.clone(), self.limits.for_grant(grant));
        }
        Ok(grant)
    }

    /// The grant that has just expired, as of the last call of [`Authorization::grant`].
    pub fn grant_in_overtime(&self) -> Option<&Arc<Grant>> {
        self.expired.as_ref().filter(|grant| has_overtime_left(grant, self.archive.trusted_clock().date()))
    }

    /// Returns once the present grant has expired or been revoked, whether or not the client says anything. One that has
    /// expired lasts into its overtime for as long as `has_reservation`.
    pub fn end_of_grant<F: Fn() -> bool>(&self, has_reservation: F) -> impl Future<Output = ()> + use<F> {
        let (keyring, token, grant) = (self.keyring.clone(), self.token.clone(), self.grant.clone());
        let archive = self.archive.clone();
        async move {
            let (Some(mut keyring), Some(token)) = (keyring, token) else { return pending().await };
            let Ok(grant) = grant else { return };
            loop {
                let now = archive.trusted_clock().date();
                let left = match time_left(&grant, now) {
                    left if !left.is_zero() => left.min(LOOK_AT_CLOCK_EVERY),
                    _ if has_overtime_left(&grant, now) && has_reservation() => LOOK_AT_HOLDERS_EVERY,
                    _ => return,
                };
                match timeout(left, keyring.changed()).await {
                    Ok(Ok(())) if keyring.borrow().verify(&token.0).is_err() => return,
                    Ok(Err(_)) => tokio::time::sleep(left).await,
                    _ => {}
                }
            }
        }
    }

    /// Takes the connection out of its tenant, now that its grant has ended.
    pub fn leave_tenant(&mut self, tenants: &Tenants) {
        (self.tenant, self.budget) =
            (tenants.unauthenticated_peers.clone(), Tenants::unauthenticated_budget());
        self.is_unauthenticated = true;
        self.verify();
        _ = self.grant(tenants);
    }

    /// Why the token that it has shown is no good, if it is not.
    pub fn denial(&self) -> Option<Refusal> {
        self.grant.clone().err().filter(|_| self.token.is_some())
    }

    /// As of the last call of [`Authorization::grant`].
    pub fn requester(&self) -> Result<Requester, Refusal> {
        let (grant, tenant) = (self.grant.clone()?, self.tenant.clone());
        Ok(Requester {
            grant,
            tenant,
            limits: self.limits,
            counting: Counting::Uncounted,
            expiry: Expiry::NEVER,
        })
    }

    fn verify(&mut self) {
        if let (Some(keyring), Some(token)) = (&mut self.keyring, &self.token) {
            self.expired = None;
            self.grant =
                keyring.borrow_and_update().verify(&token.0).map(Arc::new).map_err(|why| match why {
                    // To its clients this is an outage of one server, and their tokens are not to blame.
                    BadToken::NoKeyring => Refusal::Ailing(why.to_string()),
                    why => denied(why),
                });
        }
    }
}

/// Fails unless `grant` gives this much access to the database `name`.
pub fn allow(grant: &Grant, name: &Name, needed: Access) -> Result<(), Refusal> {
    if !grant.databases.covers(name.as_str()) {
        // The request may have named the database by its id, so its name is not the caller's to learn.
        return Err(denied(format!("the token is only for {}", grant.databases.0)));
    }
    if grant.access < needed {
        return Err(denied(format!(
            "that needs a token with {needed} access, and this has {}",
            grant.access
        )));
    }
    Ok(())
}

/// Fails if `grant` would not last until a reservation's holder has committed.
pub fn allow_reservation(grant: &Grant, now: Timestamp) -> Result<(), Refusal> {
    if time_left(grant, now) < LEAST_FOR_A_RESERVATION {
        return Err(denied("the token is about to expire; ask for a new one"));
    }
    Ok(())
}

fn has_overtime_left(grant: &Grant, now: Timestamp) -> bool {
    Duration::from_micros(now.0) < Duration::from_secs(grant.expires).saturating_add(OVERTIME)
}

fn time_left(grant: &Grant, now: Timestamp) -> Duration {
    Duration::from_secs(grant.expires).saturating_sub(Duration::from_micros(now.0))
}

pub fn subject_of(grant: &Grant) -> Option<Label> {
    grant.subject.as_deref().map(Label::truncated)
}

pub fn denied(reason: impl ToString) -> Refusal {
    Refusal::Denied(reason.to_string())
}
