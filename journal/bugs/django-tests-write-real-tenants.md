# Django's tests wrote real tenants, or were denied

**Found by** two independent testers.

**How it showed.** With the manual's recipe for tenants, a `TestCase` that posted to a view deleted the real tenant's rows. And with a token for `acme/*`, `manage.py test` died
with "authorization denied".

**Cause.** Django renames only the databases of its settings, and the recipe makes a connection with a name of its own. The test database `test_acme/shop` is outside such a token.

**Fix.** The backend decides what a name opens, so programs that have copied the recipe are safe too. While tests run, any name but a test database's leads to a temporary file,
which begins as a copy of the test database. If the token does not cover `test_NAME`, that is a temporary file too. `acme/test_shop` was rejected, since a tenant may have that
name, and the tests would empty it.

**Test.** `django_tests_write_real_tenants.py` and `django_tests_are_denied.py` in `tests/scenarios/packages`.

**Cost.** Tests of tenants don't run through the extension, and a `TestCase` does not roll their files back.

**Two more ways.** An independent tester still emptied a real tenant through an alias that a plain `unittest` case added to the settings, and through a connection that was opened on import.
While there is no test database, only the aliases and names that the settings had at the process's first connection are now real. A connection that was opened before the tests began is opened again at its next use.
The test is `tests/scenarios/packages/django_tests_still_reach_tenants.py`. `pagefold.connect` still opens what it names, as `sqlite3.connect` would.
