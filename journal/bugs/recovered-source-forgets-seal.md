# A recovered source forgot that its fence was sealed

**Found by** an independent test of the fixes to the second region.

**How it showed.** After a complete promotion, the old source lost its commit store and was recovered in place. `promote --follower-was-not-promoted` then lifted its fence, and both regions took writes.

**Cause.** The seal is only in the commit store. The pack store's copy of the ties has the fence, and not that.

**Fix.** A fence that is taken on from the pack store is sealed first (`take_on` in `server/src/region/recovered.rs`).

**Test.** `regions/recovered_source_forgets_seal`.

**Cost.** The fence of a `promote` that was cut short is sealed too by such a recovery. Run `promote` again, or pass `--forget-follower`.

**Not tried.** A server that runs on through the loss of its commit store puts the ties back from memory. By reading, that fence has no seal until `recover` has run.
