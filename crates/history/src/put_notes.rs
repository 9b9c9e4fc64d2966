//! Notes of the puts that may still land.
//!
//! S3 can't fence a put, so one may arrive after its server has died, and after a purge has looked for it. An owner
//! therefore notes each put of rows in the commit store first, and removes the note once the store has answered every
//! attempt. See journal/purges-that-know.md.

use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use pagefold_format::{Epoch, Timestamp};
use pagefold_store::{CommitStore, Guard, Op, PackError, Write, watch_puts};
use tokio::time::{Instant, sleep, timeout};

use crate::clock::after;
use crate::keys::{self, Keys, only};
use crate::{Archive, Error, History};

/// A store is taken to have ended a request after so long.
const LONGEST_PUT: Duration = Duration::from_secs(15 * 60);
/// How long a put that is under way is waited for, by a purge or by a server that stops.
const TO_END: Duration = Duration::from_secs(5);
const MOST_NOTES: usize = 1000;
const REMOVAL_ATTEMPTS: u32 = 5;
/// All puts that were given up share this note, so that an outage leaves only one.
const GIVEN_UP: u64 = 0;

/// One owner's access to its database's notes.
#[derive(Clone)]
pub(crate) struct PutNotes {
    archive: Arc<Archive>,
    store: Arc<dyn CommitStore>,
    keys: Keys,
    epoch: Epoch,
    /// What a relay must find in the store, to go on with a [job](crate::jobs).
    permit: Option<Bytes>,
}

impl PutNotes {
    /// `None` if no put can be late, or not every server knows of notes.
    pub fn of(history: &History) -> Option<Self> {
        history.archive.packs.store.may_put_late().then(|| Self::reading(history))
    }

    /// For a purge. A relay leaves notes whatever the store is.
    pub fn reading(History { archive, store, keys, epoch, .. }: &History) -> Self {
        Self {
            archive: archive.clone(),
            store: store.clone(),
            keys: keys.clone(),
            epoch: *epoch,
            permit: None,
        }
    }

    /// For a relay.
    pub fn under_permit(
        archive: Arc<Archive>,
        store: Arc<dyn CommitStore>,
        keys: Keys,
        epoch: Epoch,
        permit: Bytes,
    ) -> Self {
        Self { archive, store, keys, epoch, permit: Some(permit) }
    }

    /// Does puts under a note. They go on if the caller leaves, so that a move puts nothing in doubt.
    pub async fn around(
        notes: Option<Self>,
        puts: impl Future<Output = Result<(), PackError>> + Send + 'static,
    ) -> Result<(), Error> {
        let Some(notes) = notes else { return Ok(puts.await?) };
        let under_way = notes.archive.packs.puts.clone().read_owned().await;
        let (tell, outcome) = tokio::sync::oneshot::channel();
        tokio::spawn(async move {
            let key = notes.keys.put_note(fastrand::u64(GIVEN_UP + 1..));
            let (done, may_land) = watch_puts(async {
                notes.add(&key).await?;
                Ok(puts.await?)
            })
            .await;
            _ = tell.send(done);
            notes.remove(&key, may_land).await;
            drop(under_way);
        });
        outcome.await.unwrap_or_else(|_| Err(Error::Unavailable("the server is stopping".into())))
    }

    async fn add(&self, key: &Bytes) -> Result<(), Error> {
        let mut guards = vec![self.keys.owned_in(self.epoch)];
        guards.extend(self.permit.clone().map(|it| Guard { key: self.keys.job_permit(), value: Some(it) }));
        let write = Write { guards, ops: vec![self.dated(key.clone())] };
        keys::write(&*self.store, write).await?.then_some(()).ok_or(Error::Deposed)
    }

    /// A note that stays only makes a purge wait.
    async fn remove(&self, key: &Bytes, may_land: bool) {
        for attempt in 1..=REMOVAL_ATTEMPTS {
            let mut ops = vec![Op::Delete(only(key))];
            ops.extend(may_land.then(|| self.dated(self.keys.put_note(GIVEN_UP))));
            if keys::write(&*self.store, Write { guards: Vec::new(), ops }).await.is_ok() {
                return;
            }
            sleep(Duration::from_secs(attempt.into())).await;
        }
    }

    fn dated(&self, key: Bytes) -> Op {
        Op::Put(key, keys::encode(&self.now()))
    }

    /// By steady clocks alone.
    fn now(&self) -> Timestamp {
        self.archive.trusted_clock().now().unwrap_or_default()
    }

    /// Waits a little for the puts that have begun, and says for how much longer any of them may land.
    pub async fn settle(&self) -> Result<Option<Duration>, Error> {
        let (mut notes, deadline) = (self.read().await?, Instant::now() + TO_END);
        let given_up = self.keys.put_note(GIVEN_UP);
        while notes.iter().any(|(key, _)| *key != given_up) && Instant::now() < deadline {
            sleep(TO_END / 50).await;
            let mut later = self.read().await?;
            later.retain(|(key, _)| *key == given_up || notes.iter().any(|(earlier, _)| earlier == key));
            notes = later;
        }
        Ok(notes.into_iter().map(|(_, left)| left).max())
    }

    /// Each with the time that it has left. Those that have none are deleted.
    async fn read(&self) -> Result<Vec<(Bytes, Duration)>, Error> {
        let mut notes = Vec::new();
        for (key, value) in self.store.scan_confirmed(self.keys.put_notes(), MOST_NOTES).await? {
            let left = after(keys::decode(&value)?, LONGEST_PUT).0.saturating_sub(self.now().0);
            if left > 0 {
                notes.push((key, Duration::from_micros(left)));
            } else {
                let ops = vec![Op::Delete(only(&key))];
                let guards = vec![Guard { key, value: Some(value) }];
                keys::write(&*self.store, Write { guards, ops }).await?;
            }
        }
        Ok(notes)
    }
}

/// Waits a little for the puts of a server that is stopping, so that it leaves no notes.
pub async fn finish_puts(archive: &Archive) {
    _ = timeout(TO_END, archive.packs.puts.write()).await;
}

#[cfg(test)]
mod tests {
    #[test]
    fn a_note_keeps_its_bytes() {
        crate::keys::check_samples::<super::Timestamp>(7, "put-note");
    }
}
