# The metrics port showed tenants' names to anyone

**Found by** reading the code.

**How it showed.** `/metrics` named every database of a server that otherwise asks for tokens.

**Cause.** The port has no guard.

**Fix.** With a keyring, databases are labelled by id. To ask for a token instead would send one for `*` over a port without TLS.

**Tests.** `the_metrics_name_no_database_unless_that_is_asked_for`.

**Cost.** Dashboards show ids, unless `--names-in-metrics` is given.
