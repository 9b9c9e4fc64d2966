//! How version 5 says the things that version 6 has a message for.

use crate::admin::Cluster;
use crate::{Request, region};

/// What to send a server of version 5 in place of a request that it lacks, if it has another way.
pub fn write_request<T>(request: &Request<T>) -> Option<Request> {
    let Request::Cluster(Cluster::Region(request)) = request else { return None };
    Some(Request::Cluster(Cluster::Region(match request {
        region::Request::ChangeFrom(_, change) => region::Request::Change(change.clone()),
        // It would honour none of these. The overview still shows whether a fence has held so far.
        region::Request::Seal(_) | region::Request::Redate(..) | region::Request::KeepTombstone(_) => {
            region::Request::Describe
        }
        _ => return None,
    })))
}
