# Stopping `follow` stopped a lone source that was named by its host

- **Found by** an independent tester (`stopping_follow_stops_named_source`).
- **How it showed.** With `--from pagefold://localhost:…`, SIGTERM took 3 s and ended with 0. 10 s later every write to the source was busy.
- **Cause.** The farewell came from a second process, with a new client that dialled the advertised address. A lone server is admitted only at the URL's. Nobody looked at whether the farewell had arrived.
- **Fix.** A `follow` that is stopped says farewell itself, waits until the source has stored that, and otherwise fails and says what to do. The second process first meets a server at the URL.
- **Test.** `regions/stopping_follow_stops_named_source`, with SIGTERM, SIGKILL and a link that is down.
- **Cost.** Stopping `follow` while the source is out of reach takes 10 s, and exits with 1.
