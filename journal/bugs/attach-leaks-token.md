# One ATTACH sent the token to any host

**Found by** outside readers of 0f4ad6b.

**How it showed.** `ATTACH 'file:x?url=…'` sent `PAGEFOLD_TOKEN` there, without TLS (`client/attach_leaks_token`). A token that was put in
`PAGEFOLD_URL` by mistake was repeated in the error.

**Cause.** `url=` replaced the servers and kept the environment's token.

**Fix.** The token is kept only if `PAGEFOLD_URL` names all of those servers, and TLS is not lost (`Settings::redirect`). A URL whose host can't be a
name is refused without being repeated.

**Test.** `the_environments_token_goes_only_to_the_environments_servers` and `a_token_in_place_of_the_url_is_not_repeated`.

**Cost.** A program that has `url=` in its URI and the token in its environment must now set `PAGEFOLD_URL` too, or add `token=`. It gets
`SQLITE_AUTH` otherwise. The Django backend does this for its `HOST`.
