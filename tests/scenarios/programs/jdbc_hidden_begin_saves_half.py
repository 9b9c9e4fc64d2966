#!/usr/bin/python3
"""With JDBC, a failed transaction's later writes are saved without its earlier ones, once it has gone back to a savepoint.

Cause: while its `autoCommit` is on, sqlite-jdbc steps a `begin;` of its own after each statement and ignores the error. That was
taken for the program's next transaction. The control has no outage.
"""

import os
import subprocess
from pathlib import Path

from rig.applications import serve, spawn, under_run
from rig.connections import SERIES, connect
from rig.processes import kill
from rig.script import CONTROL, TMP, need, verdict

JAR = "/usr/share/java/sqlite-jdbc.jar"
PROGRAM = """
import java.sql.*;

public class Shop {
  public static void main(String[] arguments) throws Exception {
    var db = DriverManager.getConnection("jdbc:sqlite:shop.db");
    for (var lines = new java.util.Scanner(System.in); lines.hasNextLine(); ) {
      try (var statement = db.prepareStatement(lines.nextLine())) {
        statement.execute();
        System.out.println("ok");
      } catch (SQLException error) {
        System.out.println(error.getMessage());
      }
    }
  }
}
"""


def send(sql: str) -> bool:
    print(sql, file=program.stdin, flush=True)
    print(sql, "->", answer := program.stdout.readline().strip())
    return answer == "ok"


need(os.path.exists(JAR), "install libxerial-sqlite-jdbc-java")
server = serve()
db = connect("shop", timeout=20)
db.executescript(f"CREATE TABLE log(line); CREATE TABLE big(v); {SERIES % 2000} INSERT INTO big SELECT randomblob(3000) FROM q")
Path(TMP, "Shop.java").write_text(PROGRAM)
words = under_run("shop.db=shop") + ["java", "-cp", JAR, "Shop.java"]
program = spawn(words, cwd=TMP, stdin=subprocess.PIPE, stdout=subprocess.PIPE, env=dict(os.environ, PAGEFOLD_TIMEOUT="2"))
need(all(map(send, ["BEGIN", "INSERT INTO log VALUES ('order')", "SAVEPOINT optional"])), "it could not begin")
if not CONTROL:
    kill(server)
need(send("SELECT sum(length(hex(v))) FROM big") == CONTROL, "the read did not go as planned")
if not CONTROL:
    serve(server.port)
    db.executescript("BEGIN EXCLUSIVE; CREATE TABLE served(a); COMMIT")
if not all(map(send, ["ROLLBACK TO optional", "INSERT INTO log VALUES ('item')", "COMMIT"])):
    send("ROLLBACK")
saved = [line for (line,) in db.execute("SELECT line FROM log")]
verdict(saved not in ([], ["order", "item"]), f"of an order and its item, {saved} is saved")
