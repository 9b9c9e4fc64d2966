//! The opcodes that a dry run follows. Their numbers differ between versions of SQLite, so they go by name.

macro_rules! opcodes {
    ($($name:ident)*) => {
        /// An opcode, by SQLite's name for it.
        #[derive(Clone, Copy, Debug, PartialEq, Eq)]
        #[expect(missing_docs, reason = "SQLite documents them")]
        pub enum Opcode { $($name,)* Unsupported }

        impl Opcode {
            /// The one with this name, or else `Unsupported`.
            pub fn named(name: &str) -> Self {
                match name { $(stringify!($name) => Self::$name,)* _ => Self::Unsupported }
            }
        }
    };
}

opcodes! {
    // These do nothing that matters here.
    Noop Explain TableLock CursorHint ColumnsUsed CursorLock CursorUnlock ResetCount Stale Abortable ReleaseReg
    ClrSubtype SetSubtype Permutation FilterAdd Transaction CollSeq Trace
    // Control.
    Init Goto Gosub Return InitCoroutine EndCoroutine Yield Halt HaltIfNull Once Program Param ResultRow
    If IfNot IsNull NotNull IfPos IfNotZero DecrJumpZero Eq Ne Lt Le Gt Ge ElseEq Compare Jump MustBeInt
    FkCounter FkIfZero FkCheck Filter SeekScan
    // Values.
    Integer Int64 Real String8 Blob Null SoftNull BeginSubrtn Variable Move Copy SCopy IntCopy
    Add Subtract Multiply Divide Remainder BitAnd BitOr ShiftLeft ShiftRight BitNot Concat AddImm
    And Or Not IsTrue ZeroOrNull OffsetLimit MemMax Affinity RealAffinity Cast MakeRecord TypeCheck GetSubtype
    Function PureFunc AggStep AggInverse AggValue AggFinal RowSetAdd RowSetRead RowSetTest
    // Cursors.
    OpenRead OpenWrite ReopenIdx OpenEphemeral OpenAutoindex SorterOpen OpenPseudo OpenDup Close ResetSorter
    Rewind Sort SorterSort Last Next SorterNext Prev IfEmpty Count
    SeekGE SeekGT SeekLE SeekLT IdxGE IdxGT IdxLE IdxLT SeekHit IfNoHope
    SeekRowid NotExists Found NotFound NoConflict DeferredSeek FinishSeek
    Column Rowid IdxRowid SorterData RowData NullRow IfNullRow IfNotOpen Sequence SequenceTest
    NewRowid Insert IdxInsert SorterInsert Delete IdxDelete
}
