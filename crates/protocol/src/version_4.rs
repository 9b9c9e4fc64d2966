//! How version 4 says the things that version 5 has a message for.
//!
//! It gives some fields and some words a second meaning. They are translated here as they are sent and received, and no
//! other code knows of them.

use std::borrow::Borrow;
use std::time::Duration;

use pagefold_format::{DatabaseId, Version};

use crate::admin::Cluster;
use crate::settings::Ids;
use crate::transaction::{self, HeldLock, LockName};
use crate::{Crowding, Refusal, Request, recovery};

/// The words of the [`Refusal::Later`] that means [`Refusal::NoRoom`].
const NO_ROOM: &str = "the server has no room for more of this tenant's requests";
/// The same for [`Refusal::AwaitingHolder`].
const AWAITING_HOLDER: &str = "a writer may have the lock from the last owner";
/// The most bytes of records that its servers take in a commit of rows.
pub const MOST_CHANGED_BYTES: usize = 512 << 10;
/// The generation that means a predicate lock. The version is then a number of microseconds.
const PREDICATE: u64 = 0;
/// The name that means no lock.
const NOTHING: LockName = LockName { generation: u64::MAX, version: Version(u64::MAX) };
/// The name of the pack whose mending means [`recovery::Request::ReplaceLostStore`].
const LOST_STORE: &str = "marks";

/// What to send a server of version 4 in place of a request that it lacks, if it has another way.
pub fn write_request<T: Borrow<transaction::Request>>(request: &Request<T>) -> Option<Request> {
    match request {
        Request::Transaction(database, handle, step) => match step.borrow() {
            &transaction::Request::LockFor { seen, .. } => {
                let step = transaction::Request::Lock { seen, position: None, is_reclaimable: true };
                Some(Request::Transaction(*database, *handle, step))
            }
            transaction::Request::Reclaim(claim) => Some(Request::Transaction(
                *database,
                *handle,
                transaction::Request::ReclaimLock(write_held_lock(*claim)),
            )),
            _ => None,
        },
        Request::Counted(_, change) => Some(change.uncounted()),
        Request::Cluster(Cluster::RouteHolder { database, suspects, chosen }) => {
            let (database, suspects, chosen) = (*database, suspects.clone(), *chosen);
            Some(Request::Cluster(Cluster::Route { database, suspects, chosen }))
        }
        // It can tell neither, and answers this with an empty list.
        Request::Cluster(Cluster::Dropped(recovery::Dropped::Order { .. } | recovery::Dropped::Clear(_))) => {
            let after = Some(DatabaseId(u64::MAX));
            Some(Request::Cluster(Cluster::Dropped(recovery::Dropped::List { after })))
        }
        Request::Cluster(Cluster::Recovery(recovery::Request::ReplaceLostStore)) => {
            let (name, content) = (LOST_STORE.into(), Default::default());
            Some(Request::Cluster(Cluster::Recovery(recovery::Request::Mend {
                name,
                part: 0,
                is_last: true,
                content,
            })))
        }
        _ => None,
    }
}

/// What a step that takes a snapshot says of its client's cache, which is all that version 4 says of its history.
pub fn seen_by(step: &transaction::Request) -> Option<Option<Version>> {
    use transaction::Request::{Begin, BeginWriting, Lock};
    match step {
        Begin { seen, .. } | Lock { seen, position: None, .. } => Some(*seen),
        BeginWriting { seen, .. } => Some(Some(*seen)),
        _ => None,
    }
}

/// Makes the answer to such a step empty its client's cache, unless that is at the answer's version already.
pub fn empty_cache(answer: &mut transaction::Answer) {
    use transaction::Answer::{Begun, BegunWriting, Locked};
    if let Begun { changes, .. } | BegunWriting { changes, .. } | Locked { changes, .. } = answer {
        *changes = transaction::Changes { to: changes.to, ..Default::default() };
    }
}

/// An answer as a client of version 4 can understand it. Where ids are ordered, its writers take exact ones, which keep
/// every promise of those. Its commands can't name the setting, and so are told it in words.
pub fn write_answer(mut answer: crate::Answer) -> Result<crate::Answer, Refusal> {
    use transaction::Answer::{BegunWriting, Locked};
    match &mut answer {
        crate::Answer::Transaction(
            BegunWriting { validation_mode: Some(mode), .. } | Locked { validation_mode: Some(mode), .. },
        ) if mode.ids == Ids::Ordered => mode.ids = Ids::Exact,
        crate::Answer::Admin(crate::admin::Answer::Settings(settings)) if settings.ids == Ids::Ordered => {
            return Err(Refusal::Invalid(
                "the database has `ids ordered`; use a newer `pagefold` to see its settings".into(),
            ));
        }
        _ => {}
    }
    Ok(answer)
}

/// What a step of a recovery means.
pub fn read_recovery(request: recovery::Request) -> recovery::Request {
    match request {
        recovery::Request::Mend { name, .. } if name == LOST_STORE => recovery::Request::ReplaceLostStore,
        request => request,
    }
}

fn write_held_lock(claim: HeldLock) -> LockName {
    match claim {
        HeldLock::Exclusive(name) => name,
        HeldLock::Predicate { unconfirmed } => {
            LockName { generation: PREDICATE, version: Version(unconfirmed.as_micros() as u64) }
        }
        HeldLock::Nothing => NOTHING,
    }
}

/// What the name in a [`transaction::Request::ReclaimLock`] means.
pub fn read_held_lock(name: LockName) -> HeldLock {
    match name {
        LockName { generation: PREDICATE, version } => {
            HeldLock::Predicate { unconfirmed: Duration::from_micros(version.0) }
        }
        NOTHING => HeldLock::Nothing,
        name => HeldLock::Exclusive(name),
    }
}

/// What to tell a client of version 4 in place of a refusal that it lacks. Unless there is a better way, it gets the
/// words, and still learns that the request had no effect.
pub(crate) fn write_refusal(refusal: Refusal) -> Refusal {
    match refusal {
        Refusal::NoRoom => Refusal::Later(NO_ROOM.into()),
        Refusal::AwaitingHolder => Refusal::Later(AWAITING_HOLDER.into()),
        Refusal::Crowded(Crowding::Requests, _) => Refusal::Overloaded,
        // `Unavailable` would have the application try again for ever.
        Refusal::ReadOnly => Refusal::Denied(refusal.to_string()),
        other => Refusal::Unavailable(other.to_string()),
    }
}

/// What a refusal from a server of version 4 means.
pub fn read_refusal(refusal: Refusal) -> Refusal {
    match refusal {
        Refusal::Later(words) if words == NO_ROOM => Refusal::NoRoom,
        Refusal::Later(words) if words == AWAITING_HOLDER => Refusal::AwaitingHolder,
        refusal => refusal,
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::ProtocolVersion;

    #[test]
    fn claims_have_the_names_that_version_4_gives_them() {
        let name = |generation, version| LockName { generation, version: Version(version) };
        for (claim, name) in [
            (HeldLock::Exclusive(name(7, 9)), name(7, 9)),
            (HeldLock::PREDICATE, name(0, 0)),
            (HeldLock::Predicate { unconfirmed: Duration::from_millis(3) }, name(0, 3000)),
            (HeldLock::Nothing, name(u64::MAX, u64::MAX)),
        ] {
            assert_eq!((write_held_lock(claim), read_held_lock(name)), (name, claim));
        }
    }

    #[test]
    fn a_lack_of_room_has_the_words_that_version_4_knows_it_by() {
        let old = Refusal::Later("the server has no room for more of this tenant's requests".into());
        assert_eq!(Refusal::NoRoom.for_version(ProtocolVersion::V4), old);
        assert_eq!(Refusal::NoRoom.for_version(ProtocolVersion::V5), Refusal::NoRoom);
        assert_eq!(read_refusal(old), Refusal::NoRoom);
    }

    #[test]
    fn a_lost_store_is_replaced_by_mending_its_marks() {
        let new = <Request>::Cluster(Cluster::Recovery(recovery::Request::ReplaceLostStore));
        let Some(Request::Cluster(Cluster::Recovery(old))) = write_request(&new) else { panic!() };
        assert!(matches!(&old, recovery::Request::Mend { name, is_last: true, .. } if name == "marks"));
        assert!(matches!(read_recovery(old), recovery::Request::ReplaceLostStore));
    }
}
