"""cache.py [PARENT]: answers a datagram that names an object with that object.

With a parent it keeps the objects last used, and asks the parent for the others. Without, it has them all.
"""

import contextlib
import socket
import sys
from collections import OrderedDict, defaultdict

PORT, OBJECT_BYTES, ROOM = 7000, 1200, 200


def serve(parent: tuple[str, int] | None) -> None:
    kept: OrderedDict[bytes, bytes] = OrderedDict()
    waiting: dict[bytes, list[tuple[str, int]]] = defaultdict(list)
    port = socket.socket(type=socket.SOCK_DGRAM)
    port.bind(("", PORT))
    while True:
        message, sender = port.recvfrom(2000)
        if parent is None:
            port.sendto(b"%s hit %s" % (message, bytes(OBJECT_BYTES)), sender)
        elif sender == parent:
            name, _, content = message.split(b" ", 2)
            kept[name] = content
            if len(kept) > ROOM:
                kept.popitem(last=False)
            for user in waiting.pop(name, []):
                port.sendto(b"%s miss %s" % (name, content), user)
        elif message in kept:
            kept.move_to_end(message)
            port.sendto(b"%s hit %s" % (message, kept[message]), sender)
        else:
            waiting[message].append(sender)
            port.sendto(message, parent)


if __name__ == "__main__":
    with contextlib.suppress(KeyboardInterrupt):
        serve((socket.gethostbyname(sys.argv[1]), PORT) if sys.argv[1:] else None)
