from marks import open_bug
from test_slow_machines import has_a_thin_link, run_through


@open_bug("crowded-hosts-hide-a-thin-link", is_steady=False)
def test_a_thin_link_is_relieved_on_a_crowded_machine(skein, machines):
    for _ in range(8):
        skein.spawn(["sh", "-c", "while :; do :; done"], "other")
    _, result = run_through(skein, machines(3), has_a_thin_link, "h2", 1)
    assert result.hosts["h2"]["satellites"] == []
