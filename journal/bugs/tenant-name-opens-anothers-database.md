# A tenant named `ann~1` opened Ann's database

**Found by** an independent tester of the drivers.

**How it showed.** `pagefold.connect("ann~1")` read and wrote `ann`, and so did a name with a NUL after `ann`.

**Cause.** SQLite is given an alias that ends in `~N`, and that ending was taken off any name. SQLite ends a URI's name at `%00`.

**Fix.** Only a whole alias is read so. Any other name with `~` is refused as invalid, and the Python package refuses a NUL.

**Test.** `packages/tenant_name_opens_anothers_database`.

**Cost.** None.
