#!/usr/bin/python3
"""A JDBC worker with `autoCommit` off that logs a busy `commit()` and goes on has all its later writes saved one by one.

Cause: sqlite-jdbc sends `begin;` only after a `commit;` or `rollback;` that has succeeded. The control is a local file.
"""

import os
from pathlib import Path

from rig.processes import call
from rig.programs import extension, serve
from rig.script import CONTROL, TMP, need, succeeded, verdict

JAR = "/usr/share/java/sqlite-jdbc.jar"
PROGRAM = """
import java.sql.*;

public class Shop {
  interface Step { void run() throws SQLException; }

  static void logged(String name, Step step) {
    try { step.run(); } catch (SQLException error) { System.out.println(name + ": " + error.getMessage()); }
  }

  public static void main(String[] arguments) throws Exception {
    DriverManager.getConnection("jdbc:sqlite::memory:?enable_load_extension=true").createStatement()
        .execute("SELECT load_extension('" + arguments[0] + "')");
    var rival = DriverManager.getConnection(arguments[1]).createStatement();
    rival.executeUpdate("PRAGMA busy_timeout = 300; CREATE TABLE stock(n); INSERT INTO stock VALUES (9); CREATE TABLE orders(n)");
    var db = DriverManager.getConnection(arguments[1]);
    var sql = db.createStatement();
    db.setAutoCommit(false);
    sql.executeQuery("SELECT n FROM stock").close();
    sql.executeUpdate("INSERT INTO orders VALUES (0)");
    logged("rival", () -> rival.executeUpdate("UPDATE stock SET n = 8"));
    logged("commit", db::commit);
    for (int order = 0; order < 5; order++) logged("insert", () -> sql.executeUpdate("INSERT INTO orders VALUES (1)"));
    logged("rollback", db::rollback);
    var saved = rival.executeQuery("SELECT count(*) FROM orders WHERE n > 0");
    saved.next();
    System.out.println(saved.getInt(1));
  }
}
"""

need(os.path.exists(JAR), "install libxerial-sqlite-jdbc-java")
serve()
Path(TMP, "Shop.java").write_text(PROGRAM)
url = "jdbc:sqlite:" + (TMP + "/shop.db" if CONTROL else "file:shop?vfs=pagefold")
said = succeeded(call(["java", "-cp", JAR, TMP + "/Shop.java", extension() + ".so", url]))
print(said)
saved = int(said.split()[-1])
verdict(saved, f"{saved} of 5 inserts that were never committed, and were rolled back, are saved")
