# The caller's clock decided what `-5m` and `+90d` meant

**Found by** reading the code.

**How it showed.** On a machine whose clock was behind, `at=-5m` in a URI opened an older state, and `hold --until +90d` placed a shorter hold.

**Cause.** Both were counted from the caller's date.

**Fix.** Both ask the cluster for its date first. The server judges a hold's end by its trusted date.

**Tests.** `nor_does_it_in_a_hold_or_a_uri`.

**Cost.** One round trip for such an open.
