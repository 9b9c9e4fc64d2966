// go run -tags libsqlite3 examples/shop.go target/release/libpagefold.so
package main

import (
	"database/sql"
	"errors"
	"log"
	"os"

	"github.com/mattn/go-sqlite3"
)

func visit(db *sql.DB) error {
	transaction, err := db.Begin()
	if err != nil {
		return err
	}
	defer transaction.Rollback()
	_, err = transaction.Exec("CREATE TABLE IF NOT EXISTS visits(client TEXT); INSERT INTO visits VALUES (?)", "go")
	if err != nil {
		return err
	}
	return transaction.Commit()
}

func isBusy(err error) bool {
	var sqlite sqlite3.Error
	return errors.As(err, &sqlite) && sqlite.Code == sqlite3.ErrBusy
}

func check(err error) {
	if err != nil {
		log.Fatal(err)
	}
}

func main() {
	// Any connection can load the extension, which then stays for the whole process.
	loader, err := (&sqlite3.SQLiteDriver{Extensions: []string{os.Args[1]}}).Open(":memory:")
	check(err)
	check(loader.Close())

	db, err := sql.Open("sqlite3", "file:shop?vfs=pagefold&_txlock=immediate")
	check(err)
	defer db.Close()

	// A busy error means that nothing was saved.
	err = visit(db)
	for attempt := 1; isBusy(err) && attempt < 100; attempt++ {
		err = visit(db)
	}
	check(err)
}
