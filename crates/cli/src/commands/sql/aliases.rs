//! A file that a script has used stays attached until our transaction ends. So the next under its name needs another.

use std::collections::HashMap;

use super::text;

/// The script with a new name for each file that it attaches under one that it has detached.
///
/// A name that may stand for something else too is left as it is, and SQLite then refuses to attach it again.
pub fn set_apart(script: &str) -> String {
    if !text::code(script).any(|word| word.eq_ignore_ascii_case("detach")) {
        return script.into();
    }
    let code = Vec::from_iter(text::code(script));
    let words = Vec::from_iter(
        code.iter().map(|it| it.trim_matches(['"', '\'', '`', '[', ']']).to_ascii_lowercase()),
    );
    let mut verb = "";
    let uses = Vec::from_iter((0..code.len()).map(|at| {
        if at == 0 || code[at - 1] == ";" {
            verb = &words[at];
        }
        match (verb, code.get(at + 1).copied()) {
            ("attach", None | Some(";")) => Use::Attach,
            ("detach", None | Some(";")) => Use::Detach,
            (_, Some(".")) => Use::Prefix,
            _ => Use::Other,
        }
    }));
    let is_plain = |name: &str| {
        let other = match name {
            "old" | "new" => "trigger",
            "excluded" => "conflict",
            _ => name,
        };
        !words
            .iter()
            .zip(&uses)
            .any(|(word, used)| matches!(used, Use::Other) && [name, other].contains(&&**word))
    };
    let (mut detached, mut renamed, mut copied) = (HashMap::<&str, usize>::new(), String::new(), 0);
    for ((written, word), used) in code.iter().zip(&words).zip(&uses) {
        if let Some(count) = detached.get(&**word) {
            let start = written.as_ptr().addr() - script.as_ptr().addr();
            renamed +=
                &format!("{}\"{} ({})\"", &script[copied..start], word.replace('"', "\"\""), count + 1);
            copied = start + written.len();
        }
        if matches!(used, Use::Detach) && is_plain(word) {
            *detached.entry(word).or_default() += 1;
        }
    }
    renamed + &script[copied..]
}

enum Use {
    Attach,
    Detach,
    Prefix,
    Other,
}
