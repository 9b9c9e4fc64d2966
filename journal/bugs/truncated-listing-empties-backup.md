# A listing that was cut short emptied a backup

**Found by** an independent test of our assumptions about stores, on 5645dc8.

**How it showed.** In a bucket that pages by marker, `backup` succeeded and deleted the packs of every database after the 500th.

**Cause.** `object_store` takes a page with no continuation token for the last, though it says `IsTruncated`.

**Fix.** The transport turns such a page into an error, for every caller. Following the marker would be a second way to list, for stores that we can't test.

**Test.** `a_listing_that_is_cut_short_with_no_way_on_is_an_error`.

**Cost.** Such a store fails once a listing needs a second page. `doctor` does not notice it sooner.
