-- sqlite3 -bail -cmd '.load target/release/libpagefold' < examples/shop.sql
.open file:shop?vfs=pagefold
.timeout 5000
CREATE TABLE IF NOT EXISTS visits(client TEXT);
INSERT INTO visits VALUES ('shell');
SELECT count(*) || ' visits' FROM visits;
PRAGMA pagefold_version;
