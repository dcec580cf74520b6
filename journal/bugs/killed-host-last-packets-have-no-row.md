# A killed host's last packets had no row

**Who found it.** A model, in an independent check of 0.5.0.

**How it showed.** Only a host's process was killed, and it was started again. What its endpoints had sent in the last milliseconds had no row in any revision. If it had been paused first, all that they sent in the pause was missing.

**Cause.** A frame was known only to the ring, and then to the host's memory, until the part's next block was written. The ring's keeper outlived the host, and simply exited.

**Fix.** The reader notes each entry in memory that it shares with the keeper, before the packet goes anywhere. When the host dies, the keeper writes the last 65,535 of those into a file, and then an entry for each frame that was never read. The file is stored when the applications' files are rescued, and the merge adds a row for each entry that no other record accounts for.
An entry is noted before it has an id, and is matched by its time and headers. Noted afterwards, a death between the two steps would give one packet two rows.

| considered | why not |
|---|---|
| Count each `eth0`'s frames | Answered ARP has no row and a cut packet has several, so the count would not be exact |
| Keep frames in the ring until their records are written | Over 300,000 packets a second the keeper would copy every frame |
| Keep the entries in a mapped file | Writeback could stall the packet's path |
| Append them to the dead host's part | A mirror may be longer than that part, and the two would then differ |

**Cost.** One store of 56 bytes for each real packet, and 4 MB for each ring. [What remains impossible](../last-packets-of-a-lost-host.md) needs the machine itself to die.

**Test.** `test_killed_hosts_records.py` and `FiguresAfterFaults.HaveOneRowForEachOfADeadHostsLastEntries`.
