"""Where a job's time went, from every machine's samples."""

import statistics
from bisect import bisect_left
from dataclasses import dataclass
from typing import Any

from .sampler import Sample

#: A machine has finished a phase once it has moved this share of its bytes of that kind.
FINISHED = 0.98
PHASES = ("read", "written", "sent", "received")
#: How many of the last machines are described.
LAST = 3
MB = 1e6

Json = dict[str, Any]


@dataclass(frozen=True)
class Machine:
    rank: int
    samples: list[Sample]
    #: When the job was submitted. The machines' clocks must agree.
    start: float

    def _at(self, key: str, moment: float, by: str = "time") -> float:
        """One total at the moment when another had a value, between the two nearest samples."""
        place = bisect_left(self.samples, moment, key=lambda sample: sample[by])
        if place in (0, len(self.samples)):
            return self.samples[min(place, len(self.samples) - 1)][key]
        before, after = self.samples[place - 1 : place + 1]
        share = (moment - before[by]) / (after[by] - before[by])
        return before[key] + share * (after[key] - before[key])

    def used(self, key: str, seconds: float) -> float:
        return self._at(key, self.start + seconds) - self._at(key, self.start)

    def finished(self, key: str, seconds: float) -> float:
        most = self._at(key, self.start) + FINISHED * self.used(key, seconds)
        return max(0, self._at("time", most, by=key) - self.start)

    def shares(self, seconds: float) -> dict[str, float]:
        """What its cores did in the job's first seconds, and how long its disk was busy."""
        keys = ("busy", "idle", "stolen", "node", "computing", "messages")
        busy, idle, stolen, node, computing, messages = (self.used(key, seconds) for key in keys)
        uses = {
            "computing": computing,
            "messages": messages,
            "other threads": node - computing - messages,
            "tunnels and kernel": busy - node,
            "stolen": stolen,
            "idle": idle,
        }
        cores = max(busy + idle + stolen, 1e-9)
        disk = self.used("disk_busy", seconds) / seconds
        return {use: spent / cores for use, spent in uses.items()} | {"disk busy": disk}


def _ranks(values: list[float]) -> list[float]:
    """The value that half do not pass, that 90% do not, and the greatest."""
    ordered = sorted(values)
    return [ordered[round(share * (len(ordered) - 1))] for share in (0.5, 0.9, 1)]


def analyse(machines: list[Machine], seconds: float) -> Json:
    """The phases, the cores' time until 90% had read and written all, and the last machines."""
    ends = {key: [it.finished(key, seconds) for it in machines] for key in PHASES}
    done = list(map(max, ends["read"], ends["written"]))
    ninety = max(_ranks(done)[1], 1e-3)
    shares = [it.shares(ninety) for it in machines]
    last = sorted(zip(done, machines, strict=True), key=lambda it: -it[0])[:LAST]
    return {
        "seconds": {key: _ranks(ends[key]) for key in PHASES},
        "mb": {key: _ranks([it.used(key, seconds) / MB for it in machines]) for key in PHASES},
        "shares": {use: statistics.mean(it[use] for it in shares) for use in shares[0]},
        "last": [
            {
                "rank": machine.rank,
                "seconds": end,
                "shares": machine.shares(max(end, 1e-3)),
                "mb": {key: machine.used(key, seconds) / MB for key in PHASES},
            }
            for end, machine in last
        ],
    }


def describe(analysis: Json) -> str:
    def percents(shares: dict[str, float]) -> str:
        return ", ".join(f"{use} {share:.0%}" for use, share in shares.items())

    lines = []
    for key in PHASES:
        seconds = " / ".join(f"{it:.1f}" for it in analysis["seconds"][key])
        sizes = " / ".join(f"{it:.0f}" for it in analysis["mb"][key])
        lines.append(f"  {key:9}half / 90% / last: {seconds} s, of {sizes} MB")
    lines.append(f"  up to the 90%: {percents(analysis['shares'])}")
    for late in analysis["last"]:
        name = f"rank {late['rank']} at {late['seconds']:.1f} s"
        moved = ", ".join(f"{key} {mb:.0f}" for key, mb in late["mb"].items())
        lines.append(f"  {name}: {percents(late['shares'])}; MB {moved}")
    return "\n".join(lines)


def hardware_limit(source: float, output: float, disk: float, link: float) -> float:
    """The least seconds for one machine's bytes of a stored copy, at these bytes a second.

    An output must reach two more nodes. A part of it is computed once and sent as eight pieces and
    two parities, and the rest is computed three times into parity. The best part fills the link
    and the disk at once.
    """
    all_computed, all_sent = (3 * source + 1.25 * output) / disk, 9 / 8 * output / link
    saved = 2 * source / disk
    return all_computed - saved * min(1, all_computed / (all_sent + saved))
