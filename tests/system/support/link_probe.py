"""Programs for endpoints with several links, or with devices. None waits for a fixed time.

serve [mptcp]   answers each UDP datagram with its source address, and echoes TCP or MPTCP
ask TO [FROM]   prints the address that the server sees
tcp TO          has a megabyte echoed
mptcp TO N      connects, and sends until it has had N subflows. With a file, it then sends until that exists,
                and a megabyte more
punch TO PORT   sends from that port to the same one at TO, and prints whom it hears
large TO        sends 1,400 bytes from a socket with no address, until that is answered
burst TO N SIZE sends N datagrams of that size to port 9, at once
"""

import contextlib
import os
import socket
import sys
import threading
import time

PORT = 9000
IPPROTO_MPTCP, SOL_MPTCP, MPTCP_INFO = 262, 284, 1


def echo(connection):
    with contextlib.suppress(OSError):
        while data := connection.recv(65536):
            connection.sendall(data)


def accept(protocol):
    listener = socket.socket(socket.AF_INET6, socket.SOCK_STREAM, protocol)
    listener.bind(("::", PORT))
    listener.listen()
    while True:
        threading.Thread(target=echo, args=listener.accept()[:1], daemon=True).start()


def serve(kind="tcp"):
    threading.Thread(target=accept, args=[IPPROTO_MPTCP if kind == "mptcp" else 0], daemon=True).start()
    server = socket.socket(socket.AF_INET6, socket.SOCK_DGRAM)
    server.bind(("::", PORT))
    discard = socket.socket(socket.AF_INET6, socket.SOCK_DGRAM)
    discard.bind(("::", 9))
    while True:
        _, sender = server.recvfrom(100)
        server.sendto(sender[0].removeprefix("::ffff:").encode(), sender)


def family_of(address):
    return socket.AF_INET6 if ":" in address else socket.AF_INET


def ask(to, source="", size=1):
    client = socket.socket(family_of(to), socket.SOCK_DGRAM)
    client.bind((source, 0))
    client.settimeout(0.2)
    while True:
        with contextlib.suppress(TimeoutError):
            client.sendto(b"?" * size, (to, PORT))
            return print(client.recv(100).decode())


def large(to):
    ask(to, size=1400)


def burst(to, count, size):
    udp_segment, at_once = 103, 40
    own = socket.socket(family_of(to), socket.SOCK_DGRAM)
    own.setsockopt(socket.SOL_UDP, udp_segment, int(size))
    for _ in range(int(count) // at_once):
        own.sendto(bytes(at_once * int(size)), (to, 9))


def connect(to, protocol):
    while (client := socket.socket(family_of(to), socket.SOCK_STREAM, protocol)).connect_ex((to, PORT)):
        time.sleep(0.1)
    return client


def exchange(client, size, times=1):
    for _ in range(times):
        client.sendall(bytes(size))
        assert len(client.recv(size, socket.MSG_WAITALL)) == size


def tcp(to):
    exchange(connect(to, 0), 100_000, 10)


def mptcp(to, subflows, sign=None):
    client = connect(to, IPPROTO_MPTCP)
    while 1 + client.getsockopt(SOL_MPTCP, MPTCP_INFO, 1)[0] < int(subflows):
        exchange(client, 1000)
    exchange(client, 1000, 20)  # A subflow is counted before its handshake is over.
    print("joined", flush=True)
    while sign and not os.path.exists(sign):
        exchange(client, 1000)
    exchange(client, 100_000, 10 if sign else 0)


def punch(to, port):
    own = socket.socket(socket.AF_INET, socket.SOCK_DGRAM)
    own.bind(("", int(port)))
    own.settimeout(0.1)
    own.sendto(b"?", (to, int(port)))
    print("sent", flush=True)
    while True:
        own.sendto(b"?", (to, int(port)))
        with contextlib.suppress(TimeoutError):
            print("heard", *own.recvfrom(10)[1], flush=True)
            time.sleep(0.1)


if __name__ == "__main__":
    with contextlib.suppress(KeyboardInterrupt):
        {each.__name__: each for each in (serve, ask, large, burst, tcp, mptcp, punch)}[sys.argv[1]](
            *sys.argv[2:]
        )
