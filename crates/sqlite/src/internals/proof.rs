//! Finding a [`Layout`], and proving `structs`, with statements of our own in a scratch connection.
//!
//! Nothing is searched for by following pointers at a guess. A statement's numbers must be where they are declared to be
//! before its pointers are followed, and then all that is read through those must be what `EXPLAIN` says.

use std::ffi::CStr;

use pagefold_bytecode::{Listed, Origin, P4, SortColumn, Value};
use pagefold_format::tree::Collation;

use super::program::{Layout, Listing, P4Type};
use super::structs::{CollSeq, Vdbe, VdbeOp};
use crate::query::{Query, Scratch};

/// With every option for debugging, neither an instruction nor a value is longer than this.
const LONGEST_STRUCT: usize = 128;
/// SQLite's build always gives this opcode the highest number.
const LAST_OPCODE: &[u8] = b"Abortable";

const SCHEMA: &CStr = c"CREATE TABLE s(a INT DEFAULT 7, b TEXT AS (a), c REAL AS (a) STORED, d ANY) STRICT; \
    CREATE TRIGGER own AFTER INSERT ON s BEGIN DELETE FROM s WHERE a = 'text'; END";

const KEYED_TABLES: &CStr = c"CREATE TABLE other_key(a INT PRIMARY KEY, b); \
    CREATE TABLE rowid_key(a INTEGER PRIMARY KEY, b UNIQUE); CREATE TABLE no_key(a UNIQUE, b)";

/// Between them, these have a `p4` of every type.
const SAMPLES: [&str; 4] = [
    "SELECT ? < ? COLLATE BINARY, ? < ? COLLATE NOCASE, ? < ? COLLATE RTRIM, 2.5, 12345678901, x'0a'",
    "SELECT max(a), abs(?), match(?, ?) FROM s GROUP BY d ORDER BY 1 COLLATE NOCASE DESC NULLS FIRST",
    "SELECT a, d FROM s UNION ALL SELECT a, d FROM s ORDER BY 2, 1",
    "INSERT INTO s(a) VALUES (1)",
];

/// The opcodes whose `p4` has one type there, if it has any. The newest versions have none for `Int64` and `Real`.
const TELLING_OPCODES: [(&str, P4Type); 11] = [
    ("Transaction", P4Type::Int32),
    ("Int64", P4Type::Int64),
    ("Real", P4Type::Real),
    ("Column", P4Type::Mem),
    ("Lt", P4Type::CollSeq),
    ("SorterOpen", P4Type::KeyInfo),
    ("AggFinal", P4Type::FuncDef),
    ("Function", P4Type::FuncCtx),
    ("Permutation", P4Type::IntArray),
    ("Program", P4Type::SubProgram),
    ("TypeCheck", P4Type::Table),
];

const COLLATIONS: [(&str, Collation); 3] =
    [("BINARY", Collation::Binary), ("NOCASE", Collation::NoCase), ("RTRIM", Collation::RTrim)];

/// An automatic extension runs in the scratch connection too, and may have replaced a collation there.
const ARE_COLLATIONS_PLAIN: &str = "SELECT 'B' < 'a' AND 'a' < 'a ' AND 'z' < 'é' AND 'a10' < 'a9' \
    AND 'a' = 'A' COLLATE NOCASE AND 'É' < 'é' COLLATE NOCASE AND '_' < 'A' COLLATE NOCASE \
    AND 'z' < 'é' COLLATE NOCASE AND 'a' = 'a ' COLLATE RTRIM AND ' a' < 'B' COLLATE RTRIM AND 'B' < 'a' COLLATE RTRIM";

/// A row of `EXPLAIN`.
struct Row {
    address: usize,
    opcode: String,
    operands: [i32; 3],
    p4: Option<Vec<u8>>,
    p5: u16,
}

pub fn prove(scratch: &Scratch) -> Option<Layout> {
    let mut layout = measure(scratch)?;
    layout.opcodes = name_opcodes(scratch, &layout)?;
    scratch.execute(SCHEMA)?;
    let mut all = Vec::new();
    for sample in SAMPLES {
        let mut explain = scratch.query(&format!("EXPLAIN {sample}"))?;
        learn_types(&mut layout, &mut explain)?;
        // SAFETY: the statement is ours alone.
        let listing = unsafe { layout.listing(scratch.api(), explain.raw()) }.ok()?;
        is_explained_by(&listing, &mut explain).then_some(())?;
        all.extend(listing.routines.into_iter().flatten().map(|listed| listed.p4));
    }
    let is_proved = has_what_explain_leaves_out(&all)
        && tells_other_keys(scratch, &layout) == Some(true)
        && has_bindings(scratch, &layout) == Some(true)
        && has_plain_collations(scratch, &layout) == Some(true);
    is_proved.then_some(layout)
}

/// Checks the fields of a statement and of its connection, and finds the sizes of an instruction and of a value.
fn measure(scratch: &Scratch) -> Option<Layout> {
    let (api, db) = (scratch.api(), scratch.raw());
    let mut explain = scratch.query("EXPLAIN SELECT 1234567, 7654321")?;
    let rows = rows(&mut explain)?;
    explain.step()?;
    let statement = explain.raw().cast::<Vdbe>();
    // SAFETY: every version's statement and connection are longer than what is declared of them. Each pointer that is
    // followed lies between fields that have been found to be right.
    unsafe {
        let [first, second] = [0, 1].map(|column| api.column_value(explain.raw(), column).addr());
        let (value_size, connection) = (second.wrapping_sub(first), (*statement).connection);
        let is_as_declared = connection.addr() == db.addr()
            && value_size <= LONGEST_STRUCT
            && first.wrapping_sub((*statement).registers.addr()) == value_size
            && (*statement).count as usize == rows.len()
            && (*connection).newest_statement.addr() == api.next_stmt(db, std::ptr::null_mut()).addr()
            && (*connection).database_count == 2
            && (*(*connection).databases).name == api.db_name(db, 0)
            && !(*(*connection).databases).btree.is_null()
            && (*(*connection).databases.add(1)).name == api.db_name(db, 1);
        is_as_declared.then_some(())?;
        let fits = |size: &usize| {
            rows.iter()
                .all(|row| (*(*statement).instructions.byte_add(row.address * size)).operands == row.operands)
        };
        let instruction_size =
            (size_of::<VdbeOp>()..=LONGEST_STRUCT).step_by(align_of::<VdbeOp>()).find(fits)?;
        let (opcodes, p4_types, collations) = Default::default();
        Some(Layout { instruction_size, value_size, opcodes, p4_types, collations })
    }
}

/// Gives an instruction each number in turn, and has `EXPLAIN`, which runs nothing, say what that is called.
fn name_opcodes(scratch: &Scratch, layout: &Layout) -> Option<Vec<&'static str>> {
    let (mut explain, mut names) = (scratch.query("EXPLAIN SELECT 1")?, Vec::new());
    // SAFETY: the statement is ours alone. Its last instruction is a `Goto` with no `p4`, and no number is tried beyond
    // the last that has a name.
    unsafe {
        let statement = explain.raw().cast::<Vdbe>();
        let count = (*statement).count as usize;
        let opcode = &raw mut (*layout.instruction((*statement).instructions, count - 1)).opcode;
        let original = opcode.read();
        for number in 0..=u8::MAX {
            opcode.write(number);
            let is_there = (0..count).all(|_| explain.step() == Some(true));
            let name = is_there.then(|| explain.text(1).map(<[u8]>::to_vec)).flatten();
            opcode.write(original);
            explain.reset();
            let name = name?;
            let is_last = name == LAST_OPCODE;
            // This happens once for each copy of SQLite.
            names.push(&*String::from_utf8(name).ok()?.leak());
            if is_last {
                return Some(names);
            }
        }
    }
    None
}

/// Notes the numbers of the types of `p4`, and the functions of the collations, in a statement's own routine.
fn learn_types(layout: &mut Layout, explain: &mut Query) -> Option<()> {
    let (rows, statement) = (rows(explain)?, explain.raw().cast::<Vdbe>());
    for (_, row) in rows.iter().enumerate().take_while(|(at, row)| row.address == *at) {
        let Some(&(_, p4_type)) = TELLING_OPCODES.iter().find(|(name, _)| *name == row.opcode) else {
            continue;
        };
        let Some(text) = row.p4.as_ref().filter(|text| !text.is_empty()) else { continue };
        // SAFETY: `EXPLAIN` has just listed this instruction, and has said which collation it points to, if any.
        unsafe {
            let raw = layout.instruction((*statement).instructions, row.address).read();
            match layout.p4_types.iter().find(|(number, known)| *number == raw.p4_type || *known == p4_type) {
                Some(known) => (*known == (raw.p4_type, p4_type)).then_some(())?,
                None => layout.p4_types.push((raw.p4_type, p4_type)),
            }
            if p4_type == P4Type::CollSeq {
                let (_, collation) = COLLATIONS.iter().find(|(name, _)| text.starts_with(name.as_bytes()))?;
                let own = raw.p4.pointer.cast::<CollSeq>();
                (*own).context.is_null().then_some(())?;
                layout.collations.push(((*own).compare.addr(), *collation));
            }
        }
    }
    Some(())
}

fn has_what_explain_leaves_out(all: &[P4]) -> bool {
    let has_function = |name, origin| {
        all.iter().any(|p4| matches!(p4, P4::Function(it) if it.name == name && it.origin == origin))
    };
    let is_the_table = |p4: &P4| {
        let P4::Table(columns) = p4 else { return false };
        let expected = [(b'D', false, false), (b'B', true, true), (b'E', true, false), (b'A', false, false)];
        columns.iter().map(|it| (it.affinity, it.is_generated, it.is_virtual)).eq(expected)
    };
    // SQLite defines `match` in each connection, just as an application would.
    has_function("abs", Origin::Builtin)
        && has_function("match", Origin::Arbitrary)
        && all.iter().any(is_the_table)
        && all.contains(&P4::Value(Value::Blob(vec![0x0a].into())))
}

fn tells_other_keys(scratch: &Scratch, layout: &Layout) -> Option<bool> {
    scratch.execute(KEYED_TABLES)?;
    let has_other_key = |table: &str| {
        let insert = scratch.query(&format!("INSERT INTO {table} VALUES (1, 2)"))?;
        // SAFETY: the statement is ours alone.
        let listing = unsafe { layout.listing(scratch.api(), insert.raw()) }.ok()?;
        Some(listing.routines[0].iter().any(|listed| listed.p4 == P4::TableWithOtherKey))
    };
    Some(has_other_key("other_key")? && !has_other_key("rowid_key")? && !has_other_key("no_key")?)
}

fn has_bindings(scratch: &Scratch, layout: &Layout) -> Option<bool> {
    let values = [Value::Integer(0x5041_4745), Value::Text("text".into()), Value::Real(0.1)];
    let mut query = scratch.query("SELECT ?, ?, ?")?;
    let is_read_back = |(value, index): (&Value, usize)| {
        // SAFETY: the statement is ours alone.
        query.bind(index, value) && unsafe { layout.binding(scratch.api(), query.raw(), index) } == *value
    };
    Some(values.iter().zip(1..).all(is_read_back))
}

fn has_plain_collations(scratch: &Scratch, layout: &Layout) -> Option<bool> {
    let mut query = scratch.query(ARE_COLLATIONS_PLAIN)?;
    let has_all = COLLATIONS.iter().all(|(_, wanted)| layout.collations.iter().any(|(_, it)| it == wanted));
    Some(has_all && query.step()? && query.integer(0) == 1)
}

/// All of them. The statement is left reset.
fn rows(explain: &mut Query) -> Option<Vec<Row>> {
    let mut rows = Vec::new();
    while explain.step()? {
        rows.push(Row {
            address: explain.integer(0) as usize,
            opcode: String::from_utf8_lossy(explain.text(1)?).into(),
            operands: [2, 3, 4].map(|column| explain.integer(column) as i32),
            p4: explain.text(5).map(<[u8]>::to_vec),
            p5: explain.integer(6) as u16,
        });
    }
    explain.reset();
    Some(rows)
}

/// Whether an `EXPLAIN` lists the same instructions, as far as its text tells.
pub fn is_explained_by(listing: &Listing, explain: &mut Query) -> bool {
    let Some(rows) = rows(explain) else { return false };
    let all = || listing.routines.iter().flat_map(|routine| routine.iter().enumerate());
    let agrees = |((address, listed), row): ((usize, &Listed), &Row)| {
        (address, listed.opcode, listed.operands, listed.p5)
            == (row.address, &row.opcode, row.operands, row.p5)
            && is_shown_as(&listed.p4, &String::from_utf8_lossy(row.p4.as_deref().unwrap_or_default()))
    };
    all().count() == rows.len() && all().zip(&rows).all(agrees)
}

fn is_shown_as(p4: &P4, text: &str) -> bool {
    let named = |name: &str| match name {
        "" | "B" => Some(Collation::Binary),
        _ => COLLATIONS.iter().find(|(own, _)| *own == name).map(|(_, collation)| *collation),
    };
    let sorted = |text: &str| {
        let unsigned = text.trim_start_matches('-');
        SortColumn {
            collation: named(unsigned.trim_start_matches("N.")),
            is_descending: text.starts_with('-'),
            is_null_highest: unsigned.starts_with("N."),
        }
    };
    match p4 {
        P4::None => text.is_empty(),
        P4::Integer(number) => text == number.to_string(),
        P4::Value(Value::Integer(number)) => text == number.to_string(),
        P4::Value(Value::Real(number)) => {
            text.parse().is_ok_and(|it: f64| (it - number).abs() <= number.abs() / 1e14)
        }
        P4::Value(Value::Text(own)) => text == String::from_utf8_lossy(own),
        P4::Collation(own) => text.strip_suffix("-8").is_some_and(|name| named(name) == *own),
        P4::Key(columns) => {
            text.trim_end_matches(')').split(',').skip(1).map(sorted).eq(columns.iter().copied())
        }
        P4::Function(own) => text.trim_end_matches(')').rsplit_once('(').is_some_and(|(name, count)| {
            name.eq_ignore_ascii_case(&own.name) && count.parse().ok() == own.arguments
        }),
        P4::Integers(numbers) => text == format!("{numbers:?}").replace(' ', ""),
        P4::Routine { .. } => text == "program",
        P4::Value(_) | P4::Table(_) | P4::TableWithOtherKey | P4::Other => true,
    }
}
