//! Damages the files of a node that is not running, as a bad disk or a power loss would.

use std::fs::{self, File};
use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};

use anyhow::Result;
use fastrand::Rng;
use rustix::fs::{SeekFrom, seek};

/// How many places of a file are overwritten.
const SCRIBBLES: usize = 20;
const BLOCK: usize = 4096;
/// A longer file holds a log or a store, and a shorter one what is said about them.
const LARGE: u64 = 100_000;

#[derive(Clone, Copy, Debug)]
enum Damage {
    /// Its first 16 KB are zeros.
    ZeroedHead,
    /// Some blocks that held data have 64 other bytes.
    Scribbled,
    /// It ends in the middle of its data.
    Truncated,
    Deleted,
}

/// Damages one file in a folder, most often a large one, or all of them. Says what it did.
pub fn inflict(folder: &Path, rng: &mut Rng) -> Result<String> {
    let damage = [Damage::ZeroedHead, Damage::Scribbled, Damage::Truncated, Damage::Deleted][rng.usize(..4)];
    let mut files = files_under(folder)?;
    files.sort();
    let large: Vec<_> = files.iter().filter(|(length, _)| *length > LARGE).collect();
    let chosen = match rng.u8(..5) {
        0 => None,
        1 => rng.choice(&files),
        _ => rng.choice(large),
    };
    let Some((_, path)) = chosen else {
        files.iter().try_for_each(|(_, path)| damage.apply(path, rng))?;
        return Ok(format!("every file {damage:?}"));
    };
    damage.apply(path, rng)?;
    Ok(format!("{} {damage:?}", path.strip_prefix(folder)?.display()))
}

impl Damage {
    fn apply(self, path: &Path, rng: &mut Rng) -> Result<()> {
        let file = File::options().read(true).write(true).open(path)?;
        match self {
            Self::ZeroedHead => {
                file.write_all_at(&vec![0; file.metadata()?.len().min(16_384) as usize], 0)?
            }
            Self::Scribbled => {
                for block in rng.choose_multiple(blocks_with_data(&file)?, SCRIBBLES) {
                    let mut bytes = [0; 64];
                    rng.fill(&mut bytes);
                    file.write_all_at(&bytes, block + rng.usize(..BLOCK - bytes.len()) as u64)?;
                }
            }
            Self::Truncated => file.set_len(rng.choice(blocks_with_data(&file)?).unwrap_or(0))?,
            Self::Deleted => fs::remove_file(path)?,
        }
        Ok(())
    }
}

/// Where the blocks begin that are not all zeros. Logs are allocated ahead, and an OSD's file is mostly holes.
fn blocks_with_data(file: &File) -> Result<Vec<u64>> {
    let (mut blocks, mut block, mut position) = (Vec::new(), [0; BLOCK], 0);
    while let Ok(start) = seek(file, SeekFrom::Data(position)) {
        let length = file.read_at(&mut block, start)?;
        if block[..length].iter().any(|&byte| byte != 0) {
            blocks.push(start);
        }
        position = start + BLOCK as u64;
    }
    Ok(blocks)
}

/// Each file that begins with data, and its length. One that is only allocated ahead is not worth damaging.
fn files_under(folder: &Path) -> Result<Vec<(u64, PathBuf)>> {
    let mut files = Vec::new();
    for entry in fs::read_dir(folder).into_iter().flatten() {
        let entry = entry?;
        let (path, metadata) = (entry.path(), entry.metadata()?);
        let mut head = [0; BLOCK];
        if metadata.is_dir() {
            files.extend(files_under(&path)?);
        } else if metadata.is_file() && File::open(&path)?.read_at(&mut head, 0)? > 0 && head != [0; BLOCK] {
            files.push((metadata.len(), path));
        }
    }
    Ok(files)
}
