"""A host with no satellite and no endpoint should hold nobody up."""

from marks import open_bug
from support.scenario import background_load, endpoint, scenario
from support.waiting import wait_until


@open_bug("relieved-host-stops-the-run", is_steady=False)
def test_a_thin_link_from_a_relieved_host_stops_no_run(skein, machines):
    lab = machines(3)
    lab.start()
    places = [endpoint("london", host="h0"), endpoint("new-york", host="h1")]
    settings = scenario(duration="22 s", endpoints=places, **background_load(100_000))
    run = skein.start_run(settings, *lab.options, "--hosts", 3, "--sync", "exact")

    def limit_to(rate):
        command = f"/usr/sbin/tc qdisc replace dev eth0 root tbf rate {rate} burst 32k latency 100ms"
        skein.spawn([*lab.network.on("h2"), *command.split()], "tc").wait(0)

    skein.wait_for_run_time(run, 0.2, *lab.options)
    limit_to("4mbit")
    wait_until(
        lambda: not skein("status", "--json", *lab.options).json()["hosts"][2]["satellites"], "the relief"
    )
    limit_to("0.7mbit")
    assert run.result().summary["stopped"] is None
