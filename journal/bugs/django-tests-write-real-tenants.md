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
