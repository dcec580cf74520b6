# A slow `status` had the larger side down

**Who found it.** A model, in an independent check with random faults. It was only a lead, which another model followed.

**How it showed.** On an overloaded machine, near the end of a run of eight hosts, one `status` took 8 s and had every host down but one that was cut off. The calls before and after it were right.

**Cause.** The client surveys the hosts, and then asks one again with the words of the other side. It waited at most 0.6 s for that, three times. Then it gave what the host had said in the survey, which knew of no other side. Once the larger side has finished, only a host that is down is left to ask. A client that is 0.25 s away shows it every time.

**Fix.** The last try waits as long as any other call to a busy host.

**What is left.** In the first second after a loss, `status` waits for a silent host for only 0.4 s, so that the loss is reported in time. A larger side that is slower than that looks as if it were paused, and is shown as down until it answers. That was seen once, at a load of over 300.

**Test.** `test_a_slow_client_keeps_a_majority_that_has_finished_up`.
