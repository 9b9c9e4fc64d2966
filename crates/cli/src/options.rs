//! Arguments that several commands take.

use std::time::{Duration, Instant, UNIX_EPOCH};

use anyhow::{Context, anyhow};
use pagefold_client::{Admin, At, BusyHandler, Client, Name};
use pagefold_format::{Timestamp, Version, words};

/// The cluster that the environment names.
pub fn admin() -> anyhow::Result<Admin> {
    Ok(Admin::new(Client::from_env()?))
}

/// Waits a minute for a turn, which is as long as a person at a terminal will.
pub fn busy_handler() -> impl BusyHandler {
    let deadline = Instant::now() + Duration::from_secs(60);
    move || deadline.checked_duration_since(Instant::now())
}

// Which version of a database is meant: the newest, unless one of these is given.
#[derive(clap::Args)]
pub struct When {
    /// The database as it was at this time or version, such as 2027-01-04T09:00:00Z, 2027-01-04, -5m or 42
    #[arg(long, value_name = "WHEN", value_parser = parse_moment, allow_hyphen_values = true)]
    at: Option<At>,
    /// The database as it was at this version
    #[arg(long, conflicts_with = "at")]
    version: Option<u64>,
}

impl When {
    pub fn at(&self) -> At {
        let version = self.version.map(|version| At::Version(Version(version)));
        self.at.or(version).unwrap_or_default()
    }
}

/// A version's number, a time, or `now`. A time such as `-5m` is counted from the date of the environment's cluster.
pub fn parse_moment(text: &str) -> anyhow::Result<At> {
    parse_moment_by(text, || Ok(admin()?.present()?.date))
}

/// The same as text, for a command that chooses when to ask the cluster.
pub fn check_moment(text: &str) -> anyhow::Result<String> {
    parse_moment_by(text, || Ok(now())).map(|_| text.into())
}

/// The same, where `date` is asked only for such a time.
pub fn parse_moment_by(text: &str, date: impl FnOnce() -> anyhow::Result<Timestamp>) -> anyhow::Result<At> {
    match text.trim().parse() {
        Ok(version) => Ok(At::Version(Version(version))),
        Err(_) if text.trim().eq_ignore_ascii_case("now") => Ok(At::Latest),
        Err(_) => parse_time_from(text, if words::is_relative_time(text) { date()? } else { now() })
            .map(At::Time)
            .map_err(|error| anyhow!("that is neither a version nor a time; {error}")),
    }
}

pub fn parse_time(text: &str) -> anyhow::Result<Timestamp> {
    parse_time_from(text, now())
}

pub fn parse_time_from(text: &str, date: Timestamp) -> anyhow::Result<Timestamp> {
    words::parse_time(text, UNIX_EPOCH + Duration::from_micros(date.0))
        .with_context(|| format!("write a time since 1970, such as {}", words::TIME_FORMS))
}

/// By this machine's clock.
pub fn now() -> Timestamp {
    Timestamp(UNIX_EPOCH.elapsed().unwrap_or_default().as_micros() as u64)
}

/// Asks the person at the terminal whether to go on with what is to be done to a database.
pub fn agrees(warning: &str, name: &Name) -> std::io::Result<bool> {
    eprint!("{warning} Go on? [y/N] ");
    let mut answer = String::new();
    std::io::stdin().read_line(&mut answer)?;
    Ok([name.as_str(), "y", "Y", "yes"].contains(&answer.trim()))
}
