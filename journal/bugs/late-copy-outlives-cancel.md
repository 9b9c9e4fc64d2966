# A copy that arrived after `retire-cell --cancel` was out of every erasure's reach

**Found by** an independent test of cells. Reading showed the same for an object that is both made and deleted in a cancel's last 10 s.

**Cause.** Once a cell was open again, its deletes no longer went to the successor.

**Fix.** A cell's object `successors` lists each that it has ever had, and its deletes go to those for good. One that does not answer within 2 s is passed over for 10 s, since an open cell must not need another.

**Test.** `cells/late_copy_outlives_cancel`, and for the last 10 s `what_is_made_and_deleted_as_a_retirement_is_cancelled_leaves_no_copy`.

**Cost.** Each delete in a cell whose retirement was cancelled is made twice. A server that deletes in any of several cells reads one more object every 10 s.

**What is left.** A put that ends after the erasure itself: `erasure/late_put_outlives_purge`. S3 can't fence a put or list those under way, and no wait is long enough. The next purge finds such a pack, and a retirement's
copy [goes within an hour](late-copy-outlives-its-original.md).
