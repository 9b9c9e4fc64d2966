# After a move or a restart, a large transaction that is alone can be busy

**Found by** an independent tester of the operations, on be8351f. 0f4ad6b has it too.

**How it showed.** A process had read a row of 3 MB, and the database was then moved. `BEGIN; DELETE` of that row was busy at `COMMIT`: "the server could not keep
in memory the pages with which to check this transaction". So were 700 updates of single rows. It took up to four more attempts.

**Cause.** The client has the pages in its cache, and so never asks the new owner for them. That first misses them as it validates the rows, loads one, and judges the
request again. After 512 (`MOST_LOADS`) it gives up, to bound the work of one request. Each attempt leaves that many more in memory.

**Fix.** A long row's pages are loaded together. Once a commit has lacked eight pages, the owner loads those of all its ranges outside the sequencer, before it judges it again.
Two other cures were weighed from the code, and neither was built:

- A higher limit. The work grows with its square, and the loads come one after another while the writer keeps its locks. From a slow pack store they could outlast
  `PAGEFOLD_TIMEOUT`, and turn a busy error into an unknown outcome.
- The client could send the commit again. But the answer says that the transaction has lost, and the sequencer gives the same one after it has released the writer's locks.
  It would take a new answer in the protocol.

**Test.** `an_owner_that_has_just_started_can_check_rows_on_many_pages`.
