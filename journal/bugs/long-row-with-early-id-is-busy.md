# An insert of a row of over 4 MB was busy at once beside other writers

**Found by** an independent tester of the servers' fixes. 0f4ad6b has it too.

**How it showed.** Twelve processes each added ten rows of 6 MB, outside a transaction and with a `busy_timeout` of a minute. About nine got "a statement that had been given ids ahead
of other writers did not end as planned", and were not run again.

**Cause.** A row of over 4 MiB is too long for the list of changes, so the statement's effect could not be worked out. That counted as a statement gone wrong, whose mark for the
rowid stays in the pages.

**Fix.** A statement that has written over 4 MiB, and whose rows can't be listed, is treated as one of over 32 MiB already was: its marks are taken out, and the transaction goes as pages.

**Test.** `a_row_that_is_too_long_to_list_is_saved_with_its_loose_rowid`.

**Cost.** A statement that writes between 4 and 32 MiB under row validation has its pages compared twice.
