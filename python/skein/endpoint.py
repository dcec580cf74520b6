"""For a program that runs on an endpoint."""

import http.client
import json
import os
import urllib.error
import urllib.request
from collections.abc import Generator
from typing import Literal, TypedDict

from .command import Json, SkeinError

Notice = TypedDict(
    "Notice",
    {
        "kind": Literal["planned", "done", "cancelled"],
        "at_unix_ns": int,
        "at_ns": int,
        "from": str | None,
        "to": str | None,
        "outage_ns": int,
        "delay_ns": int | None,
        "up_bps": int | None,
        "down_bps": int | None,
    },
)


class ApiError(SkeinError):
    """The API refused a request."""

    def __init__(self, message: str, http_status: int = 0) -> None:
        super().__init__(message)
        self.http_status = http_status


class Endpoint:
    """The API of the endpoint on which this program runs."""

    def __init__(self) -> None:
        if "SKEIN_API" not in os.environ:
            raise SkeinError("this program is on no endpoint; start it from `apps`, or with `skein exec`")
        self.name = os.environ["SKEIN_ENDPOINT"]
        self._address = os.environ["SKEIN_API"]

    def link(self) -> Json:
        return self._ask("/link")

    def satellites(self) -> list[Json]:
        """Those in reach, highest first."""
        return list(self._ask("/satellites")["satellites"])

    def handover(self, satellite: str) -> Json:
        return self._ask("/handover", {"satellite": satellite})

    def notices(self) -> Generator[Notice, None, None]:
        """The plans that are still open, and then each notice as it is sent."""
        with self._open("/notices") as stream:
            yield from map(json.loads, stream)

    def _ask(self, path: str, body: Json | None = None) -> Json:
        with self._open(path, body) as response:
            answer: Json = json.load(response)
        return answer

    def _open(self, path: str, body: Json | None = None) -> http.client.HTTPResponse:
        data = None if body is None else json.dumps(body).encode()
        try:
            response: http.client.HTTPResponse = urllib.request.urlopen(self._address + path, data)
        except urllib.error.HTTPError as refusal:
            raise ApiError(json.load(refusal)["error"], refusal.code) from None
        return response
