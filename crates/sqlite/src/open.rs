//! From a file name and its URI parameters to an open database.

use std::ffi::{CStr, c_int};

use pagefold_client::{At, Client, Connection, Error, Settings, Target};
use pagefold_format::{Timestamp, Version};

use crate::database::Database;
use crate::failure::{During, Failure};
use crate::ffi;

/// The parameters of the URI that is being opened.
pub trait Parameters {
    fn text(&self, key: &CStr) -> Option<String>;
    fn flag(&self, key: &CStr) -> bool;
}

/// Whether `name` is written as a path, which no Pagefold database's name is.
///
/// `ATTACH` and `VACUUM INTO` use the VFS of the main database unless told otherwise. This is how they
/// reach local files from a Pagefold connection.
pub fn is_path(name: &[u8]) -> bool {
    [&b"/"[..], b"./", b"../"].iter().any(|start| name.starts_with(start))
}

/// Opens the database `name`, and says whether it is read-only.
pub fn database(name: &str, parameters: &dyn Parameters, flags: c_int) -> Result<(Database, bool), Failure> {
    let open = || {
        let target = target(name, parameters, flags)?;
        let read_only = target.read_only;
        let mut settings = Settings::from_env()?;
        settings.url = parameters.text(c"url").unwrap_or(settings.url);
        settings.token = parameters.text(c"token").or(settings.token);
        let connection = Connection::open_with(Client::shared(settings)?, target)?;
        Ok((Database::new(connection, read_only), read_only))
    };
    open().map_err(|error| {
        let failure = Failure::of(&error, During::Open);
        Failure::new(failure.code, format!("cannot open {name:?}: {}", failure.message))
    })
}

fn target(name: &str, parameters: &dyn Parameters, flags: c_int) -> Result<Target, Error> {
    let invalid = |message: &str| Error::Invalid(message.into());
    if is_path(name.as_bytes()) {
        return Err(invalid("that is a path; give the database's name, as in file:shop?vfs=pagefold"));
    }
    if parameters.flag(c"nolock") || parameters.flag(c"immutable") {
        return Err(invalid(
            "with nolock or immutable SQLite does not say where a transaction begins; leave them out",
        ));
    }
    let at = match (parameters.text(c"at"), parameters.text(c"version")) {
        (None, None) => At::Latest,
        (Some(time), None) => At::Time(parse_time(&time).ok_or_else(|| {
            invalid(&format!("at={time} is not a time since 1970; write it as 2027-01-04T09:00:00Z"))
        })?),
        (None, Some(version)) => At::Version(Version(version.parse().map_err(|_| {
            invalid(&format!("version={version} is not a number; `pagefold log` lists the versions"))
        })?)),
        (Some(_), Some(_)) => return Err(invalid("give either at= or version=, not both")),
    };
    let read_only = at != At::Latest || flags & ffi::OPEN_READWRITE == 0;
    Ok(Target { name: name.into(), at, create: !read_only && flags & ffi::OPEN_CREATE != 0, read_only })
}

fn parse_time(text: &str) -> Option<Timestamp> {
    let time: jiff::Timestamp = text.parse().ok()?;
    time.as_microsecond().try_into().ok().map(Timestamp)
}
