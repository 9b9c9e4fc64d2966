use std::cell::LazyCell;
use std::collections::{BTreeMap, BTreeSet};
use std::ffi::OsString;
use std::fs::{self, File};
use std::io::{self, ErrorKind, Read};
use std::os::unix::fs::MetadataExt;
use std::os::unix::process::CommandExt;
use std::path::{Path, PathBuf};
use std::process::Command;
use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;
use std::{env, thread};

use anyhow::{Context, anyhow, ensure};
use elf::ElfStream;
use elf::abi::PT_INTERP;
use elf::endian::AnyEndian;
use pagefold_client::{Admin, Client, Error, Files, Listing, Place, Resolved, Settings, note, record};
use rustix::fs::{Access, access};
use rustix::process::{Gid, Uid, geteuid};
use rustix::thread::{set_thread_gid, set_thread_uid};
use walkdir::WalkDir;

use crate::{inherited, local_copy, output};

const PRELOAD: &str = "libpagefold_preload.so";

/// The patterns that the home was chosen for. `PAGEFOLD_FILES` can't tell, since a `run` within this one may be given its own in that.
const HOME_FOR: &str = "PAGEFOLD_FILES_HOME_FOR";

/// What Capistrano and the tools that follow it call the link to the newest release.
const RELEASE_LINK: &str = "current";

/// Where the libraries may be, from the command's folder: in a build, and as a package installs them.
const LIBRARY_FOLDERS: [&str; 2] = [".", "../lib/pagefold"];

/// Each takes a request and an `fsync`, and a new machine may need thousands.
const NOTES_AT_ONCE: usize = 8;

/// Run a program with Pagefold databases in place of its SQLite files
///
/// The program needs no change if it uses the system's SQLite. Its writers take turns, as on a local file,
/// unless PAGEFOLD_WRITERS=many is set. Copy its data first, with `pagefold import --retire`.
#[derive(clap::Args)]
pub struct Args {
    /// Which files, such as app.db=shop or '/var/tenants/*.db=tenants/*,!*.cache'. A name alone is
    /// for a file in the working directory
    #[arg(long, value_name = "PATTERNS", env = "PAGEFOLD_FILES")]
    files: String,
    /// The program and its arguments
    #[arg(required = true, trailing_var_arg = true)]
    command: Vec<OsString>,
}

pub fn run(Args { files, command }: Args) -> anyhow::Result<()> {
    // Under another `pagefold run`, the same patterns go on meaning the same files.
    let outer = env::var(HOME_FOR).or_else(|_| env::var("PAGEFOLD_FILES"));
    let inherited = env::var_os(Files::HOME).filter(|_| outer.is_ok_and(|it| it == files));
    let link = if inherited.is_some() { Files::link_from_env() } else { link_to_working_directory() };
    let found = inherited.map_or_else(env::current_dir, |home| Ok(home.into()));
    let home = found.as_deref().unwrap_or(Path::new("/")).to_owned();
    let patterns = Files::new(&files, &home, link.as_deref()).map_err(anyhow::Error::msg)?;
    if patterns.needs_home() {
        found.context("no working directory")?;
    }
    let (program, arguments) = command.split_first().expect("one is required");
    let cannot_run = || format!("cannot run {}", program.display());
    ensure_preloadable(&which::which(program).with_context(cannot_run)?).with_context(cannot_run)?;

    let mut preload = preload_library()?.into_os_string();
    if let Some(others) = env::var_os("LD_PRELOAD") {
        preload.extend([":".as_ref(), &*others]);
    }
    local_copy::lock_all(&patterns);
    patterns
        .named()
        .try_for_each(|file| note_existing_database(&patterns, &file))
        .with_context(cannot_run)?;
    note_matched_databases(&patterns).with_context(cannot_run)?;
    // The folder may be read-only, and then no program can make the file either.
    patterns.named().for_each(|file| _ = note::reserve(&file));
    let mut command = Command::new(program);
    command.env_remove(Files::HOME_LINK).envs(link.map(|link| (Files::HOME_LINK, link)));
    // It takes this process's place, so its signals and its status are its own.
    let error = inherited::pass_on(&mut command)
        .args(arguments)
        .envs([("PAGEFOLD_FILES", &files), (HOME_FOR, &files)])
        .env(Files::HOME, home)
        .env("LD_PRELOAD", preload)
        .exec();
    Err(anyhow!(error).context(cannot_run()))
}

/// Gives a missing file its note if its database has data. A program that found no file would set that up again, over what is there.
fn note_existing_database(patterns: &Files, file: &Path) -> anyhow::Result<()> {
    let Place::Pagefold(name) = patterns.place(file) else { return Ok(()) };
    // A note would hide that the file has been removed, which the next open reports.
    if file.metadata().is_ok_and(|it| it.len() > 0) || patterns.ensure_undisturbed(file, &name).is_err() {
        return Ok(());
    }
    match admin().and_then(|admin| admin.info(&name)) {
        Ok(info) => {
            let is_undisturbed =
                record::ensure_undisturbed(file, info.listing.id, patterns.deployed_at(file)).is_ok();
            if info.head.shape.page_count > 0 && is_undisturbed {
                leave_note(file, &name, false)?;
            }
        }
        Err(Error::NotFound(_)) => {}
        Err(error) => {
            let file = file.display();
            let doubt = format!(
                "{file} is missing, and the cluster has not said whether {name} exists: {error}. If it does, \
                 run `echo moved >{file}`, or the program may take it for new"
            );
            ensure!(!is_outage(&error), doubt);
            output::warn(&[doubt]);
        }
    }
    Ok(())
}

/// The same for the files that a `*` matches, of which only the cluster's list can tell.
fn note_matched_databases(patterns: &Files) -> anyhow::Result<()> {
    if patterns.folders_with_star().next().is_none() {
        return Ok(());
    }
    let (all, admin) = match admin().and_then(|admin| Ok((admin.list()?, admin))) {
        Ok(listed) => listed,
        Err(error) => {
            let doubt = format!(
                "the cluster has not said which databases exist: {error}. If the file of one that a * matches \
                 is missing, the program may take it for new"
            );
            // Otherwise no program could be started again in an outage, though it has its files.
            ensure!(!is_outage(&error) || has_matched_note(patterns), doubt);
            output::warn(&[doubt]);
            return Ok(());
        }
    };
    let (missing, closed): (Vec<_>, Vec<_>) =
        missing_files(patterns, &all).into_iter().partition(|(file, _)| !is_read_only(file));
    if let Some((file, Listing { name, .. })) = closed.first() {
        output::warn(&[format!(
            "{name} exists, but {} is missing and its folder is read-only, so the program may take it for new. \
             Files like that: {}",
            file.display(),
            closed.len()
        )]);
    }
    let had_notes = !missing.is_empty() && has_matched_note(patterns);
    // One database that is down must not stop the program, or cost a timeout each. In doubt, a note is what loses no data.
    let is_in_doubt = AtomicBool::new(false);
    let has_data = |name: &str| match admin.info(name) {
        Ok(info) => info.head.shape.page_count > 0,
        Err(Error::NotFound(_)) => false,
        Err(error) => {
            is_in_doubt.fetch_or(matches!(error, Error::Unavailable(_)), Relaxed);
            true
        }
    };
    let note_each = |share: &[(PathBuf, &Listing)]| {
        share.iter().try_for_each(|(file, listing)| {
            let name = listing.name.as_str();
            let is_wanted = (is_in_doubt.load(Relaxed) || has_data(name)) && patterns.may_note(file, name);
            if is_wanted { leave_note(file, name, true) } else { Ok(()) }
        })
    };
    thread::scope(|scope| {
        let shares = missing.chunks(missing.len().div_ceil(NOTES_AT_ONCE).max(1));
        let threads = shares.map(|share| thread::Builder::new().spawn_scoped(scope, || note_each(share)));
        let threads: Vec<_> = threads.collect::<Result<_, _>>()?;
        threads.into_iter().try_for_each(|thread| thread.join().expect("noting does not panic"))
    })?;
    let added: Vec<_> = missing.iter().filter(|(file, _)| had_notes && is_note(file)).collect();
    if let Some((file, _)) = added.first() {
        output::warn(&[format!(
            "this machine now has files for more of the databases that a * matches, such as {}, so a job that goes \
             through the folder will find those too. If it is to have only some, name its files in full and \
             remove the other notes, or see docs/upgrades.md. Files added: {}",
            file.display(),
            added.len()
        )]);
    }
    Ok(())
}

/// The files of these databases that a `*` matches and that lack a note.
fn missing_files<'a>(patterns: &Files, all: &'a [Listing]) -> BTreeMap<PathBuf, &'a Listing> {
    let matched =
        || all.iter().flat_map(|it| patterns.matched_files(it.name.as_str()).map(move |file| (file, it)));
    let mut missing: BTreeMap<_, _> = matched()
        .filter(|(file, listing)| patterns.may_note(file, listing.name.as_str()) && !is_root_misled(file))
        .map(|(file, listing)| (Resolved::new(&file).path, listing))
        .collect();
    let doubled: Vec<_> = missing
        .extract_if(.., |file, listing| patterns.has_other_file(file, listing.name.as_str()))
        .collect();
    let noted: BTreeSet<_> = missing.values().map(|it| it.name.as_str()).collect();
    let has_no_file =
        |name: &str| !noted.contains(name) && !patterns.matched_files(name).any(|it| it.exists());
    if let Some((file, Listing { name, .. })) = doubled.iter().find(|(_, it)| has_no_file(it.name.as_str())) {
        output::warn(&[format!(
            "{name} exists, but more than one pattern could give it its missing file, so the program may take it \
             for new. Write a note in the right one, as with `echo moved >{}`. There may be more like it",
            file.display()
        )]);
    }
    // These have another file, or had one until its pattern was changed. A second note would make that one pass for a copy.
    let elsewhere = LazyCell::new(|| {
        let files = matched().map(|(file, _)| file).chain(patterns.named()).chain(found_files(patterns, 0));
        let former_of = |file: PathBuf| {
            note::database_in(&file).filter(|it| patterns.place(&file) != Place::Pagefold(it.clone()))
        };
        let named = patterns.named().filter_map(|file| match patterns.place(file) {
            Place::Pagefold(name) => Some(name),
            _ => None,
        });
        files.filter_map(former_of).chain(named).collect::<BTreeSet<_>>()
    });
    // The note of `a/b` needs a folder where that of `a` would lie. Then `a` comes first, so that no tenant can shut another out.
    let wanted: BTreeSet<_> = missing.keys().cloned().collect();
    // A note would hide that the file has been removed, which the next open reports.
    missing.retain(|file, Listing { name, id, .. }| {
        !file.ancestors().skip(1).any(|folder| wanted.contains(folder))
            && patterns.ensure_undisturbed(file, name.as_str()).is_ok()
            && record::ensure_undisturbed(file, *id, patterns.deployed_at(file)).is_ok()
            && !elsewhere.contains(name.as_str())
    });
    missing
}

/// Whether a pattern with `*` has been in use on this machine.
fn has_matched_note(patterns: &Files) -> bool {
    let named: Vec<_> = patterns.named().collect();
    found_files(patterns, patterns.most_folders_after_star())
        .any(|file| is_note(&file) && !named.contains(&Resolved::new(&file).path))
}

/// Whether the file is a note of ours, one from `echo moved`, or any text with a sign beside it.
fn is_note(file: &Path) -> bool {
    let is_text =
        file.metadata().is_ok_and(|it| it.is_file() && it.len() > 0) && !note::is_local_database(file);
    let has_sign = || [note::NOTED, note::RETIRED].iter().any(|end| note::with_suffix(file, end).exists());
    let mut start = [0; 5];
    let mut says_moved =
        || File::open(file).and_then(|mut it| it.read_exact(&mut start)).is_ok() && start == *b"moved";
    is_text && (has_sign() || note::database_in(file).is_some() || says_moved())
}

/// The listed files that lie in or not far below the folders of the patterns with `*`.
fn found_files(patterns: &Files, deeper: usize) -> impl Iterator<Item = PathBuf> {
    const DEEPEST: usize = 3;

    let entries =
        patterns.folders_with_star().flat_map(move |folder| WalkDir::new(folder).max_depth(DEEPEST + deeper));
    entries.flatten().map(walkdir::DirEntry::into_path).filter(|file| {
        patterns.may_list(file.as_os_str().as_encoded_bytes())
            && matches!(patterns.place(file), Place::Pagefold(_))
    })
}

/// Whether another user's link leads root to a folder of root's, where that user could then have a file of any name made.
fn is_root_misled(file: &Path) -> bool {
    let Resolved { path, links } = Resolved::new(file);
    geteuid().is_root()
        && links.iter().any(|(link, _)| link.symlink_metadata().is_ok_and(|it| it.uid() != 0))
        && path.ancestors().skip(1).find_map(|it| it.metadata().ok()).is_some_and(|it| it.uid() == 0)
}

fn is_read_only(file: &Path) -> bool {
    file.ancestors().find(|it| it.exists()).is_some_and(|it| access(it, Access::WRITE_OK).is_err())
}

/// Without it the program may set that itself, and we are only trying the default.
fn has_url() -> bool {
    env::var_os("PAGEFOLD_URL").is_some_and(|it| !it.is_empty())
}

fn admin() -> Result<Admin, Error> {
    let settings = Settings::from_env()?;
    let timeout = if has_url() { settings.timeout } else { Duration::from_secs(1) };
    Ok(Admin::new(Client::new(Settings { timeout, ..settings })?))
}

/// After any other error the program would not be let in with these settings either. It would be once an outage had ended.
fn is_outage(error: &Error) -> bool {
    has_url() && !matches!(error, Error::Denied(_) | Error::Invalid(_))
}

/// Makes the file's folder too, which the program may have meant to do.
fn leave_note(file: &Path, name: &str, is_matched: bool) -> anyhow::Result<()> {
    let leave = || {
        file.parent().map_or(Ok(()), fs::create_dir_all)?;
        note::leave_unopened(file, name)
    };
    let Err(error) = as_owner_of_folder(file, leave).or_else(|_| leave()) else { return Ok(()) };
    let file = file.display();
    let doubt = format!(
        "{name} has data, but {file} is missing and cannot be made: {error}. Run `echo moved >{file}`, \
         or the program may take it for new"
    );
    // A program may well run in a folder that it can't write.
    let is_closed = matches!(error.kind(), ErrorKind::PermissionDenied | ErrorKind::ReadOnlyFilesystem);
    ensure!(is_closed || (is_matched && is_clash(&error)), doubt);
    output::warn(&[doubt]);
    Ok(())
}

/// Whether the database's name is to blame, as when `a` and `a/b` both want a file. No tenant may stop the program so.
fn is_clash(error: &io::Error) -> bool {
    use ErrorKind::{AlreadyExists, InvalidFilename, IsADirectory, NotADirectory};
    matches!(error.kind(), AlreadyExists | InvalidFilename | IsADirectory | NotADirectory)
}

/// Has root do `work` as the owner of the nearest folder above `file`, since the program may go on as that user. Fails for anybody else.
///
/// A `chown` afterwards could be led to another file by a link. This only gives rights up, in a thread that then ends.
fn as_owner_of_folder(file: &Path, work: impl FnOnce() -> io::Result<()> + Send) -> io::Result<()> {
    let nearest = file.ancestors().skip(1).find_map(|folder| folder.metadata().ok());
    let folder = nearest.filter(|it| geteuid().is_root() && it.uid() != 0).ok_or(ErrorKind::Unsupported)?;
    let as_owner = || {
        set_thread_gid(Gid::from_raw(folder.gid()))?;
        set_thread_uid(Uid::from_raw(folder.uid()))?;
        work()
    };
    thread::scope(|scope| {
        thread::Builder::new().spawn_scoped(scope, as_owner)?.join().map_err(|_| ErrorKind::Other)?
    })
}

/// The path by which the shell came here, if that has a link in it. A supervisor does not say, so the usual link is tried too.
fn link_to_working_directory() -> Option<PathBuf> {
    const ANYBODY_WRITES: u32 = 0o002;

    let here = env::current_dir().ok()?;
    // Whoever had planted one in `/tmp` could lead it to a backup, which would then be the live database.
    let is_private = |folder: &&Path| folder.metadata().is_ok_and(|it| it.mode() & ANYBODY_WRITES == 0);
    let usual = here.ancestors().filter(is_private).filter_map(|folder| {
        let link = folder.join(RELEASE_LINK);
        Some(link.join(here.strip_prefix(Resolved::new(&link).path).ok()?))
    });
    env::var_os("PWD").map(PathBuf::from).into_iter().chain(usual).find(|given| {
        let Resolved { path, links } = Resolved::new(given);
        // Those under `/proc` lead elsewhere for each process.
        let is_link = !links.is_empty() && links.iter().all(|(link, _)| !link.starts_with("/proc"));
        given.is_absolute() && is_link && path == here
    })
}

fn preload_library() -> anyhow::Result<PathBuf> {
    let command = env::current_exe()?;
    let found = LIBRARY_FOLDERS
        .iter()
        .find_map(|folder| command.with_file_name(folder).join(PRELOAD).canonicalize().ok());
    let path = found
        .with_context(|| format!("{PRELOAD} is not beside {}; `cargo build` makes it", command.display()))?;
    // The dynamic linker would only warn, and the program would write a local file.
    ensure!(
        !path.to_string_lossy().contains([' ', ':']),
        "LD_PRELOAD cannot name {}; move it to a path with no space or colon",
        path.display()
    );
    Ok(path)
}

/// Refuses a program in which the library could neither load the extension nor say that it has not.
fn ensure_preloadable(program: &Path) -> anyhow::Result<()> {
    const ADVICE: &str = "Build it with the system's SQLite, or set PAGEFOLD_FILES and have it load libpagefold.so, as \
        docs/clients.md shows. If it only starts another program, put `pagefold run` directly before that one";
    const SET_USER_OR_GROUP: u32 = 0o6000;

    ensure!(
        program.metadata()?.mode() & SET_USER_OR_GROUP == 0,
        "it changes its user or group, so Linux loads no library of ours into it. Put `pagefold run` after it"
    );
    // Anything else is a script.
    let Ok(mut elf) = ElfStream::<AnyEndian, _>::open_stream(File::open(program)?) else { return Ok(()) };
    let is_dynamic = elf.segments().iter().any(|segment| segment.p_type == PT_INTERP);
    ensure!(is_dynamic, "it is linked statically, so it does not use the system's SQLite. {ADVICE}");
    // Go makes its own system calls, and has a SQLite that is written in Go.
    let is_go = elf.section_header_by_name(".go.buildinfo")?.is_some();
    let uses_sqlite = elf.dynamic_symbol_table()?.is_some_and(|(symbols, names)| {
        symbols
            .iter()
            .any(|symbol| names.get(symbol.st_name as usize).is_ok_and(|name| name.starts_with("sqlite3_")))
    });
    ensure!(
        !is_go || uses_sqlite,
        "it does not use the system's SQLite; in Go that takes `-tags libsqlite3`. {ADVICE}"
    );
    Ok(())
}
