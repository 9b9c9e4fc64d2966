use std::fs::{self, File, Permissions};
use std::io::{self, Seek, Write};
use std::ops::RangeInclusive;
use std::os::unix::fs::{MetadataExt, PermissionsExt, fchown};
use std::path::{Path, PathBuf};
use std::sync::mpsc;
use std::thread;

use anyhow::{Context, ensure};
use pagefold_client::note::{unbar, with_suffix};
use pagefold_client::{Admin, At, Client, Connection, Inspector, Name, Purpose, Target};
use pagefold_format::PageNo;
use pagefold_format::row::Chain;
use rustix::fs::{Advice, XattrFlags, fadvise, fremovexattr, fsetxattr, getxattr};
use rustix::io::Errno;

use crate::options::{When, busy_handler};
use crate::output;
use crate::source::{SIDE_FILES, examine, has_content, resolve};

const CHUNK_BYTES: usize = 1 << 20;
/// How many chunks are asked for at once. The owner unpacks each on one core.
const FETCHERS: usize = 6;
/// Begins the name of a file that is not whole yet.
const PARTIAL: &str = ".pagefold-export-";

/// Copy one version of a database into an ordinary SQLite file
///
/// Writers are not disturbed. The file appears only once it is whole and on disk.
#[derive(clap::Args)]
pub struct Args {
    /// The database
    name: Name,
    /// The file to make
    file: PathBuf,
    #[command(flatten)]
    when: When,
    /// Replace the file if it exists
    #[arg(long)]
    force: bool,
}

pub fn run(args: Args) -> anyhow::Result<()> {
    export(&args).with_context(|| format!("cannot export {} to {}", args.name, args.file.display()))
}

fn export(Args { name, file, when, force }: &Args) -> anyhow::Result<()> {
    let old = examine(file)?;
    ensure!(old.as_ref().is_none_or(|it| it.is_file()), "that is not a regular file; name a new one");
    // It takes the place of what a link leads to, and has its mode.
    let file = &if old.is_some() { resolve(file)? } else { file.clone() };
    ensure!(*force || !has_content(file)?, "the file exists; choose another, or pass --force to replace it");
    for side_file in SIDE_FILES.map(|suffix| with_suffix(file, suffix)) {
        ensure!(
            !has_content(&side_file)?,
            "SQLite would apply {} to it; move that away",
            side_file.display()
        );
    }

    let mut source = open(Client::from_env()?, name, when.at())?;
    let length = source.db.size();

    let folder = file.parent().filter(|folder| !folder.as_os_str().is_empty()).unwrap_or(Path::new("."));
    // A folder need not be readable.
    _ = remove_abandoned(folder);
    let mut partial = tempfile::Builder::new()
        .prefix(PARTIAL)
        .permissions(Permissions::from_mode(if old.is_some() { 0o600 } else { 0o644 }))
        .tempfile_in(folder)?;
    // Where there are no locks, nothing counts as abandoned.
    _ = partial.as_file().lock();
    if let Some(old) = old {
        // Only root can give a file away. If the group can't be kept, its rights don't pass to another.
        _ = fchown(&partial, Some(old.uid()), None);
        let rights = if fchown(&partial, None, Some(old.gid())).is_ok() { 0o777 } else { 0o707 };
        copy_access_list(file, partial.as_file()).context("cannot keep its access control list")?;
        partial.as_file().set_permissions(Permissions::from_mode(old.mode() & rights))?;
    }
    let progress = output::progress("exporting", length);
    copy(&mut source, |chunk| {
        let (offset, bytes) = (partial.stream_position()?, chunk.len() as u64);
        partial.write_all(chunk)?;
        // This has the disk begin now, and not at the end.
        _ = fadvise(&partial, offset, bytes.try_into().ok(), Advice::DontNeed);
        progress.inc(bytes);
        Ok(())
    })?;
    partial.as_file().sync_all()?;
    ensure!(
        *force || !has_content(file)?,
        "the file has been made meanwhile; choose another, or pass --force to replace it"
    );
    if *force || file.symlink_metadata().is_ok() {
        partial.persist(file)?
    } else {
        partial.persist_noclobber(file)?
    };
    unbar(file);
    File::open(folder)?.sync_all()?;
    drop(progress);
    let (size, version, time) = (output::size(length), source.db.version(), output::time(source.db.time()));
    output::print(format!("Exported {size}: version {version}, committed at {time}."))
}

/// Deletes what exports that were killed had copied. Each locks its file before it writes to it.
fn remove_abandoned(folder: &Path) -> io::Result<()> {
    for entry in folder.read_dir()? {
        let entry = entry?;
        if entry.file_name().as_encoded_bytes().starts_with(PARTIAL.as_bytes())
            && entry.metadata().is_ok_and(|it| it.is_file() && it.len() > 0)
            && File::open(entry.path()).is_ok_and(|it| it.try_lock_shared().is_ok())
        {
            _ = fs::remove_file(entry.path());
        }
    }
    Ok(())
}

/// In a file that has such a list, the mode's rights for the group are only a mask.
fn copy_access_list(old: &Path, new: &File) -> rustix::io::Result<()> {
    const NAME: &str = "system.posix_acl_access";
    let mut list = vec![0; 1 << 16];
    match getxattr(old, NAME, &mut list[..]) {
        Ok(length) => fsetxattr(new, NAME, &list[..length], XattrFlags::empty()),
        // The new file may have inherited its folder's.
        Err(Errno::NODATA) => {
            fremovexattr(new, NAME).or_else(|error| (error == Errno::NODATA).then_some(()).ok_or(error))
        }
        Err(Errno::NOTSUP) => Ok(()),
        Err(error) => Err(error),
    }
}

/// One version, as a file to be read.
pub struct Export {
    pub db: Connection,
    /// For fetching the pages of a large one from several threads.
    inspector: Option<Inspector>,
}

pub fn open(client: Client, name: &Name, at: At) -> anyhow::Result<Export> {
    let target = Target { name: name.to_string(), at, create: false, read_only: true };
    let mut db = Connection::open(client.clone(), target)?;
    db.begin(Purpose::Read, &mut busy_handler())?;
    let inspector = (db.size() > CHUNK_BYTES as u64).then(|| Admin::new(client).inspect(name.as_str()));
    Ok(Export { inspector: inspector.transpose()?.filter(|it| it.info().listing.id == db.database()), db })
}

/// Gives `write` the whole file in order.
///
/// Stored pages are fetched ahead, and pass no cache. The connection supplies the rest: page 1, the free list, and any page
/// that has not come, or the reason why it can't.
pub fn copy(
    Export { db, inspector }: &mut Export,
    mut write: impl FnMut(&[u8]) -> anyhow::Result<()>,
) -> anyhow::Result<()> {
    let (version, last) = (db.version(), db.page_count());
    let Some(page_bytes) = db.size().checked_div(last.into()) else { return Ok(()) };
    let length = (CHUNK_BYTES as u64 / page_bytes) as u32;
    let chunks =
        (1..=last).step_by(length as usize).map(|first| first..=last.min(first.saturating_add(length - 1)));
    let free = &inspector.as_mut().map(|it| it.free_pages(version)).transpose()?.unwrap_or_default();
    thread::scope(|scope| {
        let start = |turn| {
            let ((sender, fetched), mut inspector) = (mpsc::sync_channel(1), inspector.as_ref()?.duplicate());
            let mut own = chunks.clone().skip(turn).step_by(FETCHERS);
            let mut fetch = move |pages: RangeInclusive<u32>| {
                let stored = pages.filter(|page| *page > 1 && !free.contains(*page));
                inspector.prefetch(stored.map(PageNo).map(Chain::single).collect(), version)
            };
            scope.spawn(move || own.all(|pages| fetch(pages).is_ok_and(|pages| sender.send(pages).is_ok())));
            Some(fetched)
        };
        let (fetchers, mut buffer) = (Vec::from_iter((0..FETCHERS).map(start)), vec![0; CHUNK_BYTES]);
        for (pages, fetcher) in chunks.clone().zip(fetchers.iter().cycle()) {
            let fetched = fetcher.as_ref().and_then(|it| it.recv().ok()).unwrap_or_default();
            let chunk = &mut buffer[..pages.clone().count() * page_bytes as usize];
            for (number, page) in pages.zip(chunk.chunks_mut(page_bytes as usize)) {
                match fetched.get(&PageNo(number)).filter(|(_, stored)| stored.len() == page.len()) {
                    Some((_, stored)) => page.copy_from_slice(stored),
                    None => _ = db.read(page, u64::from(number - 1) * page_bytes, &mut busy_handler())?,
                }
            }
            write(chunk)?;
        }
        Ok(db.inspect()?)
    })
}
