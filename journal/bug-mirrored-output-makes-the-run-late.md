# Mirrored output makes the run late

**Found by** an independent check run by a model (its `store-fixes` part).

**How it showed.** On 100 Mbit/s interfaces, an application that wrote 2 MB/s to a file and sent nothing made 23% of hops late. The verdict was `late`, and blamed the network.

**Cause.** [Mirroring output](bug-dead-hosts-app-output-is-lost.md) handed each mirror all that was new in one burst, ten times a second. It queued at the host's interface ahead of frames.

**Fix.** A holder acknowledges each slice of output, and only one is under way to it at a time, so no queue of output can form. The round trip's excess over the quickest so far is time spent in queues.
Above 0.2 ms the slice halves, down to 1 KiB, and the sender rests three times that long. Below it the slice grows, up to 8 KiB. What lags is copied with the files at the run's end.

With a writer of 10 MB/s behind 50 Mbit/s, ping's median was 48.3 ms, as with no writer, and its 90th percentile 48.9 ms against 48.7. Behind 20 Mbit/s they were 48.3 and 48.7 ms.

**Failed tries.** Spreading each turn over its 100 ms cured the case above, but not output that is faster than the network. A socket's priority was not tried: it does nothing in a plain queue, or in a switch.

**Test.** `tests/system/test_output_on_a_thin_network.py`, and `OutputPace`.

**Cost.** A new message between hosts (protocol 7), and a thread for each mirror. A mirror gets at most 8 KiB in a round trip. Behind 50 Mbit/s each got about 2 MB/s, so a host that dies there loses more of its output's end.
