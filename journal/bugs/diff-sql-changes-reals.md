# `diff --sql` stored extreme reals one bit off

**Found by** outside readers of 0f4ad6b.

**How it showed.** SQLite 3.51 ran a script and stored other values, beyond about 1e80 and 1e-80 (`backups/diff_sql_changes_reals`).

**Cause.** The script trusted SQLite to parse 19 digits exactly at any exponent above -280.

**Fix.** A number outside 1e-20 to 1e20 is written as one inside, times or divided by powers of two.

**Test.** `a_script_has_no_extreme_number_for_sqlite_to_parse`.

**Cost.** Such numbers are longer in a script.
