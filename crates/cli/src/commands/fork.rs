use std::fs::{self, File};
use std::os::unix::fs::FileExt;

use anyhow::{Context, ensure};
use pagefold_access::Scope;
use pagefold_client::{Admin, At, Client, Connection, Name, Purpose, Settings, Target};
use pagefold_format::header::{self, Header};
use pagefold_format::{Label, Version};

use super::create::download;
use crate::options::{self, When, busy_handler};
use crate::pattern::CLEARING;
use crate::scrub::scrub;
use crate::{output, working_copy};

/// Make a new database from one version of another, without copying it
///
/// The two share their packs and their past, and go their own ways from there. Either can be dropped. A token reads the
/// versions from before the fork only if its scope covers the database that made them.
///
/// The fork may be another tenant's, now or later. So the version is first read whole. If deleted rows have left
/// anything in it, the fork begins with one more version, which clears that.
#[derive(clap::Args)]
pub struct Args {
    /// The database to start from
    name: Name,
    /// The new database
    new: Name,
    #[command(flatten)]
    when: When,
    // Gains a fork that takes the same time for any size. Off because its readers could then find rows that its parent had
    // deleted. Turn it on if both have the same readers. See journal/bugs/fork-gives-tenant-deleted-rows.md.
    /// Whoever can read the fork may see what was deleted before it, so read and clear nothing
    #[arg(long)]
    same_tenant: bool,
}

pub fn run(Args { name, new, when, same_tenant }: Args) -> anyhow::Result<()> {
    ensure!(
        Scope::parent_of_working_copy(new.as_str()).is_none(),
        "names like {new} are kept for Pagefold's working copies, which it deletes"
    );
    // A client that has opened the parent before would ask twice if it is refused, and so be logged twice.
    let admin = Admin::new(Client::new(Settings::from_env()?)?);
    if same_tenant {
        admin.fork_for_same_tenant(name.as_str(), new.as_str(), when.at())?;
    } else {
        fork_without_remains(&admin, &name, &new, when.at())?;
    }
    output::print(format!("Forked {name} as {new}."))
}

/// The clearing is done in a fork in between. So the new name never has a version with remains as its first in sight.
fn fork_without_remains(admin: &Admin, name: &Name, new: &Name, at: At) -> anyhow::Result<()> {
    let _reading = output::spinner("looking for what deleted rows have left");
    // A scope that covers both this and the new name must cover the parent's too.
    let separator = if new.as_str().starts_with(&format!("{name}.")) { '-' } else { '.' };
    let room = Scope::ROOM_FOR_CLEARED_PARENT;
    let prefix = format!(
        "{:.room$}{separator}{:.8}",
        name.as_str(),
        blake3::hash(new.as_str().as_bytes()).to_hex().as_str()
    );
    let between = format!("{prefix}{:08x}{CLEARING}", fastrand::u32(..));
    let mut inspector = options::admin()?.inspect(name.as_str())?;
    // The version's number and its clearing would mean something else to another database of that name.
    let admin = &admin.expecting(name, inspector.info().listing.id);
    let located = inspector.locate(at);
    drop(inspector);
    let version = match located {
        Ok(commit) => commit.version,
        Err(error) => {
            // The owner is asked all the same, so that the attempt is in the cluster's log.
            return working_copy::with(admin, name.as_str(), at, &between, || Err(error.into()));
        }
    };
    let advice =
        || format!("cannot clear what was deleted from {name}; if {new} may have that, add --same-tenant");
    let Some(clearing) = Clearing::of(name, version).with_context(advice)? else {
        return Ok(admin.fork_for_same_tenant(name.as_str(), new.as_str(), At::Version(version))?);
    };
    for left in admin.list_under(&prefix)?.iter().filter(|it| Scope::is_working_copy(it.name.as_str())) {
        working_copy::delete(admin, left.name.as_str())?;
    }
    let between: Name = between.parse().with_context(advice)?;
    working_copy::with(admin, name.as_str(), At::Version(version), between.as_str(), || {
        let cleared = At::Version(clearing.commit(&between)?);
        Ok(admin.fork_for_same_tenant(between.as_str(), new.as_str(), cleared)?)
    })
}

/// A version without remains, and the pages in which that differs from the stored one.
struct Clearing {
    version: Version,
    file: File,
    page_bytes: usize,
    offsets: Vec<u64>,
}

/// The size of a file's pages, and the hash of each, without what the header says of the file as a whole.
fn hash_pages(file: &File) -> anyhow::Result<(usize, Vec<blake3::Hash>)> {
    let mut start = [0; header::LENGTH];
    file.read_exact_at(&mut start, 0)?;
    let mut page = vec![0; Header::parse(&start).context("it is not a SQLite database")?.page_size.bytes()];
    let (page_bytes, mut hashes) = (page.len(), Vec::new());
    for offset in (0..file.metadata()?.len()).step_by(page_bytes) {
        file.read_exact_at(&mut page, offset)?;
        if offset == 0 {
            header::unstamp(&mut page);
        }
        hashes.push(blake3::hash(&page));
    }
    Ok((page_bytes, hashes))
}

impl Clearing {
    /// `None` if there is nothing to clear.
    fn of(name: &Name, version: Version) -> anyhow::Result<Option<Self>> {
        let copy = download(name, version)?;
        if fs::metadata(copy.file())?.len() == 0 {
            return Ok(None);
        }
        // The pages' hashes take a 128th of the room that a second copy would.
        let (_, stored) = hash_pages(&File::open(copy.file())?)?;
        scrub(&copy.file())?;
        let file = File::open(copy.file())?;
        let (page_bytes, cleared) = hash_pages(&file)?;
        let differing = cleared.iter().enumerate().filter(|(place, hash)| stored.get(*place) != Some(hash));
        let offsets = Vec::from_iter(differing.map(|(place, _)| (place * page_bytes) as u64));
        Ok((!offsets.is_empty()).then_some(Self { version, file, page_bytes, offsets }))
    }

    fn commit(&self, fork: &Name) -> anyhow::Result<Version> {
        let target = Target { name: fork.to_string(), at: At::Latest, create: false, read_only: false };
        let mut db = Connection::open(Client::from_env()?, target)?;
        db.set_note(Some(Label::truncated("pagefold fork: clear what was deleted")));
        db.begin(Purpose::Bulk, &mut busy_handler())?;
        let mut page = vec![0; self.page_bytes];
        db.read(&mut page, 0, &mut busy_handler())?;
        db.begin_write()?;
        // The first page also says where the free list is.
        for offset in [&0].into_iter().chain(&self.offsets) {
            self.file.read_exact_at(&mut page, *offset)?;
            db.write(&page, *offset)?;
        }
        db.truncate(self.file.metadata()?.len())?;
        db.commit(&mut busy_handler())?;
        ensure!(db.version() <= self.version.next(), "somebody else has written to {fork}");
        Ok(db.version())
    }
}
