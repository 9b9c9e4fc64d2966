# Merges starved a slow writer that retried on new connections

**Found by** outside readers of 0f4ad6b.

**How it showed.** `merges/merges_starve_reader`: a writer that read a counter, worked for 150 ms and wrote it lost 60 attempts of 60.

**Cause.** It lost its lock after 50 ms of silence. The owner learned a longer lease for the tree, but gave it only to writers that said that they had
lost before, and a connection remembers that only for itself, for 2 s. For page locks it learned nothing.

**Fix.** The owner notes who last lost by silence in a tree, until that one is heard to retry. If another loses first, retries there can't be told, and every
live writer gets the longer lease until it is forgotten. Page locks count too. Memory in the process would not have helped a job that is started again.

**Test.** `merges_do_not_starve_a_slow_reader_of_the_row_that_tries_again_on_new_connections`.

**Cost.** In such a tree, a live writer that pauses holds up those who want its rows for as long as slow ones have needed. Not measured.
