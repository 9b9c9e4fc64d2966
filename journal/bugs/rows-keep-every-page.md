# Statements with few rows and many pages took unbounded time and memory

**Found by** outside readers of 0f4ad6b.

**How it showed.** `load/large_insert_spins_for_minutes`: beside other writers, one INSERT of 400 large rows took quadratic time.
`client/blob_reads_fill_memory`: a writer that read large values kept them all, and ran out of memory.

**Cause.** The limits of validation by rows counted rows, and not the overflow pages behind them. Each page that a statement read was kept until the transaction
ended. Those that it wrote were in a plain list, and every changed record was read whole before its size was looked at.

**Fix.** One limit covers the pages that are kept, the images of the journal and the running statement's writes: 8,192 pages, or 32 MiB. Beyond it, overflow
pages join the read set without being kept, the statement's rows are not listed, and the transaction goes on as pages. The statement still ends in
the usual way, so that its marks are taken out, and it is not busy for its size. The lists have sets beside them.

**Test.** `a_statement_with_few_rows_and_many_pages_is_saved_in_linear_time` and
`a_writer_that_reads_large_values_does_not_keep_them_and_is_still_validated`.

**Cost.** A writer that reads or deletes more than that now conflicts as one of pages does. Not measured.
