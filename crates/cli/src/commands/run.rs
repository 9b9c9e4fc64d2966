use std::ffi::OsString;
use std::fs::{self, File};
use std::io::{self, ErrorKind};
use std::os::unix::fs::MetadataExt;
use std::os::unix::process::CommandExt;
use std::path::{Path, PathBuf};
use std::process::Command;
use std::time::Duration;
use std::{env, thread};

use anyhow::{Context, anyhow, ensure};
use elf::ElfStream;
use elf::abi::PT_INTERP;
use elf::endian::AnyEndian;
use pagefold_client::{Admin, Client, Error, Files, Place, Resolved, Settings, note, record};
use rustix::process::{Gid, Uid, geteuid};
use rustix::thread::{set_thread_gid, set_thread_uid};

use crate::{inherited, local_copy, output};

const PRELOAD: &str = "libpagefold_preload.so";

/// The patterns that the home was chosen for. `PAGEFOLD_FILES` can't tell, since a `run` within this one may be given its own in that.
const HOME_FOR: &str = "PAGEFOLD_FILES_HOME_FOR";

/// What Capistrano and the tools that follow it call the link to the newest release.
const RELEASE_LINK: &str = "current";

/// Where the libraries may be, from the command's folder: in a build, and as a package installs them.
const LIBRARY_FOLDERS: [&str; 2] = [".", "../lib/pagefold"];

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
    // Otherwise the program may set that itself, and we are only trying the default.
    let has_url = env::var_os("PAGEFOLD_URL").is_some_and(|it| !it.is_empty());
    let ask = |settings: Settings| {
        let timeout = if has_url { settings.timeout } else { Duration::from_secs(1) };
        Admin::new(Client::new(Settings { timeout, ..settings })?).info(&name)
    };
    match Settings::from_env().and_then(ask) {
        Ok(info) => {
            let is_undisturbed =
                record::ensure_undisturbed(file, info.listing.id, patterns.deployed_at(file)).is_ok();
            if info.head.shape.page_count > 0 && is_undisturbed {
                leave_note(file, &name)?;
            }
        }
        Err(Error::NotFound(_)) => {}
        Err(error) => {
            let file = file.display();
            let doubt = format!(
                "{file} is missing, and the cluster has not said whether {name} exists: {error}. If it does, \
                 run `echo moved >{file}`, or the program may take it for new"
            );
            // The program would not be let in with these settings either, but it would be once an outage had ended.
            ensure!(!has_url || matches!(error, Error::Denied(_) | Error::Invalid(_)), doubt);
            output::warn(&[doubt]);
        }
    }
    Ok(())
}

/// Makes the file's folder too, which the program may have meant to do.
fn leave_note(file: &Path, name: &str) -> anyhow::Result<()> {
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
    ensure!(matches!(error.kind(), ErrorKind::PermissionDenied | ErrorKind::ReadOnlyFilesystem), doubt);
    output::warn(&[doubt]);
    Ok(())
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
