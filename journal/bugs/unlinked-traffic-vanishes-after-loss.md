# Traffic with no satellite vanished after a host's loss

**Who found it.** A model, in an independent check of 0.5.0's fixes.

**How it showed.** After one of three hosts was taken over, 50,284 of 60,043 packets were offered, and loss read 69% for 75%. The rest were neither dropped nor skipped.

**Cause.** Any host can drop the packets of a sender with no satellite, so those senders were dealt to the hosts by number. A takeover moves only satellites.

**Fix.** They are dealt to the satellites by number, and each goes wherever its satellite does.

**Test.** `test_survivors_take_over_the_traffic_of_terminals_with_no_satellite`.
