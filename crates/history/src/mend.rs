//! Putting records that have vanished from a log back, from an older copy of the commit store.
//!
//! A record never changes once it is written, and goes only after it has been folded. So a copy of any age is as good
//! as the record itself. Records are put back only where they exactly fill a gap that the log itself shows, by a later
//! record or by its head. Nobody can have built on such a gap, since no server opens a database that has one.
//!
//! A copy may be of a history that an operator has given up, which had other commits under the same versions. So
//! what follows the gap must have a [`Link`] to the last of the records. The copy's earlier ones are that one's past. A record of
//! format 4 has no link. It proves as much if the copy has that very record, with its time and all its changes.

use std::collections::BTreeSet;
use std::ops::RangeInclusive;

use bytes::Bytes;
use pagefold_format::{DatabaseId, Version};
use pagefold_store::{CommitStore, Guard, Op, StoreError, Write};

use crate::keys::{self, Head, Keys};
use crate::log::Link;
use crate::manifest::Manifest;
use crate::{Error, log};

/// How many records are read at a time.
const BATCH: usize = 32;

type Span = RangeInclusive<Version>;

/// What follows a gap.
enum Sequel {
    Linked(Link),
    /// A record's key and value.
    Unlinked(Bytes, Bytes),
}

/// Fills the gaps in all logs that a copy can fill, and returns the versions that came back. The copy has these keys,
/// and `read` gives the value of one, unless that is damaged.
pub async fn mend_logs(
    store: &dyn CommitStore,
    copied: &BTreeSet<Bytes>,
    read: impl Fn(&Bytes) -> Option<Bytes>,
) -> Result<Vec<(DatabaseId, Span)>, Error> {
    let mut mended = Vec::new();
    for id in copied.iter().filter_map(|key| Keys::database_of_record(key)).collect::<BTreeSet<_>>() {
        match mend_log(store, &Keys::of(id), copied, &read).await {
            Ok(spans) => mended.extend(spans.into_iter().map(|span| (id, span))),
            // It has other damage, which must not keep the rest from being mended.
            Err(Error::Damaged(_) | Error::Invalid(_)) => {}
            Err(error) => return Err(error),
        }
    }
    Ok(mended)
}

async fn mend_log(
    store: &dyn CommitStore,
    keys: &Keys,
    copied: &BTreeSet<Bytes>,
    read: impl Fn(&Bytes) -> Option<Bytes>,
) -> Result<Vec<Span>, Error> {
    let Some(manifest) = store.get(keys.manifest.clone()).await? else { return Ok(Vec::new()) };
    let first = Manifest::decode(&manifest)?.folded.version.next();
    let Some(last) = copied.range(keys.log_from(first)).next_back() else { return Ok(Vec::new()) };
    let mut mended = Vec::new();
    for (gap, sequel) in gaps(store, keys, first, last).await? {
        let found = copied.range(keys.log(*gap.start())..=keys.log(*gap.end()));
        let records: Vec<_> = found.filter_map(|key| Some((key.clone(), read(key)?))).collect();
        let spans: Vec<_> = records.iter().filter_map(|(_, value)| log::versions(value).ok()).collect();
        let is_linked = match sequel {
            Sequel::Linked(link) => records.last().is_some_and(|(_, value)| link.leads_to(value)),
            Sequel::Unlinked(key, value) => copied.contains(&key) && read(&key) == Some(value),
        };
        if !is_linked || spans.len() < records.len() || !fills(&spans, &gap, *gap.start() == first) {
            continue;
        }
        for (key, value) in records {
            // After a fold it may have been trimmed, and after a drop it must stay gone.
            let guards = vec![Guard { key: keys.manifest.clone(), value: Some(manifest.clone()) }];
            if !keys::write(store, Write { guards, ops: vec![Op::Put(key, value)] }).await? {
                return Err(StoreError::Unknown("a log was folded while it was being read".into()).into());
            }
        }
        mended.push(gap);
    }
    Ok(mended)
}

/// What a log lacks from a version on, each with what follows it. A gap before a head with no link is left out, and those that
/// begin beyond the copy's `last` key may be.
async fn gaps(
    store: &dyn CommitStore,
    keys: &Keys,
    mut next: Version,
    last: &Bytes,
) -> Result<Vec<(Span, Sequel)>, Error> {
    // Before the records, so that all which it names have been written.
    let head = store.get(keys.head.clone()).await?;
    let end = head.and_then(|head| keys::decode::<Head>(&head).ok()?.last.zip(Link::of_head(&head)));
    let mut gaps = Vec::new();
    while keys.log(next) <= *last {
        let records = store.scan(keys.log_from(next), BATCH).await?;
        if records.is_empty() {
            gaps.extend(
                end.filter(|(end, _)| *end >= next).map(|(end, link)| (next..=end, Sequel::Linked(link))),
            );
            break;
        }
        for (key, value) in records {
            let span = log::versions(&value)?;
            if *span.start() > next {
                let sequel = Link::of_write(&value).map_or(Sequel::Unlinked(key, value), Sequel::Linked);
                gaps.push((next..=Version(span.start().0 - 1), sequel));
            }
            next = span.end().next().max(next.next());
        }
    }
    Ok(gaps)
}

/// Only the first record of a log may begin with versions that are folded already.
fn fills(records: &[Span], gap: &Span, is_first: bool) -> bool {
    let (Some(first), Some(last)) = (records.first(), records.last()) else { return false };
    (first.start() == gap.start() || is_first && first.start() < gap.start())
        && records.windows(2).all(|pair| pair[0].end().next() == *pair[1].start())
        && last.end() == gap.end()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn records_are_put_back_only_if_they_fill_a_gap_exactly() {
        let fit = |records: &[(u64, u64)], is_first| {
            let records: Vec<_> =
                records.iter().map(|(first, last)| Version(*first)..=Version(*last)).collect();
            fills(&records, &(Version(5)..=Version(8)), is_first)
        };
        assert!(fit(&[(5, 8)], false) && fit(&[(5, 5), (6, 8)], false) && fit(&[(3, 8)], true));
        for records in [&[][..], &[(3, 8)], &[(6, 8)], &[(5, 7)], &[(5, 5), (7, 8)], &[(5, 6), (6, 8)]] {
            assert!(!fit(records, false), "{records:?}");
        }
    }
}
