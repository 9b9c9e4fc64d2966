# A reader that is paused as it begins loses its snapshot after 8 s

**Found by** an independent tester of the servers, on bcdbedd.

**How it showed.** Under a window of 2 s, a reader was stopped for 20 s just after its `BEGIN`, while another wrote. Its next read said that the version had expired. Promise 4 gives it 30 s.

**Cause.** A new snapshot has only the owner's brief pin, of 8 s. Its client asks for a pin of its own after 2 to 4 s.

**Still open** (`server/new_snapshot_lapses_early`). An owner does not hear when a short reader ends, so it can't tell a paused one from one that is done. The cure is to keep every
snapshot for 34 s. Then no shorter window would be kept to while a database is in use, and `pagefold gc` would wait that long. That was not tried: the error is clear, and takes a window under 30 s.
