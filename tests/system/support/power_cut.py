"""One file of output on h1, whose disk a test then leaves as a power cut would."""

from .mirrors import mirrors_with
from .processes import kill
from .program import DEGRADED
from .scenario import endpoint, scenario
from .waiting import wait_until


def start_with_a_file(skein, cluster):
    """The test writes in the application's place."""
    endpoints = [endpoint("london", host="h1"), endpoint("new-york", host="h0")]
    app = {"name": "w", "on": "london", "command": "touch $SKEIN_OUT/state; sleep 600"}
    settings = scenario(duration="600 s", on_host_loss="stop", endpoints=endpoints, apps=[app])
    run = skein.start_run(settings, *cluster.options)
    return run, wait_until(lambda: next(cluster.folder.glob("h1/store/unsaved/*.1/apps/w/state"), 0), "it")


def put_in_place(skein, cluster, path, content):
    """Returns once both mirrors have it."""
    draft = skein.folder / "draft"
    draft.write_bytes(content)
    draft.rename(path)
    wait_until(lambda: mirrors_with(cluster, content) == 2, "the output")


def cut_power(cluster, run):
    kill(cluster.pid("h1"))
    run.result(DEGRADED)


def as_fetched(skein, cluster):
    """The application's folder in the latest revision, and the mirror's beside it."""
    cluster.up()
    skein("fetch", "last", "--revision", "latest", "--out", "after", *cluster.options)
    folders = (skein.folder / "after/apps" / name for name in ("w", "w+mirror"))
    return tuple({path.name: path.read_bytes() for path in folder.glob("*")} for folder in folders)
