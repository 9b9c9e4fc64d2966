//! From an address and a token to an open connection.

use std::time::{Duration, Instant, UNIX_EPOCH};

use pagefold_access::Access;
use pagefold_client::{Admin, At, Error, Target};
use pagefold_format::words;

use crate::address::{Address, Past};
use crate::alarm::Alarms;
use crate::callers::Caller;
use crate::connection::Connection;
use crate::failure::{Failure, Kind};

/// An open that has failed this soon has not waited for the cluster.
const AT_ONCE: Duration = Duration::from_secs(1);

/// A missing database is made only if `creates`.
pub fn open(
    caller: &Caller,
    address: &Address,
    creates: bool,
    alarms: &Alarms,
) -> Result<Connection, Failure> {
    let client = caller.client()?;
    let (name, admin) = (&address.name, Admin::new(client.clone()));
    let may_write = address.past.is_none() && caller.may(Access::Write, name).is_ok();
    let connect = |version: &str| {
        let uri = format!("file:{name}?vfs=pagefold&token={}{version}", caller.token);
        Connection::open(&uri, may_write, &caller.account, alarms)
    };
    if address.past.is_none() {
        let began = Instant::now();
        match connect("") {
            Err(failure) if failure.kind == Kind::Unavailable && began.elapsed() < AT_ONCE => {}
            opened => return opened,
        }
    }
    let at = moment(address, &admin)?;
    // SQLite could not say why it can't be opened.
    let find = |create| {
        let target = Target { name: name.to_string(), at, create, read_only: !may_write };
        pagefold_client::Connection::open(client.clone(), target)
    };
    let found = match find(false) {
        // A client resolves `v2/pipeline` against its URL, so `/db/tenants/ann` without its last slash leads to `tenants`.
        Err(Error::NotFound(_))
            if creates && may_write && admin.list_under(&format!("{name}/"))?.is_empty() =>
        {
            find(true)?
        }
        Err(Error::NotFound(_)) if at == At::Latest => {
            return Err(Kind::NotFound.because(format!(
                "there is no database named {name}; create it, and see that its URL ends with a slash"
            )));
        }
        found => found?,
    };
    connect(&if at == At::Latest { String::new() } else { format!("&version={}", found.version()) })
}

/// A time such as `-5m` is counted from the cluster's date.
fn moment(address: &Address, admin: &Admin) -> Result<At, Failure> {
    match &address.past {
        None => Ok(At::Latest),
        Some(Past::Version(version)) => Ok(At::Version(*version)),
        Some(Past::Time(text)) => {
            let now = if words::is_relative_time(text) { admin.present()?.date.0 } else { 0 };
            let time = words::parse_time(text, UNIX_EPOCH + Duration::from_micros(now));
            time.map(At::Time)
                .ok_or_else(|| Kind::Invalid.because(format!("write at= as {}", words::TIME_FORMS)))
        }
    }
}
