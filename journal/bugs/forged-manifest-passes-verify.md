# Layers that overlapped, or a false count of free pages, passed `verify --all`

**Found by** an independent tester of the promises, on d68c7c0, with 38 forgeries of packs and manifests. 0f4ad6b has both.

**How it showed.** Someone who could write to the stores hid a false page under a later layer's delta. `version=` and `at=` gave a false price, and `verify --digest --all` passed.
With a false count of free pages, or a false first one, it passed for a version that was a corrupt file.

**Cause.** Only a checkpoint's manifest was checked for the order of its layers. And those two numbers are in no digest, though they go into the file's header.

**Fix.** `verify --all` checks the order, and holds both numbers against the free pages.

**Test.** `a_manifest_whose_layers_overlap_is_found`, and the last two lies in `verify_catches_what_would_mislead_at_diff_or_blame`.

**Cost.** None.
