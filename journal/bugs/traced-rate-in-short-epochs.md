# A traced link's rate in a cell was wrong in short epochs

**Who found it.** A model, reading what the manual of 0.5.0 admitted.

**How it showed.** The manual allowed 2.5% in epochs of 5 ms. In epochs of 1 ms, the mean of `links.csv` was 11% to 33% under what the link carried.

**Cause.** Each epoch took one of two formulas, by whether the cell had idled in it. One was capped at the cell's rate, so epochs of a packet or less did not add up.

**Fix.** Each packet counts over the time since the one before left, in step with the lesser of the two rates. Five traces then gave the same mean in epochs of 1, 5 and 20 ms, within 0.6% of what was carried. That remainder comes from turns that end exactly as a gap begins.

The first try read 14 Mbit/s as 15. It skipped over steady turns while the link was still using up its last tokens. It now skips only once packets leave at the steady pace.

As a burst begins, an epoch's rate can pass the cell's by two packets, which had their turns in the gap. The link does send them then.

**Test.** `test_epochs_of_a_packet_or_less_add_up_to_what_the_link_carries`, in `test_traced_members.py`.
