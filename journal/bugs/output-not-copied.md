# Output was taken to be small, append-only and safely stored

The copying of applications' output assumed files that only grow, and room for them on the disk and the network. Rewritten, renamed and large files broke that, and the result often did not say what it lacked.

Today output is [mirrored as it is written](../keeping-output.md), and yields to frames. A warning and [`mirrored.csv`](../../docs/reference.md#output-of-a-lost-host) name what a mirror lacks.

## A dead host's application output had one copy

**Found by** an independent check run by a model (its `operator` part).

**How it showed.** The result of a run that lost a host had none of that host's output, did not say so, and losing its disk lost it for good.

**Cause.** Applications' files were copied to other hosts only at the run's end.

**Fix.** A host follows the files as they are written, rewritten and removed, and sends the changes to its mirrors, which keep them as `output-N-on-M`. That is dropped once the files themselves have two copies.
Otherwise the result takes its files from there, and warns that they may lack their end. Files that come back with the host's disk win, unless a power cut has left only their beginning. With neither, a warning says that the output is missing.

**Test.** `test_mirrored_output.py`.

**Cost.** Up to 10 MiB/s to each of two mirrors, sent only when no records are waiting, and up to an eighth of their free space. Output that comes faster lags behind, small files least.

## A dead host's large output was never stored

**Found by** an independent check run by a model (its `history` part).

**How it showed.** An application wrote 200 MB to a disk of 400 MB, and its host was killed and started again. The other hosts had plenty of room, but the latest revision had 0.1 MB of it.
Output that no host had room for at the run's end likewise stayed where it was, after the others had made room.

**Cause.** Output was offered to other hosts only once, at the end of the run. Later tries used only the host's own disk.

**Fix.** A host offers such output to the others as it starts, and in its upkeep between runs. It deletes the folder once two of them have it.
A host that receives such output surveys the cluster at once, and so adds the revision.

**Failed try.** At first only the offering host surveyed. If the output did not fit on its disk even once, it could not make the revision, and the others would have noticed only at their next survey, up to five minutes later.

**Cost.** Each offer reads the files. After one that fails, a host waits 20 times as long as it took.

**Tests.** `test_a_dead_hosts_output_that_its_disk_cannot_copy_goes_to_those_with_room` and `test_output_that_no_host_had_room_for_goes_to_those_that_make_room`.

## A host that is full and cut off loses printed output, and the result does not say so

**Found by** an independent check run by a model (its `history` part).

**How it shows.** A host's disk fills, and the host is cut from its peers for 3.5 s. It stays alive, and its application prints 100,000 lines. Even the latest revision has 1,041, and no reason or warning speaks of output.

**Cause.** Output that the disk refused goes into the host's part, which neither its disk nor its lost mirrors take. The short files later go to a peer as if they were whole, and the merge warns only of files that were rescued.

**Fix.** What the disk refused goes with the files, wherever they are stored. If no host takes them, it waits in its host's memory until they are rescued, and goes into the records as well.
If that host dies first, the result says that the output may lack its end. From part format 5 it also warns of any host whose records break off, since they would have named a gap.

**Test.** `test_a_host_that_is_full_and_cut_off_keeps_what_was_printed` in `tests/system/test_output_in_the_store.py`, with a cut that heals before the run's end and one that does not. The open bug's test would have passed on a warning. This one needs every line.

**Cost.** Up to 16 MiB of memory for each such stream, until there is room or the run is removed.

## Output on a full disk cost a healthy host its mirrors

**Found by** an independent check run by a model (its part on the fixes to a run's end and the guards). It came with [the mirrors' own connection](waiting-behind-others.md#an-event-waited-behind-mirrored-records-and-the-run-was-stopped), and was in no release.

**How it showed.** With a full disk, 900 MB of output and a network of 200 Mbit/s, a healthy host was reported down, and its output was cut to 62 MB.

**Cause.** The output was streamed through the host's records at the run's end, faster than the mirrors could take it, so both were given up.

**Fix.** [Output no longer goes through the records](#one-applications-output-filled-every-disk). The check's script then gave all 900 MB, with no host down.

**Test.** That fix's tests. None has the slow network.

## Output with a gap in its middle was said only to lack its end

**Found by** an independent check run by a model (its `history` part).

**How it showed.** An application printed 30 MB on a full disk, and more once there was room. Its host was then killed. The file had its first and last lines and lacked 1.76 million between them, but the result said only that it "may lack its end".

**Cause.** A gap was reported when the host ended its run, which a host that dies never does.

**Fix.** Each gap is marked where it is, by the line `skein: output is missing here, because the disk refused it`. That reaches the disk before any later output. If the host dies, that line is the only report of the gap.

**Test.** `test_a_gap_in_the_output_is_marked_in_the_file` in `tests/system/test_standard_streams.py`.

**Cost.** Such a file has a line that its program did not print.

**Failed tries.** These were weighed, and not built. To keep nothing after a gap would lose the program's last lines, which often hold its result. To name the application in the summary needs a new record, which the full disk would refuse too.

## A long file whose header was rewritten lost most of its mirror

**Found by** a model's reading of the code.

**How it showed.** Python's `wave` module rewrites the header at each write. While it recorded, the mirrors never had more than the file's first MiB, so that was all that a dead host left.

**Cause.** A change in a file's first 2 KiB made it start anew, and a turn sends 1 MiB. A change in the middle of such a file was never noticed.

**Fix.** The sender keeps a digest of each 4 KiB that it has sent, and patches the pages of a file of over 1 MiB. The 64 KiB at each end are compared at each change, and the rest in turn, at up to 10 MiB/s for a file.
The file starts anew only if it was replaced, shrank, or differs at a quarter, a half and its end.

**Test.** `test_a_long_file_whose_header_is_rewritten_at_each_write_is_mirrored` in `tests/system/test_mirrored_output.py`, and `FileTailTest.ALongFile*` and `AChangeInTheMiddleOfALongFileIsFound`.

**Cost.** For each mirror, up to 20 MiB/s of reading while long files change, and 2 MB of memory for each GB. A change in a long file's middle reaches the mirror later than those at its ends.

## A mirrored file had a content that the file never had

**Found by** an independent check run by a model (its `store-fixes` part).

**How it showed.** An application appended rows to a 10 kB file and counted them in its middle, and its host was killed. The result had 62 rows and a count of 1.

**Cause.** If a file had grown, only the first and last 2 KiB of what had been sent were compared.

**Fix.** Up to 1 MiB, all that has been sent is compared by its digest whenever the file changes.

**Test.** `FileTailTest.AFileThatGrowsAndChangesInItsMiddleIsSentAgain`.

**Cost.** A changed file of up to 1 MiB is read again at each turn. Larger files [are patched](#a-long-file-whose-header-was-rewritten-lost-most-of-its-mirror).

## Mirrored output makes the run late

**Found by** an independent check run by a model (its `store-fixes` part).

**How it showed.** On 100 Mbit/s interfaces, an application that wrote 2 MB/s to a file and sent nothing made 23% of hops late. The verdict was `late`, and blamed the network.

**Cause.** [Mirroring output](#a-dead-hosts-application-output-had-one-copy) handed each mirror all that was new in one burst, ten times a second. It queued at the host's interface ahead of frames.

**Fix.** A holder acknowledges each slice of output, and only one is under way to it at a time, so no queue of output can form. The round trip's excess over the quickest so far is time spent in queues.
Above 0.2 ms the slice halves, down to 1 KiB, and the sender rests three times that long. Below it the slice grows, up to 8 KiB. What lags is copied with the files at the run's end.

With a writer of 10 MB/s behind 50 Mbit/s, ping's median was 48.3 ms, as with no writer, and its 90th percentile 48.9 ms against 48.7. Behind 20 Mbit/s they were 48.3 and 48.7 ms.

**Failed tries.** Spreading each turn over its 100 ms cured the case above, but not output that is faster than the network. A socket's priority was not tried: it does nothing in a plain queue, or in a switch.

**Test.** `tests/system/test_output_on_a_thin_network.py`, and `OutputPace`.

**Cost.** A new message between hosts (protocol 7), and a thread for each mirror. A mirror gets at most 8 KiB in a round trip. Behind 50 Mbit/s each got about 2 MB/s, so a host that dies there loses more of its output's end.

## One application's output filled every disk

**Found by** an independent check run by a model (its `history` part).

**How it showed** An application filled its host's disk. The disks of all five hosts then filled, and the run got no result.

**Cause** Output that the local disk refused was appended to the host's part, whatever its size. That filled both mirrors, which were then copied on. Making the summary needed a second copy of all output as well.

**Fix** Such output is offered to other hosts as its own object, straight from its folder. A host takes large output only if the run's records still fit, counting the copies that are under way. If none does, the run is `degraded` and names the folder. The summary no longer copies output.

**Test** `test_output_in_the_store.py::test_output_that_fills_one_disk_fills_no_other` and `test_output_that_fills_one_disk_goes_to_those_with_room`.

**Cost** That output is compressed once for its digest, and once for each copy. One host must still have room for the whole result.

## One state file starved all other mirrored output

**Found by** an independent check run by a model (its `store-fixes` part).

**How it showed.** One application kept updating a 1 MiB file, and its host was killed. Another's log had 76 lines on the disk, and 8 in the result.

**Cause.** Files were ranked by how much they had grown. One that changed in place went first, was sent whole, and took every turn's whole 1 MiB.

**Fix.** A file that was last found rewritten is ranked by its whole size, and a file's rank halves with each turn that leaves it out. A rewritten file of up to 1 MiB waits for a turn that has room for all of it.

**Test.** `FileTailTest.AFileThatKeepsChangingStarvesNoOtherAndStaysWhole`.

**Cost.** Beside a busy log, the mirror of such a file is about 2 s old. A file of over 1 MiB whose first 2 KiB keep changing still starts again each time, so its mirror has only its beginning.

## Output could follow a gap in its mirror

**Found by** a model's reading of the code.

**How it showed.** Only in a unit test: a holder that had been given up was still sent output. On the real program it takes a mirror that is 512 MiB behind, or silent for 30 s, in the middle of a turn.

**Cause.** Giving a holder up drops what waits for it, and `send_output` did not ask whether that had happened. Checksums end a mirror at the gap, but a result takes the longest mirror, which could be that one.

**Fix.** Records and output are posted under the lock that giving up holds, and not after it.

**Test.** `SlowHolder.GetsNoOutputOnceItIsGivenUp`.

## After a power cut, output was short without a word

**Found by** an independent check run by a model (its `history` part).

**How it showed.** A host lost power just after its application had closed a file of 8 MiB, and was back before the result was made. The result had 2 MiB, and no warning. If the host came back later, `--revision latest` had the same bytes and dropped the first revision's warning.

**Cause.** Files that were rescued from a dead host's disk counted as files that it had stored itself, and only the lack of those gave the warning.

**Fix.** A result warns that output may lack its end whenever it has rescued files of a host that did not end its part. Results that are already stored keep their warnings.

**Test.** `test_the_result_has_a_dead_hosts_output` in `tests/system/test_mirrored_output.py`.

**Cost.** None. Output is still not synced during a run, so a power cut takes what had reached neither the disk nor a mirror.

## On a busy network, printed lines waited behind a large file's output

**Found by** an independent check run by a model (its `output-fixes` part).

**How it showed.** An application printed 100 lines a second and wrote 1 MB a second to a file, while an upload shared its host's interface. When the host died, the result had 9 to 91 of some 800 lines.

**Cause.** Once [output yielded to frames](#mirrored-output-makes-the-run-late), it could go as slowly as 15 kB a second. A turn still took up to 1 MiB as one block, which counts only when it is whole.

**Fix.** A turn takes what the present pace can carry in under a second. The same case then had 741 of 838 lines.

**Limit.** A large turn that is under way as the network fills still has to arrive first.

**Test.** `OutputPace.ATurnIsAsLargeAsASecondCanCarry`.

## A file that was renamed lost its mirror

**Found by** an independent check run by a model (its `output-fixes` part).

**How it showed.** The mirrors had all 8 MB of a log. Its application rotated it, and the host died 0.3 s later. The result had 2 MB.

**Cause.** A rename was sent as a removal, and then as a new file, at 1 MiB a turn.

**Fix.** A file whose inode turns up under another path, with two sampled pages unchanged, is renamed in the mirror.

**Test.** `test_a_renamed_file_keeps_its_mirror` in `tests/system/test_mirrored_output.py`.

**Cost.** One more kind of record. A look that falls in the middle of a move between folders can miss the file, which is then sent anew.

## A file that was rewritten was never mirrored again

**Found by** two independent checks run by models (their `history` and `operator` parts).

**How it showed.** An application rewrote a checkpoint of 1,000,000 bytes each second, behind an idle 100 Mbit/s interface. Its host was killed at step 19, and the result had step 2 or 3.

**Cause.** A rewritten file of up to 1 MiB waits for a turn with room for all of it, so that its beginning does not replace a whole copy.
Since [turns follow the pace](#on-a-busy-network-printed-lines-waited-behind-a-large-files-output), one may be as small as 8 KiB. The pace is measured only while something is sent, so it never recovered either.

**Fix.** When such a file is first in line, it is sent whole, whatever the turn's size. A file that waits moves up, so it is first within about two seconds.

**Cost.** Newer lines wait while that file is under way. On a network so full that output goes at 15 kB a second, that can be a minute.
Sending it in pieces beside the old copy would avoid that, but was too large a change to make safely.

**Tests.** `FileTailTest.ARewrittenFileThatIsLargerThanATurnIsSentWhole` and `FileTailTest.ARewrittenFileAndALogShareSmallTurns`.

## A busy log that was rotated lost its mirror

**Found by** an independent check run by a model (its `history` part).

**How it showed.** An application wrote 5 MB a second to `log`, renamed it to `log.1` and opened a new one. Its host was killed 0.3 s later. In 4 of 10 tries the result had 1 MB of the 15 MB that a mirror had received.

**Cause.** A feeder opened each file by the path in a look that was up to 100 ms old. After the rename it got the new, short `log`, took it for the old one rewritten, and wiped the mirror's copy.
So [the rename](#a-file-that-was-renamed-lost-its-mirror) was not recognised at the next look.

**Fix.** The feeder checks the inode of what it has opened. If the file that it has been sending is no longer there, it waits for the next look.
Any other file that was replaced since the look is sent at its own length, since one that is replaced all the time would otherwise never be sent.

**Cost.** One `fstat` for each changed file in a turn.

**Tests.** `FileTailTest.ALogThatIsRotatedAfterTheLookKeepsItsCopy` and `FileTailTest.AFileThatIsReplacedAfterEveryLookIsSentAtItsOwnLength`.

## A saved result lacked applications' output, and said nothing

**Found by** an independent check run by a model (its `history` part).

**How it showed.** One host's applications left more than the other hosts had room for. That host died while the result was being made. The result was saved without their files, with every host up and no reason given.

**Cause.** Nothing in a part says that the host has files, so the merge did not miss them.

**Fix.** Every application leaves files, if only its empty logs. So a host that recorded an application's exit, and no fault in storing its files, has them somewhere. If the revision lacks them, the result is `degraded` and names the applications. When the host returns, `--revision latest` has the files.

Only the run's client makes such a result. A second independent check run by a model had `fetch` make one while `cp -a` was still restoring the files. That now exits 5, for runs of earlier releases too, since the rule needs no new record.

**Test.** `OneResultTest.ApplicationsFilesThatAreOutOfReachDegradeTheResultUntilTheyTurnUp`.
