<?php
// php -d sqlite3.extension_dir=target/release examples/shop.php

// PDO cannot load an extension before PHP 8.4, but it shares one SQLite with this class.
(new SQLite3(":memory:"))->loadExtension("libpagefold.so");
$db = new PDO("sqlite:file:shop?vfs=pagefold");

const SQLITE_BUSY = 5;

for ($attempt = 1; ; $attempt++) {
    $db->beginTransaction();
    try {
        $db->exec("CREATE TABLE IF NOT EXISTS visits(client TEXT)");
        $db->prepare("INSERT INTO visits VALUES (?)")->execute(["php"]);
        $db->commit();
        break;
    } catch (PDOException $error) {
        // Nothing was saved: roll back, and run the whole transaction again.
        if ($error->errorInfo[1] !== SQLITE_BUSY || $attempt === 100) throw $error;
        $db->rollBack();
    }
}
