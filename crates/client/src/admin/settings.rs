//! All of a database's settings, as one value.

use pagefold_protocol::admin::{self, Manage};
use pagefold_protocol::{AllSettings, Answer, At, DatabaseSettings, Ids, ProtocolVersion, Setting};

use super::Admin;
use crate::net::Remote;
use crate::{Error, IdChoice};

impl Admin {
    /// A database's settings now, with the exact tables named as they are in one version.
    pub fn all_settings(&self, name: &str, at: At) -> Result<AllSettings, Error> {
        let network = &self.client.process()?.network;
        let version = || Remote::open(network, &name.parse()?, false, |remote, _| Ok(remote.version()));
        match self.manage(name, Manage::AllSettings(at)) {
            Ok(Answer::Admin(admin::Answer::AllSettings(settings))) => Ok(settings),
            Err(Error::Unavailable(_)) if version()? < ProtocolVersion::V8 => self.gather_settings(name),
            answer => Err(answer.err().unwrap_or_else(Error::unexpected_answer)),
        }
    }

    /// For an owner of release 0.2.0, which tells them one by one.
    fn gather_settings(&self, name: &str) -> Result<AllSettings, Error> {
        let IdChoice { ids, exact } = self.ids(name)?;
        Ok(AllSettings {
            validation: self.settings(name)?.validation,
            ids,
            spares_plain_rowids: false,
            exact_tables: exact,
            secure_delete: self.storage(name)?.is_some_and(|it| it.zeroes),
            idle_lock: self.outline_of_locks(name)?.idle_limit,
            retention: self.info(name)?.retention,
            unknown: Vec::new(),
        })
    }

    /// Gives an empty database these settings. It changes only those that differ, since each change takes an admin's token.
    pub fn copy_settings(&self, name: &str, wanted: &AllSettings) -> Result<(), Error> {
        // With no `..`, so that a new setting does not compile until it is copied too.
        let AllSettings {
            validation,
            ids,
            spares_plain_rowids,
            exact_tables,
            secure_delete,
            idle_lock,
            retention,
            unknown: _,
        } = wanted;
        wanted.check_known().map_err(Error::Invalid)?;
        let own = self.all_settings(name, At::Latest)?;
        let ids = match exact_tables.missing.is_empty() && !spares_plain_rowids {
            true => IdChoice { ids: *ids, exact: exact_tables.clone() },
            // No table may get looser ids than it has in the original.
            false => IdChoice { ids: Ids::Exact, exact: Default::default() },
        };
        let change =
            |differs: bool, set: &dyn Fn() -> Result<(), Error>| if differs { set() } else { Ok(()) };
        change(own.validation != *validation, &|| self.set(name, Setting::Validation(*validation)))?;
        change((own.ids, &own.exact_tables) != (ids.ids, &ids.exact), &|| self.set_ids(name, &ids))?;
        change(own.secure_delete != *secure_delete, &|| {
            self.set(name, Setting::SecureDelete(*secure_delete))
        })?;
        change(own.idle_lock != *idle_lock, &|| self.set_idle_lock(name, *idle_lock))?;
        change(own.retention != *retention, &|| self.set_retention(name, *retention))
    }

    /// The two settings that a database's writers are told of.
    pub fn settings(&self, name: &str) -> Result<DatabaseSettings, Error> {
        match self.manage(name, Manage::Settings)? {
            Answer::Admin(admin::Answer::Settings(settings)) => Ok(settings),
            _ => Err(Error::unexpected_answer()),
        }
    }

    /// Changes one of a database's settings. Its owner obeys the new value by the time this returns.
    pub fn set(&self, name: &str, setting: Setting) -> Result<(), Error> {
        self.manage(name, Manage::Set(setting)).map(drop)
    }
}
