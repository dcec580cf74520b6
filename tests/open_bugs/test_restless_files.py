"""A mirror of a file that changes in place without rest."""

import os
import signal
import time

from marks import open_bug
from support.program import DEGRADED
from support.scenario import endpoint, scenario
from support.waiting import wait_until

# At any instant the pages have two counts at most.
COUNTER = """import itertools, mmap, os, sys
with open(os.environ["SKEIN_OUT"] + "/pages", "w+b") as file:
    file.truncate(8 << 20)
    words = memoryview(mmap.mmap(file.fileno(), 0)).cast("q")
open(sys.argv[1], "w").close()
for count in itertools.count():
    for at in range(0, len(words), 512):
        words[at] = count
"""


@open_bug("file-that-never-rests-has-no-sound-mirror", is_steady=False)
def test_a_file_that_never_rests_is_mirrored_as_of_one_instant(skein, local_cluster):
    cluster, program, begun = local_cluster(3), skein.folder / "count.py", skein.folder / "begun"
    program.write_text(COUNTER)
    app = {"name": "w", "on": "london", "command": f"python3 {program} {begun}"}
    settings = scenario(
        duration="600 s", on_host_loss="stop", endpoints=[endpoint("london", host="h1")], apps=[app]
    )
    run = skein.start_run(settings, *cluster.options)
    wait_until(begun.exists, "the file")
    time.sleep(5)
    os.kill(cluster.pid("h1"), signal.SIGKILL)
    file = run.result(DEGRADED).folder / "apps/w/pages"
    assert file.exists()
    pages = file.read_bytes()
    assert len(pages) == 8 << 20
    assert len(set(memoryview(pages).cast("q")[::512])) <= 2
