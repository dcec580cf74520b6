# Superseded mirrors

A mirror that is made again leaves the earlier one behind. Those [piled up](bugs/restarting-holder-fills-the-runs-disk.md), and yet a result [took the new one too soon](bugs/half-made-mirror-outranks-a-whole-one.md). Both turn on when a new mirror has caught up.

| option | |
|---|---|
| The holder goes on with its old mirror | Records could. For output the sender would need its state as of whichever block the holder's disk kept |
| The sender says when it has caught up, and every host deletes | A sender whose disk has failed is a poor judge. In a partition the other side may be making a result from those mirrors |
| A tombstone for one object | It needs a new kind of object, which backups and old disks must honour |
| Each store compares the mirrors that it has | Chosen. No disk gives up a file without having a later version, and no message is needed |

Only the last was built. It works because mirrors stay on their holders until the run ends. A store that has a revision deletes none, and one that writes the first checks under the same lock that its mirrors are still there.

Records are beginnings of one stream, so the longest stays. For output, `lacks_version` asks whether the earlier mirror has a whole version of a file that has yet to arrive in the later. Only sealed mirrors are compared, so a holder has one of those beside the open one, and more only if each has something that the later ones lack.

A file that grows faster than it is sent never arrives, and would keep an old mirror in place for good. Lengths do not tell it from a checkpoint that was replaced, and a summary reads no file. So the index keeps about a thousand bytes of each file, ever further apart. If they agree by chance, a result has the later mirror's longer beginning in the earlier version's place, as `behind`.

## The limit

If the new holder has no room for a file, or the file no longer rests, the earlier mirror's folder stands in however old it is. The warning gives its date, and the later one is beside it. Taking single files from it was rejected: [a folder has one source](one-source-for-a-folder.md).
