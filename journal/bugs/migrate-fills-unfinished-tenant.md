# `migrate` filled a tenant whose copy was unfinished

**Found by** an independent test of migrations.

**How it showed.** After a killed `create --from`, `migrate` applied its steps to the empty database and called it current. `create` then refused to run again.

**Cause.** Nothing told it from a database that was made empty on purpose.

**Fix.** `create --from` and `import` log a `copy` before they make the name, and `migrate` fails a database that has such an entry and was never written.
Refusing every unwritten database, as `sql` does, was turned down, since `create` and then `migrate` is ordinary use.

**Test.** `a_tenant_whose_copy_is_unfinished_is_left_for_its_next_try`.

**Cost.** An entry in the cluster's log for each copy. A server of protocol version 5 logs none, and nor does a copy into a name that was there.
