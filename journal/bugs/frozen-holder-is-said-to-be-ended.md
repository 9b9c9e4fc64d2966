# `locks --end` said that a frozen holder was ended, and it then committed

**Found by** an independent tester of 67125d3.

**How it showed.** `record/ended_frozen_holder_commits`: the command succeeded, the process thawed, took the lock again and saved its `DELETE`.

**Cause.** The owner took any disappearance of the hold for its end, and forgot the order along with the hold.

**Fix.** The command succeeds only on the holder's word, `LetGo`. The order is kept under [the hold's name](../names-for-holds.md) after a lapse. A holder that has had no word from its
owner for a second asks before it commits, so it is ended as it thaws. The command can't know that it will be, and says so.

**Test.** `tests/scenarios/servers/frozen_holder_is_said_to_be_ended.py`, and `an_end_succeeds_only_on_the_word_of_the_holder`.

**Cost.** `--end` fails for a frozen or dead holder, though the lock is free by then. A commit after a second without word makes one more round trip, and waits up to a second for it.
