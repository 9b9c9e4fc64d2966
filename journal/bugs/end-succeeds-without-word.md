# `locks --end` exited with 0 without the holder's word

**Found by** an independent tester of the [names for holds](../names-for-holds.md).

**How it showed.** A holder that was frozen for 0.5 s committed, and the status was 0. For one that had been frozen for 2.5 s the command said "Nothing was ended", and
the holder was ended as it thawed.

**Cause.** A hold that was gone within a second was taken to be over, though it might have lapsed, and the command made a success of that.

**Fix.** That case is gone. Once the command has seen a hold, it succeeds only on its holder's word.

**Test.** `tests/scenarios/servers/end_exits_with_zero_without_word.py`.

**Cost.** On a database with short holds `--end` often fails, after 5 s, since the hold that it saw has finished by itself.
