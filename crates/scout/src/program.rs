//! A statement's program and its bound values, in the form in which a scout follows them.

use pagefold_bytecode::{Listed, Opcode, P4, ROOT_IN_REGISTER, Value};

use crate::generated::Generator;

/// A statement's program, with those of its triggers and foreign keys' actions.
pub struct Program {
    /// The statement's own comes first.
    pub(crate) routines: Vec<Vec<Instruction>>,
    pub(crate) parameters: Vec<Value>,
    /// Which of the connection's databases has the pages.
    pub(crate) database: i32,
}

pub(crate) struct Instruction {
    pub opcode: Opcode,
    pub listed: Listed,
}

impl Program {
    /// The routines of a statement, for the database that has this index in its connection.
    pub fn new(routines: Vec<Vec<Listed>>, parameters: Vec<Value>, database: i32) -> Self {
        let decode = |listed: Listed| Instruction { opcode: Opcode::named(listed.opcode), listed };
        let routines = routines.into_iter().map(|it| it.into_iter().map(decode).collect()).collect();
        Self { routines, parameters, database }
    }

    /// Whether any of these routines makes rows out of a text, which may then be a long one.
    pub fn reads_long_texts(routines: &[Vec<Listed>]) -> bool {
        routines
            .iter()
            .flatten()
            .any(|it| it.opcode == "VOpen" && Generator::of(&it.p4) == Generator::JsonEach)
    }

    /// Whether it only reads one tree, with no loop that could have it seek again.
    pub fn is_one_scan(&self) -> bool {
        use Opcode::*;
        let all = || self.routines.iter().flatten();
        let is_opening = |it: &&Instruction| matches!(it.opcode, OpenRead | OpenWrite | ReopenIdx);
        let is_loop =
            |it: &&Instruction| matches!(it.opcode, Rewind | Next | Prev) || it.listed.opcode == "VNext";
        let mut openings = all().filter(is_opening);
        let (Some(Instruction { opcode: OpenRead, listed }), None) = (openings.next(), openings.next())
        else {
            return false;
        };
        // A subquery yields at one place, and is resumed at one. A list of `VALUES` yields for each row.
        all().filter(|it| it.opcode == Yield).count() <= 2
            && all().filter(is_loop).all(|it| it.listed.operands[0] == listed.operands[0])
    }
}

impl Instruction {
    /// The number in its `p4`, or else 0.
    pub fn count(&self) -> i32 {
        if let P4::Integer(count) = self.listed.p4 { count } else { 0 }
    }

    /// The root that it opens, if that is one of this database's.
    pub fn root(&self, database: i32) -> Option<u32> {
        let [_, root, own] = self.listed.operands;
        (own == database && self.listed.p5 & ROOT_IN_REGISTER == 0).then_some(root as u32)
    }
}
