# A type for each message

**Problem.** Several messages travelled as others, with a value that the other could not have. The compiler could not tell them apart, and every reader had to know the trick.
A model found them by searching for constants that equal another type's value or the top of a range, and for comments such as "in place of".

| it was | it is |
|---|---|
| A handoff, as a packet with a negative birth time | A `QueueState`, like every queue that changes host |
| A confirmation and a roll call, as a `Round` with one of four numbers | `Confirmation`, `RollCallStep`, and `Round::has_decided` |
| A birth for a cell, and one that a long queue has, as `Fate::kHostLost` | `Birth::Kind` |
| A link's word that a long queue has the packet, as the same fate | No `Booking` |
| A probe as stream 255, and a stream's new socket as its number plus 128 | `MeshCall` |
| The last run's id, a checkup's figures, `exec`'s two receipts and a rehearsal's end, all as `Done` | Five messages |

## Births

A birth is 24 bytes, and has 14 spare bits.

| option | verdict |
|---|---|
| More values of `Fate` | Parts store that type, and its `switch`es would get cases that cannot happen. Not built |
| One enum of five outcomes | It takes a third bit from the delay. Not built |
| **A kind in two bits, and above it the top of the delay or the fate** | Chosen. An ordinary birth has the bits that it had |

Processor seconds for 3 s at scale 0.3, offline on one core of a busy machine, four runs in turns. The digests were equal.

| | before | after |
|---|---|---|
| Halyard | 3.9, 3.9, 3.6, 3.5 | 3.6, 3.7, 3.3, 3.6 |
| With a link that varies | 3.3, 3.3, 3.7, 3.4 | 3.1, 3.5, 2.9, 2.9 |

That is no slower, and within this machine's noise.

## What stays

| | why |
|---|---|
| A file's removal, as a `FilePiece` at the offset `kRemoved` | Stored parts have it |
| Reading the status of a host of 0.3.1 | The manual promises that `cluster down` leaves another version's host running while a client needs it |
| The estimate in `cost_model.cc` | [It says whether a rehearsal is safe](timing-the-engine.md#check-rehearses-the-run), and answers where none can be given |

## Wrong guesses

- **That the tests held the messages between versions.** Giving the greeting a new field showed that two earlier ones [had broken the upgrade step](bugs/stopping-before-saving.md#cluster-down-could-not-greet-the-last-releases-hosts).
- **That so much new code had left much unused.** A count of every name in `src/` found two functions with no caller. It cannot see one whose name is also another's.
  A search for six equal lines found one piece of logic there twice: the list of an event's settings.
