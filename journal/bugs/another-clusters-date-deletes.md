# One wrong date in a recovery or on a follower deleted history for good

**Found by** an independent tester, on 67125d3, with four scripts that are now in `clocks`.

**How it showed.** With a date 40 days ahead:

| script | what happened |
| --- | --- |
| `recovery_under_fast_date_ends_hold` | A recovery into several servers of one machine ended a hold of 10 days, and collected the history of a minute ago. |
| `fast_follower_ignores_later_hold` | A follower took a hold that came later for ended, and collected under it. |
| `promoted_follower_collects_by_old_wrong_date` | A follower whose date had long been right collected the whole window after its promotion. |
| `fast_date_keeps_drops_from_follower` | `follow` left out the source's dropped databases. The script now also has the follower's date ahead, which erased a dropped copy at once. |

**Cause.** A database's count was moved up to its cluster's tally, which begins at that cluster's first date. The corrections for a database from elsewhere covered one server, the moment of the adoption, and one window. The census went by the source's date.

**Fix.** [Each database has a count of its own](../a-count-for-each-database.md), which a follower takes from its source. The census goes by counted time, and a copy's drop is put into its own cluster's terms.

**Test.** The four scripts, which all fail on 67125d3, and the sweep in `counts.rs`.

**Cost.** A recovered hold lasts longer by its checkpoint's age, as it did, but on several machines `hold` no longer shows that as a later date. A manifest has a new field.
