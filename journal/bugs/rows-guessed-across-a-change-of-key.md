# `blame` and `diff` guessed at rows across a change of key

**Found by** an independent test of following rows across a change of key.

| how it showed | cause | fix |
| --- | --- | --- |
| `blame` gave another row's history. | A dropped column in the key's new place was taken for its earlier self. | Only the old key's column can be that. |
| `diff` invented an update where a duplicate went. | It paired the first old row with that key. | Where several had it, only equal rows pair. |
| `blame --limit 1` failed there. | It looked past what was wanted. | It stops. |
| `blame` denied a row that was deleted before the change. | It searches only the last version before it. | It says how far it looked, and which key to give for the rest. |
| `blame` told of a twin with a rowid as text. | The second search became the first. | A rowid is never text. |

**Tests:** the last three in `auditors/keys.rs`.

**Cost:** across a change of key `diff` reads the old table twice, and keeps a hash for each row. It was not measured.
