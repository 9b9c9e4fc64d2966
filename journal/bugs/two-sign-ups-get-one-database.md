# Two callers were both told that they had made one database

**Found by** an independent tester: `gateway/two_sign_ups_get_one_database`. The sweep showed that a `PUT` with a template also filled an empty database that another caller had made.

**How it showed.** Two `PUT`s of one new name both got 200, for 19 of 20 names.

**Cause.** `create` looked whether the name was free, and then opened it in a way that creates what is missing.

**Fix.** The request `Create` is refused unless the database with the name has that request's own mark in its id. `create --from` goes on in an empty database only if the cluster's log says that it was made for a copy.

**Test.** `gateway/one_sign_up_gets_a_name`, which fails on 0.2.0.

**Cost.** `create --from` no longer takes an empty database that was made in another way. A server of 0.2.0 is still asked in the old way.
