<?php
// PDO ignores what resetting a statement returns. ../drivers.rs says what this must print.

[, $extension, $writer, $rounds] = $argv;
// PDO cannot load an extension before PHP 8.4, but it shares one SQLite with this class.
(new SQLite3(":memory:"))->loadExtension(basename($extension));

$rival = new SQLite3("hotel.db");
$rival->enableExceptions(true);
$rival->busyTimeout(100);
$rivalsGuest = null;

function race($guest)
{
    global $rival, $rivalsGuest;
    [$name, $rivalsGuest] = [$rivalsGuest, null];
    if ($name) {
        try {
            $rival->exec("BEGIN; UPDATE rooms SET taken = taken + 1");
            $rival->exec("INSERT INTO bookings(guest) VALUES ('$name'); COMMIT");
            echo "- $name\n";
        } catch (Exception) {
            $rival->close();
            $rival->open("hotel.db");
            $rival->busyTimeout(100);
        }
    }
    return $guest;
}

function insert(PDO $db, string $guest, string $returning = ""): PDOStatement
{
    $statement = $db->prepare("INSERT INTO bookings(guest) VALUES (race(?, (SELECT taken FROM rooms))) $returning");
    $statement->execute([$guest]);
    return $statement;
}

function beginAndBook(PDO $db, string $guest): string
{
    $db->beginTransaction();
    $db->exec("UPDATE rooms SET taken = taken + 1");
    insert($db, $guest);
    return $db->lastInsertId();
}

function execute(PDO $db, string $guest): string
{
    insert($db, $guest);
    return $db->lastInsertId();
}

function fetchColumn(PDO $db, string $guest): string
{
    return insert($db, $guest, "RETURNING id")->fetchColumn();
}

function fetchAll(PDO $db, string $guest): string
{
    return insert($db, $guest, "RETURNING id")->fetchAll()[0]["id"];
}

function repeatsCommit(PDO $db, string $guest): string
{
    try {
        $id = beginAndBook($db, $guest);
        try {
            $db->commit();
        } catch (PDOException) {
            $db->commit();
        }
        return $id;
    } catch (PDOException $error) {
        $db->rollBack();
        throw $error;
    }
}

// Transactions and lone inserts take turns.
function neverRollsBack(PDO $db, string $guest, int $round): string
{
    if ($round % 2) {
        return execute($db, $guest);
    }
    $id = beginAndBook($db, $guest);
    $db->commit();
    return $id;
}

foreach (["execute", "fetchColumn", "fetchAll", "repeatsCommit", "neverRollsBack"] as $habit) {
    $db = new PDO("sqlite:hotel.db");
    $db->sqliteCreateFunction("race", "race");
    for ($round = 0; $round < $rounds; $round++) {
        $guest = "$writer-$habit-$round";
        $rivalsGuest = $round == 0 ? "$guest-rival" : null;
        try {
            echo $habit($db, $guest, $round) . " $guest\n";
        } catch (PDOException $error) {
            fwrite(STDERR, "$guest {$error->getMessage()}\n");
        }
    }
}
