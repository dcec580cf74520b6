# Other users, and their files, were trusted

skein assumed a machine with one user, and results that it had written itself. It followed links in their folders, showed variables on command lines, and took any of a cluster's keys for a client's.

Today a result's or a sweep's folder is untrusted input, and [only `client.pem`](../../docs/cluster.md#on-several-machines) can start, stop or enter a run.

## Every user could read an application's `env` in `ps`

**Found by** an independent check run by a model (its `review` part).

**How it showed.** Another user of the machine found the values of `env` and `[variables]` in `/proc/*/cmdline`.

**Cause.** They were put before the command as `export NAME='value';`, in the argument of `sh -c`.

**Fix.** Those assignments now travel in one variable of the shell's environment, which the shell evaluates and unsets before the command. Putting each value straight into the environment would have changed what stored scenarios mean: `LD_PRELOAD` would reach the shell itself, the shell would reset `IFS`, and skein would drop `https_proxy`. Endpoints are placed on hosts by the same words as before.

**Test.** `test_unruly_applications.py::test_env_and_variables_are_on_no_command_line`.

## A host's key could give every command

**Found by** an independent check run by a model (its `review` part).

**How it showed.** With `h1.pem` copied to `client.pem`, `skein exec` ran a command in another user's run on another host. Every application can read its host's key.

**Cause.** A host checked that a certificate was the cluster's, and not whose it was.

**Fix.** A host takes commands only from the certificate named `client`. Certificates have always had their names, so existing cluster files work as they are. A host's key still reaches the store, which hosts need for their copies.

**Test.** `test_host_access.py::test_only_the_clients_key_gives_commands`.

**Failed tries.** At first a host's key could open no control connection at all. That broke `skein doctor`, whose hosts time each other over one. Such a key may now ask for an echo, and nothing else.

## Some spellings of loopback listened on every interface

**Found by** an independent check run by a model (its `leads` part).

**How it showed.** A host with the address `LOCALHOST`, `127.1` or `0:0:0:0:0:0:0:1` was open to the network. With `127.0.0.1:7501` it listened on `[::]:7420`.

**Cause.** The address was compared with three texts, and a colon was taken for IPv6.

**Fix.** The C library reads a numeric address, and the usual names of loopback are known in any case. No name is looked up, because a machine's own name often leads to loopback on that machine alone. An `address` with a port, brackets or a space is refused.

**Test.** `Cluster.LoopbackIsKnownInEverySpelling`, and `test_host_access.py::test_every_spelling_of_loopback_listens_on_loopback`.

## Another user could stall a fetch

**Found by** an independent check run by a model (its `review` part).

**How it showed** Any user who could read a result's folder could lock it, and its owner's `fetch --out` then waited for ever.

**Cause** The lock was on the folder itself, which takes only the right to read.

**Fix** Result and sweep folders are locked through a file that no other user may read, and that is there only while it is held.

**Test** `FolderLock.AReaderOfTheFolderCannotHoldIt`.

## `replay` copied a private table into its result

**Found by** an independent check run by a model (its `review` part).

**How it showed.** A colleague's `scenario.toml` named a table of the user's, by a path or through a link. The replay agreed, and its `inputs/` held the whole table.

**Cause.** The result's scenario was loaded like one that the user wrote, with paths on the machine.

**Fix.** It is loaded as a bundle of `scenario.toml` and the ordinary files in `inputs/`, and can name nothing else. Sweeps read earlier runs the same way.

**Test.** `test_foreign_folders.py::test_a_replay_takes_only_the_results_own_inputs`.

## `report` wrote through a link in a colleague's result

**Found by** an independent check run by a model (its `review` part).

**How it showed.** With `report.html` a link, `skein report FOLDER` filled an empty file of the user's with the sender's lines, or replaced another result's report.

**Cause.** The allowances for `--out /dev/stdout` and for a file from `mktemp` also applied to a name that skein chose.

**Fix.** Only a name that the user typed is followed, and not if it is a link in the result itself. Any other link, pipe or device in the way is refused. The result's files are read through `base/data_folder.hh`.

**Test.** `test_foreign_folders.py`: `test_a_report_is_not_written_through_a_link` and `test_no_file_of_a_result_leads_elsewhere`.

## A result could crash `report`, and send escapes to the terminal

**Found by** an independent check run by a model (its `review` part).

**How it showed.** A value nested 200,000 deep in `summary.json` ended `report` with SIGSEGV. `explain` printed an event's control characters.

**Cause.** The JSON library recurses to copy and print. `explain`, `replay` and error messages printed the folder's text as it was.

**Fix.** Every command reads a summary through `read_summary`, which bounds its size and depth. Those texts now have a question mark for each control character, U+0080 to U+009F included.

**Test.** `test_foreign_folders.py::test_its_text_stays_text_and_its_depth_is_bounded`.

## One command by root kept a store's owner from removing runs

**Found by** a model, reading the store's code.

**How it showed.** If root was the first to open a user's store of an earlier release, as `sudo -E` does, `removed/` became root's. The user's `rm` then failed with `Permission denied`.

**Cause.** The folders that all runs share belonged to whoever first needed them.

**Fix.** Root hands each such folder to the store's owner as it makes it.

**Test.** `test_store_safety.py::test_root_leaves_an_old_store_fit_for_its_owner`.

## Resuming a colleague's sweep destroyed a file that it linked to

**Found by** an independent check run by a model (its `review` part).

**How it showed.** With `.pending/RUN.id` a link to a file of the user's, `sweep` cut that file and wrote a run's id into it.

**Cause.** The sweep opened paths in its folder as it would the user's own. Nor did it doubt the id: `last` there made it copy the user's latest run into the folder.

**Fix.** `base/data_folder.hh` is the one way into a result or a sweep. It walks a path with `openat` and `O_NOFOLLOW`, which every kernel has, takes only ordinary files, and bounds what it reads whole. A sweep takes a stored run only if its scenario is the one that was planned.

**Test.** `test_foreign_folders.py`: `test_a_sweep_follows_no_link` and `test_a_sweep_takes_no_other_run_from_the_store`.

**Cost.** A result whose files are links, as git-annex leaves them, must be copied first. Drafts are still made and renamed by path, so someone who can write to the folder while skein does is trusted not to swap its subfolders.
