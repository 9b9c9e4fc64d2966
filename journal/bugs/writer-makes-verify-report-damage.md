# A writer could make `verify` report damage

**Found by** outside readers of 0f4ad6b.

**How it showed.** `security/writer_makes_verify_report_damage`: after one hand-made commit, every later version failed `verify`.

**Cause.** A new page size drops every page, and only staging took those out of the checksum. The extension always stages such a commit, but the owner
did not insist.

**Fix.** The owner refuses an unstaged change of the page size, unless the file has no pages in use.

**Test.** `a_commit_that_changes_the_page_size_must_be_staged`.

**Cost.** None.
