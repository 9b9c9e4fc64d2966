//! What can be said of a function's result without running the statement.

use std::cmp::Ordering;

use pagefold_format::tree::Collation;

use crate::Value;
use crate::opcode::Opcode::Add;

/// SQLite's own functions that depend on their arguments alone: those for numbers, and those for texts.
const NUMERIC: &[&str] = &["abs", "nullif", "round", "sign", "typeof"];
#[rustfmt::skip]
const TEXTUAL: &[&str] = &[
    "->>", "glob", "hex", "instr", "json_valid", "length", "like", "lower", "ltrim", "octet_length", "replace", "rtrim",
    "substr", "substring", "trim", "unhex", "unicode", "upper",
];

/// A function, or an aggregate.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Function {
    /// In lower case.
    pub name: String,
    /// How many arguments it takes. If it takes any number, the listing does not say how many it is given.
    pub arguments: Option<u8>,
    /// Whose it is.
    pub origin: Origin,
}

/// Whose a function is. An application may give its own the name of one of SQLite's.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Origin {
    /// SQLite's.
    Builtin,
    /// The application's, and declared to depend on its arguments alone. It may read the database all the same.
    Deterministic,
    /// The application's, and free to do anything.
    Arbitrary,
}

impl Function {
    /// Its name, if it is SQLite's.
    pub(crate) fn builtin(&self) -> Option<&str> {
        (self.origin == Origin::Builtin).then_some(&self.name)
    }

    /// Whether another connection would get the same result. How many digits a real has as a text is a setting.
    pub fn is_repeatable(&self, arguments: &[Value]) -> bool {
        let has_real = arguments.iter().any(|argument| matches!(argument, Value::Real(_)));
        self.builtin().is_some_and(|name| NUMERIC.contains(&name) || TEXTUAL.contains(&name) && !has_real)
    }

    /// One step of an aggregate, whose state starts as NULL. Also says whether `min` or `max` has passed over this row.
    pub fn step(
        &self,
        so_far: Value,
        argument: Option<&Value>,
        collation: Option<Collation>,
    ) -> (Value, Option<bool>) {
        let (name, is_first) = (self.builtin().unwrap_or_default(), so_far == Value::Null);
        match (name, argument) {
            (_, Some(Value::Unknown)) => (Value::Unknown, None),
            ("count" | "sum" | "min" | "max", Some(Value::Null)) => {
                let has_any = so_far.is_null().map(|is_null| !is_null);
                (so_far, has_any)
            }
            ("count", _) if is_first => (Value::Integer(1), None),
            ("count", _) => (so_far.operate(Add, &Value::Integer(1)), None),
            ("sum", Some(first @ Value::Integer(_))) | ("min" | "max", Some(first)) if is_first => {
                (first.clone(), Some(false))
            }
            ("sum", Some(next @ Value::Integer(_))) => (so_far.operate(Add, next), None),
            ("min" | "max", Some(next)) => {
                let better = if name == "min" { Ordering::Less } else { Ordering::Greater };
                match next.compare(&so_far, collation) {
                    Some(order) if order == better => (next.clone(), Some(false)),
                    Some(_) => (so_far, Some(true)),
                    None => (Value::Unknown, None),
                }
            }
            _ => (Value::Unknown, None),
        }
    }

    /// An aggregate's result.
    pub fn result(&self, state: Value) -> Value {
        match self.builtin() {
            Some("count") if state == Value::Null => Value::Integer(0),
            Some("count" | "sum" | "min" | "max") => state,
            _ => Value::Unknown,
        }
    }
}
