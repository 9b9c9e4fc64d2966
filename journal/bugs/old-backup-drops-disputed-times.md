# An older command dropped a manifest's new field

**Found by** an independent tester, on 67125d3, with `old_backup_drops_disputed_times`.

**How it showed.** 0.1.0's `backup` of an upgraded cluster succeeded, and left out the disputed times. The recovered database then answered `at=` wrongly.

**Cause.** A manifest's extras are JSON, whose unknown fields every release passed over, and then did not write back. Nothing made a new field raise the manifest's format. Four kinds of copy each had a list of fields, which ended in "and the rest".

**Fix.** A manifest with a field that version 7 lacks gets a first byte which that version refuses. That follows from the encoded names, so nobody has to remember it. This release refuses any field that it does not know, at any depth.
One function names every field for each kind of copy, and another for what a copy takes from its original later. A new field does not compile until it is in both. Writing that out showed that a recovery from an older checkpoint did not
take the doubts about dates from a later one. It does now, which no test shows.

0.1.0's programs are no longer served, which is a withdrawal and no fix. 0.2.0's `backup` goes on working, since the two new fields are in no checkpoint.

**Test.** The tests of `manifest.rs`. `backups/old_backup_drops_disputed_times` runs 0.2.0's `backup` against this release. It passes on 67125d3 too, since 0.2.0 knows that field.

**Cost.** A manifest's extras are serialised twice.
