"""A packet that a member of a LAN receives should be `delivered`, however the endpoint routes it."""

from marks import open_bug
from test_devices import ends_of_datagrams, on, send, start


@open_bug("policy-routed-packet-shares-a-failed-search")
def test_a_packet_that_a_rule_routes_elsewhere_is_delivered(skein):
    run = start(skein, {"a": {"devices": ["tv"]}}, hosts=1)
    script = """echo 600 >/proc/sys/net/ipv4/neigh/lan/mcast_solicit
        ip route add default via 10.16.0.2 table 8; ip rule add ipproto udp sport 8 table 8"""
    on(skein, "a", "sh", "-ec", script)
    for port in 7, 8:
        send(skein, "v", (port, 7000), ["10.16.0.77"], 1)
    assert ends_of_datagrams(skein, run) == ["no_route", "delivered"]
