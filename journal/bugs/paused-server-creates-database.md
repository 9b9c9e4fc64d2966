# A paused server creates a database late, after it has been dropped

**Found by** a developer, who followed up a suspicion, on d68c7c01.

**How it shows.** A server is stopped as an open reaches it. The client has another server create the database, and that is later dropped. The first wakes, and creates an empty one under the name.
The dropped one is unharmed, and `undrop --replace` brings it back.

**Cause.** The request says only "create it if it is missing". A server can't tell one that has waited in its socket from a new one.

**Options.** These were weighed, and not built:

- What [cured `undrop`](paused-server-gives-name-back.md) does not carry over. That command has listed the drop that it means, but an open has read nothing before it asks.
- Asking first without `create`, or ignoring a client that has hung up, only narrows the gap. The pause can come at the second request, or after the look at the socket.
- A deadline in the request would let a client's wrong clock stop all creation.

**Fix.** The client is told [the name's count](../name-counts.md) first, and the name is written only while that stands.

**Test.** `a_late_open_creates_no_database_after_a_drop`, `a_creation_that_is_paused_before_its_last_write_makes_no_database_after_a_drop`.
