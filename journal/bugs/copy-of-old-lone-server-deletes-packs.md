# Two more kinds of copy deleted their original's packs

**Found by** an independent test of upgrades, and reading.

**How it showed.** This release ran on a copy of a stopped 5645dc8 server's folder, with its `--packs`, and deleted its packs. So did a copy of etcd whose server had the original's folder of packs at another path.

**Cause.** 5645dc8 noted no names of its folder, and no record counted as no move. A folder of packs was known only by its path.

**Fix.** Without names, the boot, device and inode that 5645dc8 did note tell a new folder. A folder of packs is known by its inode and birth too.

**Test.** `regions/copy_of_old_lone_server_deletes_packs` and `a_copy_that_finds_its_originals_packs_at_another_path_leaves_them_alone`.

**Cost.** A copy of both stores needs `recover` if it is of 5645dc8, or if its packs are on a snapshot that keeps the inodes.
