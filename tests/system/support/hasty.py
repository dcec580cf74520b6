"""A program that prints as Node.js does: without blocking, and with no second try before it exits."""

import shlex
import sys

SIZE = 5_000_000
_PROGRAM = f"""
import fcntl, os
os.set_blocking(1, False)  # FIONBIO
fcntl.fcntl(2, fcntl.F_SETFL, os.O_NONBLOCK)
os.write(1, b"o" * {SIZE})
os.write(2, b"e" * {SIZE})
"""
COMMAND = shlex.join([sys.executable, "-Sc", _PROGRAM])
