# A late view was listed again after a host's loss

**Who found it.** A model, in an independent check of 0.5.0's fixes.

**How it showed.** The controller's host was killed. The next controller's first view listed a late answer that had been listed 4 s before.

**Cause.** Only the controller's own host counted those that it had listed.

**Fix.** An answer in the log shows that its view was read, and so that every late one before it was listed. Each host counts from there. If the lost controller answered nothing in time after such a listing, nobody can know that it was read, so it is made again.

**Test.** `test_a_late_answer_is_listed_once_though_the_controllers_host_is_lost`.
