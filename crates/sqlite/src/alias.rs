//! What SQLite is to call a database: never the same thing twice.
//!
//! In shared-cache mode SQLite joins any open file of the same name without calling `xOpen`, though
//! that may be another version, another cluster's database, or opened with another's token.
//!
//! An alias is an absolute path, such as `/./home/ann/shop~7`, though there is no such file. SQLite names a super-journal
//! after it, and writes that name into the journals of local files. After a crash, a program that does not find the
//! super-journal there takes the commit for finished, and leaves the local file half written.
//!
//! The alias of a listed file is a spelling of its path, such as `/.//././/srv/app.db`, so a program can use it as that.

use std::fs::{self, File};
use std::path::Path;
use std::sync::atomic::{AtomicU64, Ordering};
use std::{env, io};

use pagefold_callbacks::Failure;
use pagefold_client::Name;

use crate::ffi;

/// Stands for `/`, so that the super-journal that is named after an alias needs no folder of its own.
const SLASH: &str = "\u{2215}";

/// No local file's full name starts like this.
const ROOT: &str = "/./";

/// How the alias of a listed file starts. Its serial number follows, with `./` for each 1 and `/` for each 0.
const SPELLED: &str = "/.//./";

static SERIAL: AtomicU64 = AtomicU64::new(1);

/// The folder of super-journals if the working directory can't be named. It outlasts a reboot.
const SPARE_FOLDER: &str = "/var/tmp";

/// SQLite allows a path 512 bytes, and adds to an alias for its journals.
const LONGEST: usize = 490;

/// A new alias. The name is checked first, since one with our own signs in it would come back as another database's.
pub fn new(name: &str) -> Result<String, Failure> {
    name.parse::<Name>().map_err(|why| Failure::new(ffi::CANTOPEN, why.to_string()))?;
    let file = format!("{}~{}", name.replace('/', SLASH), SERIAL.fetch_add(1, Ordering::Relaxed));
    let within = |folder: &str| format!("{ROOT}{}/{file}", folder.trim_start_matches('/'));
    let usual = env::current_dir().ok().and_then(|folder| folder.to_str().map(within));
    Ok(usual.filter(|alias| alias.len() <= LONGEST).unwrap_or_else(|| within(SPARE_FOLDER)))
}

/// A new alias for the listed file at this absolute path.
pub fn of_file(file: &Path) -> Vec<u8> {
    let serial = format!("{:b}", SERIAL.fetch_add(1, Ordering::Relaxed)).replace('1', "./").replace('0', "/");
    [SPELLED.as_bytes(), serial.as_bytes(), file.as_os_str().as_encoded_bytes()].concat()
}

/// Makes a super-journal's folder again, if that has been removed. An open database can't be given another alias.
pub fn restore_folder(journal: &Path) -> io::Result<()> {
    let Some(folder) = journal.parent().filter(|folder| !folder.exists()) else { return Ok(()) };
    fs::create_dir_all(folder)?;
    // SQLite syncs only the folder itself, and the super-journal must be found after a power cut.
    folder.ancestors().skip(1).try_for_each(|above| File::open(above)?.sync_all())
}

/// Whether `name` is an alias, or that of a journal which is named after one.
pub fn is_in(name: &[u8]) -> bool {
    let has_serial = || name.rsplit(|byte| *byte == b'/').next().is_some_and(|it| it.contains(&b'~'));
    name.starts_with(SPELLED.as_bytes()) || (name.starts_with(ROOT.as_bytes()) && has_serial())
}

/// The database that `text` stands for, if it has the form of an alias.
pub fn database(text: &str) -> Option<String> {
    let file = if is_in(text.as_bytes()) { text.rsplit('/').next()? } else { text };
    let (name, serial) = file.rsplit_once('~')?;
    (serial.parse::<u64>().is_ok() && !name.contains('/')).then(|| name.replace(SLASH, "/"))
}

/// The same for a whole alias. Any other name stands for itself, since a tenant may have picked one such as `ann~1`.
pub fn or_name(text: &str) -> String {
    database(text).filter(|_| is_in(text.as_bytes())).unwrap_or_else(|| text.into())
}
