//! What an owner tells a relay, in place of answers with pages.

use std::sync::Arc;

use pagefold_format::Version;
use pagefold_protocol::Refusal;
use pagefold_protocol::rows::Needs;
use pagefold_protocol::transaction::{Answer, Changes};
use pagefold_protocol::trunk;

use super::Owner;
use super::serial::Receipt;
use crate::reply::Reply;
use crate::served::{Asker, Decision};

impl Owner {
    /// Succeeds only if each relay, once it has what is queued for it, has every commit that has been acknowledged. The
    /// head that it returns, and all later ones, are kept for a while.
    pub fn vouch(&self) -> Result<Version, Refusal> {
        let head = self.served.reader.pin_head()?;
        self.trunks.check_pushed(&head)?;
        self.lease.check().map(|()| head.version)
    }

    /// Answers a decision: by itself for a client of its own, and otherwise through the relay if that can add the pages.
    pub(super) fn complete(self: &Arc<Self>, decision: Decision, asker: Asker, reply: Reply) {
        let kinds = |needs: &Needs| Vec::from_iter(needs.ids.iter().map(|it| it.kind));
        let (decision, begins) = match decision {
            Decision::Begin(lock_hints) if reply.is_relayed() => (trunk::Decision::Begin(lock_hints), true),
            Decision::FirstStatement { needs, lock_hints, validation_mode, grant } if reply.is_relayed() => {
                let kinds = (!needs.keys.is_empty() || !needs.ids.is_empty()).then(|| kinds(&needs));
                (trunk::Decision::FirstStatement { lock_hints, validation_mode, kinds, grant }, true)
            }
            Decision::LaterStatement { acquire, newest, grant } if reply.is_relayed() => {
                (trunk::Decision::LaterStatement { newest, kinds: kinds(&acquire.needs), grant }, false)
            }
            decision => return self.served.complete(decision, asker, self.clone(), reply),
        };
        if begins && let Err(refusal) = self.vouch() {
            self.heed(&refusal);
            return reply.refuse(refusal);
        }
        reply.decide(decision);
    }
}

/// Tells the askers of a commit that came through relays. That takes no write of its own, since it goes with the commit's push.
pub(super) fn acknowledge_relayed(receipt: &mut Receipt) {
    let Receipt { snapshot, read_no_stale_page, .. } = *receipt;
    for (reply, _) in receipt.askers.extract_if(.., |(reply, _)| reply.is_relayed()) {
        let changes = Changes { to: snapshot.version, ..Changes::default() };
        reply.answer(Answer::Saved {
            snapshot,
            changes,
            altered: receipt.altered.clone(),
            read_no_stale_page,
        });
    }
}
