# A promotion pushed out the follower's own loans

**Found by** an independent test of the fixes to regions.

**How it showed.** After a promotion, `recover` refused a backup for having two histories, though the follower had made only 8 backups elsewhere and not 16.

**Cause.** [An earlier fix](promotion-splits-history-in-backup.md) put the source's lent heads after the follower's own later ones, in a list of 16.

**Fix.** The two lists are merged by time, and the latest 16 are kept.

**Test.** `regions/promotion_pushes_out_followers_loan`.

**Cost.** Up to 8 of the source's later backups still count towards the 16. A list of their own would avoid that, but changes the format.
