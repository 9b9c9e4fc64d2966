# `export` followed another's link, and lost an access control list

**Found by** an independent test of the tenant tools.

**How it showed.** `export --force` by root replaced whatever an application's link led to. Over a file with an ACL, it gave the group the ACL's mask.

**Cause.** The fix that kept a file's mode used `canonicalize`, and copied only the mode.

**Fix.** It resolves the path by the rule of `import`, and copies the list.

**Test.** `tests/scenarios/tenants/export_follows_anothers_link.py` and `tests/scenarios/tenants/export_gives_group_the_acl_mask.py`, which failed before.

**Cost.** None.
