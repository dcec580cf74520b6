"""Applications that run in images."""

import gzip
import json
import os
import signal
import tomllib
from pathlib import Path

import pytest
from promises.result import Result
from support.images import busybox, digest_of, save_image, tar_of, write_root
from support.program import APP_FAILED, BAD_INPUT, FINISHED, LATE
from support.scenario import background_load, endpoint, scenario
from support.waiting import wait_until

SERVER = {"name": "server", "on": "new-york", "image": "app.tar"}
FETCH = "until wget -q -O $SKEIN_OUT/page new-york; do sleep 0.1; done"


def until_done(*apps, beside=(), **settings):
    """The run lasts as long as those applications do, however slow the machine."""
    apps = [{"on": "london", "image": "app.tar", **app} for app in apps]
    ends = [app["name"] for app in apps]
    return scenario(duration="600 s", end_with=ends, apps=[*apps, *beside], **settings)


def save_web_server(skein, name="app.tar", page="hello"):
    layers = busybox(), {"srv/index.html": page}
    return save_image(skein.folder / name, *layers, Entrypoint=["httpd", "-f"], Cmd=["-h", "/srv"])


def digests_in(result):
    return {app["image_digest"] for app in tomllib.loads(result.scenario_text)["apps"]}


def test_the_entry_point_environment_and_folder_apply_without_a_shell(any_user):
    settings = {"Entrypoint": ["busybox"], "Cmd": ["env"], "Env": ["A=1", "B=2"], "WorkingDir": "/new/folder"}
    digest = save_image(any_user.folder / "app.tar", busybox(programs=[]), **settings)
    result = any_user.run(
        until_done(
            {"name": "plain", "env": {"B": "it's $A"}},
            {"name": "folder", "args": ["pwd"]},
            {"name": "late", "args": ["echo", "a  b"], "start": "200 ms"},
            beside=[{"name": "never", "on": "london", "image": "app.tar", "start": "700 s"}],
        )
    )
    seen = dict(line.split("=", 1) for line in result.app_output("plain").splitlines())
    wanted = {"A": "1", "B": "it's $A", "HOME": "/root", "HOSTNAME": "london", "SKEIN_OUT": "/skein/out"}
    assert wanted.items() <= seen.items()
    assert {name for name in seen if not name.startswith("SKEIN_")} == {"A", "B", "HOME", "HOSTNAME", "PATH"}
    outputs = [result.app_output(name) for name in ("folder", "late", "never")]
    assert outputs == ["/new/folder\n", "a  b\n", ""]
    assert digests_in(result) == {digest}


def test_an_images_own_proxy_and_numbers_in_its_arguments_reach_it(skein):
    settings = {"Entrypoint": ["busybox"], "Cmd": ["env"], "Env": ["http_proxy=http://new-york:3128"]}
    save_image(skein.folder / "app.tar", busybox(), **settings)
    save_image(skein.folder / "echo.tar", busybox(), Entrypoint=["echo", "only"], Cmd=["this"])
    apps = [
        {"name": "plain"},
        {"name": "numbers", "args": ["echo", "${streams}", "${verbose}"]},
        {"name": "none", "image": "echo.tar", "args": []},
    ]
    result = skein.run(until_done(*apps, variables={"streams": 4, "verbose": True}))
    assert "http_proxy=http://new-york:3128" in result.app_output("plain").splitlines()
    assert [result.app_output(name) for name in ("numbers", "none")] == ["4 true\n", "only\n"]


def test_what_is_printed_to_the_first_process_is_the_applications_output(any_user):
    save_image(any_user.folder / "app.tar", busybox())
    command = "(echo out >/proc/1/fd/1; echo err >/proc/1/fd/2) >/dev/null 2>&1; :"
    apps = [{"name": "root", "command": command}, {"name": "web", "user": "web", "command": command}]
    settings = until_done(*apps, beside=[{"name": "plain", "on": "london", "command": command}])
    result = any_user.run(settings | {"end_with": ["root", "web", "plain"]})
    for name in ("root", "web", "plain"):
        assert [(result.folder / f"apps/{name}.{end}").read_text() for end in ("out", "err")] == [
            "out\n",
            "err\n",
        ]


def test_new_names_in_dev_and_changes_to_etc_stay_on_their_endpoint(any_user):
    save_image(any_user.folder / "app.tar", busybox())
    name = f"/dev/skein-test-{os.getpid()}"
    write = f"set -e; for file in {name} /etc/gai.conf /etc/host.conf; do echo changed >$file; done"
    wait = "cd /skein/scenario; until [ -e written ]; do sleep 0.1; done; "
    read = wait + f"cat {name} /etc/gai.conf /etc/host.conf 2>/dev/null | busybox grep -c changed; :"
    devices = "busybox head -c 3 /dev/zero | busybox wc -c; exec 5<>/dev/ptmx; ls /dev/pts"
    try:
        result = any_user.run(
            until_done(
                {"name": "writer", "command": write + "; echo >/skein/scenario/written"},
                {"name": "beside", "command": read},
                {"name": "other", "on": "new-york", "command": read},
                {"name": "devices", "user": "web", "command": devices},
            )
        )
        assert not Path(name).exists()
    finally:
        Path(name).unlink(missing_ok=True)
    outputs = [result.app_output(name) for name in ("beside", "other", "devices")]
    assert outputs == ["3\n", "0\n", "3\n0\nptmx\n"]


def test_the_user_applies(any_user):
    save_image(any_user.folder / "app.tar", busybox(), {"srv/own": ""}, User="web")
    own = "echo $(id -u) $(id -g) $HOME; echo x >/srv/own; echo x >$SKEIN_OUT/x; cat /srv/own >/dev/stdout"
    as_root = "id -u; chown web /etc/group; su web -c 'echo dropped'; ip route add 10.9.0.0/16 dev eth0"
    result = any_user.run(
        until_done(
            {"name": "web", "command": "set -e; httpd -p 80; " + own},
            {"name": "number", "user": "7:logs", "command": "echo $(id -u) $(id -g) $HOME"},
            {"name": "root", "user": "root", "command": "set -e; " + as_root},
        )
    )
    outputs = [result.app_output(name) for name in ("web", "number", "root")]
    assert outputs == ["33 34 /srv\nx\n", "7 4 /\n", "0\ndropped\n"]


@pytest.mark.parametrize("how", ["exec su web -c /bin/start", "su web -c /bin/start; exit $?"])
def test_an_entry_point_that_starts_again_as_another_user_works_or_says_why_not(any_user, how):
    script = f'#!/bin/sh\nif [ "$(id -u)" = 0 ]; then {how}; fi\nid -u\n'
    save_image(any_user.folder / "app.tar", busybox(), {"bin/start": script}, Entrypoint=["start"])
    workers = {"name": "workers", "command": "set -e;" + "su web -c :;" * 40}
    settings = until_done({"name": "plain"}, {"name": "advised", "user": "33"}, workers)
    is_root = os.geteuid() == 0 and not any_user.prefix
    result = any_user.run(settings, expect=FINISHED if is_root else (APP_FAILED, LATE))
    errors = [(result.folder / f"apps/{name}.err").read_text() for name in ("plain", "workers")]
    assert result.app_output("plain") == "33\n" if is_root else 'user = "33"' in errors[0]
    assert (result.app_output("advised"), errors[1]) == ("33\n", "")


def test_root_owns_the_images_files_and_may_change_the_network(any_user):
    save_image(any_user.folder / "app.tar", busybox())
    command = "set -e; echo >/new; stat -c %u:%g /bin/busybox /new; ip addr add 192.0.2.1/32 dev lo"
    plain = {"name": "plain", "on": "london", "command": "ip addr add 192.0.2.2/32 dev lo && id -u"}
    on_device = {"name": "device", "on": "london.phone", "command": command}
    endpoints = [endpoint("london", devices=["phone"]), endpoint("new-york")]
    settings = until_done(
        {"name": "root", "command": command}, on_device, beside=[plain], endpoints=endpoints
    )
    result = any_user.run(settings | {"end_with": ["root", "device", "plain"]})
    assert result.app_output("root") == result.app_output("device") == "0:0\n0:0\n"
    assert result.app_output("plain") == f"{result.folder.stat().st_uid}\n"


def test_a_program_sees_only_the_processes_of_its_layer(any_user):
    save_image(any_user.folder / "app.tar", busybox())
    wait = "cd /skein/scenario; until [ -e london ] && [ -e new-york ]; do sleep 0.1; done; "
    count = wait + "busybox pidof httpd | busybox wc -w"
    serve = "httpd -p 80; echo >/skein/scenario/$SKEIN_ENDPOINT; " + count
    apps = [{"name": on, "on": on, "command": serve} for on in ("london", "new-york")]
    result = any_user.run(until_done(*apps, {"name": "beside", "command": count}))
    assert [result.app_output(name) for name in ("london", "new-york", "beside")] == ["1\n"] * 3


def test_a_reader_in_an_image_outlasts_a_writer_that_is_killed(any_user):
    save_image(any_user.folder / "app.tar", busybox())
    writer = "(trap '' INT; echo held; echo >/skein/scenario/ready; exec sleep 600)"
    pipeline = {"name": "pipeline", "on": "london", "image": "app.tar", "command": f"{writer} | busybox sort"}
    ready = {"name": "ready", "command": "until [ -e /skein/scenario/ready ]; do sleep 0.1; done"}
    assert any_user.run(until_done(ready, beside=[pipeline]), expect=None).app_output("pipeline") == "held\n"


def test_a_stop_does_not_wait_for_an_image_to_be_unpacked(skein):
    layer = tar_of({"zeros": bytes(1 << 24)})
    layers = 10_000  # They would take minutes.
    members = {
        "layer": gzip.compress(layer),
        "config.json": json.dumps({"rootfs": {"diff_ids": [digest_of(layer)] * layers}}),
        "manifest.json": json.dumps([{"Config": "config.json", "Layers": ["layer"] * layers}]),
    }
    (skein.folder / "app.tar").write_bytes(tar_of(members))
    run = skein.start("run", skein.write(until_done({"name": "app", "args": ["none"]})))
    wait_until(lambda: any(skein.folder.rglob("layer.tar")), "the unpacking")
    run.signal(signal.SIGTERM)
    assert "while an image was unpacked" in run.wait(None).stderr
    assert not any(skein.folder.rglob("layer.tar"))


def test_an_entry_point_of_one_empty_word_is_none(skein):
    save_image(skein.folder / "app.tar", busybox(), Entrypoint=[""], Cmd=["echo", "hello"])
    assert skein.run(until_done({"name": "app"})).app_output("app") == "hello\n"


def test_an_image_of_a_sweeps_other_runs_is_no_changed_file(skein):
    for name in "abc":
        save_web_server(skein, f"{name}.tar", page=name)
    arms = [{"name": "old"}, {"name": "new", "set": {"apps.show.image": "b.tar"}}]
    show = {"name": "show", "image": "a.tar", "command": "cat /srv/index.html; ls /skein/scenario/b.tar || :"}
    sweep = "sweep", skein.write(until_done(show, arms=arms)), "--out", "out"
    for options in (
        ["--arm", "old"],
        ["--set", "apps.show.image=c.tar"],
        [],
        ["--arm", "old", "--seeds", "1-2"],
    ):
        skein(*sweep, *options, expect=FINISHED)
    folders = [summary.parent for summary in skein.folder.glob("out/**/summary.json")]
    assert {Result(folder).app_output("show") for folder in folders} == {"a", "b", "c"}


def test_a_program_beside_an_image_is_refused_another_user_as_ever(any_user):
    save_image(any_user.folder / "app.tar", busybox())
    apps = [
        {"name": "image", "on": "london", "image": "app.tar", "command": ":"},
        {"name": "plain", "on": "london", "command": "setpriv --reuid=33 id -u || echo refused"},
    ]
    result = any_user.run(scenario(duration="600 s", end_with=["image", "plain"], apps=apps))
    is_root = os.geteuid() == 0 and not any_user.prefix
    assert result.app_output("plain") == ("33\n" if is_root else "refused\n")


@pytest.mark.parametrize("image", ["app.tar", "root"])
def test_each_endpoint_has_its_own_layer_for_one_run(any_user, image):
    files = {**busybox(), "data/old": "", "etc/hosts": Path("/nowhere")}
    save_image(any_user.folder / "app.tar", files)
    write_root(any_user.folder / "root", files)
    (any_user.folder / "given").write_text("given\n")
    write = "set -e; ls /data; rm -r /data; mkdir /data; echo >/data/new; echo >/done"
    read = "until [ -e /done ]; do sleep 0.1; done; ls /data; echo >/skein/scenario/written"
    other = "cd /skein/scenario; until [ -e written ]; do sleep 0.1; done; rm written; ls /data; cat given"
    settings = until_done(
        {"name": "writer", "image": image, "command": write},
        {"name": "beside", "image": image, "command": read},
        {"name": "other", "image": image, "on": "new-york", "command": other + "; hostname"},
    )
    for _ in range(2):
        result = any_user.run(settings)
        outputs = [result.app_output(name) for name in ("writer", "beside", "other")]
        assert outputs == ["old\n", "new\n", "old\ngiven\nnew-york\n"]
    assert os.listdir(any_user.folder / "root/data") == ["old"]
    assert list(any_user.folder.glob("data/**/upper")) == []


@pytest.mark.parametrize("background", [{}, {"lead": "200 ms"}, {"sample": 0.5}], ids=str)
def test_a_page_crosses_between_images_on_two_hosts(skein, background):
    save_web_server(skein)
    places = [
        endpoint("london", host="h0"),
        endpoint("new-york", host="h0" if "lead" in background else "h1"),
    ]
    settings = until_done({"name": "client", "command": FETCH}, beside=[SERVER], endpoints=places)
    result = skein.run(settings | background_load(2000, 100) | {"background": background}, "--hosts", 2)
    assert (result.folder / "apps/client/page").read_text() == "hello"
    assert any(row["dst_port"] == 80 and row["fate"] == "delivered" for row in result.packets)
    assert len(list(skein.folder.glob("data/skein/store/images/*/root"))) == 1


def test_a_result_is_held_to_its_image(skein):
    first = save_web_server(skein)
    result = skein.run(until_done({"name": "show", "command": "cat /srv/index.html"}))
    again = result.folder / "scenario.toml"
    assert skein.run(again).app_output("show") == "hello"
    second = save_web_server(skein, page="other")
    assert first != second and second in skein("run", again, expect=BAD_INPUT).stderr
    (skein.folder / "app.tar").unlink()
    assert digests_in(skein.run(again, "--offline", "--set", "duration=1s")) == {first}


def test_a_sweep_varies_images_and_tells_a_changed_one(any_user):
    for name in "ab":
        save_web_server(any_user, f"{name}.tar", page=name)
    command = "cat /srv/index.html; echo >/skein/scenario/left; ls /skein/scenario/*.tar 2>/dev/null || :"
    file = any_user.write(until_done({"name": "show", "command": command}))

    def pages():
        options = "--vary", "apps.show.image=a.tar,b.tar", "--out", "out", "--ignore", "skein"
        any_user("sweep", file, *options, expect=FINISHED)
        folders = (summary.parent for summary in any_user.folder.glob("out/**/summary.json"))
        return {Result(folder).app_output("show") for folder in folders}

    assert pages() == {"a", "b"} and not (any_user.folder / "left").exists()
    save_web_server(any_user, "b.tar", page="c")
    assert "c" in pages()


def test_an_entry_point_that_is_missing_fails_its_application(skein):
    save_image(skein.folder / "app.tar", busybox(), Entrypoint=["/bin/python3"])
    result = skein.run(until_done({"name": "app"}), expect=(APP_FAILED, LATE))
    assert "/bin/python3: No such file" in (result.folder / "apps/app.err").read_text()
    assert [app["status"] for app in result.summary["apps"]] == [127]


@pytest.mark.parametrize(
    "keys, cause",
    [
        ({"image": "absent.tar"}, "No such file"),
        ({"image": "escape.tar", "args": ["x"]}, "outside its root"),
        ({}, "names no program"),
        ({"command": "true"}, "no /bin/sh"),
        ({"args": ["x"], "user": "ghost"}, 'no user "ghost"'),
        ({"args": ["x"], "command": "true"}, "one of the two"),
        ({"image_digest": "sha256:../x"}, "64 hexadecimal digits"),
        ({"cpu": 1}, "no cgroups"),
        ({"memory": "1 GB"}, "no cgroups"),
    ],
)
@pytest.mark.parametrize("command", ["run", "check"])
def test_what_cannot_be_run_is_refused(skein, command, keys, cause):
    save_image(skein.folder / "app.tar", {"a": ""})
    save_image(skein.folder / "escape.tar", {"../a": ""})
    assert cause in skein(command, skein.write(until_done({"name": "app", **keys})), expect=BAD_INPUT).stderr
    assert list(skein.folder.glob("data/skein/store/images/*/a")) == []
