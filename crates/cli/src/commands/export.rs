use std::fs::{File, Permissions};
use std::io::Write;
use std::os::unix::fs::PermissionsExt;
use std::path::{Path, PathBuf};

use anyhow::{Context, ensure};
use pagefold_client::{Client, Connection, Name, Purpose, Target};

use crate::options::{When, patience};
use crate::output;
use crate::source::{SIDE_FILES, with_suffix};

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

    let mut db = Connection::open(
        Client::from_env()?,
        Target { name: name.to_string(), at: when.at(), create: false, read_only: true },
    )?;
    db.begin(Purpose::Read, &mut patience())?;
    let length = db.size();

    let folder = file.parent().filter(|folder| !folder.as_os_str().is_empty()).unwrap_or(Path::new("."));
    let mut partial =
        tempfile::Builder::new().permissions(Permissions::from_mode(0o644)).tempfile_in(folder)?;
    let progress = output::progress("exporting", length);
    let mut chunk = vec![0; CHUNK_BYTES];
    for offset in (0..length).step_by(CHUNK_BYTES) {
        let filled = db.read(&mut chunk, offset, &mut patience())?;
        partial.write_all(&chunk[..filled])?;
        progress.set_position(offset);
    }
    db.inspect()?;
    partial.as_file().sync_all()?;
    partial.persist(file)?;
    File::open(folder)?.sync_all()?;
    drop(progress);
    let (size, version, time) = (output::size(length), db.version(), output::time(db.time()));
    output::print(format!("Exported {size}: version {version}, committed at {time}."))
}
