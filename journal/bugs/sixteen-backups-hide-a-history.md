# Sixteen backups elsewhere hid that a source had gone back

**Found by** the developers: the documents of 0f4ad6b admitted it.

**How it showed.** The documents admitted it: the backup laid the new history on top of the one that was lost, and asked nothing.

**Cause.** A loan that was too old to be remembered was presumed to have been made.

**Fix.** It is not. Where the commits can't decide either, the backup keeps both histories.

**Test.** `a_source_that_has_gone_back_is_another_history_however_often_it_is_backed_up_elsewhere`.

**Cost.** A backup that runs less often than its source's window, beside another that runs 16 times as often, keeps several
histories, and `recover` asks which.
