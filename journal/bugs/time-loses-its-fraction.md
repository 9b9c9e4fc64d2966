# A time lost its fraction, or its zone

**Found by** an independent test of the tools for tenants.

**How it showed.** `@1799053200.75` opened the version of `@1799053200`, so `restore --at` removed acknowledged rows. `2027-01-04 09:00:00 (CET)` was read as
UTC.

**Cause.** `strptime` reads a fraction after `%s` and drops it. Whatever stood in brackets was dropped, as JavaScript's name for an offset, even with no offset.

**Fix.** Seconds since 1970 are read as a duration. A name in brackets is dropped only after a zone, and is otherwise read as the zone.

**Test.** `a_time_can_be_written_as_sqlite_writes_it_or_counted_back_from_now` and `a_time_keeps_its_fraction_and_its_zone`.

**Cost.** None.
