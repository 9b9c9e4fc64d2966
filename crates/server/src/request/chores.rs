//! The profiles of the requests that are no part of a transaction. Each runs as a task of its own.

use pagefold_access::Access;
use pagefold_format::DatabaseId;
use pagefold_protocol::admin::{Cluster, Manage};
use pagefold_protocol::audit::Inquiry;
use pagefold_protocol::{At, Name, recovery, region, storage};

use super::cost::{BROWSING_BYTES, VERIFY_BYTES, WAITING_BYTES};
use super::{Profile, Wait};
use crate::{admin::actions, admin::inquiry};

/// The database that a request to any server looks for. Such requests wait in a line of their own.
pub enum Sought<'a> {
    Name(&'a Name),
    Id(DatabaseId),
    /// One in which the client has a reservation.
    Held(DatabaseId),
    /// Whichever has the next commit.
    News,
}

/// It can wait for its turn long after its connection has closed.
const CHORE: Profile = Profile { wait: Wait::ForData, bytes: WAITING_BYTES, ..Profile::AT_ONCE };
const BROWSE: Profile = Profile { bytes: BROWSING_BYTES, ..CHORE };
const ADMINISTER: Profile = Profile { access: Access::Admin, ..BROWSE };
const INQUIRE: Profile = Profile { bytes: inquiry::BYTES, ..CHORE };

impl Profile {
    /// For a request that looks after a database.
    pub fn of_chore(request: &Manage) -> Self {
        use Manage::*;
        match request {
            Log { from, .. } => Self { reads: *from, ..BROWSE },
            Verify(at) => Self { reads: *at, bytes: VERIFY_BYTES, ..BROWSE },
            VerifyIndexes => Self { bytes: VERIFY_BYTES, ..BROWSE },
            Activity | Hold(None) | Settings | Validation => BROWSE,
            // The answers to these two end where the token's sight does.
            Info => BROWSE,
            Inquire(Inquiry::Log { .. } | Inquiry::Timeline(_) | Inquiry::LastRecovered | Inquiry::Gaps) => {
                INQUIRE
            }
            Inquire(Inquiry::Commits(versions)) => {
                Self { reads: versions.iter().min().copied().map_or(At::Latest, At::Version), ..INQUIRE }
            }
            Inquire(Inquiry::Changed { from, to }) => INQUIRE.at(*from.min(to)),
            Inquire(Inquiry::Writers(_, version)) => INQUIRE.at(*version),
            Inquire(Inquiry::Trace(trace)) => INQUIRE.at(trace.oldest),
            Usage => BROWSE,
            // It starts no earlier than the token's sight does.
            Feed(_) => Self { bytes: inquiry::feed::BYTES, needs_the_present: true, ..CHORE },
            Storage(storage::Request::PurgeRelative(_) | storage::Request::ForgetStoppedServers) => {
                ADMINISTER
            }
            Storage(storage::Request::Describe) => BROWSE,
            Storage(storage::Request::Purge(_) | storage::Request::MoveToCell(_)) => ADMINISTER,
            Fork { at, .. } => Self { reads: *at, ..ADMINISTER },
            Differences { from, to } => ADMINISTER.at(*from.min(to)),
            Drop | Discard | Hold(Some(_)) | Retain(_) | Collect(_) | Set(_) | Move(_) | Unassign => {
                ADMINISTER
            }
            TrustDates(..) | SetExactTables(_) => ADMINISTER,
            Locks(pagefold_protocol::locks::Request::Outline) => BROWSE,
            Locks(_) => ADMINISTER,
            ExactTables => BROWSE,
            AllSettings(at) => Self { reads: *at, ..BROWSE },
            // A loan has the whole history, and so needs a token for all databases too.
            Lend | RenewLoan { .. } => ADMINISTER,
            Region(region::Step::Read { most_bytes, .. }) => {
                let bytes = WAITING_BYTES + 4 * region::BATCH_BYTES.min(*most_bytes) as usize;
                Self { bytes, needs_the_present: true, ..ADMINISTER }
            }
            Region(_) => ADMINISTER,
        }
    }

    /// For a request that any server takes. What its token must allow depends on the databases that it turns out to touch,
    /// and is checked as it is carried out.
    pub fn of_cluster(request: &Cluster) -> (Self, Option<Sought<'_>>) {
        use Cluster::*;
        match request {
            Open { name, .. } | Create { name, .. } => (CHORE, Some(Sought::Name(name))),
            Route { database, suspects, .. } | RouteHolder { database, suspects, .. } => (
                Self { bytes: WAITING_BYTES + size_of_val(&suspects[..]), may_reclaim: true, ..CHORE },
                Some(if matches!(request, Route { .. }) {
                    Sought::Id(*database)
                } else {
                    Sought::Held(*database)
                }),
            ),
            Examine { .. } | Region(_) | Retire(_) => (CHORE, None),
            Actions { .. } | ActionLog { .. } | DigestActionLog => {
                (Self { bytes: actions::READING_BYTES, ..CHORE }, None)
            }
            Recovery(recovery::Request::ReadPack { .. }) => {
                (Self { bytes: recovery::READ_BYTES as usize, ..CHORE }, None)
            }
            Present | AnnounceCopy(_) | PackStores => (CHORE, None),
            Usage(_) | Relays(_) => (BROWSE, None),
            Watch(_) => (BROWSE, Some(Sought::News)),
            List { .. } | Status | Describe | Activity | Placement | Forget(_) | Dropped(_) | Recovery(_) => {
                (CHORE, None)
            }
        }
    }
}
