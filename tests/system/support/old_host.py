"""Stands in for an idle host of release 0.3.1, as far as `cluster down` talks to one."""

import contextlib
import socketserver
import ssl
import struct
import threading

GREETING = struct.pack("<II", 6, 5) + b"0.3.1" + bytes(6)
REFUSAL = b"the host runs skein 0.3.1 (protocol 6) and the caller another; install one version everywhere"
DONE, RESERVE, ASK_STATUS, STATUS, SHUT_DOWN, RESERVED = 0, 2, 4, 5, 12, 38


def text(words):
    return bytes([2 * len(words)]) + words.encode()


class Call(socketserver.BaseRequestHandler):
    def handle(self):
        with contextlib.suppress(OSError, struct.error):
            with self.server.tls.wrap_socket(self.request, server_side=True) as self.link:
                self.incoming = self.link.makefile("rb")
                self.send(b"" if self.receive() == GREETING else REFUSAL)
                while request := self.receive():
                    self.send(self.server.answer(request[0]) + b"\0")

    def receive(self):
        return self.incoming.read(*struct.unpack("<I", self.incoming.read(4)))

    def send(self, message):
        self.link.sendall(struct.pack("<I", len(message)) + message)


class OldHost(socketserver.ThreadingTCPServer):
    """`awaited` has the runs whose clients hold it."""

    daemon_threads = allow_reuse_address = True

    def __init__(self, keys, name, port, awaited):
        super().__init__(("127.0.0.1", port), Call)
        self.awaited, self.has_stopped = awaited, False
        self.tls = ssl.SSLContext(ssl.PROTOCOL_TLS_SERVER)
        self.tls.load_cert_chain(keys / f"{name}.pem")
        threading.Thread(target=self.serve_forever, daemon=True).start()

    def verify_request(self, request, client_address):
        return not self.has_stopped

    def answer(self, kind):
        self.has_stopped |= kind == SHUT_DOWN
        awaited = bytes([2 * len(self.awaited)]) + b"".join(map(text, self.awaited))
        status = bytes([STATUS, 2]) + text("shutting-down") + text("") + bytes(1) + awaited + text("")
        return {RESERVE: bytes([RESERVED, 0]), ASK_STATUS: status, SHUT_DOWN: bytes([DONE, 0])}[kind]

    def server_close(self):
        self.shutdown()
        super().server_close()
