# A copy that was never named stopped `follow` and `promote` for good

**Found by** the seeded walk over two regions, under load.

**How it showed.** `follow` said without end that an earlier database of a name had yet to be dropped. In another run a copy was named `a.recovered-ID`, and `promote` refused.

**Cause.** `follow` was killed between adopting a copy and naming it. The original was then dropped, and its name used again. The old copy had to take the name in order to be dropped. If both were named at once, the loser got a spare name, as in a recovery.

**Fix.** Such a copy is given up, and the dropped database is copied under the next id. A follower gives out no spare name.

**Test.** `a_copy_that_was_never_named_is_dropped_though_a_later_database_has_its_name`. The race for the name has only the walk.

**Cost.** That database is copied twice.
