"""A disk that comes back gives an application's folder as it has it. What a mirror had goes beside that."""

import os

import pytest
from support.mirrors import mirrors_with
from support.power_cut import as_fetched, cut_power, put_in_place, start_with_a_file
from support.waiting import wait_until

pytestmark = pytest.mark.faults


def test_whatever_a_power_cut_leaves_is_not_mixed_with_a_mirror(skein, local_cluster):
    cluster = local_cluster(3)
    run, state = start_with_a_file(skein, cluster)
    written = os.urandom(2000)
    on_disk = {
        "state": written,
        "removed": None,
        "emptied": b"",
        "cut short": written[:1000],
        "a byte shorter": written[:-9] + b"and done",
        "zeros at the end": written[:1000] + bytes(500),
        "zeros after the end": written + bytes(5),
        "a hole": written[:5] + bytes(5) + written[10:],
        "old header": b"HEADER" + written[6:1000],
        "rewritten": written[::-1],
        "longer before it was replaced": os.urandom(3000),
        "shorter before it was replaced": os.urandom(100),
    }
    mirrored = dict.fromkeys(on_disk, written) | {"last": os.urandom(3000)}
    for name in on_disk:
        state.with_name(name).write_bytes(written)
    put_in_place(skein, cluster, state.with_name("last"), mirrored["last"])
    cut_power(cluster, run)
    on_disk["last"] = None
    for name, content in on_disk.items():
        path = state.with_name(name)
        path.unlink() if content is None else path.write_bytes(content)
    left = {name: content for name, content in on_disk.items() if content is not None}
    assert as_fetched(skein, cluster) == (left, mirrored)


def test_a_mirror_that_has_nothing_else_is_left_out(skein, local_cluster):
    cluster = local_cluster(3)
    run, state = start_with_a_file(skein, cluster)
    start = os.urandom(1000)
    put_in_place(skein, cluster, state, start)
    cut_power(cluster, run)
    state.write_bytes(start + b"more")
    assert as_fetched(skein, cluster) == ({"state": start + b"more"}, {})


def test_after_a_power_cut_that_undoes_a_rotation_no_log_is_lost(skein, local_cluster):
    cluster = local_cluster(3)
    first, second, third = os.urandom(3000), os.urandom(1000), os.urandom(4000)
    run, log = start_with_a_file(skein, cluster)
    older, oldest = log.with_suffix(".1"), log.with_suffix(".2")
    put_in_place(skein, cluster, older, first)
    put_in_place(skein, cluster, log, second)
    with cluster.paused("h1"):
        older.rename(oldest)
        log.rename(older)
        log.write_bytes(third)
    wait_until(lambda: mirrors_with(cluster, third) == 2, "the output")
    cut_power(cluster, run)
    older.rename(log)
    oldest.rename(older)
    own, beside = as_fetched(skein, cluster)
    assert own == {"state": second, "state.1": first}
    assert beside == {"state": third, "state.1": second, "state.2": first}
