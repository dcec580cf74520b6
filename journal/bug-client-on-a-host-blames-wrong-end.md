# A client at one end of a broken link had the other end down

**Found by** an independent check run by a model (its `history` part).

**How it showed.** The link between h0 and h1 broke, and the client was on h1's machine. The hosts took h1's satellites down, but the saved result had h0 down.

**Cause.** The client took a host that it could not reach for dead, though h2 had kept it. So h1 was on the side that it asked for the result.

**Fix.** A host that some finisher has kept counts for the sides, so h2 makes the result. Recording [whom the log takes down](bug-host-up-with-satellites-down.md) had mended only runs that went on until it did so.

**Test.** `test_out_of_sight.py::test_a_client_at_one_end_of_a_broken_link_gets_the_result_that_the_hosts_agree_on`.

**Left at first.** For the 2.75 s until the log had settled it, `status` on that machine had h0 down. That was [fixed later](bug-view-flips-sides-in-mid-run.md).
