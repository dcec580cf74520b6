# Mirrors of one instant

A mirror [mixed the pages of a database from different commits](bugs/mirror-of-busy-database-is-corrupt.md). A database survives a crash, so what it needs is its files as they were at any one instant.

| option | |
|---|---|
| Stop the application while its files are read | It would change the timing that the run is there to measure |
| A snapshot or reflink | ext4 and tmpfs have none, and a reflink is of one file |
| SQLite's own locks or backup call | They make the application wait, and serve one format |
| Trust the files' times | Linux sets them once in a tick, and not at all for most stores through `mmap` |
| Read until two readings agree | Chosen. The files were so between the two |

Only the last was built.

A mirror's block counts whole or not at all, so sending an instant as one block needs no new record. A mark that ends an instant would let one span several blocks, but a holder would have to keep two states of each file through every new edition.
A block takes up to 16 turns' bytes. Past that the file is sent as a new version, and the last whole one stays until it has arrived.

The whole folder is tried first. A log that never rests would then freeze the database beside it, so the second try is the file with its journal, by the endings that SQLite and DuckDB use. Any other file that is sent apart from its folder is `unchecked`.

## The limit

A file must rest for as long as it takes to read it twice. If it never does, the mirror keeps the last instant that it got, or if there was none, pieces of several, which a result [keeps apart](bugs/file-that-never-rests-has-no-sound-mirror.md). Either way the file is `behind`, and the result's warning names it.
