# pip install ./clients/python && python examples/shop.py
import pagefold

db = pagefold.connect("shop")


def visit():
    db.execute("CREATE TABLE IF NOT EXISTS visits(client TEXT)")
    db.execute("INSERT INTO visits VALUES (?)", ["python"])


pagefold.transaction(db, visit)

# Every commit stays readable for as long as the retention window says.
[(time,)] = db.execute("PRAGMA pagefold_time")
[(visits,)] = pagefold.connect("shop", at=time).execute("SELECT count(*) FROM visits")
print(f"{visits} visits as of {time}")
