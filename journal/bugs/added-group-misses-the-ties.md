# A group that was added to a source had no record of its follower

**Found by** an independent reading of the code.

**How it showed.** Its `region` key was missing after it had got a database. A server that started while the first group was down would have known of no follower; that was not run.

**Cause.** Only `follow`, a change of the ties or a server with that home gave it the record.

**Fix.** A group gets the ties before it gets a database.

**Test.** `a_group_that_is_added_to_a_source_knows_of_the_follower_before_it_has_a_database`.

**Cost.** One more read for each creation in a cluster that has had another region.
