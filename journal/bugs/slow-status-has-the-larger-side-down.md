# A slow `status` had the larger side down

**Who found it.** A model, in an independent check with random faults. It was only a lead, which another model followed.

**How it showed.** On an overloaded machine, near the end of a run of eight hosts, one `status` took 8 s and had every host down but one that was cut off. The calls before and after it were right.

**Cause.** The client surveys the hosts, and then asks one again with the words of the other side. It waited at most 0.6 s for that, three times. Then it gave what the host had said in the survey, which knew of no other side. Once the larger side has finished, only a host that is down is left to ask. A client that is 0.25 s away shows it every time.

**Fix.** The last try waits as long as any other call to a busy host.

**Left at first.** In the first second after a loss, `status` waited for a silent host for only 0.4 s, so that the loss was reported in time. A larger side that was slower than that was shown as down. That was seen once at a load of over 300, and a pause of 1 s shows it every time.

**Second fix.** That exception is deleted: `status` gives the silent hosts 2.5 s more whenever they could be the side that is up. Hosts that are just about to be lost count among them, since a partition's losses come some milliseconds apart. That last case is from reading, and has no test.

**Cost.** If half of the hosts or more are really silent, a `status` in that first second takes 2.5 s longer, as a later one always did. The progress line and the view do not wait, since they have been asking the other side from the first suspicion on.

**Tests.** `test_a_slow_client_keeps_a_majority_that_has_finished_up` and `test_status_just_after_a_partition_waits_for_a_larger_side_that_is_slow`.
