//! A follower's store as the issuer of [terms](pagefold_protocol::region::terms).

use pagefold_format::Timestamp;
use pagefold_protocol::Refusal;
use pagefold_protocol::region::terms::{Issued, Report, Term};

use super::Region;
use crate::commit_store::groups::Group;
use crate::commit_store::keys::{Key, Swap};

fn key(first: &Group) -> Key<'_, Issued> {
    Key::new(&first.records, "region-term".into())
}

/// Without one, the source may be running. So one that is damaged can go.
async fn read(first: &Group) -> Result<Option<Issued>, Refusal> {
    match key(first).get().await {
        Err(Refusal::Damaged(_)) => key(first).set(None).await.map(|()| None),
        found => found,
    }
}

/// What makes a write depend on this: that `term` is the newest, and is given up.
pub(super) async fn while_given_up(first: &Group, term: Term) -> Result<Swap, Refusal> {
    let newest = read(first).await?.filter(|it| it.is_given_up(term));
    let newest = newest.ok_or_else(|| Refusal::Invalid("the source has been reached again".into()))?;
    Ok(key(first).change(Some(&newest), Some(&newest)))
}

impl Region {
    pub(super) async fn issue_term(
        &self,
        above: u64,
        holder: [u8; 16],
        now: Timestamp,
    ) -> Result<Issued, Refusal> {
        let first = self.groups.first();
        loop {
            let (record, old) = (self.read(&first).await?, read(&first).await?);
            if record.as_ref().is_none_or(|it| it.ties.followed().is_none()) {
                return Err(Refusal::Invalid("this cluster follows no other".into()));
            }
            let new = Issued::next(old, above, holder, now);
            let unless_promoted = super::key(&first).change(record.as_ref(), record.as_ref());
            if first
                .records
                .swap_all(&[unless_promoted, key(&first).change(old.as_ref(), Some(&new))])
                .await?
            {
                return Ok(new);
            }
        }
    }

    /// A report that meets another write is left out, since a holder repeats itself.
    pub(super) async fn newest_term(
        &self,
        report: Option<Report>,
        now: Timestamp,
    ) -> Result<Option<Issued>, Refusal> {
        let first = self.groups.first();
        let old = read(&first).await?;
        let new = old.zip(report).map(|(old, report)| old.after(report, now));
        if new.is_some() && new != old {
            key(&first).swap(old.as_ref(), new.as_ref()).await?;
        }
        Ok(old)
    }
}
