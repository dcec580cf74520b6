"""Open bugs of applications: TCP on routes outside the main table."""

from marks import open_bug
from support.scenario import scenario

CALLER = """
import socket, subprocess
for words in "route add default via 10.255.255.254 dev eth0 onlink table 7", "rule add lookup 7":
    subprocess.run(["ip", *words.split()], check=True)
for address in "10.0.0.2", "127.0.0.1":
    peer = socket.socket()
    peer.setblocking(False)
    peer.connect_ex((address, 80))
    print(peer.getsockopt(socket.IPPROTO_TCP, socket.TCP_CONGESTION, 16).rstrip(b"\\0").decode())
"""


@open_bug("own-table-changes-tcp")
def test_an_endpoint_keeps_its_algorithm_in_every_table(skein):
    """It shows on a machine whose net.ipv4.tcp_allowed_congestion_control lacks cubic."""
    (skein.folder / "call.py").write_text(CALLER)
    app = {"name": "caller", "on": "london", "command": "/usr/bin/python3 call.py"}
    assert skein.run(scenario(duration="3 s", apps=[app])).app_output("caller") == "cubic\ncubic\n"
