//! What an owner tells a relay, in place of answers with pages.

use pagefold_format::Version;
use pagefold_protocol::Refusal;
use pagefold_protocol::passage::{OpenEntry, Passage};
use pagefold_protocol::transaction::{Answer, Changes};

use super::Owner;
use super::serial::{Input, Receipt};
use super::turns::now;
use crate::access::caller::Caller;

impl Owner {
    /// Succeeds only if each relay, once it has what is queued for it, has every commit that has been acknowledged. The
    /// head that it returns, and all later ones, are kept for a while.
    pub fn vouch(&self) -> Result<Version, Refusal> {
        let head = self.served.reader.pin_head()?;
        self.trunks.check_pushed(&head)?;
        self.lease.check().map(|()| head.version)
    }

    /// What lets a relay answer statements that want no lock and no id.
    pub fn open_entry(&self) -> Option<OpenEntry> {
        self.serial.entry.with(now(), |entry| entry.cloned())
    }

    /// Learns of a statement that a relay has answered so.
    pub fn note_passage(&self, caller: Caller, passage: Passage) {
        // A passage waits for the next visit, and only an open entry says that one will come.
        match self.serial.entry.with(now(), |entry| entry.is_some()) {
            true => self.serial.note_passage(caller, passage),
            false => self.tell(Input::Renew(caller)),
        }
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
