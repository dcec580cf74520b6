"""A folder that `--out` wrote outlasts a power cut."""

import pytest
from promises.result import file_digests
from support.scenario import scenario


def test_a_power_cut_after_the_exit_changes_no_file(skein, machines):
    cluster = machines(1)
    disk = cluster.disks["h0"]
    out = disk.folder / "result"
    out.mkdir()
    skein.prefix = []
    # The second result replaces the first.
    for seed in 1, 2:
        told = skein.run(scenario(duration="500 ms", seed=seed), "--offline")
        disk.power_on()
        skein.prefix = cluster.logging_syncs(disk)
        skein("fetch", "last", "--out", out)
        skein.prefix = []
        disk.lose_unsynced_writes()
        assert file_digests(out) == file_digests(told.folder)
    skein("fetch", "last", "--out", out)


NO_FOLDER_SYNC = """
#include <errno.h>
#include <sys/stat.h>
#include <sys/syscall.h>
#include <unistd.h>
int fsync(int fd) {
  struct stat facts;
  if (fstat(fd, &facts) != 0 || !S_ISDIR(facts.st_mode)) return syscall(SYS_fsync, fd);
  errno = ERROR;
  return -1;
}
"""


@pytest.mark.parametrize("error, status", [("EINVAL", 0), ("EIO", 1)])
def test_folders_may_lack_fsync_but_not_fail_it(skein, error, status):
    told = skein.run(scenario(duration="200 ms"), "--offline")
    source, library = skein.folder / "shim.c", skein.folder / "shim.so"
    source.write_text(NO_FOLDER_SYNC)
    skein.spawn(["cc", "-shared", "-fPIC", f"-DERROR={error}", "-o", library, source], "cc").wait(0)
    skein.prefix = ["env", f"LD_PRELOAD={library}", "ASAN_OPTIONS=verify_asan_link_order=0"]
    skein("fetch", "last", "--out", "shared", expect=status)
    skein("cluster", "init", "shared-too/cluster.toml", "localhost", expect=status)
    if status == 0:
        assert file_digests(skein.folder / "shared") == file_digests(told.folder)
