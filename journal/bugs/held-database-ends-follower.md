# A held database kept a follower from being repaired

- **Found by** an independent tester (`held_database_ends_follower`).
- **How it showed.** A follower lost its commit store. The manual says to `recover` and then drop each copy. A held one can't be dropped, so `follow` never copied it again, and `promote` refused for all databases.
- **Cause.** The hold guarded a lost copy as it does an original, and a new copy can't take a lost one's name.
- **Fix.** A new copy takes that name if it has the lost one's newest commit and a hold that is as long. The lost one then gets its tombstone. Letting `drop` pass in a follower would have been shorter, but if the source is lost too, that copy is all that is left of the held history.
- **Test.** `regions/held_database_ends_follower`, which also checks that the hold stands afterwards.
- **Cost.** None. If the source lacks commits that the lost copy has, that stays until its hold ends.
