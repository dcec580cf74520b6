# Each run of a sweep has its own scratch files

**Found by** an independent check run by a model. A command kept `pings.txt` in the scenario's folder, and took its measure from it. With two runs at a time, one arm reported the other's round trip, and nothing warned.
Runs one after another had the same fault with a file that is appended to.

**Today** each run has [a real copy](#a-real-copy-in-place-of-the-overlays). The sections before that one are about the overlays of 0.5.0 and 0.5.1.

**The rule.** A sweep's run reads the user's files, and its changes are its own. That holds in the scenario's folder, `/tmp`, `/var/tmp` and `$TMPDIR`. It must need no root.

| option | for | against |
|---|---|---|
| An empty folder for each run | Simple | `./client.py` is no longer there |
| A copy of the folder | Any kernel | It costs the size of the user's data for each run, and `/tmp` cannot be copied |
| A new folder with each entry mounted into it | Any kernel | A `pings.txt` left by `skein run`, or any subfolder, is still shared. That is the usual case |
| **An overlay** | Covers every kind of change, at the cost of one mount | Needs Linux 5.12, and has the limits below |

Only the overlay was built. Where the kernel refuses one, the run fails with the cause; we did not want a quiet return to shared files.
The two arms now give 53.9 and 373.9 ms side by side, as they do one at a time.

**What becomes of the files.** Discarding them all would silently lose the output of a sweep that writes `result-$SKEIN_SEED.txt` beside its scenario, which 0.4.0 allowed.
So the files that a run leaves in the scenario's folder move to its result, as `apps/scratch@HOST/`.
Those in the temporary folders were at first discarded. A second check by a model wrote `/tmp/result-$SKEIN_SEED`, as 0.4.0 allowed, and the sweep lost it and said `valid`.
They now go to `apps/scratch@HOST+tmp/`. We weighed a limit on their size with a list of the rest, but any limit loses somebody's capture. The price is that a download left in `/tmp` is stored with every run.
A file whose bytes and time are still its original's is not kept, since opening a database for writing copies it whole.

## What an overlay does not do by itself

| limit | answer |
|---|---|
| It hides mounts below its folder, and a user namespace may not use such a folder at all | In the scenario's folder, each mount gets its own overlay. Without root, the parent's lies on a copy of its top level, and each subfolder gets one too |
| A user namespace cannot copy a file or folder whose owner or group it does not know, as in a lab's shared folder | The user's own copies are put in the layer beforehand. Past 1 GiB the run is refused |
| No connection reaches a Unix socket through it | Sockets that `/proc/net/unix` lists are mounted through |
| NFS, a container's own overlay and a full disk cannot hold a layer | A trial mount decides, and the layers then go to memory |
| Unmounting syncs the layer's whole disk | `volatile`. The price is that `fsync` of a scratch file does nothing |

**What failed.** We tried the second mount on the layer that a refused first one had used. The kernel refused that too, since even a failed `volatile` mount marks its work folder. Each attempt now has a new layer.
At first only folders of another group got copies, since a refused write seemed loud enough. But in `ping > old.txt; awk ... old.txt` the shell goes on, and the run reports the old figure.
And a host with a full disk failed while it made its layers, with advice about user namespaces; an existing fault test caught that.

The first limits brought that same fault back: copies stopped at 64 MiB and 10,000 entries, and a file of over 4 MiB beside a mount was read-only. An old capture is just such a file.
Now every writable one in the scenario's folder is copied, or the run is refused. The copies moved from a lower layer in memory to the upper one on disk, which also took less code.
A group's folder of 50,000 files costs each run about 11 s on a crowded machine. Results in it are passed over, or each run would copy those before it.
The user's own folders were still searched only to 10,000 entries, since a home folder on NFS would take minutes for each run. That [gave the old figure too](bugs/sweep-cannot-change-others-temporary-file.md), so the limit went.

**Tried by that check, as root and as `nobody`.** Python's `multiprocessing`, SQLite with WAL, `git commit` and `git gc`, bubblewrap and Chromium work. As root, so did `skein exec` and a host that lacks the scenario's folder.
A store that filled during a run made it `degraded`. `rename(2)` from `/tmp` to the scenario's folder fails with `EXDEV`, and the kernel remembers that a name was missing; the manual lists both.

**Not taken.** Covering the home folder or the scenario's parent. A path that leads out of the scenario's folder is how runs share a cache on purpose.
Two hosts of one run have separate layers even on one machine, since the kernel does not let two overlays share one.

## The controller

A controller ran outside the overlay. So one that kept what it had learnt in a file passed it to the next seed, and it did not see its own applications' files, as it does under `skein run`.

| option | verdict |
|---|---|
| Start it in the endpoints' sandbox | It would lose the machine's network, and an offline run has no sandbox |
| Always its own overlay | It would still not see its applications' files |
| **Its own mount namespace, with copies of the sandbox's overlay mounts, or new overlays if there are none** | Built, in `apps/sandbox/outsider.cc` |

Scratch files are now kept once the controller has ended too, since it may write last. The price is that an offline sweep with a controller needs user namespaces or root. Two tests in `test_sweep_scratch.py` failed before.

## Other programs' files in the temporary folders

**Found by** CI. A sweep's test failed on what another test had in `/tmp` just then: a file on a FUSE mount gave `EIO` when it was copied, and a FUSE mount was taken for a file.
The temporary folders had the rule of the scenario's: give everything a layer, or refuse. So set-up walked, copied and mounted whatever anyone kept there. It also called `stat` on every socket of the machine.

**The rule.** In a temporary folder skein looks into no mount, bounds its mounts and copies, and shows read-only what gets no layer. Only an entry of the scenario's folder can cause a refusal.

| option | verdict |
|---|---|
| Catch each error of the walk | A hung mount gives no error, and a large file still costs its size |
| An empty `/tmp` | Inputs and sockets there are lost |
| Copy nothing, with all old entries read-only when there is a mount below | The simplest. But somebody's AppImage would then decide whether `ping >/tmp/old; awk ... /tmp/old` reports an old figure |
| **Layers and small copies for 256 entries, and the rest read-only** | Keeps that usual case right at a bounded cost |
| A mount for every entry | A namespace holds 100,000 mounts, and each application copies them all. Entries past the 256 are links into one read-only view |

Only the chosen one was built. `openat2` with `RESOLVE_NO_XDEV` stops at a mount without asking it anything, even one that came a moment ago.
`open_tree`, `mount_setattr` and `move_mount` make a whole tree read-only before it is in sight. The old remount needed a `statvfs`, which hangs, and left deeper mounts writable. The price is Linux 5.12 in place of 5.11.

Before the change, 14 of the 20 cases of `tests/system/test_sweep_beside_others.py` failed: all 10 without root, and as root those with a hung mount or a write to a mount.

**What is left.** Without root and with a mount below the folder, a write to an old file past the bounds fails with `EROFS`, and a script that ignores this reads the old file.
Listing the folder's top still takes time for each entry. A scenario that lies directly in `/tmp` makes that its own folder, with the strict rule.

**Tests.** `tests/system/test_sweep_scratch.py`, `tests/system/test_sweep_beside_others.py`, and one on Debian 12's own kernel in `tests/system/test_stock_kernel.py`.

## A real copy in place of the overlays

**The problem.** An overlay is not an ordinary folder, and each difference was a wrong answer: [a mapping or a hard link stays with the old file](bugs/sweep-maps-stale-temporary-file.md), [another user's file cannot be written](bugs/sweep-cannot-change-huge-temporary-file.md), and no connection reaches a socket.
The cure for each was to copy beforehand, within a bound, and past the bound the fault came back. That had grown to 1,100 lines. The first table above turned down a copy because `/tmp` cannot be copied. The wrong guess was that a run needs the machine's `/tmp` at all.

**The rule.** A run has a copy of the files that the sweep watches in the scenario's folder, and empty temporary folders. What `inputs` names there is shown in place, read-only. A folder of over 256 MiB or 20,000 entries is refused, with that remedy.

The copies lie under their whole paths below one root in the host's store, so folders that hold one another need no rule. Each file is hashed as it is copied. At the end skein removes what is unchanged, and renames the rest into the result.
A controller mounts the same real folders, so the sandbox no longer lends it mounts and its user namespace. It got `routing.inputs`, since a scenario with no applications could otherwise not follow the remedy.

| a sweep of one run of `true`, whose folder has | overlays, s | copy, s |
|---|---|---|
| only the scenario | 0.95, 1.04, 0.94 | 0.94, 0.86, 0.81 |
| one file of 250 MiB | 1.26, 1.36, 1.29 | 1.19, 1.20, 1.21 |
| 19,000 files of 4 KiB | 2.32, 2.32, 2.46 | 2.71, 2.58, 2.51 |

The two builds took turns, as root, on four cores of a crowded machine, with the files in memory. The overlays already copied such files beforehand, which is why little changed.

| weighed, and not built | why not |
|---|---|
| Copy ignored files too | `--ignore '*'` in a home folder would be refused. And a run could read a file that nobody watches |
| Writable `inputs` | One run would change the user's file, and the next run's |
| Copy the `inputs` that fit, and bind the rest | Whether a write works would depend on a size, as it did before |
| Show the machine's sockets unasked | `/proc/net/unix` has the name that a socket was bound to, and ssh then links it to another. The case for that now names its sockets in `inputs`, since `/tmp` is empty |
| Point `TMPDIR` at the run's `/tmp` | A command that spells out the old path would share it with other runs |
| Each arm sees only its own `inputs` | The other arms would have to copy them |

**What we missed at first.** `inputs` and `--ignore` used to say only what is watched, so a sweep reused its runs when they changed. Now they say what a run is given.
With `cat conf || printf default`, a run that lacked `conf` was then averaged with runs that had it. So `inputs` are part of a run's name, and a file that was not watched for a run counts as changed.

**The price.** A program that reads an ignored file, `.git` or an old file in `/tmp` finds none until `inputs` names it, and one that writes to an input gets `EROFS`. If it passes over that error, its run counts.
A store that is mounted `noexec` runs no program of the copy, and a full one starts no run.

**Tests.** The same files. Those of the layers' bounds, of the warning about stale files, and of seeing an outside program's writes to an ignored file went with their mechanisms.
