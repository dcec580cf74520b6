# A lost endpoint's notices went on

**Who found it.** A model, testing 0.5.0 as a user would.

**How it showed.** After a terminal's host was killed, a server with `notices_of` was still told that its handovers were done and its link worked. Those notices were not in `notices.csv`.

**Cause.** The server's host works the notices out from the epochs, in which a lost host's endpoint keeps its satellite. It left their logging to the host that was gone.

**Fix.** When a host loses a peer, it cancels the open plans of that peer's endpoints, sends each one's readers a last `done` with no link, and logs those itself.

**Test.** `test_the_last_notice_of_a_lost_hosts_endpoint_is_that_it_has_no_link`.
