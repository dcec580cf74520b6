"""A client of the skein command, and of the API that applications and controllers see."""

from .command import BadInput, SkeinError, SkeinWarning
from .controller import Answer, Controller, View
from .endpoint import ApiError, Endpoint, Notice
from .result import Result
from .running import Run, check, run, start
from .sweeps import Sweep, sweep

__version__ = "0.6.1"
__all__ = [
    "Answer",
    "ApiError",
    "BadInput",
    "Controller",
    "Endpoint",
    "Notice",
    "Result",
    "Run",
    "SkeinError",
    "SkeinWarning",
    "Sweep",
    "View",
    "check",
    "run",
    "start",
    "sweep",
]
