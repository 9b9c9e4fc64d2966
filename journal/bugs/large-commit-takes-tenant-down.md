# A large commit took its tenant down

**Found by** outside readers of 0f4ad6b.

**How it showed.** `load/large_commit_takes_tenant_down` and `load/writers_fail_after_large_commit`: after a commit of 750,000 pages, all of a token's
databases on that server gave I/O errors.

**Cause.** Every thread of every process was sent a list of all those pages. Each was a long request, so the tenant was held back, and its probes lay
unread. Its clients hung up after 5 s, and asked for the same again.

**Fix.** A client that has missed more than 16,384 pages is told to forget its cache, and one answer has at most 256 KB of patches. A connection that
waits for its tenant's time is sent a frame without an id every 100 ms. Clients since version 3 take that as a sign of life and otherwise ignore it.
If the client has gone, sending it ends the connection, with the requests that are unread.

**Test.** `no_answer_grows_with_the_size_of_anothers_commit` and `a_client_whose_tenant_is_held_back_still_hears_from_the_server`.

**Cost.** After a commit of more than 16,384 pages, every process fetches that database's pages afresh. Before, the limit was a million. Not measured.
