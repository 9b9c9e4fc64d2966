# A farewell failed once the source's servers had been replaced

- **Found by** an independent tester.
- **How it showed.** `follow` said "the source could not be told" of a source that ran.
- **Cause.** It still wanted an answer from one of the servers that had had a pledge before the upgrade.
- **Fix.** It forgets its pledges once every group has a [term](../terms.md), which takes their place.
- **Test.** `regions/replaced_servers_fail_farewell`.
- **Cost.** None.
