//! The slot numbers in `api.rs` are typed by hand. A wrong one calls another function of SQLite's.

use std::io::Write;
use std::process::{Command, Stdio};

const API: &str = include_str!("../src/api.rs");

/// The functions that take any number of arguments or may be missing, and so can't be in the list: each by its type's name there.
const UNLISTED: [(&str, &str); 10] = [
    ("Authorize", "set_authorizer"),
    ("Serialize", "serialize"),
    ("Deserialize", "deserialize"),
    ("WalHook", "wal_hook"),
    ("Mprintf", "mprintf"),
    ("Log", "log"),
    ("Expired", "expired"),
    ("Used", "compileoption_used"),
    ("Profile", "profile"),
    ("Progress", "progress_handler"),
];

/// Each slot that `api.rs` uses, and the function that it expects there.
fn slots() -> Vec<(usize, &'static str)> {
    let list = API.split_once("\nroutines! {").unwrap().1.split_once("\n}").unwrap().0;
    let mut slots = Vec::new();
    for entry in list.split_terminator(';') {
        let declaration =
            entry.lines().map(str::trim).find(|line| !line.is_empty() && !line.starts_with("//"));
        let Some(declaration) = declaration else { continue };
        let (slot, signature) = declaration.split_once(" fn ").unwrap();
        slots.push((slot.parse().unwrap(), signature.split_once('(').unwrap().0));
    }
    for call in API.split(".routine::<").skip(1).filter(|call| !call.starts_with("unsafe extern")) {
        let (type_name, rest) = call.split_once(">(").unwrap();
        let (_, name) = UNLISTED.iter().find(|(known, _)| *known == type_name).expect("add it to UNLISTED");
        slots.push((rest.split_once(')').unwrap().0.parse().unwrap(), name));
    }
    slots
}

/// Whether the C compiler finds each function in its slot, in the system's `sqlite3ext.h`.
fn check(slots: &[(usize, &str)]) -> Result<(), String> {
    let mut source = String::from("#include <stddef.h>\n#include <sqlite3ext.h>\n");
    for (slot, name) in slots {
        let holds = format!("offsetof(sqlite3_api_routines, {name}) == {slot} * sizeof(void *)");
        source += &format!("_Static_assert({holds}, \"{name} is not in slot {slot}\");\n");
    }
    let mut command = Command::new("cc");
    command.args(["-fsyntax-only", "-x", "c", "-"]).stdin(Stdio::piped()).stderr(Stdio::piped());
    let compiler = command.spawn().unwrap();
    compiler.stdin.as_ref().unwrap().write_all(source.as_bytes()).unwrap();
    let result = compiler.wait_with_output().unwrap();
    if result.status.success() { Ok(()) } else { Err(String::from_utf8_lossy(&result.stderr).into()) }
}

#[test]
fn every_slot_holds_the_function_that_we_call_through_it() {
    let slots = slots();
    assert!(slots.iter().any(|(_, name)| *name == "step") && slots.iter().any(|(_, name)| *name == "log"));
    check(&slots).unwrap_or_else(|complaints| panic!("{complaints}"));
}

#[test]
fn a_wrong_slot_is_noticed() {
    assert!(check(&[(95, "step")]).unwrap_err().contains("step is not in slot 95"));
}
