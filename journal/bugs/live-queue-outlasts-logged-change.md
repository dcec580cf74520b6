# A logged change missed a queue that a live one had lengthened

**Who found it.** A model, in an independent check of 0.5.0.

**How it showed.** A scenario's `[[changes]]` took a gateway down at 6 s. Before that, `skein event` gave it a queue of 2 s. It then sent for 2 s while it was down.

**Cause.** A file's changes are put off as it is read, for the queues that it describes.

**Fix.** When a run first makes a change that waits for any queue, those of the file that wait become known with it. They keep their times, and so act as planned events. A replay tells the same from the log, where a later run's entries go back in time.

To put them off again was considered. But the log already states their times, and a run only adds to it.

**Cost.** Their handovers are then announced with the whole `notices.lead`.

**Test.** `test_a_logged_change_meets_the_queue_that_a_later_run_has_lengthened`, in `test_changes_meet_queues.py`.
