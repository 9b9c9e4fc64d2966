# `blame` named an innocent commit across a lost interval

**Found by** outside readers of 0f4ad6b.

**How it showed.** A change in a lost interval was given the subject of the first commit after it (`backups/blame_names_wrong_author_after_gap`).

**Cause.** `blame` never asked for the gaps.

**Fix.** An entry at the end of one names nobody, and says why. Each stretch between gaps is followed by itself, since a page can bear a
lost version. Without that, `blame` failed if the schema or a large value had changed in the interval, or the row's page had not changed since.

**Test.** `nobody_is_blamed_for_what_changed_in_a_lost_interval`.

**Cost.** One more request. Such an entry has `"earlier_commits_lost": true`.
