//! How version 5 says the things that version 6 has a message for.

use std::borrow::Borrow;

use crate::admin::{Cluster, Manage};
use crate::conditions::{Bases, Conditions};
use crate::{Request, recovery, region, storage, transaction};

/// What to send a server of version 5 in place of a request that it lacks, if it has another way.
pub fn write_request<T>(request: &Request<T>) -> Option<Request> {
    if let Request::Manage(database, Manage::Storage(storage::Request::PurgeRelative(time))) = request {
        return Some(Request::Manage(*database, Manage::Storage(storage::Request::Purge(*time))));
    }
    if let Request::Cluster(Cluster::Recovery(step)) = request {
        use recovery::Request::*;
        return Some(Request::Cluster(Cluster::Recovery(match step {
            LockFor(_) => Lock,
            UnlockFor(_) => Unlock,
            // It keeps none of these.
            KeepName(_) | SetUntold(_) | ListUntold { .. } | IsExpected(_) => Time,
            _ => return None,
        })));
    }
    let Request::Cluster(Cluster::Region(request)) = request else { return None };
    Some(Request::Cluster(Cluster::Region(match request {
        // It would lift even the fence of a promotion that is complete. Without a fence there is nothing to change.
        region::Request::ChangeFrom(_, region::Change::Resume) => region::Request::Describe,
        region::Request::ChangeFrom(_, change) => region::Request::Change(change.clone()),
        // It would honour none of these. The overview still shows whether a fence has held so far.
        region::Request::Seal(_)
        | region::Request::Redate(..)
        | region::Request::KeepInTouch
        | region::Request::KeepLost(_)
        | region::Request::FreeLost(_)
        | region::Request::KeepTombstone(_) => region::Request::Describe,
        _ => return None,
    })))
}

/// What to send in place of a request that names bases, to a server that checks none.
pub(crate) fn without_bases<T: Borrow<transaction::Request>>(request: &Request<T>) -> Option<Request> {
    Some(match request {
        Request::Transaction(database, handle, step) => {
            Request::Transaction(*database, *handle, step_without_bases(step.borrow())?)
        }
        Request::Noted(database, handle, note, step) => {
            Request::Noted(*database, *handle, note.clone(), step_without_bases(step.borrow())?)
        }
        _ => return None,
    })
}

fn step_without_bases(step: &transaction::Request) -> Option<transaction::Request> {
    match step {
        transaction::Request::CommitFrom(commit, conditions)
        | transaction::Request::CommitBy(commit, conditions, _) => {
            let conditions = Conditions { bases: Bases::default(), ..Conditions::clone(conditions) };
            Some(transaction::Request::commit(commit.clone(), conditions))
        }
        transaction::Request::StageFrom(batch, _) => Some(transaction::Request::Stage(batch.clone())),
        _ => None,
    }
}
