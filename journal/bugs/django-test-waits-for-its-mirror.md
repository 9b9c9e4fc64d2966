# A Django `TestCase` with a mirror waited for its own lock

**Found by** an independent test of the fixes to the packages.

**How it showed.** Under the middleware, a test that wrote `default` and then read its `MIRROR` was busy after the timeout.

**Cause.** Others make way before a block's first statement. That was the test's `SAVEPOINT`, which asks for no lock, so nobody made way for the read that did.

**Fix.** A savepoint does not count as the first statement.

**Test.** `packages/django_test_case_with_mirror_waits_for_itself`.
