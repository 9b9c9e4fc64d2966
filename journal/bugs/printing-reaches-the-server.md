# What a program printed to a closed stream went to the server

**Found by** someone during the work on this release. The finder was not recorded.

**How it showed.** In a program whose standard output was closed, the socket to the server became descriptor 1, and whatever the program printed was sent on it.
So could the temporary files of a large transaction. `pagefold run` hid this until it left closed streams closed.

**Cause.** The kernel gives out the lowest free descriptor. SQLite keeps its own files off the first three, and we did not.

**Fix.** As in SQLite, `/dev/null` is opened read-only in each gap before a socket or a temporary file is.

**Test.** `what_a_program_prints_to_a_closed_stream_reaches_neither_the_server_nor_its_transaction`.

**Cost.** One more `open` for each of those; not measured.
