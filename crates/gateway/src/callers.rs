//! The tokens that are in use. Nothing that a token guards is shared with another, even of the same tenant.

use std::collections::HashMap;
use std::sync::{Arc, OnceLock, Weak};
use std::time::{Duration, Instant, UNIX_EPOCH};

use pagefold_access::{Access, BadToken, Grant, Keyring};
use pagefold_client::{Client, Name, Settings};
use parking_lot::Mutex;
use tokio::sync::watch;

use crate::connection::Connection;
use crate::failure::{Failure, Kind};
use crate::memory::Account;
use crate::readers::Readers;

/// Each has a page cache and links.
const MOST: usize = 512;
const LONGEST_TOKEN: usize = 8192;
/// How long a token or a connection is kept that is not in use.
const KEPT_FOR: Duration = Duration::from_secs(30);

pub struct Callers {
    keyring: Option<watch::Receiver<Keyring>>,
    memory: Arc<Account>,
    known: Mutex<Known>,
}

#[derive(Default)]
struct Known {
    /// By token, with the time of the last request.
    callers: HashMap<String, (Arc<Caller>, Instant)>,
    accounts: HashMap<String, Weak<Account>>,
}

/// Whoever shows one token.
pub struct Caller {
    /// Empty for those who show none.
    pub token: String,
    /// Whose limits it shares: those of its scope. Without a keyring a token's claims prove nothing, so it stands for itself.
    pub tenant: String,
    pub account: Arc<Account>,
    pub readers: Readers,
    /// What the token grants, and the keyring as it was when it last vouched for that.
    grant: Option<(Grant, Mutex<watch::Receiver<Keyring>>)>,
    /// Held here, its links and pages outlast each stream.
    client: OnceLock<Client>,
}

impl Callers {
    pub fn new(keyring: Option<watch::Receiver<Keyring>>, memory: u64) -> Self {
        Self { keyring, memory: Account::whole(memory), known: Mutex::default() }
    }

    /// Checks the token, at every request.
    pub fn admit(&self, token: &str) -> Result<Arc<Caller>, Failure> {
        let known = self.known.lock().callers.get_mut(token).map(|(caller, used)| {
            *used = Instant::now();
            caller.clone()
        });
        let caller = known.map_or_else(|| self.add(token), Ok)?;
        if let Some((grant, keyring)) = &caller.grant {
            check_expiry(grant)?;
            let mut keyring = keyring.lock();
            if keyring.has_changed().unwrap_or(true) {
                let verified = verify(&mut keyring, token);
                verified.inspect_err(|_| keyring.mark_changed())?;
            }
        }
        Ok(caller)
    }

    fn add(&self, token: &str) -> Result<Arc<Caller>, Failure> {
        // It goes into a URI.
        let is_plain = |byte: u8| byte.is_ascii_alphanumeric() || b"-_.".contains(&byte);
        if token.len() > LONGEST_TOKEN || !token.bytes().all(is_plain) {
            return Err(Kind::BadToken.because(BadToken::Malformed));
        }
        let grant = match self.keyring.clone() {
            Some(mut keyring) => Some((verify(&mut keyring, token)?, Mutex::new(keyring))),
            None => None,
        };
        let tenant = grant.as_ref().map_or(token, |(grant, _)| &grant.databases.0).to_owned();
        let mut known = self.known.lock();
        if known.callers.len() >= MOST {
            let unused = known.callers.values().filter(|(caller, _)| Arc::strong_count(caller) == 1);
            let Some(oldest) = unused.min_by_key(|(_, used)| *used).map(|(caller, _)| caller.token.clone())
            else {
                return Err(Kind::TooMany.because(format!("{MOST} tokens are in use at this gateway")));
            };
            let forgotten = known.callers.remove(&oldest);
            tokio::task::spawn_blocking(|| drop(forgotten));
        }
        known.accounts.retain(|_, account| account.strong_count() > 0);
        let account =
            known.accounts.get(&tenant).and_then(Weak::upgrade).unwrap_or_else(|| self.memory.share());
        known.accounts.insert(tenant.clone(), Arc::downgrade(&account));
        let caller = Arc::new(Caller {
            token: token.into(),
            tenant,
            account,
            grant,
            client: OnceLock::new(),
            readers: Readers::default(),
        });
        Ok(known.callers.entry(token.into()).or_insert((caller, Instant::now())).0.clone())
    }

    /// Forgets the tokens that are no longer used, and gives up the connections that are not.
    pub fn take_unused(&self) -> Vec<Connection> {
        let callers = &mut self.known.lock().callers;
        let unused = callers.values().flat_map(|(caller, _)| caller.readers.take_unused(KEPT_FOR)).collect();
        callers.retain(|_, (caller, used)| {
            used.elapsed() < KEPT_FOR || Arc::strong_count(caller) > 1 || !caller.readers.is_empty()
        });
        unused
    }
}

fn verify(keyring: &mut watch::Receiver<Keyring>, token: &str) -> Result<Grant, Failure> {
    let grant = keyring.borrow_and_update().verify(token).map_err(|why| match why {
        _ if token.is_empty() => Kind::BadToken.because("send a token, as `Authorization: Bearer TOKEN`"),
        BadToken::NoKeyring => Kind::Unavailable.because(why),
        _ => Kind::BadToken.because(why),
    })?;
    check_expiry(&grant).map(|()| grant)
}

fn check_expiry(grant: &Grant) -> Result<(), Failure> {
    match UNIX_EPOCH.elapsed().unwrap_or_default().as_secs() < grant.expires {
        true => Ok(()),
        false => Err(Kind::BadToken.because("the token has expired; ask for a new one")),
    }
}

impl Caller {
    /// The cluster has the last word. This spares it the requests that it would refuse.
    pub fn may(&self, access: Access, name: &Name) -> Result<(), Failure> {
        match &self.grant {
            Some((grant, _)) if grant.access < access || !grant.databases.covers(name.as_str()) => {
                Err(Kind::Denied.because(format!("the token gives no {access} access to {name}")))
            }
            _ => Ok(()),
        }
    }

    /// The extension finds this same client by the token in a URI. An empty one keeps it from using the environment's.
    pub fn client(&self) -> Result<&Client, Failure> {
        if let Some(client) = self.client.get() {
            return Ok(client);
        }
        let client = Client::shared(Settings { token: Some(self.token.clone()), ..Settings::from_env()? })?;
        Ok(self.client.get_or_init(|| client))
    }
}
