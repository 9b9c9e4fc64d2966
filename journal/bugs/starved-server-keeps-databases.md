# A starved server kept its databases

**How it showed.** One of three servers was confined to one core at a low priority, beside busy loops. Its 100 writers fell from 750 commits a second to 5, each
waited for 20 to 30 s, and the database stayed there for as long as that lasted.

**Cause.** It renewed its lease and answered its probes, so nobody could take the database. And only a server that used over half a core handed any over.

**Fix.** A server is starved if its threads are late for over a third of the time while it uses under a quarter of a core. After three heartbeats of that it
stops reporting, and so is given no databases. After seven it hands its own to servers that still report, eight at a time. If all are starved, none reports.
Each good heartbeat takes one off the count. In the same trial the database moved after 22 s, and its writers were back at their old rate.

**Test.** `a_starved_server_hands_its_databases_over_unless_the_others_are_starved_too`.

**Cost.** A cold cache for each database that moves.
