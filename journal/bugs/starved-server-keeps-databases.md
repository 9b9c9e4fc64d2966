# A starved server kept its databases

**How it showed.** One of three servers was confined to one core at a low priority, beside busy loops. Its 100 writers fell from 750 commits a second to 5, each
waited for 20 to 30 s, and the database stayed there for as long as that lasted.

**Cause.** It renewed its lease and answered its probes, so nobody could take the database. And only a server that used over half a core handed any over.

**Fix.** A server is starved if its threads are late for over a third of the time while it uses under a quarter of a core. After three heartbeats of that it
stops reporting, and so is given no databases. After seven it hands its own to servers that still report, eight at a time. If all are starved, none reports.
Each good heartbeat takes one off the count. In the same trial the database moved after 22 s, and its writers were back at their old rate.

**Still open.** The fix brought two bugs. Neither gave an error, or cost a row or a lock.

- A starved server still reports whenever it gains a database. So if all are starved, one new database starts a trade that feeds itself: 45 databases moved 93 times in 30 s,
  and not once before the fix. The likely cure is to skip that report too.
- Under a quota of less than a quarter of a core, an owner is late for its own work, and the idle servers are not. With 0.1 core each, a busy database moved five times in two minutes.

**Test.** `a_starved_server_hands_its_databases_over_unless_the_others_are_starved_too`. `load/starved_servers_trade_databases` and `load/starved_owner_passes_database_on` are expected to fail.

**Cost.** A cold cache for each database that moves.
