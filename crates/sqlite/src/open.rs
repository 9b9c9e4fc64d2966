//! From a file name and its URI parameters to an open database.

use std::env;
use std::ffi::{CStr, c_int};
use std::path::Path;
use std::time::{Duration, SystemTime};

use pagefold_callbacks::{During, Failure};
use pagefold_client::{Admin, At, Client, Connection, Error, Files, Place, Settings, Target, Writers};
use pagefold_format::{Timestamp, Version, words};

use crate::database::Database;
use crate::{alias, ffi};

/// The parameters that are ours.
const KEYS: [&str; 6] = ["at", "version", "staleness", "writers", "url", "token"];

const TOKEN_STAYS: &str = "; PAGEFOLD_TOKEN goes only to the servers in PAGEFOLD_URL, so others need token=";

/// The parameters of the URI that is being opened.
pub trait Parameters {
    fn keys(&self) -> Vec<String>;
    fn text(&self, key: &CStr) -> Option<String>;
    fn flag(&self, key: &CStr) -> bool;
}

/// Whether `name` is written as a path, which no Pagefold database's name is.
///
/// `ATTACH` and `VACUUM INTO` use the VFS of the main database unless told otherwise. This is how they
/// reach local files from a Pagefold connection.
pub fn is_path(name: &[u8]) -> bool {
    [&b"/"[..], b"./", b"../"].iter().any(|start| name.starts_with(start)) && !alias::is_in(name)
}

/// Whether the main database `name` is a local file. A mistake must never make one.
pub fn stays_local(name: &str, parameters: &dyn Parameters, files: Option<&Files>) -> Result<bool, Failure> {
    if !is_path(name.as_bytes()) || parameters.text(c"vfs").as_deref() == Some("pagefold") {
        return Ok(false);
    }
    if files.is_some_and(|files| files.place(name) == Place::Unlisted) && !Path::new(name).exists() {
        let advice = "list it as FILE=DATABASE, or as !FILE to keep it on this machine";
        return Err(Failure::new(ffi::CANTOPEN, format!("{name} is not in PAGEFOLD_FILES; {advice}")));
    }
    Ok(true)
}

/// Opens the Pagefold database `name`, with the `usual` writers unless the URI or the environment chooses.
pub fn database(
    name: &str,
    parameters: &dyn Parameters,
    flags: c_int,
    usual: Writers,
    why_not_create: Option<&str>,
) -> Result<Database, Failure> {
    let open = || {
        check_spelling(parameters)?;
        let mut target = target(name, parameters, flags)?;
        target.create &= why_not_create.is_none();
        let settings = settings(parameters)?;
        let staleness = staleness(parameters)?;
        let from_environment = || env::var("PAGEFOLD_WRITERS").ok().filter(|text| !text.is_empty());
        let unnamed = from_environment().map_or(Ok(usual), |text| text.parse());
        let writers = parameters.text(c"writers").map_or(unnamed, |text| text.parse())?;
        let writers = if crate::locking::has_one_writer() { Writers::One } else { writers };
        let mut connection = Connection::open_lazily(Client::shared(settings)?, target)?;
        connection.accept_staleness(staleness);
        connection.set_writers(writers);
        Ok(Database::new(connection))
    };
    open().map_err(|error| {
        let failure = Failure::of(&error, During::Open);
        let lacks_token = failure.code == ffi::AUTH
            && parameters.text(c"url").is_some()
            && parameters.text(c"token").is_none();
        let advice = match why_not_create {
            Some(why) if matches!(error, Error::NotFound(_)) => &format!("; {why}"),
            _ if lacks_token => TOKEN_STAYS,
            _ => "",
        };
        Failure::new(failure.code, format!("cannot open {name:?}: {}{advice}", failure.message))
    })
}

fn settings(parameters: &dyn Parameters) -> Result<Settings, Error> {
    let mut settings = Settings::from_env()?;
    if let Some(url) = parameters.text(c"url") {
        settings.redirect(url);
    }
    settings.token = parameters.text(c"token").or(settings.token);
    Ok(settings)
}

/// A time such as `-5m` is counted from the cluster's date.
fn parse_time(text: &str, parameters: &dyn Parameters) -> Result<Option<Timestamp>, Error> {
    let now = match words::is_relative_time(text) {
        true => Admin::new(Client::shared(settings(parameters)?)?).present()?.date,
        false => Timestamp(0),
    };
    Ok(words::parse_time(text, SystemTime::UNIX_EPOCH + Duration::from_micros(now.0)))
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
    if parameters.text(c"cache").as_deref() == Some("shared") {
        return Err(invalid(
            "cache=shared cannot make connections share a transaction here; leave it out, since a \
             process's connections share Pagefold's cache anyway",
        ));
    }
    let at = match (parameters.text(c"at"), parameters.text(c"version")) {
        (None, None) => At::Latest,
        (Some(time), None) => At::Time(parse_time(&time, parameters)?.ok_or_else(|| {
            invalid(&format!("at={time} is not a time since 1970; write it as {}", words::TIME_FORMS))
        })?),
        (None, Some(version)) => At::Version(Version(version.parse().map_err(|_| {
            invalid(&format!("version={version} is not a number; `pagefold log` lists the versions"))
        })?)),
        (Some(_), Some(_)) => return Err(invalid("give either at= or version=, not both")),
    };
    let read_only = at != At::Latest || flags & ffi::OPEN_READWRITE == 0;
    Ok(Target { name: name.into(), at, create: !read_only && flags & ffi::OPEN_CREATE != 0, read_only })
}

// `staleness=` saves a reader the round trip for the newest snapshot. The time gained was not measured. Off
// because the reader may then miss commits that other processes have had acknowledged. Turn it on for
// frequent reads that may be that old. See journal/caches.md.
fn staleness(parameters: &dyn Parameters) -> Result<Duration, Error> {
    let Some(text) = parameters.text(c"staleness") else { return Ok(Duration::ZERO) };
    let parsed = text.parse::<jiff::SignedDuration>().ok().and_then(|time| time.try_into().ok());
    parsed.ok_or_else(|| {
        Error::Invalid(format!("staleness={text} is not a length of time such as 500ms or 5s"))
    })
}

/// SQLite ignores a parameter that nobody asks for, so `versoin=7` would open the present, for writing.
///
/// Others are let through, since drivers put their own in the URI.
fn check_spelling(parameters: &dyn Parameters) -> Result<(), Error> {
    // SQLAlchemy's `uri=true` is one letter from `url`.
    let is_known =
        |key: &str| KEYS.contains(&key) || key.starts_with('_') || (key == "uri" && parameters.flag(c"uri"));
    for key in parameters.keys().into_iter().filter(|key| !is_known(key)) {
        let is_near =
            |ours: &&str| strsim::damerau_levenshtein(&key.to_lowercase(), ours) <= (ours.len() / 4).max(1);
        if let Some(ours) = KEYS.into_iter().find(is_near) {
            return Err(Error::Invalid(format!("there is no parameter {key}; did you mean {ours}?")));
        }
    }
    Ok(())
}
