//! Hrana's answers. Rows become JSON as they are read, so that their size is known while there is time to stop.

use std::io::{self, Write};
use std::sync::Arc;

use axum::body::Bytes;
use rusqlite::Row;
use rusqlite::types::ValueRef;
use serde::Serialize;

use crate::failure::{Failure, Kind};
use crate::memory::{Account, Charge};
use crate::value;

const MOST_BYTES: usize = 32 << 20;
/// An answer is in memory once as rows, with room to grow, and once as a whole.
const COPIES: usize = 3;
/// About what a statement's result takes beside its rows and columns.
const RESULT_BYTES: usize = 100;
const LONG_TEXT: usize = 64 << 10;

#[derive(Clone, Copy)]
pub enum Form {
    Pipeline,
    /// For one batch.
    Cursor,
}

/// What is left for one request's answer.
pub struct Room(Charge);

/// What a statement has given.
#[derive(Default)]
pub struct Rows {
    /// As JSON, or empty for none.
    pub columns: String,
    /// An array of values on each line.
    lines: Vec<u8>,
    pub changes: u64,
    pub rowid: Option<i64>,
}

/// `None` for a step that was skipped.
pub type Outcome = Option<Result<Rows, Failure>>;

pub enum Reply {
    /// One that has only its type.
    Done(&'static str),
    Execute(Rows),
    Batch(Vec<Outcome>),
    /// As JSON.
    Describe(String),
    Autocommit(bool),
}

impl Room {
    pub fn new(account: &Arc<Account>) -> Self {
        Self(account.charge())
    }

    pub fn used(&self) -> usize {
        self.0.bytes() / COPIES
    }

    pub fn go_back_to(&mut self, used: usize) {
        self.0.reduce_to(used * COPIES);
    }

    pub fn take(&mut self, bytes: usize) -> Result<(), Failure> {
        if self.used() + bytes > MOST_BYTES {
            let megabytes = MOST_BYTES >> 20;
            return Err(
                Kind::TooLarge.because(format!("the answer would be over {megabytes} MiB; ask for less"))
            );
        }
        self.0.add(bytes * COPIES)
    }

    pub fn take_for_result(&mut self, text: &str) -> Result<(), Failure> {
        self.take(RESULT_BYTES + text.len())
    }

    /// The failure, if there is room for its words. An unknown outcome is told all the same.
    pub fn charged(&mut self, failure: Failure) -> Failure {
        if failure.kind.ends_stream() {
            failure
        } else {
            self.take_for_result(&failure.message).err().unwrap_or(failure)
        }
    }

    /// The memory stays charged until the answer has been sent.
    pub fn into_answer(self, form: Form, baton: Option<&str>, replies: &[Result<Reply, Failure>]) -> Bytes {
        struct Body(Vec<u8>, #[expect(dead_code, reason = "it is kept to be dropped")] Room);
        impl AsRef<[u8]> for Body {
            fn as_ref(&self) -> &[u8] {
                &self.0
            }
        }
        let mut json = Vec::with_capacity(self.used() + 2 * RESULT_BYTES);
        write_answer(&mut json, form, baton, replies).expect("a vector takes all");
        Bytes::from_owner(Body(json, self))
    }
}

impl Rows {
    pub fn push(&mut self, row: &Row<'_>, room: &mut Room) -> Result<(), Failure> {
        let (lines, mut start) = (&mut self.lines, b'[');
        for column in 0..row.as_ref().column_count() {
            let value = row.get_ref(column).map_err(|why| Kind::NoMemory.because(why))?;
            // As JSON a text may be six times as long, so a long one's room is taken before it is written.
            let mut foreseen = Length(0);
            if matches!(value, ValueRef::Text(text) if text.len() > LONG_TEXT) {
                value::write(&mut foreseen, value).expect("it only counts");
                room.take(foreseen.0)?;
            }
            let before = lines.len();
            lines.push(std::mem::replace(&mut start, b','));
            value::write(lines, value).expect("a vector takes all");
            room.take(lines.len() - before - foreseen.0)?;
        }
        lines.extend(b"]\n");
        room.take(2)
    }

    fn columns(&self) -> &str {
        if self.columns.is_empty() { "[]" } else { &self.columns }
    }

    fn lines(&self) -> impl Iterator<Item = &[u8]> {
        self.lines.split(|byte| *byte == b'\n').filter(|line| !line.is_empty())
    }

    fn write_end(&self, out: &mut Vec<u8>) -> io::Result<()> {
        let rowid = json(&self.rowid.map(|rowid| rowid.to_string()));
        write!(out, r#","affected_row_count":{},"last_insert_rowid":{rowid}}}"#, self.changes)
    }

    fn write(&self, out: &mut Vec<u8>) -> io::Result<()> {
        write!(out, r#"{{"cols":{},"rows":"#, self.columns())?;
        write_list(out, self.lines(), Write::write_all)?;
        self.write_end(out)
    }
}

/// Counts the bytes that are written to it.
struct Length(usize);

impl Write for Length {
    fn write(&mut self, bytes: &[u8]) -> io::Result<usize> {
        self.0 += bytes.len();
        Ok(bytes.len())
    }

    fn flush(&mut self) -> io::Result<()> {
        Ok(())
    }
}

/// Python's client ends a cursor's line at each of the characters that this escapes.
pub fn json(value: &impl Serialize) -> String {
    let text = serde_json::to_string(value).expect("it has no map");
    match text.is_ascii() {
        true => text,
        false => {
            text.replace('\u{85}', r"\u0085").replace('\u{2028}', r"\u2028").replace('\u{2029}', r"\u2029")
        }
    }
}

fn write_list<T>(
    out: &mut Vec<u8>,
    items: impl IntoIterator<Item = T>,
    write: impl Fn(&mut Vec<u8>, T) -> io::Result<()>,
) -> io::Result<()> {
    out.push(b'[');
    for (place, item) in items.into_iter().enumerate() {
        out.extend((place > 0).then_some(b','));
        write(out, item)?;
    }
    out.write_all(b"]")
}

fn write_answer(
    out: &mut Vec<u8>,
    form: Form,
    baton: Option<&str>,
    replies: &[Result<Reply, Failure>],
) -> io::Result<()> {
    let write_failure =
        |out: &mut Vec<u8>, failure| write!(out, r#"{{"type":"error","error":{}}}"#, json(failure));
    write!(out, r#"{{"baton":{},"base_url":null"#, json(&baton))?;
    match (form, replies) {
        (Form::Cursor, [Ok(Reply::Batch(outcomes))]) => {
            out.write_all(b"}\n")?;
            outcomes.iter().enumerate().try_for_each(|(step, outcome)| write_step(out, step, outcome))
        }
        (Form::Cursor, [Err(failure)]) => {
            out.write_all(b"}\n")?;
            write_failure(out, failure).and_then(|()| writeln!(out))
        }
        _ => {
            out.write_all(br#","results":"#)?;
            write_list(out, replies, |out, reply| match reply {
                Ok(reply) => write_reply(out, reply),
                Err(failure) => write_failure(out, failure),
            })?;
            out.write_all(b"}")
        }
    }
}

fn write_reply(out: &mut Vec<u8>, reply: &Reply) -> io::Result<()> {
    out.write_all(br#"{"type":"ok","response":{"type":"#)?;
    match reply {
        Reply::Done(kind) => write!(out, r#""{kind}""#)?,
        Reply::Describe(result) => write!(out, r#""describe","result":{result}"#)?,
        Reply::Autocommit(is_on) => write!(out, r#""get_autocommit","is_autocommit":{is_on}"#)?,
        Reply::Execute(rows) => {
            out.write_all(br#""execute","result":"#)?;
            rows.write(out)?;
        }
        Reply::Batch(outcomes) => {
            out.write_all(br#""batch","result":{"step_results":"#)?;
            write_list(out, outcomes, |out, outcome| match outcome {
                Some(Ok(rows)) => rows.write(out),
                _ => out.write_all(b"null"),
            })?;
            let failures = Vec::from_iter(outcomes.iter().map(|it| it.as_ref()?.as_ref().err()));
            write!(out, r#","step_errors":{}}}"#, json(&failures))?;
        }
    }
    out.write_all(b"}}")
}

fn write_step(out: &mut Vec<u8>, step: usize, outcome: &Outcome) -> io::Result<()> {
    match outcome {
        None => Ok(()),
        Some(Err(failure)) => {
            writeln!(out, r#"{{"type":"step_error","step":{step},"error":{}}}"#, json(failure))
        }
        Some(Ok(rows)) => {
            writeln!(out, r#"{{"type":"step_begin","step":{step},"cols":{}}}"#, rows.columns())?;
            for line in rows.lines() {
                [br#"{"type":"row","row":"#, line, b"}\n"].iter().try_for_each(|part| out.write_all(part))?;
            }
            out.write_all(br#"{"type":"step_end""#)?;
            rows.write_end(out)?;
            writeln!(out)
        }
    }
}
