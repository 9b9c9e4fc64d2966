# A setting can come after its command has failed, if the pack store stalls

**Found by** an independent tester of the fix for late settings. 0.2.0 has it too.

**How it showed.** `set ids loose --exact` lost its connection while the pack store stalled. `info` showed the old setting, and later the new one.

**Cause.** `set_exact_tables` in `server/src/owner/exact_tables.rs` reads the schema after the last look at the request's expiry, and `settle_settings` waits only for a write of the manifest that has begun.
By the code, `retention` to a shorter window has a like wait, which nobody has reproduced.

**Fix.** `set`, `set … --exact` and `retention` look at the expiry again after their last wait. From there they go straight into the line for the manifest, where `info` stands behind them.
To have `info` wait for the whole change was turned down, since it would then hang with the pack store.

**Test.** `tenants/setting_comes_after_stalled_pack_store`.

**Cost.** A change that has expired while it waited is sent again by a command that is still there.
