# `recover` called the old cluster without TLS

**Found by** a reading of the documents (K42).

**How it showed.** Both clusters had TLS, and 3 of 5 connections to the old server began without it. They carried databases' ids.

**Cause.** We held that TLS needs an authority which both trust. But they do share the secret in the pack store.

**Fix.** A contact says whether its server has TLS. The caller then takes any certificate, and both sides mix the connection's channel binding (RFC 9266) into the secret. An empty call goes first, so
no id is sent before the server has proved that. The questions of a server that starts go the same way.

To pin the certificate in the contact was not built. A server that is cut off from the pack store can't renew its contact with its certificate, and that is the very server that must be called.

**Test.** `backups/recovery_calls_in_clear_text`, and `a_recovery_stops_an_old_server_that_wants_tls_and_is_cut_off_from_the_pack_store`.

**Cost.** A handshake and one more round trip for each call. 5645dc8 still calls, and is called, in clear text.
