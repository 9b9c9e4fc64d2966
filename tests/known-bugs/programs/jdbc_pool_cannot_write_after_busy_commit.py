#!/usr/bin/python3
"""After one busy commit, a pooled JDBC connection fails every write outside a transaction, unless it was sent just two commits.

So it goes if the program commits by `setAutoCommit(true)` alone, or repeats `commit()` before that call.
In 0.2.0 at most one later statement failed. It lasts until the connection is given a transaction.

Cause: `follow_application` (crates/sqlite/src/database/doomed.rs) takes exactly two `commit;` in a row for a return to
`autoCommit`.

The control has no rival. It needs Debian's libxerial-sqlite-jdbc-java and libhikaricp-java.
"""

import json
import os
from pathlib import Path

from rig.processes import call
from rig.programs import extension, serve
from rig.script import CONTROL, TMP, need, succeeded, verdict

JARS = [f"/usr/share/java/{name}.jar" for name in ("sqlite-jdbc", "HikariCP", "slf4j-api")]
PROGRAM = """
import java.sql.*;
import com.zaxxer.hikari.HikariDataSource;

public class Shop {
  public static void main(String[] arguments) throws Exception {
    DriverManager.getConnection("jdbc:sqlite::memory:?enable_load_extension=true").createStatement()
        .execute("SELECT load_extension('" + arguments[0] + "')");
    var url = "jdbc:sqlite:file:shop?vfs=pagefold";
    var rival = DriverManager.getConnection(url).createStatement();
    rival.executeUpdate("CREATE TABLE stock(n); INSERT INTO stock VALUES (9); CREATE TABLE orders(n)");
    var failed = new int[4];
    for (int commits = 0; commits < 4; commits++) try (var pool = new HikariDataSource()) {
      pool.setJdbcUrl(url);
      try (var db = pool.getConnection(); var it = db.createStatement()) {
        db.setAutoCommit(false);
        try {
          it.executeQuery("SELECT n FROM stock").close();
          it.executeUpdate("INSERT INTO orders VALUES (0)");
          rival.executeUpdate(arguments[1]);
          for (int left = commits; left > 0; left--) try { db.commit(); break; } catch (SQLException busy) {}
        } finally { db.setAutoCommit(true); }
      } catch (SQLException told) {}
      for (int order = 1; order <= 20; order++) try (var db = pool.getConnection(); var it = db.createStatement()) {
        it.executeUpdate("INSERT INTO orders VALUES (1)");
      } catch (SQLException error) { failed[commits]++; }
    }
    System.out.println(java.util.Arrays.toString(failed));
  }
}
"""

need(all(map(os.path.exists, JARS)), "install libxerial-sqlite-jdbc-java and libhikaricp-java")
serve()
Path(TMP, "Shop.java").write_text(PROGRAM)
rival = "PRAGMA busy_timeout = 3000" if CONTROL else "UPDATE stock SET n = n + 1"
failed = json.loads(succeeded(call(["java", "-cp", ":".join(JARS), TMP + "/Shop.java", extension() + ".so", rival])))
verdict(max(failed) > 1, f"after 0, 1, 2 and 3 calls of commit(), so many of 20 later writes failed: {failed}")
