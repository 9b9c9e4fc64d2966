# Uploads and predicate locks passed the limits on size

**Found by** outside readers of 0f4ad6b.

**How it showed.** `security/upload_passes_size_limits`: a token for 1 MB staged 600 MB. `security/predicate_lock_passes_size_limit`: it grew its file
to 250 MB.

**Cause.** An upload was judged by its last page's number, less the most padding. A predicate lock was refused by the pages in use, while its margin
was added to the file's length.

**Fix.** An upload's bytes are counted, and may be no more than the file's limit. What was staged lately and not saved counts against the limit on
history. A predicate lock is refused by the file's length, and its statement then takes the exclusive lock, whose margin is fixed.

**Test.** `uploads_that_are_never_committed_count_against_the_limits_on_size` and `the_margin_of_a_predicate_lock_is_given_once`.

**Cost.** In a file that is longer than its limit, statements with `RETURNING` go one at a time. Not measured.
