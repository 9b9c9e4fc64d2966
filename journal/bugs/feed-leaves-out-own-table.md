# The feed took an application's table for a full-text index

**Found by** an independent test of the tools for tenants.

**How it showed.** `articles_segments` beside an FTS5 table `articles` was left out.

**Cause.** The suffixes of all three modules counted for each.

**Fix.** Each module has its own, by its options.

**Test.** `a_table_is_the_applications_unless_the_full_text_module_uses_its_name`.

**Cost.** None.
