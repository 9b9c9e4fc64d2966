# After a clock step, `undrop` took an earlier drop of a name for the last

**Found by** an independent tester of the promises, on be8351f.

**How it showed.** A name was dropped while a lone server's date was ahead, and made and dropped again under the right date. `undrop` brought back the first. `drop --forever` made the same choice.

**Cause.** The commands take the drop with the latest date.

**Fix.** If a name has several drops, and one is dated over 5 s in the future by both the command's clock and the cluster's, `undrop` asks for `--id`.
`drop --forever` can't be undone, so it never goes by dates: among several drops it always asks for `--id`.

**That was not enough for `undrop`.** Once that date has come, the records look just like those of two drops in the other order. Comparing the dates of creation does not help: they can be as wrong,
and `undrop --replace` makes lifetimes overlap under a sound clock. So drops are now [ordered by the name's count](../name-counts.md).

**Test.** `forever_never_guesses_among_the_dropped_databases_of_a_name`, `a_drop_that_is_dated_ahead_is_not_taken_for_the_last_of_its_name`, and `undrop_takes_the_last_drop_though_an_earlier_one_has_a_later_date_that_has_come`.

**Cost.** A script that deletes a name's drops one by one must now give their ids. A token with a narrower scope than `*` is not told the cluster's date, so it may be asked for `--id` if only its own clock is behind.
