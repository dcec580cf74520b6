# Applications from images

Studies that ship their programs as containers had to unpack them by hand and wrap them in bubblewrap, which applied no entry point, environment or user. `image` on an application now does that. All checks here are by a model, on Linux 7.3 with ext4.

## Unpacking

`apps/image` reads an OCI or `docker save` archive with libarchive, checks each layer against its digest, and applies whiteouts.

libarchive's own guard refuses any write through a symbolic link. But Debian's `/bin` is one, and layers write through it. So each entry's folder is opened with `openat2` and `RESOLVE_IN_ROOT`, which follows links as if the image were the root. A name with `..` is refused.

The tests make their own archives, and all of those passed. The first from another tool did not: umoci 0.4.7 ends a layer with no padding, which libarchive calls truncated. A layer now gets zeros at its end, once its digest has shown that it is whole.

## Getting an image to the hosts

| option | outcome |
|---|---|
| As one of the scenario's files | Not built. Those are limited to 512 MB, are held in memory by every process, and are copied into every result |
| A transfer of its own | Not built. It needs new messages, and a rule for a host that dies in it |
| **By path, held to a digest** | Chosen. Programs and `inputs` must already be on each machine |

The client writes `image_digest` into the resolved scenario. That one key makes every host check its copy, names the image in the result, refuses a rerun with another, and gives a sweep's runs other names when the image changes. No stored format changed.

A host keeps what it has unpacked, by digest. The boot id is in the entry's name, so nothing needs syncing. Two images of 215 MB each took 3.5 s to the run's start as root and 4.3 s as `nobody`, and 0.5 s the second time. A host that was kept from its images for 70 s was waited for.

## One user id

Without root, the sandbox maps one id. These were tried as `nobody`:

| attempt | outcome |
|---|---|
| nginx as a mapped id 0 | It ends at `chown` of its temporary folder, since its workers' user has no mapping |
| `ip route add` from a nested user namespace | Refused, since that has no capability over the endpoint's network. So it cannot be how FRR becomes root |
| nginx as id 33, in a nested user namespace | It could not bind port 80. That was the trial's mistake: an endpoint has no privileged ports |
| **A nested namespace for users other than root** | Chosen. Such a user needs no capability |
| **For root, the sandbox's capabilities and a seccomp filter** | Chosen. `getuid` gives 0, and `setuid` and `chown` succeed and do nothing |
| `newuidmap` and `/etc/subuid` | Not built. It gives true ids, but an administrator must set it up |
| Mapping the whole sandbox to 0 | Not built. It would change the programs that have no image |

The filter has no state. So an entry point that drops root and starts itself again sees 0 for ever, and [needs `user`](#a-second-look). `getresuid` and `stat` show the true id. When root runs skein, none of this applies.

## Layers

Applications of one endpoint share a layer, so something must keep it mounted. Every launch copies the mounts of the namespace that it starts from, so a thousand overlays in init's would mean a million mounts. Each layer has a mount namespace of its own instead.

An image may have no shell, so an entry point waits for its start in the forked process, which speaks the shell's three lines on the same gate.

500 endpoints that each print their name, for 3 s, on four busy cores, in turns:

| | seconds to the start | seconds to the verdict |
|---|---|---|
| No image | 5.2, 5.9, 5.4 | 9.8, 10.9, 10.2 |
| An image | 6.1, 6.1, 5.9 | 14.6, 15.9, 14.9 |

The places to mount on were first made in each layer, 13 entries apiece. Sharing them in one lower folder was expected to save most of the time at the end. One run before gave 5.6 and 14.8 s, beside 4.3 and 8.5 with no image, so it saved a second or two at most. The other 8 ms a layer have not been traced.

## Checks

A Debian 12 root with nginx and FRR was made by debootstrap, packed by umoci, and written by skopeo 1.9.3 as a `docker save` archive and as an OCI archive. skein's digests equal those of skopeo's manifests. As root and as `nobody`:

- nginx, from its entry point, served its page across the constellation to curl, which ran as `www-data`.
- FRR's own `frrinit.sh` started zebra and bgpd on two endpoints. They formed a session, and a learnt route was in the kernel. `vtysh` reached them from another application.

No archive from Docker or Podman themselves, no older kernel and no ARM machine was tried.

## A second look

A model that had not written the feature tried it, and another checked it from outside. They found these:

| what was wrong | now |
|---|---|
| After `rm /var/run && mkdir /var/run`, the new folder's opaque mark followed the old link and emptied `/run` | A whiteout follows no link |
| A file that was changed in the unpacked copy reached the application, under the sound digest | Each run checks the copy against a seal. If another run has the damaged copy, it unpacks one for itself |
| Without root, an entry point that drops root and starts itself again went round 687 times in 2 s, and the run was `valid` | Its 17th drop fails, and its log names the `user` to give |
| Each rebuild of an image stayed in the store for a week | An idle copy goes when another is unpacked from its path. A run locks its copy |
| An OCI archive with two tags for one image was refused as two images | It is one |
| A full disk's message named neither the image nor the folder | It names both |

The loop's calls go to the listener that init has already, since a process can have only one. The count is kept in the limit on resident memory, which Linux ignores and children inherit. So a loop that forks is caught too, and a server's many workers are not. The limit on locks was the first choice, but it holds the launch's number.

Making the loop work was weighed and not built. Init would have to answer every `getuid`, a call that a signal could then interrupt. And `stat` would still show another owner than the program takes itself for. Refusing scripts that name `gosu` would be a guess.

These held, as root and as `nobody`: archives in gzip and zstd, zstd layers, sparse files, hard links, a user by name, two links, a device on a LAN and `count`. These held, as one of the two: a umask of 077, truncated archives, `replay`, two runs that unpack at once, Ctrl-C or a killed host in mid-unpack, a full disk, a killed host's output, a fleet, a sweep that is resumed after its root folder has changed, and five archives that aim outside their root. nginx and FRR still work as `nobody`. With the seal's check, a run of 0.3 s in a 215 MB image took 2.0 and 1.9 s in all, on busy cores. The check was not timed by itself. Ctrl-C waits for the unpacking to end. A layer of no bytes at all is refused.

## Not built: `cpu` and `memory`

Both keys are refused. They need a delegated cgroup of version 2. The machine at hand had its controllers in version 1, so no limit could have been seen to work.
