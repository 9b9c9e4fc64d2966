# With relays, a cold owner read a commit's pages one at a time

**Found by** an independent tester, on 67125d3.

**How it showed.** The database had 200 MB and did not fit in the caches, and S3 answered in 40 ms. `COMMIT` of 200 scattered updates took 7 to 11 s, and other inserters were busy meanwhile.

**Cause.** The relay had served the writer's reads, so the owner lacked every page. It found each by failing on it, read it, and judged the whole commit again.

**Fix.** At a request's first missing page, the owner walks to all of its ranges and changed keys, and reads what they lack one level of the trees at a time (`owner/loading.rs`). A long range doubles the leaves that it reads in each round.

**Test.** `load/cold_owner_reads_page_by_page`. The commit of the updates took 11.1 s before, and 0.42 s after, in one run each on a busy machine.

**Cost.** A commit that lacks one page has its keys walked twice more, outside the owner's lock.
