# `run` gives each machine every tenant's file

**Found by** an independent tester of the fixes, on 846cb3c. It came with 88ed9bb.

**How it shows.** Two machines each held one tenant, both under `*.db=tenants/*`, and each ran a nightly job over its own folder. `run` gave each the other's file, and both tenants were billed twice.

**Cause.** `run` notes every database that a `*` matches, so that no program [sets one up again over its data](run-hides-existing-database.md). That loss is the worse of the two, so the fix stays.

**What was tried.** To add no notes where a pattern has some already. The bills are then right. But a machine that has a few tenants gets no file for one that has since signed up elsewhere,
and the loss is back. The two machines have the same folder, pattern and list of databases, so no rule at the start can tell which is meant.

To leave early notes out of a folder's listing, and still show them to `stat`, was weighed and not built. It needs a guard on every way to list a folder, would not reach programs outside `run`,
and would bring the loss back for a program that looks for its file in a listing.

**Still open.** `run` now says how many files it has added, if there were notes already. That is a warning and no fix. It says nothing on a machine with none,
such as one whose files were all imported without `--retire`. A prefix for each machine, or files that are named in full, avoid the bug.

**Test.** `programs/each_machine_gets_every_tenant`, which is expected to fail, and `a_machine_that_has_some_tenants_is_told_how_many_others_it_is_given`.

**Cost.** A line on standard error at each start that adds such files, also where all machines are meant to have all tenants.
