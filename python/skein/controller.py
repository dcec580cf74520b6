"""For a program that a scenario names as its routing.controller."""

import abc
import json
import math
import os
import sys
from typing import Literal, TypedDict


class _Place(TypedDict):
    name: str
    lat: float
    lon: float
    altitude_m: float


class _Bucket(TypedDict, total=False):
    """Counts are of the view's span. A gateway has none of these."""

    rate_bps: float
    packets: int
    bytes: int
    drops: int
    dropped_bytes: int
    queue_ns: int


class Node(_Place, _Bucket):
    kind: Literal["satellite", "gateway"]
    up: bool


_Ends = TypedDict("_Ends", {"from": str, "to": str})


class Link(_Ends, _Bucket):
    """One direction."""

    delay_ns: int


class Terminal(_Place):
    satellite: str | None


class View(TypedDict):
    time_ns: int
    span_ns: int
    holds_from_ns: int
    late: list[int]
    nodes: list[Node]
    links: list[Link]
    terminals: list[Terminal]


class Answer:
    """What a controller changes. Each row stands until it is replaced, and None gives the default back."""

    def __init__(self) -> None:
        self.rows: dict[str, list[dict[str, object]]] = {}
        self._weights: dict[tuple[str, str], dict[str, object]] = {}

    def set_weight(self, from_: str, to: str, weight: float | None) -> None:
        """Infinity closes the link. The last call for a direction counts."""
        row = self._weights.setdefault((from_, to), {"from": from_, "to": to})
        if "weight" not in row:
            self._add("weights", row)
        row["weight"] = None if weight is None else "inf" if weight == math.inf else float(weight)

    def set_next_hop(self, node: str, destination: str, next: str | None, share: float | None = None) -> None:
        """Several calls with a `share` split the flows."""
        split = {} if share is None else {"share": float(share)}
        self._add("next_hops", {"node": node, "destination": destination, "next": next, **split})

    def set_link(self, a: str, b: str, up: bool = True) -> None:
        self._add("links", {"a": a, "b": b, "up": bool(up)})

    def set_satellite(self, terminal: str, satellite: str | None) -> None:
        self._add("terminals", {"terminal": terminal, "satellite": satellite})

    def _add(self, table: str, row: dict[str, object]) -> None:
        self.rows.setdefault(table, []).append(row)


class Controller(abc.ABC):
    """Write decide(), and call run()."""

    @abc.abstractmethod
    def decide(self, view: View, answer: Answer) -> None:
        """Called for each view. An answer that is left empty changes nothing."""

    def run(self) -> None:
        """Answers until the run is over. From now on, what the program prints goes to standard error."""
        with os.fdopen(os.dup(1), "w") as answers:
            os.dup2(2, 1)
            for line in sys.stdin.buffer:
                if not line.endswith(b"\n"):  # The run ended in the middle of a view.
                    return
                answer = Answer()
                self.decide(json.loads(line), answer)
                sys.stdout.flush()
                print(json.dumps(answer.rows, allow_nan=False), file=answers, flush=True)
