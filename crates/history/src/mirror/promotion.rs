//! Making a mirror an ordinary database.

use pagefold_format::{CommitId, Timestamp, Version};
use pagefold_store::{Guard, Op, Write};

use super::Mirror;
use crate::Mirroring;
use crate::clock::after;
use crate::keys::{self, Fence, Head};
use crate::manifest::Manifest;
use crate::misdating::Misdated;
use crate::time::SMALL_STEP;
use crate::{Commit, Error, Gap, log};

impl Mirroring<'_> {
    /// Ends the mirroring, and with it this epoch. If the mirror is `whole`, that is the source's date after its last commit.
    ///
    /// Otherwise the source may have more. As after a recovery, those versions and times become a gap. So they do in a mirror
    /// that was dropped before it had heard of all that came before the drop.
    pub async fn promote(self, whole: Option<Timestamp>) -> Result<(), Error> {
        let _settled = self.0.settled().await?;
        // Before the head, which then has every commit up to it.
        let Some(through) = self.mirrored_through() else { return Ok(()) };
        let (head, date) = (self.0.head(), self.0.archive.trusted_clock().date());
        let whole =
            whole.filter(|_| self.0.manifest().extras.dropped.is_none_or(|dropped| dropped.at <= through));
        let through = through.max(head.time).max(whole.unwrap_or_default().min(after(date, SMALL_STEP)));
        let logged = self.0.store.get(self.0.keys.head.clone()).await?;
        let last = logged.as_deref().map(keys::decode::<Head>).transpose()?.and_then(|it| it.last);
        if last.unwrap_or(self.0.inherited) != head.version {
            return Err(Error::Deposed);
        }

        let (mut manifest, epoch) = (Manifest::clone(&self.0.manifest()), self.0.epoch.next());
        manifest.sequence += 1;
        self.0.times().save_count(&mut manifest);
        manifest.closed_time = manifest.closed_time.max(through);
        // The source's doubts may reach into the future, but its commits end here. This cluster notes its own.
        let end = self.0.archive.trusted_clock().latest().max(manifest.closed_time);
        let doubts = manifest.extras.misdated.iter();
        manifest.extras.misdated =
            doubts.filter_map(|it| Misdated::new(it.after, it.until.min(end))).collect();
        manifest.extras.disputes.end_at(end);
        manifest.extras.mirror = Some(Mirror { through, last: Some((head.version, head.time)) });
        let mut ops = vec![
            Op::Put(self.0.keys.fence.clone(), keys::encode(&Fence::Owned(epoch))),
            Op::Put(self.0.keys.head.clone(), keys::encode(&Head { epoch, last: None })),
        ];
        if whole.is_none() {
            // No version is higher than its time, so this is above all that the source can have.
            let time = date.max(Timestamp(manifest.closed_time.0.max(head.version.0) + 1));
            let commit = Commit { version: Version(time.0), time, id: CommitId::default(), ..head };
            manifest.extras.gaps.push(Gap {
                after: head.version,
                through,
                resumes: commit.version,
                resumed: time,
            });
            ops.push(log::first_write(&self.0.keys, commit));
        }
        ops.push(Op::Put(self.0.keys.manifest.clone(), manifest.encode()));
        let guards =
            vec![self.0.keys.owned_in(self.0.epoch), Guard { key: self.0.keys.head.clone(), value: logged }];
        keys::write(&*self.0.store, Write { guards, ops }).await?.then_some(()).ok_or(Error::Deposed)
    }

    /// If this was a mirror: the version and the time of the last commit that it got, and up to when it had them all.
    pub fn promoted_at(self) -> Option<((Version, Timestamp), Timestamp)> {
        let Mirror { through, last } = self.0.manifest().extras.mirror?;
        Some((last?, through))
    }
}
