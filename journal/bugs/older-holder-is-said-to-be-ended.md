# `locks --end` said that a holder of 0.2.0 was ended, and its transaction was saved

**Found by** an independent tester of the [names for holds](../names-for-holds.md).

**How it showed.** The command succeeded, and then a gateway of 0.2.0 ran its batch again, or an extension of 0.2.0 committed an attached file. Against a server of 0.2.0
it also succeeded for a frozen holder, which then committed.

**Cause.** The owner took such a client's `End` for its word that it would save nothing. And the command trusted a server that takes any disappearance of a hold for its end.

**Fix.** Only `LetGo` is a holder's word. If the server is of protocol 7, the command has the hold ended, and then fails and says why.

**Test.** `tests/scenarios/servers/end_of_older_holder_succeeds_and_is_saved.py` and `older_server_is_said_to_end_hold.py`.

**Cost.** `--end` frees the lock of such a holder as before, but fails. The command makes one more round trip.
