# A refused copy filled another's database when it was run again

**Found by** an independent tester.

**How it showed.** `create --from` lost the race to a plain `create`. Its repeat filled the winner's database, so two were told that they had made it.

**Cause.** An empty database passed for an unfinished copy if a copy of that name had been announced.

**Fix.** A copy derives the nonce of its creation from the name, the template's settings and the cluster's minute, and resumes only if the server takes that for a repeat. Without the minute, a name that is made again and again would come to reuse an id. A recovered database has another id, so there the announcement still decides. So it does for `migrate`, which only refuses.

**Test.** `refused_copy_takes_anothers_name`, in `tenants`.

**Cost.** One more request for each copy. What an `import`, release 0.2.0 or a copy with other settings has left empty must be dropped first, and so must one in a promoted follower.
