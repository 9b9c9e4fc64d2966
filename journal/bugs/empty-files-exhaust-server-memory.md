# Huge empty files took a megabyte of memory each

**Found by** outside readers of 0f4ad6b.

**How it showed.** `security/empty_files_exhaust_server_memory`: 1,300 commits of 80 bytes made the server hold 1.1 GB, again after every restart.

**Cause.** A set of pages has a container for each 65,536 pages of a run, and an owner has two sets of the free pages.

**Fix.** A server counts the free pages of those of its databases that have more than 8 million (`node/gaps.rs`). Once they take about 256 MB, no file
there may grow to more than twice what it uses and 8 million pages. The bound is the server's and not a tenant's, since an owner that takes over an
idle database knows no tenant. SQLite makes such a gap only by writing and deleting gigabytes in one transaction. Files that exist already still take
their memory, until they are dropped.

**Test.** `a_server_takes_only_so_many_huge_empty_files`.

**Cost.** None for files without such gaps.
