# With `SQLITE_DEBUG`, SQLite 3.44 aborts if tracing is turned off beside an open statement

**Found by** someone during the work on this release. The finder was not recorded.

**How it showed.** As a failed assertion in `invokeProfileCallback`, under trace callbacks that replace themselves. `client/debug_build_aborts_as_tracing_stops` shows it, on 0f4ad6b too.

**Cause.** That release asserts that a statement which began with the profile event on ends with it on. The extension turns that event on, so an application that never asked for it can meet the assertion.

**Still open, rank 3.** No fix has been tried. None of our code runs between the application's call and the reset. Ordinary builds have no assertions, and 3.55 does not make this one.

**Test.** That script, which is expected to fail.

**Cost.** None.
