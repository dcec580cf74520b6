# A server's `/link` left out an event's `delay`

**Found by** a model, in an independent check of 0.5.0.

**How it showed.** Under a `delay` of 50 ms, `delay_ns` was still the server's `ground_delay`.

**Cause.** `view_link` had a sum of its own for servers.

**Fix.** It includes the added delay, as `links.csv` does.

**Test.** `test_the_api_gives_a_server_the_delay_that_an_event_adds` in `tests/system/test_rules_of_every_link.py`.
