//! Holds back what a server reads in a slow group only to show clients the way.
//!
//! Every client that a group keeps waiting asks some server for the owner, again and again. Those reads would keep the group
//! too busy for the renewals and takeovers that end the wait. journal/lookups-in-a-slow-group.md has the case.

use std::sync::Arc;
use std::time::Duration;

use pagefold_protocol::Refusal;
use pagefold_store::as_lookup;
use parking_lot::Mutex;
use tokio::sync::Semaphore;
use tokio::time::{Instant, timeout};

/// A lookup that fails after this long starts a slow spell.
const SLOW: Duration = Duration::from_secs(1);
/// One that is answered within this time ends it.
const QUICK: Duration = Duration::from_millis(250);
/// How many are under way during a spell.
const AT_ONCE: usize = 2;
/// How long the others wait for a place, or for the spell's end.
const WAIT_LIMIT: Duration = Duration::from_secs(1);

/// One server's lookups in one group. No answer is kept or shared.
#[derive(Default)]
pub struct Lookups(Mutex<Option<Arc<Spell>>>);

struct Spell {
    /// It is closed when the spell ends, which lets all go on.
    places: Semaphore,
    cause: Refusal,
}

impl Lookups {
    /// Does `read`, unless the group is slow and no place comes free. Its own time limit starts only after the wait.
    pub async fn pace<T>(&self, read: impl Future<Output = Result<T, Refusal>>) -> Result<T, Refusal> {
        let spell = self.0.lock().clone();
        let _place = match &spell {
            Some(spell) => {
                timeout(WAIT_LIMIT, spell.places.acquire()).await.map_err(|_| spell.cause.clone())?.ok()
            }
            None => None,
        };
        let began = Instant::now();
        let outcome = as_lookup(read).await;
        match &outcome {
            Ok(_) if began.elapsed() < QUICK => {
                self.0.lock().take().inspect(|spell| spell.places.close());
            }
            Err(cause @ Refusal::Later(_)) if began.elapsed() >= SLOW => {
                let new = || Arc::new(Spell { places: Semaphore::new(AT_ONCE), cause: cause.clone() });
                self.0.lock().get_or_insert_with(new);
            }
            _ => {}
        }
        outcome
    }
}
