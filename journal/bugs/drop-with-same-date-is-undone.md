# A drop that got the date of an earlier one was undone by the next open

**Found by** a tester, on 13c2a1c7. 0f4ad6b did not show it.

**How it showed.** A lone server that had once been down for 12 s was 30 s behind during an `undrop`, and was then put right. The next `drop` exited with 0, but the name stayed, and the next open read the database.

**Cause.** A drop frees its name once, and is known by its date for that. But dates can repeat: one that seems to have jumped ahead is held back to the last time that was spent, which was the earlier drop's.
So the new drop found `unnamed/<id>/<time>` there already and left the name, which is what an undrop looks like.

**Fix.** Before a drop is recorded, its date is raised by a microsecond for as long as the catalog has that key. Every drop that was undone has left one, whatever the clocks did.
A database that can't be opened is dropped the same way. Dating a drop after the last time that was spent would not do, since a date that is in doubt is not spent.

**Test.** `a_drop_at_the_date_of_an_earlier_one_stays_dropped`.

**Cost.** One more read of the first group for each drop. If that fails, the drop is refused before anything has changed.
