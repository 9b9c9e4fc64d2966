# Commits that were under way as a token ended reported an unknown outcome

**Found by** a run under load during the work on this release. Who ran it was not recorded. The documents of 0f4ad6b had admitted that an expired token can leave the outcome unknown.

**How it showed.** 600 writers under TLS had tokens that expired while they wrote. In two runs 169 and 123 of them ended with `SQLITE_IOERR_FSYNC`, "the commit may
or may not have been saved", and not with `SQLITE_AUTH`. Revocation takes the same path.

**Cause.** A client whose token has ended can't ask what became of a commit, so the first answer is the only one. It was lost in three ways.

- A commit that was queued for the sequencer was dropped with its connection's other requests, which says `Abandoned`.
- Bytes that had been read, and waited for their tenant's time to be decrypted, were dropped. TLS then failed, and the connection was closed.
- A client that found its owner slow gave up on the link, once another server had refused its token or the link had been retired for it.

**Fix.** The queued commit is refused as having had no effect. The connection keeps bytes until it has decrypted them. A client whose token has ended waits for as
long as its link lasts. The same load then gave no unknown outcome.

**Test.** `a_commit_that_is_yet_to_be_judged_when_its_grant_ends_is_told_that_it_had_no_effect`, `a_request_that_waits_to_be_decrypted_when_its_grant_ends_is_answered`
and `a_slow_owner_is_waited_for_while_its_link_lasts_if_the_token_has_ended`.

**Cost.** If its owner is frozen, a request whose token has ended fails after 5 s, and no longer at once. That part needs the new extension. If the link or the owner
really fails just then, the outcome is still unknown, and is reported so.

**Still open.** That is shown by `client/outcome_stays_unknown`, which is expected to fail. So is a second way: the question is answered from the commits since the transaction's
snapshot, and can't be once that has been collected. There a client is stopped through a restart, with a window of 1 s. No fix was tried for either. The first needs an ended token
to be served, and the second a record of commits that outlasts their history.

An independent tester of the promises found a third way, on be8351f. All servers were killed during a commit, and the database was dropped before the client could ask.
The question was refused with "there is no database named a", so the outcome was unknown after only 0.7 s. The report is true: the commit may be there after `undrop`.
The same test now shows it. No fix was tried. To answer, a server would have to take over a dropped database, and to wait would help only if that were undropped in time.
