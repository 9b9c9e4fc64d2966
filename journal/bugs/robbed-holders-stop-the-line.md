# Robbed machines stopped a line of exact ids

**Found** in [the large run](../the-large-run.md#the-line-of-exact-ids). An independent tester then showed it on one machine, with `robbed_holders_stop_the_line.py`.

**How it showed.** While hosts stole time from a quarter of the applications and a third of the relays, a busy database made 270 to 390 of the 880 commits a second that it needed. It recovered only when the theft ended.

**Cause.** Four rules stopped the line, each until a commit that was itself waiting for frozen holders. Whoever queued meanwhile kept its rows, and was more likely to be frozen when it got its id.

| the rule | what it was for | what it is now |
| --- | --- | --- |
| A process that had given back two ids got an allocation with no limit. | Applications that insert and then roll back | Only a vacancy counts that nobody took in time, or that had been one before. |
| After one drop, the window grew by one in 64 commits. | Lines that are made void again and again | That holds only while drops are more frequent than one in 64 commits. A long calm pays for 32. |
| A third attempt asked for a certain id, which drains the line. | Writers that keep losing their ids | Deleted. The window bounds those losses, and the fifth attempt has the database to itself. |
| A commit that had lost its locks by silence waited for their next holder. | Sparing that holder an attempt | It goes first if eight stand behind it. One of the two loses either way. |

A prototype had ignored distrust and the window in every busy table, and let every first holder pass all locks. That would have left such tables with no bound on their losses, and could starve a reader. In the model the narrower rules did as well.

**A wrong first try.** Counting only the vacancies that ran out of time let one process take its own vacancy again and again, and so hold the line for ever. An existing test showed that.

**Tests.** `a_process_that_gives_ids_back_is_counted_on_for_as_long_as_others_take_them`, `a_crowd_does_not_wait_with_one_whose_rows_have_gone_to_another` and `a_few_drops_after_a_long_calm_do_not_keep_a_line_from_growing`, in `crates/sequencer`.

**Cost.** A table that has long been calm may lose up to 32 more attempts before its window stops growing. [spacing-of-ids.md](../spacing-of-ids.md) has the measurements.
