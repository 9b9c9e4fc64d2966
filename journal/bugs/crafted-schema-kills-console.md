# A database of two pages took the console's memory

**Found by** outside readers of 0f4ad6b.

**How it showed.** A schema whose rows shared one overflow page that linked to itself took the console, `diff`, `blame` and `hot` past 2 GB
(`security/crafted_schema_kills_console`).

**Cause.** A loop was noticed only after 2 GiB, and a schema could have any size.

**Fix.** A chain that comes back to a page is malformed, and a schema is refused before more than 64 MB of it is read.

**Test.** `a_schema_is_read_only_up_to_a_limit` and `a_chain_that_loops_is_malformed`.

**Cost.** These commands refuse a schema of over 64 MB.
