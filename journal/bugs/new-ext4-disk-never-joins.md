# A new ext4 disk never joined

**Found by** outside readers of 0f4ad6b.

**How it showed.** `cluster/new_ext4_disk_never_joins`.

**Cause.** Clearing a node's folder failed on `lost+found`, which is root's.

**Fix.** It is left alone, and any other failure names its file.

**Test.** `a_new_disk_keeps_what_its_file_system_put_there`.

**Cost.** None.
