# A starved server kept its databases

**Found by** outside readers of 0f4ad6b, who saw it once and had no script for it.

**How it showed.** One of three servers was confined to one core at a low priority, beside busy loops. Its 100 writers fell from 750 commits a second to 5, each
waited for 20 to 30 s, and the database stayed there for as long as that lasted.

**Cause.** It renewed its lease and answered its probes, so nobody could take the database. And only a server that used over half a core handed any over.

**Fix.** A server is starved if its threads are late for over a third of the time while it uses under a quarter of a core. After three heartbeats of that it
reports the highest possible load, and so is given no databases while another could be. After seven it hands its own to servers that are not starved, eight at a time.
Each good heartbeat takes one off the count. In the same trial the database moved after 22 s, and its writers were back at their old rate.

The first form of this fix, fe55f53, brought two bugs. Neither gave an error, or cost a row or a lock.

- A starved server fell silent, but still reported whenever it gained a database. So if all were starved, one new database started a trade that fed itself:
  in `load/starved_servers_trade_databases`, 45 databases moved 93 times in 30 s. Silence also means that a server is down, so `pagefold move` refused such a server, and
  `status` would have forgotten it after an hour. Now every report is made, and says whether the server is starved.
- Under a quota of less than a quarter of a core, an owner is late for its own work, and the idle servers are not. With 0.1 core each, a busy database moved five times in two minutes
  (`load/starved_owner_passes_database_on`). Now a starved server keeps a database that was handed to it in the last ten minutes.

**Test.** `a_starved_server_hands_its_databases_over_unless_the_others_are_starved_too`, `a_starved_server_is_known_to_be_up_and_is_handed_nothing_when_it_gains_a_database`
and `a_starved_server_does_not_soon_pass_on_a_database_that_it_was_handed`.

**Cost.** A cold cache for each database that moves. Under such a quota, a busy database still moves every ten minutes. One that has just been handed to a server, for whatever reason,
waits for up to as long if that server is then starved. `pagefold move` is not held back.
