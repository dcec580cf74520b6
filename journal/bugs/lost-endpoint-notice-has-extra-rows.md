# A lost endpoint's last notice had several rows

**Who found it.** A model, trying to break that fix before its release.

**How it showed.** `notices.csv` had it once for each host with a reader. After a partition it also had one for an endpoint of the side that was up.

**Cause.** [The fix that added that notice](notices-of-a-lost-endpoint-go-on.md) had every host record it, since none knows which will survive.

**Fix.** The merge takes such rows from one host of the side that is up.

**Test.** `FiguresAfterFaults.HaveOneNoticeOfALostEndpointAndNoneFromItsSide`.
