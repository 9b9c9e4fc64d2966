# A lost record was not put back before one of format 4

**Found by** a review of the kept stores, and shown by `replicas/gap_before_old_record_is_not_mended`.

**How it showed.** All members had lost a record, and a kept store had it. After `recover` the log still lacked it.

**Cause.** A record is put back only if what follows links to it, which rules out a history that was given up. Format 4 has no links.

**Fix.** If the kept store has the following record too, byte for byte, it is of the same history: that record has its commit's time and all its changes.

**Test.** The script, which is now a scenario.

**Cost.** None. A copy that ends before the following record still proves nothing, and no rule could tell it from one of a history that was given up. Nor does a head of format 4, whose epoch both histories may have.
