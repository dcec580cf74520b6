# Three ordinary set-ups that failed

**Found by** independent checks run by models.

| set-up | cause | fix | test, in `tests/system/` |
|---|---|---|---|
| A result could not be written to a virtual machine's shared folder | Its folders have no `fsync`, and answer `EINVAL` | That answer is accepted for a folder, wherever skein syncs one. For a file, and for any other error, the command still fails | `test_out_folder_durability.py` |
| A host whose name has only an IPv6 address printed `ready`, and could not be reached | Any address without a colon was taken for IPv4 | A host listens on both versions, unless its address is an IPv4 number or the kernel has no IPv6 | `test_hosts.py` |
| A cluster file or a key that is a symbolic link failed over ssh | `tar` sent the link | It sends what the link leads to | `test_new_cluster_file.py` |

**Rejected.** `syncfs` in place of a folder's missing `fsync` would wait for every other program's writes. A file system that keeps unsynced folder entries has an `fsync` for them, so there is nothing for it to gain.
Looking the host's name up, to choose a version, would trust the one machine whose answer is often 127.0.1.1.

**A wrong test.** The first test of links made absolute ones. They lead to the same file behind the stand-in for ssh, so it passed without the fix.
