//! The virtual tables that make lists of keys out of their arguments. No module is called, so any other has one unknown row.

use std::sync::Arc;

use pagefold_bytecode::{P4, Value};
use serde_json::Value as Json;

/// The bits of a plan of `generate_series`, and the end that it has unless one is given.
const SERIES_ARGUMENTS: [i64; 3] = [1, 2, 4];
const SERIES_DESCENDS: i64 = 8;
const SERIES_END: i64 = 0xffff_ffff;
/// The plans of `json_each` that have a text, without a path and with one.
const JSON_WITHOUT_PATH: i64 = 1;
const JSON_WITH_PATH: i64 = 3;

#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Generator {
    Series,
    JsonEach,
    Other,
}

#[derive(Clone)]
pub enum Rows {
    Series {
        value: i64,
        step: i64,
        left: u64,
    },
    /// Keys and values.
    Json {
        rows: Arc<[[Value; 2]]>,
        at: usize,
    },
    Unknown,
    None,
}

impl Generator {
    /// The one that a `VOpen` names.
    pub fn of(module: &P4) -> Self {
        match module {
            P4::Value(Value::Text(name)) if name == "generate_series" => Self::Series,
            P4::Value(Value::Text(name)) if name == "json_each" => Self::JsonEach,
            _ => Self::Other,
        }
    }

    /// Its rows, for the plan that its module has chosen.
    pub fn start(self, plan: i64, arguments: &[Value]) -> Rows {
        let rows = match (self, arguments) {
            (Self::Series, _) => series(plan, arguments),
            (Self::JsonEach, [Value::Text(text)]) if plan == JSON_WITHOUT_PATH => members(text, b"$"),
            (Self::JsonEach, [Value::Text(text), Value::Text(path)]) if plan == JSON_WITH_PATH => {
                members(text, path)
            }
            _ => None,
        };
        rows.unwrap_or(Rows::Unknown)
    }
}

fn series(plan: i64, arguments: &[Value]) -> Option<Rows> {
    let mut arguments = arguments.iter();
    let [start, end, step] =
        SERIES_ARGUMENTS.map(|bit| (plan & bit != 0).then(|| arguments.next()?.integer()));
    let (start, end, step) = (start??, end.unwrap_or(Some(SERIES_END))?, step.unwrap_or(Some(1))?);
    let Ok(left) = u64::try_from(end.checked_sub(start)?.checked_div(step)?) else { return Some(Rows::None) };
    Some(match plan & SERIES_DESCENDS != 0 && step > 0 {
        true => Rows::Series { value: start + left as i64 * step, step: -step, left },
        false => Rows::Series { value: start, step, left },
    })
}

/// It follows a path of plain names and places, such as `$.orders[2].ids`.
fn members(text: &[u8], path: &[u8]) -> Option<Rows> {
    let pointer =
        str::from_utf8(path).ok()?.strip_prefix('$')?.replace(['.', '['], "/").replace([']', '"'], "");
    let rows: Arc<[_]> = match serde_json::from_slice::<Json>(text).ok()?.pointer_mut(&pointer)?.take() {
        Json::Array(items) => {
            (0..).zip(items).map(|(at, item)| [Value::Integer(at), sql_value(item)]).collect()
        }
        Json::Object(items) => {
            items.into_iter().map(|(key, it)| [Value::Text(key.into()), sql_value(it)]).collect()
        }
        scalar => [[Value::Null, sql_value(scalar)]].into(),
    };
    Some(if rows.is_empty() { Rows::None } else { Rows::Json { rows, at: 0 } })
}

fn sql_value(json: Json) -> Value {
    match json {
        Json::Null => Value::Null,
        Json::Bool(truth) => Value::boolean(truth),
        Json::Number(number) => {
            number.as_i64().map(Value::Integer).or(number.as_f64().map(Value::Real)).unwrap_or_default()
        }
        Json::String(text) => Value::Text(text.into()),
        nested => Value::Text(nested.to_string().into()),
    }
}

impl Rows {
    pub fn has_row(&self) -> bool {
        !matches!(self, Self::None)
    }

    pub fn step(&mut self) {
        match self {
            Self::Series { value, step, left: left @ 1.. } => (*value, *left) = (*value + *step, *left - 1),
            Self::Json { rows, at } if *at + 1 < rows.len() => *at += 1,
            _ => *self = Self::None,
        }
    }

    pub fn column(&self, column: usize) -> Value {
        match (self, column) {
            (Self::Series { value, .. }, 0) => Value::Integer(*value),
            (Self::Json { rows, at }, 0 | 1) => rows[*at][column].clone(),
            (Self::None, _) => Value::Null,
            _ => Value::Unknown,
        }
    }
}
