# `links.csv` left out what `burst` adds to a traced link in a cell

**Found by** an independent check run by a model, in which three such cells carried 3 to 12% more than the column gave.

**Cause.** A link that always has a packet gains nothing from its `burst`, so no rate counted it. But a cell holds a link back while its trace is the faster. The link then earns tokens, and spends them each time that the trace dips.

**Fix.** [The walk that gives the rate](bug-cell-cuts-bursty-trace.md) keeps tokens, and so does a Mahimahi trace from `skein path`. No packet's fate or time changes.

What the link has at an epoch's start can depend on many earlier steps. Each step adds to the tokens or takes from them, between none and `burst`, so going back a step narrows the range that they can be in. The search ends when that range is one value, or after 1,000 steps. A gap ends it at once.

**Options that were not built.** Counting tokens in the epoch that earns them needs no search, but that epoch's rate is already the cell's, so they would be cut off. Beginning the walk of packets far enough back gives the same answer as the search, for many turns a step.

**Two short cuts that were wrong.** The rate was at first never given as more than the cell's. But packets that had their turns before a burst leave on top of that, so an epoch that lay wholly in a burst was up to two packets short, with or without `burst`.
With epochs of 20 ms, and 30 ms bursts through a cell of 20 Mbit/s, that was 4% in all. The test was then given epochs of 100 ms, which hid it. The cap is gone, and the test has both lengths.
Any token spent also made the rate the cell's, so 14 Mbit/s in a cell of 15 read 7% high in epochs of 5 ms. It is now what the link sends.

**What is left.** In epochs of 5 ms, which hold a few packets each, the mean of six cases was up to 2.5% out.

**Test.** `test_links_and_path_count_what_a_burst_adds_to_a_trace_in_a_cell` in `tests/system/test_traced_members.py`: five traces, each with three sizes of burst.
