# `follow` copied an erased database back

**Found by** an independent test of backups and recovery.

**How it showed.** `drop --forever` succeeded in the follower and then in the source, and `undrop` gave every row after a promotion.

**Cause.** A dropped original without a copy was taken for one that had never been copied.

**Fix.** The follower's tombstone says otherwise. It is looked for before the copy is made, and again before it is published.

**Test.** `a_database_that_is_erased_in_the_follower_first_stays_erased`.

**Cost.** Copying a dropped database takes up to two seconds more, and lists the follower's checkpoints. Searches are shared, at one a second.
