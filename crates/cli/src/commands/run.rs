use std::env;
use std::ffi::OsString;
use std::fs::File;
use std::io::ErrorKind;
use std::os::unix::fs::MetadataExt;
use std::os::unix::process::CommandExt;
use std::path::{Path, PathBuf};
use std::process::Command;

use anyhow::{Context, anyhow, bail, ensure};
use clap::builder::BoolishValueParser;
use elf::ElfStream;
use elf::abi::PT_INTERP;
use elf::endian::AnyEndian;
use pagefold_client::{Asker, Existence, Files, Place, Resolved, note};
use rustix::fs::{Access, access};
use rustix::process::geteuid;

use super::link;
use crate::{inherited, output};

/// The patterns that the home was chosen for. `PAGEFOLD_FILES` can't tell, since a `run` within this one may be given its own in that.
const HOME_FOR: &str = "PAGEFOLD_FILES_HOME_FOR";

/// What Capistrano and the tools that follow it call the link to the newest release.
const RELEASE_LINK: &str = "current";

/// Run a program with Pagefold databases in place of its SQLite files
///
/// The program needs no change if it uses the system's SQLite. Its writers take turns, as on a local file,
/// unless PAGEFOLD_WRITERS=many is set. Copy its data first, with `pagefold import --retire`.
///
/// It does not start while a database has data and its file is missing, since a script may have seen that and be
/// about to set the database up again. On a new machine, run `pagefold link` first or pass --looks-inside.
#[derive(clap::Args)]
pub struct Args {
    /// Which files, such as app.db=shop or '/var/tenants/*.db=tenants/*,!*.cache'. A name alone is
    /// for a file in the working directory
    #[arg(long, value_name = "PATTERNS", env = "PAGEFOLD_FILES")]
    files: String,
    // Lets a new machine start with no notes, and spares a `*` a listing of the databases at each start. Off because a
    // script that has found a file missing before it calls `run` would set its database up again. Turn it on where
    // `run` is the first command, as in a container or a service. See journal/looks-before-run.md.
    /// Nothing looks for a listed file before this command, so start even if a database with data has no file here
    #[arg(long, env = "PAGEFOLD_LOOKS_INSIDE", value_parser = BoolishValueParser::new())]
    looks_inside: bool,
    // Lets a program in Go open a database that has no note on this machine. Off because one that does ask would
    // be told that its file is missing, and might set it up over its data. Turn it on for a program that
    // you know to open its files without looking first. See journal/listed-files.md.
    /// The program never asks whether a listed file exists, so it needs no notes even if it is written in Go
    #[arg(long)]
    never_asks: bool,
    /// The program and its arguments
    #[arg(required = true, trailing_var_arg = true)]
    command: Vec<OsString>,
}

pub fn run(Args { files, looks_inside, never_asks, command }: Args) -> anyhow::Result<()> {
    // Under another `pagefold run`, the same patterns go on meaning the same files.
    let outer = env::var(HOME_FOR).or_else(|_| env::var("PAGEFOLD_FILES"));
    let inherited = env::var_os(Files::HOME).filter(|_| outer.is_ok_and(|it| it == files));
    let is_nested = inherited.is_some();
    let link = if is_nested { Files::link_from_env() } else { link_to_working_directory() };
    let found = inherited.map_or_else(env::current_dir, |home| Ok(home.into()));
    let home = found.as_deref().unwrap_or(Path::new("/")).to_owned();
    let patterns = Files::new(&files, &home, link.as_deref()).map_err(anyhow::Error::msg)?;
    if patterns.needs_home() {
        found.context("no working directory")?;
    }
    let (program, arguments) = command.split_first().expect("one is required");
    let cannot_run = || format!("cannot run {}", program.display());
    ensure_preloadable(&which::which(program).with_context(cannot_run)?).with_context(cannot_run)?;

    let mut preload = crate::preload::library()?.into_os_string();
    if let Some(others) = env::var_os("LD_PRELOAD") {
        preload.extend([":".as_ref(), &*others]);
    }
    // An outer `run` has answered each look since it started.
    if !(looks_inside || never_asks || is_nested) {
        ensure_noted(&patterns, &files).with_context(cannot_run)?;
    }
    patterns
        .named()
        .try_for_each(|file| note_existing_database(&patterns, &file))
        .with_context(cannot_run)?;
    let mut command = Command::new(program);
    command.env_remove(Files::HOME_LINK).envs(link.map(|link| (Files::HOME_LINK, link)));
    // It takes this process's place, so its signals and its status are its own.
    let error = inherited::pass_on(&mut command)
        .args(arguments)
        .envs([("PAGEFOLD_FILES", &files), (HOME_FOR, &files)])
        .env(Files::HOME, home)
        .envs(place_for_doubts().map(|place| (Files::DOUBTS, place)))
        .envs(never_asks.then_some((Files::NEVER_ASKS, "1")))
        // Some releases of Node would look at files through io_uring, where the library cannot answer.
        .env("UV_USE_IO_URING", "0")
        .env("LD_PRELOAD", preload)
        .exec();
    Err(anyhow!(error).context(cannot_run()))
}

/// Whatever started this command may have found a file missing, and now be about to set its database up again.
///
/// A refusal leaves no note, or the script's next command would be let in.
fn ensure_noted(patterns: &Files, setting: &str) -> anyhow::Result<()> {
    const OPTION: &str = "If nothing looks for a listed file before `pagefold run` starts, use `pagefold run --looks-inside`, \
        or set PAGEFOLD_LOOKS_INSIDE=1";

    match first_without_note(patterns) {
        Ok(None) => Ok(()),
        Ok(Some((name, file))) => bail!(
            "{name} has data, but {} is missing, so a script may have taken it for new. {OPTION}. Otherwise run \
             `pagefold link {}` in this folder, before anything looks",
            file.display(),
            shlex::try_quote(setting)?
        ),
        Err(error) => {
            bail!("the cluster has not said whether a missing file's database has data: {error}. {OPTION}")
        }
    }
}

/// A database that has data, and its missing file. The cluster is not asked if the patterns name only files that are there.
fn first_without_note(patterns: &Files) -> Result<Option<(String, PathBuf)>, pagefold_client::Error> {
    let lacks_note = |file: &PathBuf| note::is_missing(file) && !note::is_removed(file);
    let mut missing = Vec::new();
    for file in patterns.named().filter(lacks_note) {
        if let Place::Pagefold(name) = patterns.place(&file) {
            missing.push((name, file));
        }
    }
    let has_star = patterns.folders_with_star().next().is_some();
    if missing.is_empty() && !has_star {
        return Ok(None);
    }
    let asker = Asker::from_env()?;
    if has_star {
        missing.extend(asker.0.list()?.into_iter().filter_map(|it| {
            let file = patterns.files_for(it.name.as_str()).find(lacks_note)?;
            Some((it.name.to_string(), file))
        }));
    }
    for (name, file) in missing {
        // Another process of this machine may have set it up just now. That left its note first.
        if asker.existence(&name)? == Existence::HasData && lacks_note(&file) {
            return Ok(Some((name, file)));
        }
    }
    Ok(None)
}

/// See [`Files::DOUBTS`]. Nothing is made there unless a process has a doubt. Without a place, every database needs its note.
fn place_for_doubts() -> Option<PathBuf> {
    env::var_os(Files::DOUBTS).map(PathBuf::from).or_else(|| {
        // The program may go on as another user, who can't write this one's own temporary folder.
        let folders = ["/tmp".into(), "/dev/shm".into(), env::temp_dir()];
        let folder = folders.into_iter().find(|it| access(it, Access::WRITE_OK).is_ok())?;
        Some(folder.join(format!("pagefold-doubt-{:032x}", fastrand::u128(..))))
    })
}

/// Gives a missing file its note if its database has data, for a program that asks the kernel itself or lists the folder.
/// One that gets none is barred to programs outside `run`.
fn note_existing_database(patterns: &Files, file: &Path) -> anyhow::Result<()> {
    let Place::Pagefold(name) = patterns.place(file) else { return Ok(()) };
    if !note::is_missing(file) || note::is_removed(file) {
        return Ok(());
    }
    match Asker::from_env().and_then(|asker| asker.existence(&name)) {
        Ok(Existence::HasData) if !needs_folder_among_shared(file) => match link::leave_note(file, &name) {
            // A program may well run in a folder that it can't write. It is then answered as it asks.
            Err(error)
                if matches!(error.kind(), ErrorKind::PermissionDenied | ErrorKind::ReadOnlyFilesystem) => {}
            left => {
                left.with_context(|| format!("{name} has data, but {} cannot be made", file.display()))?
            }
        },
        Ok(_) => {}
        Err(error) => {
            let file = file.display();
            let doubt = format!(
                "{file} is missing, and the cluster has not said whether {name} exists: {error}. If it does, \
                 run `echo moved >{file}`, or the program may take it for new"
            );
            ensure!(!Asker::is_outage(&error), doubt);
            output::warn(&[doubt]);
        }
    }
    if note::is_missing(file) {
        // It may be there already, or its folder may be missing or not ours to write.
        _ = note::bar(&Resolved::new(file).path);
    }
    Ok(())
}

/// Whether the file's folder is missing from one that several users may write. Only the program knows whose it is to be.
fn needs_folder_among_shared(file: &Path) -> bool {
    const OTHERS_WRITE: u32 = 0o022;

    let mut folders = file.ancestors().skip(1).enumerate();
    let nearest = folders.find_map(|(missing, folder)| Some((missing, folder.metadata().ok()?)));
    geteuid().is_root() && nearest.is_some_and(|(missing, it)| missing > 0 && it.mode() & OTHERS_WRITE != 0)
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

/// Refuses a program in which the library could neither load the extension nor say that it has not.
fn ensure_preloadable(program: &Path) -> anyhow::Result<()> {
    const ADVICE: &str = "Build it with the system's SQLite, or set PAGEFOLD_FILES and have it load libpagefold.so, as \
        docs/unchanged-programs.md shows. If it only starts another program, put `pagefold run` directly before that one";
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
