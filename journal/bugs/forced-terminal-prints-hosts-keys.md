# With a forced terminal, `cluster up` printed the hosts' private keys

**Found by** a model, in an independent check of 0.5.1.

**How it showed.** With `ssh -tt` or `RequestTTY force`, no host started, and each one's key was in the output.

**Cause.** A tar archive was piped into ssh, whose output was the command's own. The far terminal echoed it, and tar would not read from a terminal.

**Fix.** The archive goes as short lines of base64 with an end mark, which pass through a terminal unchanged. All that ssh prints, on either stream, is passed on by lines, and a line with 8 letters of the parcel in a row is dropped.

| not chosen | why |
|---|---|
| Add `-T` | `--ssh` is any command that takes an address and what to run, and a wrapper or a jump host can still bring a terminal |
| Send the keys once the far side has turned its echo off and said so | A terminal on the way still echoes, and a wrapper that holds output back would hang |
| Show nothing that ssh prints | It says why a login or a start failed |

**Tests.** `test_up_works_through_a_terminal_and_shows_no_key`, `test_a_remote_shell_that_repeats_its_input_shows_no_key` and `key_parcel_test.cc`.
