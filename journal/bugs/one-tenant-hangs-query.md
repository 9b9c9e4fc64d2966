# One tenant's view hung the query of all

**Found by** an independent test of the tools for tenants.

**How it showed.** With an endless view in one database, `query` printed nothing and never ended.

**Cause.** Every statement ran in the command's own process, with no limit.

**Fix.** Each database is read in a child with the limits of `sql`, and one on its temporary files. A progress handler was turned down, since one instruction
can take minutes.

**Test.** `an_endless_view_fails_its_database_alone`.

**Cost.** A process, its connections and a temporary file for each database. Not measured.
