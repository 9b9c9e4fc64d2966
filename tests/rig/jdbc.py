"""A Java program whose first transaction, with `autoCommit` off, loses its commit to a rival."""

from pathlib import Path

from rig.processes import call
from rig.programs import extension
from rig.script import TMP, succeeded

_PROGRAM = """
import java.sql.*;

public class Shop {
  interface Step { void run() throws SQLException; }

  static void logged(Step step) {
    try { step.run(); } catch (SQLException error) { System.out.println(error.getMessage()); }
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
    logged(() -> rival.executeUpdate("UPDATE stock SET n = 8"));
    logged(db::commit);
    %s
    for (int order = 0; order < 5; order++) logged(() -> sql.executeUpdate("INSERT INTO orders VALUES (1)"));
    logged(db::rollback);
    var saved = rival.executeQuery("SELECT count(*) FROM orders WHERE n > 0");
    saved.next();
    System.out.println(saved.getInt(1));
  }
}
"""


def saved_after_lost_commit(uri: str, then: str = "") -> int:
    """It goes on with the code in `then`, five inserts and a `rollback()`. How many of those inserts are saved?"""
    Path(TMP, "Shop.java").write_text(_PROGRAM % then)
    words = ["java", "-cp", "/usr/share/java/sqlite-jdbc.jar", TMP + "/Shop.java", extension() + ".so", "jdbc:sqlite:" + uri]
    return int(succeeded(call(words)).split()[-1])
