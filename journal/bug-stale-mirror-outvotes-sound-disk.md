# A stale mirror of applications' output outvotes a sound disk

**Found by** an independent check run by a model (its `store-fixes` part).

**How it showed.** Mirrors with little room stopped following a host's output. Its application then removed two files and emptied a third, and the host was killed and restarted on its sound disk. `fetch --revision latest` gave all three as the mirrors last had them, with no warning.
By the code, any lag of the mirrors does the same.

**Cause.** `add_mirrored_files` adds each [mirrored file](bug-dead-hosts-app-output-is-lost.md) that the rescued folder lacks, or has only the beginning of. It cannot tell a mirror that is older than the disk from a disk that lost its last writes in a power cut.

**Fix.** A host numbers its looks at the folder, and each block of a mirror names its look. Beside the folder the host notes the last look and the machine's boot, and, synced within a second, each look at which a file shrank or went.
The rescued files carry that. On the same boot the kernel has lost nothing, so the disk wins over all that the mirrors had by its last look. After a reboot it wins for the files that were noted, and a mirror still completes the others.

**Failed tries.** Letting the disk always win would lose output after a power cut. Files' times cannot decide, since a power cut can leave a file with a new time and an old length. The boot alone would trust a copy of the disk from mid-run.

**Test.** `tests/system/test_stale_mirror.py`. The case `cut short` of `test_mirrored_output.py` now changes the boot too, as a power cut does. Without that it is an application that shortened its file.

**Cost.** Two small files beside the output, and a sync a second while applications remove or shorten files. Three new kinds of record, which earlier releases skip; what they stored merges as before.
If a machine reboots, a removal in its last 0.1 s, or last second before a power cut, may be undone.
