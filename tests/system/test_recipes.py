"""Each recipe in docs/recipes.md does what that page says. The whole studies run in other files."""

import json
import re
import runpy
import shutil
import signal
import statistics

import pytest
from support.images import busybox, save_image
from support.program import REPOSITORY
from support.waiting import wait_until

RECIPES = REPOSITORY / "examples/recipes"
STUDIES = {
    "transports": "test_studies.py",
    "video-call": "test_video_call.py",
    "hot-spot": "test_balance_by_load.py",
    "matrix": "test_matrix.py",
    "controller": "test_controller.py",
    "orbit": "test_orbit.py",
    "failover": "test_failover_example.py",
}


def test_each_study_names_files_that_exist_and_has_a_test():
    commands = "".join(
        re.findall(r"```sh\n(.*?)```", (REPOSITORY / "docs/recipes.md").read_text(), re.DOTALL)
    )
    named = [REPOSITORY / path for path in re.findall(r"examples/\S+", commands)]
    assert [path for path in named if not path.is_file()] == []
    assert {path.parent.name for path in named} == set(STUDIES)
    for example, tests in STUDIES.items():
        assert f'"examples/{example}' in (REPOSITORY / "tests/system" / tests).read_text()


def test_the_transports_figure_is_drawn_when_too_few_runs_count_for_an_interval(tmp_path):
    study = runpy.run_path(str(REPOSITORY / "examples/transports/study.py"))
    columns = f"{study['SETTING']},subject,measure,unit"
    rows = "".join(f"reno,{study['SUBJECT']},{measure},ms,1,7\n" for measure in study["MEASURES"])
    (tmp_path / "sweep.csv").write_text(f"{study['SETTING']}\nbbr\nreno\n")
    (tmp_path / "sweep-values.csv").write_text(f"{columns},counts,value\n{rows}")
    (tmp_path / "sweep-means.csv").write_text(
        f"{columns},runs,mean,margin,difference,difference_margin\n{rows}"
    )
    figure = study["draw"](tmp_path)
    figure.savefig(tmp_path / "figure.png")
    assert [label.get_text() for label in figure.axes[-1].get_xticklabels()] == ["bbr\nn = 0", "reno\nn = 1"]


def test_a_link_that_is_90_percent_busy_has_the_wait_of_an_md1_queue(skein):
    busiest = skein("check", RECIPES / "busy-link.toml", "--json").json()["busiest_links"][0]
    assert busiest["offered_bps"] / busiest["rate_bps"] == pytest.approx(0.9, abs=0.01)
    packets = skein.run(RECIPES / "busy-link.toml").packets
    wait_ns = statistics.mean(row["wait_ns"] for row in packets if row["from"] == "server")
    assert wait_ns == pytest.approx(0.9 / (2 * 0.1) * 960_000, rel=0.3)


def test_a_fade_steps_down_and_up_again(skein):
    links = skein.run(RECIPES / "fade.toml").table("links")
    down_bps = {
        row["time_ns"] / 1e9: row["down_bps"] if row["satellite"] else 0
        for row in links
        if row["endpoint"] == "home"
    }
    assert [down_bps[time] / 1e6 for time in (2, 4, 5, 6, 7, 8, 10)] == [20, 10, 2, 0, 2, 10, 20]


def test_the_download_uses_the_chosen_tcp(skein):
    options = "--set", "endpoint.congestion_control=reno", "--set", "duration=4s"
    report = json.loads(skein.run(RECIPES / "tcp.toml", *options).app_output("download"))
    assert report["end"]["receiver_tcp_congestion"] == "reno"


def run_until(skein, recipe, name, is_enough):
    """Until an application's file has enough in it, however slowly the applications start."""
    run = skein.start_run(recipe, "--set", "duration=600s")

    def is_over():
        files = skein.folder.glob(f"data/skein/store/unsaved/*/apps/{name}")
        return run.status is not None or any(is_enough(file.read_text()) for file in files)

    wait_until(is_over, name)
    run.process.send_signal(signal.SIGINT)
    return run.result()


def test_a_container_fetches_a_page_across_the_constellation(skein):
    save_image(skein.folder / "busybox.tar", busybox(), Cmd=["sh"])
    result = skein.run((RECIPES / "container.toml").read_text(), "--set", "duration=600s")
    assert (result.folder / "apps/client/page").read_text() == "server\n"
    assert any(row["dst_port"] == 80 for row in result.packets)


def test_the_container_recipe_of_0_5_1_still_works(skein):
    for folder in ("bin", "etc", "proc", "dev"):
        (skein.folder / "rootfs" / folder).mkdir(parents=True)
    shutil.copy("/bin/busybox", skein.folder / "rootfs/bin/wget")
    recipe = (REPOSITORY / "tests/data/container-0.5.1.toml").read_text()
    result = run_until(skein, recipe, "container/index.html", lambda page: "</html>" in page)
    assert "rootfs/" in (result.folder / "apps/container/index.html").read_text()
    assert any(row["dst_port"] == 8000 for row in result.packets)


def both_see_video(output):
    lines = output.split("\n")[:-1]
    frames = {stats["role"]: stats.get("framesDecoded", 0) for stats in map(json.loads, lines)}
    return frames.get("caller", 0) > 10 and frames.get("callee", 0) > 10


def test_two_browsers_see_each_others_video(skein):
    result = run_until(skein, RECIPES / "browsers.toml", "server.out", both_see_video)
    assert both_see_video(result.app_output("server"))
