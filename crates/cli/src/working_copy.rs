//! A fork that a command works in, and that ends with the command. Its owner deletes it once nobody reads it.

use std::sync::mpsc::{self, RecvTimeoutError};
use std::thread;
use std::time::Duration;

use anyhow::{Context, ensure};
use pagefold_access::Scope;
use pagefold_client::{Admin, At, Client, Connection, Error, Listing, Name, Purpose, Target};

use crate::options::busy_handler;

const READ_EVERY: Duration = Duration::from_secs(2);

/// Does some work while `copy` is a fork of `parent`.
pub fn with<T>(
    admin: &Admin,
    parent: &str,
    at: At,
    copy: &str,
    work: impl FnOnce() -> anyhow::Result<T>,
) -> anyhow::Result<T> {
    admin.fork_for_same_tenant(parent, copy, at).with_context(|| format!("cannot make the fork {copy}"))?;
    let ((working, ended), name) = (mpsc::channel::<()>(), copy.to_owned());
    thread::spawn(move || {
        while ended.recv_timeout(READ_EVERY) == Err(RecvTimeoutError::Timeout) {
            _ = read(&name);
        }
    });
    let outcome = work();
    drop(working);
    let deleted = delete(admin, copy);
    outcome.and_then(|done| deleted.context("all else is done").map(|()| done))
}

fn read(name: &str) -> Result<(), Error> {
    let target = Target { name: name.into(), at: At::Latest, create: false, read_only: true };
    Connection::open(Client::from_env()?, target)?.begin(Purpose::Read, &mut busy_handler()).map(drop)
}

/// It may have gone already.
pub fn delete(admin: &Admin, copy: &str) -> anyhow::Result<()> {
    match admin.drop(copy) {
        Err(Error::NotFound(_)) => Ok(()),
        dropped => dropped.with_context(|| format!("cannot delete {copy}")),
    }
}

/// Deletes those of one database, whether or not their commands still run.
pub fn delete_all_of(admin: &Admin, parent: &Name) -> anyhow::Result<()> {
    let short = format!("{:.1$}", parent.as_str(), Scope::ROOM_FOR_CLEARED_PARENT);
    let is_its = |it: &Listing| {
        Scope::is_working_copy(it.name.as_str())
            && Scope::parent_of_working_copy(it.name.as_str())
                .is_some_and(|it| it == short || it == parent.as_str())
    };
    let copies = admin.list_under(&short)?.into_iter().filter(is_its);
    Vec::from_iter(copies).iter().try_for_each(|it| delete(admin, it.name.as_str()))
}

/// Fails if there is a database, live or dropped, that a rehearsal of release 0.2.0 may have left. It may as well be a user's.
pub fn check_none_in_doubt(admin: &Admin, parent: &Name, dropped: &[Listing]) -> anyhow::Result<()> {
    let name = format!("{parent}{}", Scope::BARE_REHEARSAL);
    let live = if name.parse::<Name>().is_ok() { admin.list_under(&name)? } else { Vec::new() };
    let copies = live.iter().chain(dropped).filter(|it| it.name.as_str() == name);
    let commands = Vec::from_iter(copies.map(|it| match live.contains(it) {
        true => format!("`pagefold drop {name} --forever`"),
        false => format!("`pagefold drop {name} --forever --id {}`", it.id),
    }));
    ensure!(
        commands.is_empty(),
        "{name} may be a copy that `migrate --dry-run` of release 0.2.0 has left; if it is your own, first fork it under another \
         name; delete it in that cluster with {}",
        commands.join(" and ")
    );
    Ok(())
}

/// Deletes those among some dropped databases, as a follower of release 0.2.0 kept them. Says whether there were any.
pub fn delete_dropped(admin: &Admin, dropped: &[Listing]) -> anyhow::Result<bool> {
    let copies = Vec::from_iter(dropped.iter().filter(|it| Scope::is_working_copy(it.name.as_str())));
    for copy in &copies {
        admin.purge(copy.id).with_context(|| format!("cannot delete {}", copy.name))?;
    }
    Ok(!copies.is_empty())
}
