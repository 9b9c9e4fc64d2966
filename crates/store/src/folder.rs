//! Listing and deleting the files in a folder of packs.

use std::fs;
use std::io::{self, ErrorKind};
use std::path::{Path, PathBuf};

use tokio::task::spawn_blocking;

use crate::pack::PackEntry;

#[derive(Clone, Debug)]
pub(crate) struct Folder(pub PathBuf);

impl Folder {
    pub async fn list(&self, folder: &str) -> io::Result<Vec<PackEntry>> {
        let (root, folder) = (self.clone(), folder.to_owned());
        let mut entries = Vec::new();
        spawn_blocking(move || {
            unless_missing(root.walk(Path::new(&folder), &mut entries))?;
            entries.sort_unstable_by(|a, b| a.name.cmp(&b.name));
            Ok(entries)
        })
        .await?
    }

    /// The caller may go on to forget the pack, so a power loss must not bring it back.
    pub async fn delete(&self, name: &str) -> io::Result<()> {
        let (root, path) = (self.0.clone(), self.0.join(name));
        spawn_blocking(move || {
            unless_missing(fs::remove_file(&path))?;
            let folders = || path.ancestors().skip(1);
            // This removes only an empty one.
            let _ = folders().take_while(|folder| *folder != root).try_for_each(fs::remove_dir);
            // Others remove empty folders too, so the deepest that is left is found by opening it.
            for folder in folders().take_while(|folder| folder.starts_with(&root)) {
                match fs::File::open(folder) {
                    Ok(folder) => return folder.sync_all(),
                    Err(error) => unless_missing(Err(error))?,
                }
            }
            Ok(())
        })
        .await?
    }

    fn walk(&self, folder: &Path, entries: &mut Vec<PackEntry>) -> io::Result<()> {
        for entry in fs::read_dir(self.0.join(folder))? {
            let entry = entry?;
            let name = folder.join(entry.file_name());
            unless_missing(entry.metadata().and_then(|file| {
                if file.is_dir() {
                    return self.walk(&name, entries);
                }
                entries.push(PackEntry {
                    name: name.to_string_lossy().into(),
                    size: file.len(),
                    stored: file.modified()?,
                });
                Ok(())
            }))?;
        }
        Ok(())
    }
}

/// Others delete while this looks.
fn unless_missing(result: io::Result<()>) -> io::Result<()> {
    result.or_else(|error| match error.kind() {
        ErrorKind::NotFound | ErrorKind::NotADirectory => Ok(()),
        _ => Err(error),
    })
}
