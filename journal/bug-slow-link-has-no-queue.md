# A slow link's default queue held less than a packet

**Found by** a check run by a model.

**How it showed.** On an idle link of 128 kbit/s, no ping of two fragments was answered.

**Cause.** The default of 50 ms is 800 B at that rate, and a queue counts the packet that is being sent. Under 240 kbit/s nothing could wait behind a full packet. Shared links, at 20 ms, had the same under 600 kbit/s, and so had any link in a fade.

**Fix.** From format 6 the defaults are `"50 ms or 1 packet"` and `"20 ms or 1 packet"`. The least size is applied where a limiter is made from a rate, so it follows fades, elevation and traces. A packet is the largest that can reach that queue.

**Not taken.** A least size for every queue that is given as a time needs no new syntax. But `"100 ms"` at 64 kbit/s would become 187 ms in silence, which is wrong for a study of small packets.
A least size only when the key is left out would be lost in a result, which writes every default out.

**Cost.** The new text changed the name of every sweep's run, so that a resumed sweep would have done them all again. A name now leaves the least size out where no link is slow enough to reach it.

**Tests.** `usual_queues_test.cc`, and `test_a_packet_can_wait_behind_another_in_a_slow_links_default_queue` in `tests/system/test_time_as_written.py`.
