"""What a disk that comes back from a power cut does to applications' output."""

import os

from marks import open_bug
from support.power_cut import as_fetched, cut_power, put_in_place, start_with_a_file


@open_bug("replaced-file-comes-back-after-power-cut")
def test_after_a_power_cut_a_longer_file_that_was_replaced_does_not_come_back(skein, local_cluster):
    cluster = local_cluster(3)
    old, new = os.urandom(2000), os.urandom(1000)
    run, path = start_with_a_file(skein, cluster)
    for content, time in (old, 1000), (new, 1001):
        put_in_place(skein, cluster, path, content, time)
    cut_power(cluster, run, path)
    # The disk is now as if the last renaming had not reached it.
    (path.parents[2] / "shrunk").unlink(missing_ok=True)
    path.write_bytes(old)
    os.utime(path, (1000, 1000))
    assert as_fetched(skein, cluster) == new
