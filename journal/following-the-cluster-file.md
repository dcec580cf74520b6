# Following the cluster file

An independent check of 0.5.0 found five ways in which `cluster up` lost saved results or output, four of them with status 0. Each came from one design: the running hosts said who had left, by name, and took over by way of the file that they had been started with.

## Who has left

| option | |
|---|---|
| Ask the running hosts | Kept, but it knows nothing if they are down, or if all are replaced |
| A list in each store | It knows nothing if all are replaced, and a backup or a copied disk would bring a stale one |
| A note beside the keys | Chosen. `init`, `up` and `down` write it. A second operator's copy may be stale |

No source is complete, so `up` ends with a check that needs none: every revision is on every host, and it names its parts. The note also has the ids of saved runs, for the case that no host stays.

## Taking over

Heirs used to settle each run under their old file. A host that had just been started had the new one, and could not. Now the request names those that stay and those that leave. Each heir surveys both, and fetches what the common rule gives it, so they need no coordination.

A host whose port has changed cannot hand over to itself. Telling a move from a replacement by address failed on paper: an address may be another name of the same machine, and another machine may share the home folder. So the start is tried, and only if the data folder is taken is the namesake stopped.

Starting hosts that have left while they were down, just to empty them, was not built. Most have left because their machine is gone, and each would cost a minute of ssh. `up` names the results that are missing, and the way back.

`tests/system/test_operators_steps.py` walks through these edits at random, with crashes, lost disks and damage.

## The rules of `up` and `down` in 0.6.0

The manual leaves these out, since the commands say what they did or why they refuse.

- `init` writes `authority.pem` for everyone, `NAME.pem` for each host, and `client.pem`. A machine with no name becomes `h0`, `h1` and so on. A host whose `address` is a name listens on IPv4 and IPv6.
- `up` starts hosts side by side, and waits 60 s for a machine's ssh. It restarts only hosts that it started and that ssh reaches, and names the others. One that is in a run restarts after it.
- A sweep under way gives an added host its next run, unless some host is silent.
- `cluster.keys/cluster.toml.hosts` notes the hosts that the file has had, and the saved runs. While no host has one of those, as when a disk is not mounted, `up` exits 5.
- Over ssh, a host takes the folder of the earlier host at its address and port. If there was none, it takes the folder that its machine had at that port, or else that of its name, or else one that is left on its machine. If two folders fit, `up` names them and starts no host there. A file beside keys that are still there is a second cluster.
- `up` refuses to start a host whose runs are in another folder. It knows the systemd unit's folder, and notes any other, such as another ssh user's, in `cluster.keys/NAME.data`. `init` passes that note on to a new host at the same address and port.
- `down` needs no ssh. It waits until each run's client has its files, and also stops hosts that the file no longer has. It stops hosts of another version, unless they are in a run or its client needs them. On this machine it kills a host that has stalled, if that was started from the same file.
- A host that starts first fetches the copies that it lacks. Meanwhile `runs`, `fetch` and sweeps use the other hosts. So does `run`, after 5 s, unless `--hosts` or an endpoint asks for that host. A command that no other host can serve waits, and says so.
- While all hosts stall together, a client waits as long as their machines accept its connections.
