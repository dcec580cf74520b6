"""Turns the variations of Halyard in bench/scenarios into whole scenarios."""

import csv
import re
from pathlib import Path

from harness import scenario
from harness.scenario import HALYARD, MAINSAIL, Scenario
from harness.settings import ROOT, Settings

FOLDER = ROOT / "bench/scenarios"
CALL = "irtt client -q -i 4ms -l 1200 -d {seconds}s {peer}"
CALLEE = re.compile(r"irtt client .* (\S+)$|iperf3 --client (\S+)")

City = dict[str, str]


def variations() -> list[str]:
    return ["halyard", *sorted(file.stem for file in FOLDER.glob("*.toml"))]


def names() -> list[str]:
    return [*variations(), MAINSAIL.stem]


def _cities() -> list[City]:
    """The largest first."""
    with (HALYARD.parent / "cities.csv").open(newline="") as file:
        return list(csv.DictReader(file))


def _named(prefix: str, cities: list[City]) -> list[Scenario]:
    return [
        {"name": f"{prefix}{index}", "lat": float(city["lat"]), "lon": float(city["lon"])}
        for index, city in enumerate(cities)
    ]


def _pings(cities: list[City]) -> Scenario:
    apps = [
        {"on": f"e{index}", "start": f"{5 * index} ms", "command": f"ping -q e{(index + 1) % len(cities)}"}
        for index in range(len(cities))
    ]
    return {"endpoints": _named("e", cities), "apps": apps}


def _calls(cities: list[City], call_s: int | None) -> Scenario:
    """Each city calls the next. Without `call_s`, once and for the whole run."""
    callees = range(1, len(cities), 2)
    apps: list[Scenario] = [{"on": [f"e{callee}" for callee in callees], "command": "irtt server -i 0"}]
    for callee in callees:
        call = CALL.format(seconds=call_s or "${SKEIN_DURATION_S}", peer=f"e{callee}")
        command = f"while :; do {call} || exit; sleep 1; done" if call_s else call
        start_ms = 1000 + 1000 * (call_s or 0) * callee // len(cities)
        apps.append({"on": f"e{callee - 1}", "start": f"{start_ms} ms", "command": command})
    return {"endpoints": _named("e", cities), "apps": apps}


def _users_around(cities: list[City], users: Scenario, file: Path) -> Scenario:
    with file.open("w", newline="") as output:
        writer = csv.DictWriter(output, cities[0].keys())
        writer.writeheader()
        writer.writerows(cities)
    return {"terminals": [users | {"around": str(file)}]}


def split_calls(whole: Scenario, hosts: list[str]) -> Scenario:
    """Deals the callees to the hosts in turn, and puts each caller on the host after its callee's."""
    calls = [
        (app["on"], found[1] or found[2]) for app in whole["apps"] if (found := CALLEE.match(app["command"]))
    ]
    place: dict[str, int] = {}
    for index, (caller, callee) in enumerate(calls):
        place.setdefault(callee, place.get(caller, index - 1) + 1)
        place.setdefault(caller, place[callee] + 1)
    return {
        "endpoints": [each | {"host": hosts[place[each["name"]] % len(hosts)]} for each in whole["endpoints"]]
    }


def _generated(wanted: Scenario, base: Scenario, settings: Settings, stem: Path) -> Scenario:
    cities = _cities()[wanted.get("without_largest_cities", 0) :]
    changes: Scenario = {}
    if "without_largest_cities" in wanted:
        changes |= _users_around(cities, base["terminals"][0], stem.with_suffix(".csv"))
    if "gateways" in wanted:
        changes["gateways"] = _named("g", cities[: wanted["gateways"]])
    if "endpoints" in wanted:
        changes |= _pings(cities[: wanted["endpoints"]])
    if "calls" in wanted:
        changes |= _calls(cities[: 2 * wanted["calls"]], wanted.get("call_s"))
    if "split_calls" in wanted:
        changes |= split_calls(base, settings.host_names())
    return changes


def write(settings: Settings, name: str) -> Path | None:
    """Writes the whole scenario, or nothing if it needs --elements and there is none."""
    if name == MAINSAIL.stem:
        return MAINSAIL
    file = settings.out / "scenarios" / f"{name}.toml"
    file.parent.mkdir(parents=True, exist_ok=True)
    base = scenario.load(HALYARD)
    changes = {} if name == "halyard" else scenario.load(FOLDER / f"{name}.toml")
    changes |= _generated(changes.pop("generate", {}), base, settings, file)
    for shell in changes.get("shells", []):
        if "elements" in shell:
            if not settings.elements:
                print(f"{name} is left out, as it needs --elements.")
                return None
            shell["elements"] = str(settings.elements)
    return scenario.write(scenario.vary(base, changes | {"name": name}), file)


def chosen(settings: Settings, default: list[str]) -> list[Path]:
    """Those that --scenario names, or else the default ones."""
    wanted = [name for name in settings.scenarios or default if name in names()]
    return [file for name in wanted if (file := write(settings, name))]
