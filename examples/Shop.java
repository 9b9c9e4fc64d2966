// java -cp /usr/share/java/sqlite-jdbc.jar examples/Shop.java target/release/libpagefold.so
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.SQLException;

public class Shop {
  static final int SQLITE_BUSY = 5;

  public static void main(String[] arguments) throws SQLException {
    // Any connection can load the extension, which then stays for the whole process.
    try (var loader = DriverManager.getConnection("jdbc:sqlite::memory:?enable_load_extension=true");
        var load = loader.prepareStatement("SELECT load_extension(?)")) {
      load.setString(1, arguments[0]);
      load.execute();
    }

    try (var db = DriverManager.getConnection("jdbc:sqlite:file:shop?vfs=pagefold")) {
      db.setAutoCommit(false);
      for (int attempt = 1; ; attempt++) {
        try {
          visit(db);
          break;
        } catch (SQLException error) {
          // Nothing was saved: roll back, and run the whole transaction again.
          if (error.getErrorCode() != SQLITE_BUSY || attempt == 100) throw error;
          db.rollback();
        }
      }
    }
  }

  static void visit(Connection db) throws SQLException {
    try (var statement = db.createStatement()) {
      statement.executeUpdate("CREATE TABLE IF NOT EXISTS visits(client TEXT)");
      statement.executeUpdate("INSERT INTO visits VALUES ('java')");
    }
    db.commit();
  }
}
