"""For a program that runs on an endpoint."""

import http.client
import json
import os
import urllib.error
import urllib.parse
import urllib.request
from collections.abc import Generator
from typing import Literal, TypedDict

from .command import Json, SkeinError

# A proxy would ask its own endpoint's API.
_DIRECT = urllib.request.build_opener(urllib.request.ProxyHandler({}))

_Notice = TypedDict(
    "_Notice",
    {
        "endpoint": str,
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


class Notice(_Notice, total=False):
    link: str  # Only if its endpoint has `links`.


def _query(**given: str | None) -> str:
    text = urllib.parse.urlencode({key: value for key, value in given.items() if value is not None})
    return text and "?" + text


class ApiError(SkeinError):
    """The API refused a request."""

    def __init__(self, message: str, http_status: int = 0) -> None:
        super().__init__(message)
        self.http_status = http_status


class Endpoint:
    """The API of the endpoint on which this program runs. `link` names one of its `links`."""

    def __init__(self) -> None:
        if "SKEIN_API" not in os.environ:
            raise SkeinError("this program is on no endpoint; start it from `apps`, or with `skein exec`")
        self.name = os.environ["SKEIN_ENDPOINT"]
        self._address = os.environ["SKEIN_API"]

    def link(self, link: str | None = None) -> Json:
        return self._ask("/link" + _query(link=link))

    def satellites(self, link: str | None = None) -> list[Json]:
        """Those in reach, highest first."""
        return list(self._ask("/satellites" + _query(link=link))["satellites"])

    def handover(self, satellite: str, link: str | None = None) -> Json:
        return self._ask("/handover" + _query(link=link), {"satellite": satellite})

    def notices(self, link: str | None = None, endpoint: str | None = None) -> Generator[Notice, None, None]:
        """The plans that are still open, and then each notice as it is sent."""
        with self._open("/notices" + _query(link=link, endpoint=endpoint)) as stream:
            yield from map(json.loads, stream)

    def _ask(self, path: str, body: Json | None = None) -> Json:
        with self._open(path, body) as response:
            answer: Json = json.load(response)
        return answer

    def _open(self, path: str, body: Json | None = None) -> http.client.HTTPResponse:
        data = None if body is None else json.dumps(body).encode()
        try:
            response: http.client.HTTPResponse = _DIRECT.open(self._address + path, data)
        except urllib.error.HTTPError as refusal:
            raise ApiError(json.load(refusal)["error"], refusal.code) from None
        return response
