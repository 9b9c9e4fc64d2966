# The console showed a part of a row's history as all, and another database for a link

**Found by** independent tests of the tenant tools and of the console.

**How it showed.** After a table got a new key, the console listed only a row's later changes. A link to a dropped database showed the new one of its name.

**Cause.** The console dropped what `blame` says beside its changes. A link had only the name and the version.

**Fix.** It shows all three of `blame`'s remarks: unsearched versions, a key that is also there as text, and a lost interval. A link has the database's id, which each view, download and CSV checks.

**Test.** `tenants/console_hides_unsearched_versions`, and in Chromium the last two of `auditors/console.rs`.

**Cost.** None. A link from before this release has no id, and goes by its name.
