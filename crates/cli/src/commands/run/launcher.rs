//! Whether the shell script that has started `pagefold run` may have looked for a file first. Nothing of ours hears that look.

use std::ffi::OsString;
use std::fs;
use std::path::Path;

use procfs::process::Process;

const SHELLS: [&str; 6] = ["sh", "bash", "dash", "ksh", "zsh", "busybox"];
const LONGEST_SCRIPT: u64 = 1 << 20;

/// Whether it tests for this file by its name, or for a variable while `command` names the file.
pub fn may_have_looked(file: &Path, command: &[OsString]) -> bool {
    let Some(name) = file.file_name().map(|it| it.to_string_lossy()) else { return false };
    let is_passed = command.iter().any(|word| has_word(&word.to_string_lossy(), &name));
    script()
        .is_some_and(|it| tested(&it).any(|path| has_word(path, &name) || is_passed && path.contains('$')))
}

fn has_word(text: &str, name: &str) -> bool {
    let is_in_name = |it: char| it.is_alphanumeric() || "._-".contains(it);
    text.match_indices(name)
        .any(|(at, _)| !text[..at].ends_with(is_in_name) && !text[at + name.len()..].starts_with(is_in_name))
}

/// The parent's arguments and the files among them, if it is a shell.
fn script() -> Option<String> {
    let parent = Process::new(std::os::unix::process::parent_id().try_into().ok()?).ok()?;
    let is_shell = SHELLS.contains(&parent.exe().ok()?.file_name()?.to_str()?);
    let (folder, words) = (parent.cwd().ok()?, parent.cmdline().ok().filter(|_| is_shell)?);
    // A shell keeps its script open on a descriptor above 9, wherever it has gone since.
    let open = fs::read_dir(format!("/proc/{}/fd", parent.pid)).ok()?.flatten();
    let open = open.filter(|it| it.file_name().len() > 1).map(|it| it.path());
    let files = words.iter().skip(1).map(|word| folder.join(word)).chain(open);
    let small =
        files.filter(|file| file.metadata().is_ok_and(|it| it.is_file() && it.len() <= LONGEST_SCRIPT));
    let texts: Vec<_> = small.filter_map(|file| fs::read_to_string(file).ok()).collect();
    Some([words, texts].concat().join("\n"))
}

/// The operands of `test -e`, `[ ! -f … ]` and their like.
fn tested(script: &str) -> impl Iterator<Item = &str> {
    let lines = script.lines().filter(|line| !line.trim_start().starts_with('#'));
    let words = lines.flat_map(str::split_whitespace).filter(|word| *word != "!");
    let triples = words.clone().zip(words.clone().skip(1)).zip(words.skip(2));
    triples.filter_map(|((before, flag), path)| {
        let is_test = ["test", "[", "&&", "||", "-a", "-o"].iter().any(|it| before.ends_with(it));
        (is_test && ["-e", "-f", "-s", "-r", "-w"].contains(&flag)).then_some(path)
    })
}
