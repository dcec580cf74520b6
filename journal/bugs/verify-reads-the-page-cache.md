# Checks of the store read cached pages

**Found by** a model, in a check of the operator's tools.

**How it showed.** A block went bad in the image under h0's file system. The check passed, and the result was lost with the other two disks.

**Cause.** It used plain reads, and each pass kept the pages cached.

**Fix.** The scrubber drops a file from the cache before it opens it. A save and a `fetch` still read through the cache, since they need the bytes and not the disk's word.

**Tests.** `test_up_reads_every_copy_from_the_disk_itself` counts the bytes that the host reads from the device.

**Cost.** A check is as slow as the disk.
