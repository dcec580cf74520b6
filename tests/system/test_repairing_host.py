"""A host that is repairing its store holds up nothing that the others can do."""

from support.program import FINISHED
from support.scenario import scenario
from support.waiting import wait_until


def test_commands_go_to_the_other_hosts_and_a_run_that_needs_it_waits(skein, machines):
    lab = machines(3)
    lab.start()
    file = skein.write(scenario(duration="100 ms"))
    stored = skein.run(file, "--offline", *lab.options).summary["run"]
    lab.kill(["h0"])
    video = {"on": "london", "name": "video", "command": "head -c 20000000 /dev/urandom > $SKEIN_OUT/video"}
    skein.run(scenario(end_with="video", apps=[video]), *lab.options)
    lab.network.shell("tc qdisc add dev to-h0 root tbf rate 1mbit burst 32k latency 50ms")
    lab.start(["h0"], wait=False)
    wait_until(lambda: "is listening" in lab.hosts["h0"].stderr, "h0 to listen")

    assert stored in skein("runs", *lab.options).stdout
    skein("fetch", stored, "--out", "fetched", *lab.options, expect=FINISHED)
    without = skein("run", file, "--offline", *lab.options, expect=FINISHED)
    assert "running without h0: it is repairing its store" in without.stderr
    assert "ready" not in lab.hosts["h0"].stdout

    on_all = skein.start("run", file, "--offline", "--hosts", 3, *lab.options)
    wait_until(lambda: "waiting for the repair of the store on h0" in on_all.stderr, "the run to wait")
    lab.network.shell("tc qdisc del dev to-h0 root")
    assert "running without" not in on_all.wait(FINISHED).stderr
