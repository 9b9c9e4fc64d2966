# `pagefold run` took minutes to start with hundreds of patterns

**Found by** someone during the work on this release. The finder was not recorded.

**How it showed.** With 60 files listed one by one it took 1.2 s, against 0.04 s on 0f4ad6b, and that grew with the cube of their number.

**Cause.** It looked for local databases in a folder once for each pattern that names it, and each match now follows the pattern's links.

**Fix.** It reads each folder once.

**Test.** `a_program_starts_though_hundreds_of_files_are_listed_one_by_one`.

**Cost.** None.
