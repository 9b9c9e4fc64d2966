#!/usr/bin/python3
"""With `writers=many`, one conflict ends all transactions of a PHP worker that retries as Laravel's `DB::transaction` does.

Cause: Laravel sends no ROLLBACK after a failed COMMIT, and PDO then refuses each `beginTransaction` by its own flag. The
control has no rival.
"""

from rig.applications import MODE, serve, under_run
from rig.connections import connect
from rig.packages import must
from rig.processes import call
from rig.script import TMP, verdict

PROGRAM = """
    [$db, $races] = [new PDO("sqlite:shop.db"), $argv[1] != "control"];
    $rival = new PDO("sqlite:shop.db", options: [PDO::ATTR_TIMEOUT => 1]);
    foreach (["ann", "bob", "cy", "dee"] as $guest) {
        for ($attempt = 0; $attempt < 5; $attempt++) try {
            $db->beginTransaction();
            $db->exec("UPDATE stock SET n = " . ($db->query("SELECT n FROM stock")->fetchColumn() - 1));
            $db->exec("INSERT INTO orders VALUES ('$guest')");
            try { if ($races) $rival->exec("UPDATE stock SET n = 50"); } catch (PDOException) {}
            $races = false;
            $db->commit();
            break;
        } catch (PDOException) {}
    }
"""
serve(None, "--turn-lease", "0")
db = connect("shop")
db.executescript("CREATE TABLE stock AS SELECT 100 AS n; CREATE TABLE orders(guest)")
must(call([*under_run("shop.db=shop"), "php", "-r", PROGRAM, MODE], cwd=TMP, PAGEFOLD_WRITERS="many"))
guests = [guest for (guest,) in db.execute("SELECT guest FROM orders")]
verdict(len(guests) != 4, f"only the first of four orders had a rival; saved: {guests}")
