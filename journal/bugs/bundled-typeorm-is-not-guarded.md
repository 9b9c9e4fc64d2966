# A bundled TypeORM nested transactions that overlapped

**Found by** reading the code.

**How it showed.** In a bundle of esbuild's, three transactions that began together all failed, and a row of one was saved. In other orders [a confirmed one is rolled back](typeorm-nests-unrelated-transactions.md).

**Cause.** The package looked for TypeORM in `require.cache`.

**Fix.** Its driver sends a known pragma, and stores the connection before the event loop's next turn. For so long a setter on `Object.prototype` shows us the driver.
To refuse the `SAVEPOINT` instead was turned down: TypeORM answers a failed start by rolling back whichever transaction is open.

**Test.** `packages/bundled_typeorm_loses_confirmed_commit`. Minified bundles of TypeORM 0.3.31 and 1.1.4 were tried by hand, with and without the fix.

**Cost.** None that lasts.
