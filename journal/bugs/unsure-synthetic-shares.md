# A `valid` run gave a synthetic loss that slack or chance had moved

**Found by** a model, in [random worlds](../logs/third-check-of-the-background.md) against the exact model.

**How it shows.** Under slack a run lost 13.9% for 11.9%. A sample of 6,500 packets lost 4.7% for 3.5%, and one of 839 had its mean delay 1.5 ms off.

## Slack

**Wrong guess:** that the error was the `displaced` packets, so that a limit of 1% in place of 2% would do. The run that was 2 points off had only 1.26% displaced. In 500 more worlds, and one made by hand, three things moved the loss that this count does not see.

| world | displaced | error, points |
|---|---|---|
| A link is down for 100 ms. Packets that had set out the long way round turn back, and are parked again | 1.26% | 2.0 |
| Packets of 100 and 1,200 B overload a link. The same bytes are lost, but of other flows | 0.16% | 1.1 |
| Two flows go on and off every 50 ms at one link, and one of them is parked twice for 20 ms. Six seeds | None | 0.2 to 5.7 |

So no count of packets bounds it. A bound would need each flow's bursts, sizes and parkings, and would still be a guess. Twice the displaced share, the least that covers the first row, is already 1.3 points for Halyard on eight hosts, whose true error is 0.004.

**Fix.** The mean delay's rule now holds for the loss too: with slack on several hosts, neither is given. The counts stay in the summary, marked `unsure`, and `replay --exact` holds them against the exact model.

**The price** is that an offline sweep with slack has no synthetic figure to compare, even where it would have been right.

## A sample

**Cause.** The estimate was only of what lumps do at queues.

**Wrong guess:** that the rest is a binomial error. That is 0.2 points in the run above. But an overload drops all that comes beyond its rate, so the error in the packets lost is the error in the packets offered: the root of their number, or 1.2 points.

**Another:** that this was all. A further check found a chain of full links with packets of 500 and 1,200 B, where a large sample lost 37.7% for 26.2%. The exact model itself gives 25 to 35% there, by seed.

**Fix.** The share lost is given only if three standard errors, plus every drop at a queue, are within 1 point. That takes 90,000 to 180,000 packets at least. The delay is given only then, and if its own three standard errors and the lumps' estimate are within 0.5 ms. The engine sums the squares of the delays for that.

**Tests.** `test_a_share_lost_that_shifted_bursts_have_changed_is_withheld`, `test_a_sample_of_too_few_packets_gives_no_share_lost`, `test_a_large_sample_gives_its_share_lost_only_if_queues_drop_few` and `test_a_sample_gives_its_mean_delay_only_if_the_delays_spread_little_enough`.
