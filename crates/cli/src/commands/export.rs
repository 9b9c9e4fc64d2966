use std::fs::{File, Permissions};
use std::io::Write;
use std::os::unix::fs::PermissionsExt;
use std::path::{Path, PathBuf};

use anyhow::{Context, ensure};
use pagefold_client::note::with_suffix;
use pagefold_client::{At, Client, Connection, Name, Purpose, Target};

use crate::options::{When, busy_handler};
use crate::output;
use crate::source::SIDE_FILES;

const CHUNK_BYTES: usize = 1 << 20;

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
    let has_content = |path: &Path| path.metadata().is_ok_and(|metadata| metadata.len() > 0);
    ensure!(!file.exists() || file.is_file(), "that is not a regular file; name a new one");
    ensure!(*force || !has_content(file), "the file exists; choose another, or pass --force to replace it");
    for side_file in SIDE_FILES.map(|suffix| with_suffix(file, suffix)) {
        ensure!(!has_content(&side_file), "SQLite would apply {} to it; move that away", side_file.display());
    }

    let mut db = open(Client::from_env()?, name, when.at())?;
    let length = db.size();

    let folder = file.parent().filter(|folder| !folder.as_os_str().is_empty()).unwrap_or(Path::new("."));
    let mut partial =
        tempfile::Builder::new().permissions(Permissions::from_mode(0o644)).tempfile_in(folder)?;
    let progress = output::progress("exporting", length);
    copy(&mut db, |chunk| {
        progress.inc(chunk.len() as u64);
        Ok(partial.write_all(chunk)?)
    })?;
    partial.as_file().sync_all()?;
    partial.persist(file)?;
    File::open(folder)?.sync_all()?;
    drop(progress);
    let (size, version, time) = (output::size(length), db.version(), output::time(db.time()));
    output::print(format!("Exported {size}: version {version}, committed at {time}."))
}

/// One version, as a file to be read.
pub fn open(client: Client, name: &Name, at: At) -> anyhow::Result<Connection> {
    let mut db =
        Connection::open(client, Target { name: name.to_string(), at, create: false, read_only: true })?;
    db.begin(Purpose::Read, &mut busy_handler())?;
    Ok(db)
}

/// Gives `write` the whole file in order.
pub fn copy(db: &mut Connection, mut write: impl FnMut(&[u8]) -> anyhow::Result<()>) -> anyhow::Result<()> {
    let mut chunk = vec![0; CHUNK_BYTES];
    for offset in (0..db.size()).step_by(CHUNK_BYTES) {
        let filled = db.read(&mut chunk, offset, &mut busy_handler())?;
        write(&chunk[..filled])?;
    }
    Ok(db.inspect()?)
}
