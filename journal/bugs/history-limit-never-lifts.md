# A database that was just over `--max-history-size` took no commit ever again

**How it showed.** A database had 17 MB of rows and a limit of 20 MB. Small updates took its packs over that. All of their history expired, `gc` freed nothing, and even a `DELETE` was refused.

**Found by** an independent tester of the cluster, on bcdbedd.

**Cause.** Collection waits until the garbage is a fifth of what is needed, and the limit let no more garbage be made.

**Fix.** While commits are being refused for that limit, collection takes whatever has expired. The window and holds are as they were.

At first that was so even if the rows alone were over the limit. An independent tester of the fix found that after one refusal of a token with a low limit, twelve one-row commits of another had
375 MB written in place of 2. Now what is sure to stay, which is the window and the base less a whole page for each that has changed, must be within the limit. Of several tokens' limits the highest counts.
A second tester found that counting only the pages that were replaced whole left a thinned-out table refused (`and_once_its_rows_have_been_thinned_out_to_fit`).

**Test.** `nor_does_a_refusal_for_a_limit_that_no_collection_can_meet`, in `crates/history/tests/promises/collection.rs`, and `and_takes_them_again_once_its_history_has_expired_however_little_that_frees`, in `tests/tests/security/limits.rs`.

**Cost.** A database that stays at its limit is rewritten whole each time that it is refused and enough has expired. One that has no base yet can be rewritten once in vain.
