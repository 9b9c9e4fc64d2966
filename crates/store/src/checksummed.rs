//! Checksums on a commit store's values. etcd has none: it serves whatever its disk returns.
//!
//! A value is stored as a tag, the value, and the XXH3-64 of the value seeded with that of its key. One that has no
//! tag is from before there were checksums, and is taken as it is. A checksum can't show that a key is missing,
//! so where that matters a second replica must agree.

use std::ops::Range;
use std::sync::Arc;

use async_trait::async_trait;
use bytes::Bytes;
use futures::StreamExt;
use futures::stream::BoxStream;
use xxhash_rust::xxh3::{xxh3_64, xxh3_64_with_seed};

use crate::commit::{CommitStore, Entries, Guard, Op, StoreError, Write};

/// Too long for the LEB128 number or the format byte with which every other value starts.
const TAG: [u8; 12] = [0xc5; 12];
/// A value that has this many bytes of the tag has a checksum, so damage to the tag does not hide it.
const RECOGNIZABLE: usize = 9;
const CHECKSUM_BYTES: usize = 8;
/// How often a write is sent, if its guards fail only on how their values are stored.
const ATTEMPTS: usize = 4;
/// How often replicas are asked for their keys before they are taken to differ.
const COMPARISONS: usize = 2;

/// A commit store that gives no value which differs from the one that was written.
pub struct Checksummed {
    inner: Arc<dyn CommitStore>,
    may_add: Box<dyn Fn() -> bool + Send + Sync>,
}

impl Checksummed {
    /// Checksums are always checked, and are added once `may_add` says that every reader knows them.
    pub fn new(inner: Arc<dyn CommitStore>, may_add: impl Fn() -> bool + Send + Sync + 'static) -> Self {
        Self { inner, may_add: Box::new(may_add) }
    }

    /// The value that was written, given a key and what a store's file has for it.
    pub fn value_of(key: &[u8], stored: Bytes) -> Result<Bytes, StoreError> {
        unwrap(key, stored)
    }

    fn stored_form(&self, write: &Write) -> Write {
        if !(self.may_add)() {
            return write.clone();
        }
        let guard = |Guard { key, value }: &Guard| Guard {
            key: key.clone(),
            value: value.as_ref().map(|value| wrap(key, value)),
        };
        let op = |op: &Op| match op {
            Op::Put(key, value) => Op::Put(key.clone(), wrap(key, value)),
            Op::Delete(_) => op.clone(),
        };
        Write { guards: write.guards.iter().map(guard).collect(), ops: write.ops.iter().map(op).collect() }
    }

    /// Sends a write again if its guards failed only because a value has a checksum, or has none.
    async fn retry(&self, write: &Write) -> Result<bool, StoreError> {
        if write.guards.iter().all(|guard| guard.value.is_none()) {
            return Ok(false);
        }
        for _ in 1..ATTEMPTS {
            let mut guards = Vec::new();
            for Guard { key, value } in &write.guards {
                let stored = self.inner.get(key.clone()).await?;
                if stored.clone().map(|stored| unwrap(key, stored)).transpose()? != *value {
                    return Ok(false);
                }
                guards.push(Guard { key: key.clone(), value: stored });
            }
            if self.inner.write(vec![Write { guards, ..self.stored_form(write) }]).await? == [true] {
                return Ok(true);
            }
        }
        Err(StoreError::Unknown("a write's guards fail, though its reads say that they hold".into()))
    }

    /// The values of what was read, or of the first replica's answer that is sound.
    async fn sound(&self, read: Entries, range: Range<Bytes>, limit: usize) -> Result<Entries, StoreError> {
        let damage = match unwrap_all(read) {
            Ok(entries) => return Ok(entries),
            Err(damage) => damage,
        };
        let (mut answers, mut silence) = (self.inner.scan_replicas(range, limit, true), None);
        while let Some(answer) = answers.next().await {
            match answer.map(unwrap_all) {
                Ok(Ok(entries)) => return Ok(entries),
                Ok(Err(_)) => {}
                Err(error) => silence = Some(StoreError::Unknown(format!("{damage}, and another: {error}"))),
            }
        }
        Err(silence.unwrap_or(damage))
    }

    /// Whether two replicas have exactly these keys, or the only one that there is. Silence is no agreement.
    async fn are_confirmed(&self, entries: &Entries, range: Range<Bytes>, limit: usize) -> bool {
        let mut answers = self.inner.scan_replicas(range, limit, false);
        let (mut agreeing, mut is_disputed, mut is_any_silent) = (0, false, false);
        while agreeing < 2
            && let Some(answer) = answers.next().await
        {
            match answer {
                Ok(other) if keys(&other).eq(keys(entries)) => agreeing += 1,
                Ok(_) => is_disputed = true,
                Err(_) => is_any_silent = true,
            }
        }
        // A group that is being rebuilt has one member, though more are listed.
        let is_alone = async || self.inner.replicas().await.is_ok_and(|all| all.len() == 1);
        agreeing == 2 || !is_disputed && (!is_any_silent || is_alone().await)
    }

    /// What was read if its keys are confirmed, and otherwise an answer whose keys two replicas have.
    async fn confirmed(
        &self,
        read: Entries,
        range: Range<Bytes>,
        limit: usize,
    ) -> Result<Entries, StoreError> {
        if self.are_confirmed(&read, range.clone(), limit).await {
            return Ok(read);
        }
        // No two answers are of the same moment, so sound replicas differ too if a key comes or goes meanwhile.
        for _ in 0..COMPARISONS {
            if let Some(entries) = self.agreed(range.clone(), limit).await {
                return Ok(entries);
            }
        }
        Err(StoreError::Unknown(
            "its replicas differ on which keys there are, or only one can be reached".into(),
        ))
    }

    /// An answer whose keys two replicas have, or that of the only replica that there is.
    async fn agreed(&self, range: Range<Bytes>, limit: usize) -> Option<Entries> {
        let mut answers = self.inner.scan_replicas(range, limit, true);
        let (mut earlier, mut replicas) = (Vec::new(), 0);
        while let Some(answer) = answers.next().await {
            replicas += 1;
            let Ok(Ok(entries)) = answer.map(unwrap_all) else { continue };
            if earlier.iter().any(|other| keys(other).eq(keys(&entries))) {
                return Some(entries);
            }
            earlier.push(entries);
        }
        earlier.pop().filter(|_| replicas == 1)
    }
}

#[async_trait]
impl CommitStore for Checksummed {
    fn group_id(&self) -> Option<u64> {
        self.inner.group_id()
    }

    fn is_exclusive(&self) -> bool {
        self.inner.is_exclusive()
    }

    fn leader(&self) -> Option<&str> {
        self.inner.leader()
    }

    async fn replicas(&self) -> Result<Vec<Vec<String>>, StoreError> {
        self.inner.replicas().await
    }

    fn check_room(&self) -> Result<(), StoreError> {
        self.inner.check_room()
    }

    async fn get(&self, key: Bytes) -> Result<Option<Bytes>, StoreError> {
        let only = key.clone()..[&key[..], &[0]].concat().into();
        let mut entries = match self.inner.get(key.clone()).await? {
            Some(stored) => self.sound(vec![(key, stored)], only, 1).await?,
            None => self.confirmed(Vec::new(), only, 1).await?,
        };
        Ok(entries.pop().map(|(_, value)| value))
    }

    async fn scan(&self, range: Range<Bytes>, limit: usize) -> Result<Entries, StoreError> {
        self.sound(self.inner.scan(range.clone(), limit).await?, range, limit).await
    }

    async fn scan_keys(&self, range: Range<Bytes>, limit: usize) -> Result<Vec<Bytes>, StoreError> {
        self.inner.scan_keys(range, limit).await
    }

    async fn have_keys(&self, ranges: Vec<Range<Bytes>>) -> Result<Vec<bool>, StoreError> {
        self.inner.have_keys(ranges).await
    }

    async fn scan_confirmed(&self, range: Range<Bytes>, limit: usize) -> Result<Entries, StoreError> {
        self.confirmed(self.scan(range.clone(), limit).await?, range, limit).await
    }

    fn scan_replicas(
        &self,
        range: Range<Bytes>,
        limit: usize,
        with_values: bool,
    ) -> BoxStream<'_, Result<Entries, StoreError>> {
        self.inner.scan_replicas(range, limit, with_values).map(|answer| unwrap_all(answer?)).boxed()
    }

    async fn write(&self, writes: Vec<Write>) -> Result<Vec<bool>, StoreError> {
        let mut held = self.inner.write(writes.iter().map(|write| self.stored_form(write)).collect()).await?;
        for (write, held) in writes.iter().zip(&mut held).filter(|(_, held)| !**held) {
            // Other writes of the step have been made. And each replica judges a guard by its own copy, so
            // what a damaged one has refused, the others may have done.
            *held = self.retry(write).await.map_err(|error| StoreError::Unknown(error.to_string()))?;
        }
        Ok(held)
    }
}

/// A stored value's length without its checksum, which does not count towards the size of a write.
pub(crate) fn payload_len(stored: &Bytes) -> usize {
    let added = if stored.starts_with(&TAG) { TAG.len() + CHECKSUM_BYTES } else { 0 };
    stored.len().saturating_sub(added)
}

/// Whether a stored value fits its key, as far as it has a checksum to tell by.
pub(crate) fn is_sound(key: &[u8], stored: &Bytes) -> bool {
    unwrap(key, stored.clone()).is_ok()
}

fn checksum(key: &[u8], value: &[u8]) -> [u8; CHECKSUM_BYTES] {
    xxh3_64_with_seed(value, xxh3_64(key)).to_le_bytes()
}

fn wrap(key: &[u8], value: &[u8]) -> Bytes {
    [&TAG, value, &checksum(key, value)].concat().into()
}

fn unwrap(key: &[u8], stored: Bytes) -> Result<Bytes, StoreError> {
    if stored.iter().zip(&TAG).filter(|(byte, tag)| byte == tag).count() < RECOGNIZABLE {
        return Ok(stored);
    }
    match stored.strip_prefix(&TAG).and_then(<[u8]>::split_last_chunk) {
        Some((value, sum)) if *sum == checksum(key, value) => Ok(stored.slice_ref(value)),
        _ => Err(StoreError::Damaged(format!("{} fails its checksum", key.escape_ascii()))),
    }
}

fn unwrap_all(entries: Entries) -> Result<Entries, StoreError> {
    entries.into_iter().map(|(key, stored)| Ok((key.clone(), unwrap(&key, stored)?))).collect()
}

fn keys(entries: &Entries) -> impl Iterator<Item = &Bytes> {
    entries.iter().map(|(key, _)| key)
}

#[cfg(test)]
mod tests {
    use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};

    use futures::stream;

    use super::*;
    use crate::Memory;

    /// Three replicas that each judge a write for themselves, as etcd's do. The first answers, and the last so many are silent.
    #[derive(Default)]
    struct Replicas([Memory; 3], AtomicUsize);

    #[async_trait]
    impl CommitStore for Replicas {
        async fn get(&self, key: Bytes) -> Result<Option<Bytes>, StoreError> {
            self.0[0].get(key).await
        }

        async fn scan(&self, range: Range<Bytes>, limit: usize) -> Result<Entries, StoreError> {
            self.0[0].scan(range, limit).await
        }

        fn scan_replicas(
            &self,
            range: Range<Bytes>,
            limit: usize,
            _with_values: bool,
        ) -> BoxStream<'_, Result<Entries, StoreError>> {
            let silent = self.1.load(Relaxed);
            let silence = stream::iter(0..silent).map(|_| Err(StoreError::Unknown("silent".into())));
            stream::iter(&self.0[..3 - silent])
                .then(move |replica| replica.scan(range.clone(), limit))
                .chain(silence)
                .boxed()
        }

        async fn write(&self, writes: Vec<Write>) -> Result<Vec<bool>, StoreError> {
            self.0[2].write(writes.clone()).await?;
            self.0[1].write(writes.clone()).await?;
            self.0[0].write(writes).await
        }
    }

    /// Sound replicas, in which a key is made before the second answer and another before the fifth.
    struct Changing {
        store: Memory,
        replicas: usize,
        answers: AtomicUsize,
    }

    #[async_trait]
    impl CommitStore for Changing {
        async fn get(&self, key: Bytes) -> Result<Option<Bytes>, StoreError> {
            self.store.get(key).await
        }

        async fn scan(&self, range: Range<Bytes>, limit: usize) -> Result<Entries, StoreError> {
            let answer = self.answers.fetch_add(1, Relaxed);
            if [1, 4].contains(&answer) {
                change(&self.store, Op::Put(format!("key{answer}").into(), "value".into())).await;
            }
            self.store.scan(range, limit).await
        }

        fn scan_replicas(
            &self,
            range: Range<Bytes>,
            limit: usize,
            _with_values: bool,
        ) -> BoxStream<'_, Result<Entries, StoreError>> {
            stream::iter(0..self.replicas).then(move |_| self.scan(range.clone(), limit)).boxed()
        }

        async fn write(&self, writes: Vec<Write>) -> Result<Vec<bool>, StoreError> {
            self.store.write(writes).await
        }
    }

    #[tokio::test]
    async fn keys_that_are_made_between_two_reads_are_no_dispute() {
        for (replicas, made) in [(1, 1), (2, 2)] {
            let store = Changing { store: Memory::default(), replicas, answers: AtomicUsize::new(0) };
            let store = Checksummed::new(Arc::new(store), || true);
            assert_eq!(store.scan_confirmed("a".into().."z".into(), 9).await.unwrap().len(), made);
        }
    }

    fn swap(old: Option<&'static str>, new: &'static str) -> Vec<Write> {
        let guards = vec![Guard { key: "key".into(), value: old.map(Bytes::from) }];
        vec![Write { guards, ops: vec![Op::Put("key".into(), new.into())] }]
    }

    async fn with_a_value() -> (Arc<Replicas>, Checksummed) {
        let replicas = Arc::new(Replicas::default());
        let store = Checksummed::new(replicas.clone(), || true);
        store.write(swap(None, "value")).await.unwrap();
        (replicas, store)
    }

    async fn change(replica: &Memory, op: Op) {
        replica.write(vec![Write { guards: Vec::new(), ops: vec![op] }]).await.unwrap();
    }

    fn flipped(bit: usize) -> Op {
        let mut stored = wrap(b"key", b"value").to_vec();
        stored[bit / 8] ^= 1 << (bit % 8);
        Op::Put("key".into(), stored.into())
    }

    #[tokio::test]
    async fn any_flipped_bit_is_read_from_another_replica_or_reported() {
        for bit in 0..wrap(b"key", b"value").len() * 8 {
            let (replicas, store) = with_a_value().await;
            for replica in &replicas.0 {
                assert_eq!(store.get("key".into()).await.unwrap().unwrap(), "value");
                assert_eq!(store.scan("a".into().."z".into(), 9).await.unwrap()[0].1, "value");
                change(replica, flipped(bit)).await;
            }
            assert!(matches!(store.get("key".into()).await, Err(StoreError::Damaged(_))));
            assert!(matches!(store.scan("a".into().."z".into(), 9).await, Err(StoreError::Damaged(_))));
        }
    }

    #[tokio::test]
    async fn a_key_that_one_replica_has_lost_is_not_taken_to_be_absent() {
        let (replicas, store) = with_a_value().await;
        change(&replicas.0[0], Op::Delete("a".into().."z".into())).await;
        assert_eq!(store.get("key".into()).await.unwrap().unwrap(), "value");
        assert_eq!(store.scan_confirmed("a".into().."z".into(), 9).await.unwrap()[0].1, "value");
    }

    #[tokio::test]
    async fn a_key_is_absent_only_if_two_replicas_say_so() {
        for (silent, is_answered) in [(1, true), (2, false)] {
            let store = Checksummed::new(Arc::new(Replicas(Default::default(), silent.into())), || true);
            assert_eq!(store.get("key".into()).await.is_ok(), is_answered);
            assert_eq!(store.scan_confirmed("a".into().."z".into(), 9).await.is_ok(), is_answered);
        }
    }

    #[tokio::test]
    async fn a_guard_that_fails_on_a_damaged_copy_leaves_the_outcome_unknown() {
        let (replicas, store) = with_a_value().await;
        change(&replicas.0[0], flipped(100)).await;
        assert!(matches!(store.write(swap(Some("value"), "new")).await, Err(StoreError::Unknown(_))));
    }

    #[tokio::test]
    async fn guards_compare_values_with_or_without_a_checksum() {
        let (replicas, adding) = with_a_value().await;
        let waiting = Checksummed::new(replicas.clone(), || false);
        assert_eq!(waiting.write(swap(Some("other"), "bare")).await.unwrap(), [false]);
        assert_eq!(waiting.write(swap(Some("value"), "bare")).await.unwrap(), [true]);
        assert_eq!(replicas.get("key".into()).await.unwrap().unwrap(), "bare");
        assert_eq!(adding.write(swap(Some("value"), "new")).await.unwrap(), [false]);
        assert_eq!(adding.write(swap(Some("bare"), "new")).await.unwrap(), [true]);
        assert_eq!(waiting.get("key".into()).await.unwrap().unwrap(), "new");
    }
}
