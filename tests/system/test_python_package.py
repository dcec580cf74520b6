"""The Python package, as its users install and call it."""

import http.server
import importlib
import json
import os
import shutil
import signal
import subprocess
import sys
import threading

import nbformat
import numpy
import pytest
from nbclient import NotebookClient
from support import program
from support.offline import world
from support.program import REPOSITORY
from support.scenario import background_load, endpoint, scenario
from support.waiting import wait_until

PACKAGE = REPOSITORY / "python"
# The package warns of a late run. pytest-xdist's own process cannot import that warning's class, and would
# crash if it were told of one.
pytestmark = pytest.mark.filterwarnings("ignore::UserWarning")


@pytest.fixture
def package(skein, monkeypatch):
    monkeypatch.chdir(skein.folder)
    monkeypatch.syspath_prepend(PACKAGE)
    monkeypatch.setenv("PYTHONPATH", str(PACKAGE))
    monkeypatch.setenv("SKEIN", str(program.PROGRAM))
    monkeypatch.setenv("XDG_DATA_HOME", skein.environment["XDG_DATA_HOME"])
    return importlib.import_module("skein")


def test_stopping_a_run_that_is_being_checked_waits_for_the_check(skein, package):
    settings = scenario(duration="4 s", background={"lead": "100 ms"}, **background_load(200_000))
    table = skein.folder / "packets.csv"
    table.write_text("sent_ns,from,to,bytes\n0,london,new-york,100\n")
    with package.start(skein.write(settings), "out", offline=True, packets=table, workers=1) as run:
        wait_until(lambda: run._is_being_checked, "the check")
        assert run.stop().verdict == "valid"


@pytest.mark.parametrize("source", ["wheel", "checkout"])
def test_it_installs_with_pip(skein, source):
    def python(*words, interpreter=sys.executable):
        return skein.spawn([interpreter, *words], "python").wait(0).stdout

    offline = ("--no-index", "--no-build-isolation", "--no-cache-dir")
    given = shutil.copytree(PACKAGE, skein.folder / "python", ignore=shutil.ignore_patterns("__pycache__"))
    if source == "wheel":
        python("-m", "pip", "wheel", *offline, "--no-deps", given)
        (given,) = skein.folder.glob("skein_emulator-*-py3-none-any.whl")
    python("-m", "venv", "--system-site-packages", "--without-pip", "env")
    own = skein.folder / "env/bin/python"
    python("-m", "pip", "install", *offline, given, interpreter=own)
    shutil.rmtree(skein.folder / "python")
    code = "import skein, sys; assert 'pandas' not in sys.modules; print('skein', skein.__version__)"
    assert python("-c", code, interpreter=own) == skein("--version").stdout
    assert list(skein.folder.glob("env/lib/*/site-packages/skein/py.typed"))


def test_tables_keep_names_as_text(skein, package):
    ends = [{"name": "NA", "lat": 47, "lon": 7}, {"name": "v", "gateway": "=g"}]
    file = skein.write(world(endpoints=ends, gateways=[{"name": "=g", "lat": 48, "lon": 8}]))
    (skein.folder / "list.csv").write_text("sent_ns,from,to,bytes\n5,NA,v,100\n")
    name = '"a", [b] #\\ é'
    result = package.run(file, "out", set={"name": name}, offline=True, packets="list.csv", hosts=2)
    assert (result.verdict, result.exit_status, result.summary["name"]) == ("valid", 0, name)
    assert result.table("packets", usecols=["from", "sent_ns"]).values.tolist() == [["NA", 5]]
    assert "=g" in set(result.table("places").node)
    opened = package.Result("out")
    assert len(opened.tables) > 10 and all(len(opened.table(name).columns) > 1 for name in opened.tables)
    assert opened.replay()["identical"]
    with pytest.raises(KeyError, match="packets"):
        opened.table("pakets")


def test_a_sweep_takes_pythons_values(skein, package):
    arms = [{"name": "007"}, {"name": "1e3", "set": {"terminal.loss": "50 %"}}]
    file = skein.write(scenario(duration="100 ms", arms=arms, **background_load(5000, 50)))
    given = {"seeds": range(1, 2), "vary": {"time.dilation": numpy.array([0.5, 2])}, "offline": True}
    study = package.sweep(file, "study", **given)
    found = [(row["arm"], row["time.dilation"], result.verdict) for row, result in study.results()]
    assert found == [(arm, dilation, "valid") for arm in ("007", "1e3") for dilation in (0.5, 2)]
    checks = [{"subject": "whole run", "measure": "synthetic packets lost", "max": "30 %"}]
    with pytest.warns(package.SkeinWarning, match="2 of 4 checks passed"):
        assert package.sweep(file, "study", set={"checks": checks}, **given).exit_status == 8
    assert list(study.table("checks").passed) == [1, 1, 0, 0] and len(study.table("attempts")) == 4


def test_varied_values_come_back_as_they_were_given(skein, package):
    file = skein.write(scenario(duration="100 ms"))
    for names in ["1.10", "1.1", "007"], ["a,b", "'z"]:
        study = package.sweep(file, "study", vary={"name": names}, offline=True)
        assert list(study.table("runs")["name"]) == list(study.table("means")["name"].unique()) == names


def test_refusals_are_exceptions(skein, package, monkeypatch):
    file = skein.write(scenario())
    for call in package.run, package.start, package.sweep:
        with pytest.raises(package.BadInput, match="duration"):
            call(file, "out", set={"duraton": "1 s"})
    with pytest.raises(package.BadInput, match="--no-such"):
        package.check(file, no_such=True)
    with pytest.raises(package.BadInput, match="--no-such"):
        package.sweep(file, "out", offline=True, ignore="", no_such=True)
    with pytest.raises(package.SkeinError, match="on no endpoint"):
        package.Endpoint()
    monkeypatch.setenv("SKEIN", "./absent")
    with pytest.raises(package.SkeinError, match="no program"):
        package.check(file)


ON_ENDPOINT = """
import skein
here = skein.Endpoint()
assert here.link()["endpoint"] == here.name and here.satellites("dish")
assert here.link("lte")["link"] == "lte"
notice = next(here.notices("dish", "london"))
assert set(notice) == set(skein.Notice.__annotations__), notice
try:
    here.handover("s/0/0")
except skein.ApiError as refusal:
    print(refusal.http_status, notice["at_ns"])
"""


def test_it_acts_on_a_run_on_several_hosts(skein, package):
    links = [{"name": "dish"}, {"name": "lte", "ground": True, "delay": "20 ms", "rate": "30 Mbit/s"}]
    settings = scenario(
        duration="1 h",
        host_timeout="60 s",
        gateways=[{"name": "g", "lat": 48, "lon": 8}],
        handover={"slot": "1 s", "outage": "20 ms", "outage_every_slot": True},
        endpoints=[endpoint("london", host="h1", links=links), endpoint("rome", host="h0")],
    )
    with package.start(skein.write(settings), "out", hosts=2) as run:
        notices = run.notices("london")
        heard = next(notices)
        with pytest.raises(package.BadInput, match="paris"):
            next(run.notices("paris"))
        inside = run.exec("london", sys.executable, "-c", ON_ENDPOINT)
        assert inside.returncode == 0, inside.stderr
        at_ns = run.event(node="rome", delay="200 ms", for_="30 min")["at_ns"]
        run.wait_until(at_ns / 1e9)
        assert run.exec("london", "ping", "-c1", "-i0.3", "-w100", "rome").returncode == 0
        result = run.stop()
    assert all(notice["at_ns"] >= heard["at_ns"] for notice in notices)
    status, heard_inside = map(int, inside.stdout.split())
    assert status == 403 and {heard["at_ns"], heard_inside} <= set(result.table("notices").at_ns)
    assert result.table("packets").query("fate == 'delivered'").propagation_ns.min() > 200e6
    assert result.summary["run"] == run.id and result.replay()["identical"]


def test_an_exception_stops_the_run_and_keeps_its_result(skein, package):
    with pytest.raises(ZeroDivisionError), package.start(skein.write(scenario(duration="1 h")), "out"):
        raise ZeroDivisionError
    assert package.Result("out").summary["stopped"]["reason"] == "asked"


CONTROLLER = """
import skein

class Mine(skein.Controller):
    def decide(self, view, answer):
        print("thinking")
        if view["time_ns"] > 0:
            answer.set_weight("a", "b", 2)
            answer.set_weight("b", "a", None)

Mine().run()
"""


def test_a_controller_answers_each_view_whatever_it_prints(package):
    views = '{"time_ns": 0}\n{"time_ns": 5}\n{"time'
    done = subprocess.run([sys.executable, "-c", CONTROLLER], input=views, text=True, capture_output=True)
    assert (done.returncode, done.stderr) == (0, "thinking\nthinking\n")
    weights = [{"from": "a", "to": "b", "weight": 2}, {"from": "b", "to": "a", "weight": None}]
    assert list(map(json.loads, done.stdout.splitlines())) == [{}, {"weights": weights}]


def test_a_links_last_weight_counts_and_infinity_closes_it(package):
    answer = package.Answer()
    answer.set_weight("a", "b", 2)
    answer.set_weight("a", "b", numpy.inf)
    assert answer.rows == {"weights": [{"from": "a", "to": "b", "weight": "inf"}]}


STEERING = """
import os, skein, beside

class Mine(skein.Controller):
    def decide(self, view, answer):
        for rows, kind in ("nodes", "Node"), ("links", "Link"), ("terminals", "Terminal"):
            assert set(view[rows][0]) == set(getattr(skein.controller, kind).__annotations__), view[rows][0]
        assert set(view) == set(skein.View.__annotations__)
        first = view["terminals"][0]["satellite"]
        *others, wanted = sorted(link["to"] for link in view["links"] if link["from"] == first)
        print(first, wanted)
        answer.set_satellite("london", first)
        answer.set_next_hop(first, "new-york", wanted)
        answer.set_weight(wanted, first, beside.HEAVY)
        answer.set_link(first, others[0], up=False)
        with open(os.environ["SKEIN_OUT"] + "/score", "w") as score:
            print("others", len(others), file=score)

Mine().run()
"""


def test_a_controller_steers_a_run_and_is_checked_in_a_sweep(skein, package, monkeypatch):
    monkeypatch.delenv("PYTHONDONTWRITEBYTECODE", raising=False)
    (skein.folder / "mine.py").write_text(STEERING)
    (skein.folder / "beside.py").write_text("HEAVY = 50_000")
    (skein.folder / "list.csv").write_text("sent_ns,from,to,bytes\n500000000,london,new-york,100\n")
    settings = scenario(
        duration="600 ms",
        routing={"controller": f"{sys.executable} mine.py", "period": "200 ms"},
        record={"hops": True},
        # Of four links, one is wanted, and the first answer has ended another.
        checks=[{"subject": "controller/score", "measure": "others", "min": 2, "max": 2}],
    )
    file = skein.write(settings)
    assert package.sweep(file, "study", offline=True).exit_status == 0
    assert [cache.parent.name for cache in skein.folder.rglob("__pycache__")] == ["scratch@0"]
    result = package.run(file, "out", offline=True, packets="list.csv", hosts=2)
    asked = (result.folder / "apps/controller.err").read_text().split()[:2]
    assert result.table("hops").query("hop == 2")[["from", "to"]].values.tolist() == [asked]
    assert result.exit_status == 0 and result.replay()["identical"]


def test_the_notebook_runs(skein, package, monkeypatch):
    for name in "IPYTHONDIR", "JUPYTER_DATA_DIR":
        monkeypatch.setenv(name, str(skein.folder / name))
    folder = shutil.copytree(
        REPOSITORY / "examples/notebook", skein.folder / "notebook", ignore=lambda *_: ["out"]
    )
    notebook = nbformat.read(folder / "handovers.ipynb", as_version=4)
    client = NotebookClient(
        notebook, timeout=300, startup_timeout=300, resources={"metadata": {"path": folder}}
    )
    # Over TCP, another test could take a port between its choice and its use.
    client.km = client.create_kernel_manager()
    client.km.transport, client.km.ip = "ipc", f"@skein-notebook-{os.getpid()}"
    client.execute(cleanup_kc=True)
    outputs = [output for cell in notebook.cells for output in cell.get("outputs", [])]
    assert sum("image/png" in output.get("data", {}) for output in outputs) == 2
    assert list(package.Sweep(folder / "out/study").table("checks").passed) == [1]


def test_a_table_can_be_read_in_chunks(skein, package):
    (skein.folder / "t.csv").write_text("to,n\n'=a,1\n007,2\n'-c,3\n")
    with package.tables.read_table(skein.folder / "t.csv", chunksize=2) as chunks:
        assert [list(chunk["to"]) for chunk in chunks] == [["=a", "007"], ["-c"]]
    result = package.run(skein.write(world()), "out", offline=True)
    assert len(result.table("links", iterator=True).get_chunk(3)) == 3


@pytest.mark.alone
def test_one_ctrl_c_saves_the_result_however_slowly_the_script_leaves(skein, package):
    slow = "trap 'sleep 4; exit' INT; touch began; while :; do sleep 0.1; done"
    file = skein.write(scenario(duration="5 min", grace="9 s", apps=[{"on": "london", "command": slow}]))
    script = f"""import signal, time, skein
signal.signal(signal.SIGINT, signal.default_int_handler)
with skein.start({str(file)!r}, "out"):
    try:
        print(flush=True)
        time.sleep(300)
    finally:
        time.sleep(1.5)"""
    with subprocess.Popen(
        [sys.executable, "-c", script], stdout=subprocess.PIPE, start_new_session=True
    ) as study:
        study.stdout.readline()
        wait_until((skein.folder / "began").exists, "the application")
        os.killpg(study.pid, signal.SIGINT)
    assert (skein.folder / "out/summary.json").exists()


def test_an_endpoint_asks_its_own_api_whatever_the_proxy(package, monkeypatch):
    class Echo(http.server.BaseHTTPRequestHandler):
        def do_GET(self):
            self.wfile.write(b"HTTP/1.0 200 OK\r\n\r\n" + json.dumps({"path": self.path}).encode())

    with http.server.HTTPServer(("127.0.0.1", 0), Echo) as server:
        for name in ("SKEIN_API", "http_proxy"):
            monkeypatch.setenv(name, f"http://127.0.0.1:{server.server_port}")
        for name in ("no_proxy", "NO_PROXY"):
            monkeypatch.delenv(name, raising=False)
        monkeypatch.setenv("SKEIN_ENDPOINT", "a")
        threading.Thread(target=server.handle_request, daemon=True).start()
        ask = [sys.executable, "-c", "import skein; print(skein.Endpoint().link()['path'])"]
        assert subprocess.check_output(ask, text=True) == "/link\n"


def test_a_sweeps_table_is_the_same_in_chunks_and_with_an_index(skein, package):
    file = skein.write(scenario(duration="100 ms"))
    study = package.sweep(file, "study", vary={"name": ["=a"], "time.dilation": [1, 2]}, offline=True)
    with study.table("runs", chunksize=1) as chunks:
        assert [chunk["time.dilation"].item() for chunk in chunks] == [1, 2]
    assert list(study.table("runs", index_col=["name", "time.dilation"]).index) == [("=a", 1), ("=a", 2)]


def test_leaving_the_block_tells_of_a_bad_end(skein, package):
    apps = [{"on": "london", "command": "exit 3"}]
    file = skein.write(scenario(duration="1 h", endpoints=[endpoint("london")], apps=apps))
    with pytest.warns(package.SkeinWarning, match="failed"), package.start(file, "out") as run:
        wait_until(lambda: any(app["failed"] for app in run.status()["apps"]), "the application's failure")


def test_a_replay_that_differs_warns(skein, package):
    file = skein.write(scenario(duration="100 ms", **background_load(5000, 50)))
    result = package.run(file, "out", offline=True)
    stored = result.folder / "scenario.toml"
    stored.write_text(stored.read_text().replace("seed = 1", "seed = 2"))
    with pytest.warns(package.SkeinWarning, match="exit status is 7"):
        assert not result.replay()["identical"]
