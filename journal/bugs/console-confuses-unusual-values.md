# The console confused some unusual values

**Found by** an independent test of applications. The same mistake in `blame` was found by reading.

**How it showed.** History beside a key that is not UTF-8 followed the row whose key is its escape, `a\x80`. So did `blame`, for versions in which a table had another key.
A query's result was sorted with `-inf` after `-5`, and with negative integers beyond 2^53 in the wrong order. In CSV a blob looked like a text, and invalid bytes like their escapes.

**Cause.** Each used the text that people read as if it were the value. Sorting rounded integers to doubles, and compared infinities and ties as words.

**Fix.** Such a row is followed by its rowid, by one rule for `blame` and comparisons (`value::row_key`). In a table without rowids it has no link, and `blame` says that it has not searched those versions.
Invalid text is a kind of its own, written as SQL. In CSV only text is in quotes, as in `pagefold query --csv`. Integers are compared exactly, and all numbers stay together.

**Test.** `it_tells_unusual_values_apart_and_sorts_them`, in Chromium, and `tenants/blame_mistakes_key_that_is_not_utf8`.

**Cost.** A blob has no quotes in the console's CSV any more.
