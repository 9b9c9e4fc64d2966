# A failed import made an empty database later

**Found by** an independent tester.

**How it showed.** `import` gave up on a stalled link, the name was free, and an empty database then appeared, in 7 of 8 runs.

**Cause.** It created the database by opening it, and an open does not wait for a lost request to expire.

**Fix.** It creates as `create` does, and then opens what exists.

**Test.** `failed_import_makes_database_later`, in `tenants`.

**Cost.** One more request, and two more writes to etcd, for each import.
