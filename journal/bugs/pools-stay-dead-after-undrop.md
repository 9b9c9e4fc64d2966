# Pools kept connections to a database that was gone

**Found by** an independent tester.

**How it showed.** After `undrop --replace`, `drop` and `import`, or `recover`, SQLAlchemy's pool and Django's persistent connections failed every request until a restart.

**Cause.** A connection keeps its database whichever has the name, and the packages gave one up only for a refused token.

**Fix.** They also give it up once it has failed because its database is gone or has been recovered.

**Test.** `tests/scenarios/packages/pools_stay_dead_after_undrop.py`.

**Cost.** One request still fails. After a plain drop the next one creates the name again, as any new connection does unless its token forbids that.
