# `export` replaced a file that was made meanwhile, and left its own behind

**Found by** an independent test of the operator's tools.

**How it showed.** Two exports to one path both succeeded without `--force`. One that was killed left a hidden file with the database's pages, for good.

**Cause.** It looked only at the start, and nothing knew a temporary file as ours.

**Fix.** It looks again, and takes a free name only if that is still free. Its file is locked and named `.pagefold-export-…`, and the next export to that folder deletes those that nobody has locked.
A file with no name (`O_TMPFILE`) would need a second way for NFS, and catching signals would miss `SIGKILL`.

**Test.** `tenants/export_replaces_file_made_meanwhile` and `tenants/interrupted_export_leaves_hidden_copy`, which failed before.
