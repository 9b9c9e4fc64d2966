# Keys in a bucket's URL turned its encryption off

**Found by** an independent test of our assumptions about stores, on 5645dc8.

**How it showed.** With `access_key_id` in the URL, `AWS_SERVER_SIDE_ENCRYPTION` was ignored in silence. So were the region and the endpoint, so that such a URL led to Amazon.

**Cause.** To keep another account's token out, no variable at all was read.

**Fix.** Only the credentials are left out, and what describes a server if the URL names its own. If the URL has keys and no endpoint, and the variables have both, either server could be meant, so that is refused.

**Test.** `a_location_with_its_own_keys_loses_only_the_settings_that_go_with_other_keys`.

**Cost.** That one combination now needs `?endpoint=`.
