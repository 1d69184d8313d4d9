#!/usr/bin/env python3
"""A model of one cumsum, which races three ways of protecting its output.

With `copies`, a shard's three replicas compute and store it. With `sent` parity, its holder sends
the source to two keepers. With `local` parity, the source is placed so that the keepers have it.
A node's time comes from its cores, its disk and its link. Late nodes are relieved by a scheduler
that knows every speed exactly after a tenth of the job, which flatters all three alike.
"""

import itertools
import math
import random
import statistics
from collections.abc import Iterator
from dataclasses import dataclass, replace

# A shard's source and output in GB, and the CPU seconds of a vote. A node gives twelve votes.
SOURCE, OUTPUT, VOTE = 0.57, 0.2625, 0.75
MEMBERS = 8
# A parity is as long as its longest member, and folding costs a keeper this much more CPU.
PADDING, FOLDING = 1.6, 1.05
# Cores and disk overlap imperfectly. This norm makes their 4.5 s and 5.4 s the measured 6.3.
NORM = 3
RING = [(0, 1, 3), (0, 4, 9), (0, 6, 13), (0, 8, 18)]
SEEDS = range(6)


@dataclass(frozen=True)
class Hardware:
    name: str
    nodes: int
    cores: float
    disk: float
    link: float
    # CPU seconds for a GB, at each end of a link.
    sending: float
    # The spreads of the logarithms of the cores' and the disks' speeds. Cores only ever lose time.
    stolen: float = 0.0
    uneven: float = 0.03
    has_half_speed_node: bool = False


@dataclass(frozen=True)
class Load:
    cpu: float = 0.0
    disk: float = 0.0
    received: float = 0.0
    sent: float = 0.0

    def plus(self, other: "Load", times: float = 1.0) -> "Load":
        return Load(
            self.cpu + times * other.cpu,
            self.disk + times * other.disk,
            self.received + times * other.received,
            self.sent + times * other.sent,
        )


Change = list[tuple[int, Load]]
Group = tuple[int, ...]


def ring(nodes: int) -> list[Group]:
    """The replica sets of a new array. On a small ring two distances may meet."""

    def group(at: int, steps: Group) -> Group:
        found: list[int] = []
        for step in steps:
            found.append(
                next(it for n in itertools.count(at + step) if (it := n % nodes) not in found)
            )
        return tuple(found)

    return [group(at, steps) for steps in RING for at in range(nodes)]


def pairs(nodes: int) -> list[Group]:
    """Replica sets of which each eight share their last two nodes. The first node is the holder."""
    firsts = range(0, nodes, 2)
    return [((at + 2 + it) % nodes, at, at + 1) for at in firsts for it in range(MEMBERS)]


class Job:
    """`taken` is the part of the other workers' reading that one replica does for them."""

    def __init__(self, hardware: Hardware, design: str, taken: float, seed: int) -> None:
        draw, count = random.Random(seed), hardware.nodes
        self.hardware, self.design = hardware, design
        self.cores = [
            max(0.28, min(1.0, draw.lognormvariate(0, hardware.stolen))) for _ in range(count)
        ]
        self.disks = [draw.lognormvariate(0, hardware.uneven) for _ in range(count)]
        if hardware.has_half_speed_node:
            self.cores[0], self.disks[0] = 0.5, 0.5
        self.groups = ring(count) if design == "copies" else pairs(count)
        self.moved: set[tuple[int, int]] = set()
        self.dissolved: set[int] = set()
        moving = 2 / 3 * taken * SOURCE
        self.writing = Load(VOTE, SOURCE - moving + OUTPUT, moving, moving)
        self.folding = Load(
            VOTE * FOLDING, SOURCE - moving + OUTPUT * PADDING / MEMBERS, moving, moving
        )
        self.loads = [Load()] * count
        for shard, group in enumerate(self.groups):
            self.apply(
                [
                    (node, self.folding if self.keeps(node, shard) else self.writing)
                    for node in group
                ]
            )
        self.unrelieved = [self.seconds(node, load) for node, load in enumerate(self.loads)]
        self.noticed = statistics.median(self.unrelieved) / 10

    def keeps(self, node: int, shard: int) -> bool:
        is_striped = self.design != "copies" and shard // MEMBERS not in self.dissolved
        return is_striped and node != self.groups[shard][0]

    def seconds(self, node: int, load: Load) -> float:
        it = self.hardware
        cpu = (load.cpu + it.sending * (load.received + load.sent)) / (it.cores * self.cores[node])
        disk = load.disk / (it.disk * self.disks[node])
        return max(
            math.pow(cpu**NORM + disk**NORM, 1 / NORM), load.received / it.link, load.sent / it.link
        )

    def apply(self, change: Change) -> None:
        for node, load in change:
            self.loads[node] = self.loads[node].plus(load)

    def worst(self, change: Change) -> float:
        after: dict[int, Load] = {}
        for node, load in change:
            after[node] = after.get(node, self.loads[node]).plus(load)
        return max(self.seconds(node, load) for node, load in after.items())

    def move(self, late: int, shard: int) -> Change:
        """The node that would end it soonest borrows a shard from its other replicas."""
        group, borrowing = self.groups[shard], Load(VOTE, OUTPUT, SOURCE)
        takers = (
            it for it in range(len(self.loads)) if it not in group and (it, shard) not in self.moved
        )
        taker = min(takers, key=lambda it: self.seconds(it, self.loads[it].plus(borrowing)))
        one, other = (it for it in group if it != late)
        splits = [
            [(one, Load(0, part, 0, part)), (other, Load(0, SOURCE - part, 0, SOURCE - part))]
            for part in (0, SOURCE / 2, SOURCE)
        ]
        lending = min(([it for it in split if it[1].sent] for split in splits), key=self.worst)
        left = 1 - self.noticed / self.unrelieved[late]
        return [(taker, borrowing), (late, Load().plus(self.writing, -left)), *lending]

    def dissolve(self, stripe: int) -> Change:
        """Both keepers begin again, and write copies."""
        keepers = self.groups[stripe * MEMBERS][1:]
        left = {it: 1 - self.noticed / self.unrelieved[it] for it in keepers}
        again = [(it, self.writing.plus(self.folding, -left[it])) for it in keepers]
        return again * MEMBERS

    def movable(self, node: int) -> Iterator[int]:
        for shard, group in enumerate(self.groups):
            if node in group and not self.keeps(node, shard) and (node, shard) not in self.moved:
                yield shard

    def relieved(self) -> float:
        """Relieves the last node for as long as that helps, and gives the best time on the way."""
        best = math.inf
        while True:
            times = [self.seconds(node, load) for node, load in enumerate(self.loads)]
            late, best = times.index(max(times)), min(best, max(times))
            moves = [(self.move(late, shard), shard) for shard in self.movable(late)]
            change, shard = min(moves, key=lambda it: self.worst(it[0]), default=([], 0))
            if change and self.worst(change) < times[late]:
                self.moved |= {(late, shard), (change[0][0], shard)}
                self.apply(change)
            elif self.design == "local" and late // 2 not in self.dissolved:
                self.apply(self.dissolve(late // 2))
                self.dissolved.add(late // 2)
            else:
                return best


def later_scan(job: Job) -> float:
    """A usual node's seconds to vote on a scan of the output that writes next to nothing."""
    copy, votes = 4 * OUTPUT, 12 * VOTE
    shares = [it / 10 for it in range(11)] if job.design == "copies" else [1.0]
    loads = [Load(votes, (3 - 2 * it) * copy, 2 * it * copy, 2 * it * copy) for it in shares]
    return statistics.median(
        min(job.seconds(node, it) for it in loads) for node in range(len(job.loads))
    )


def race(hardware: Hardware) -> None:
    """Prints each design's seconds, with the best share of reading for it."""
    for design in ("copies", "sent", "local"):
        shares = [1.0] if design == "sent" else [it / 10 for it in range(11)]
        taken = min(
            shares, key=lambda it: statistics.median(Job(hardware, design, it, 0).unrelieved)
        )
        jobs = [Job(hardware, design, taken, seed) for seed in SEEDS]
        median = statistics.mean(statistics.median(job.unrelieved) for job in jobs)
        last = statistics.mean(max(job.unrelieved) for job in jobs)
        ends = [job.relieved() for job in jobs]
        print(
            f"| {hardware.name} | {design} | {taken:.1f} | {median:.3g} | {last:.3g}",
            f"| {statistics.mean(ends):.3g} ({min(ends):.3g} to {max(ends):.3g})",
            f"| {later_scan(jobs[0]):.3g} |",
        )


def risks(nodes: int) -> None:
    """Prints the sets of three nodes whose loss is fatal, and a repair's GB on one link."""
    shards = 4 * nodes
    for name, groups in (("ring", ring(nodes)), ("pairs", pairs(nodes))):
        partners = {it for group in groups if 0 in group for it in group} - {0}
        sets = len({frozenset(it) for it in groups})
        # A lost node's twelve shards go to as many nodes. To stay a pair, eight must go to one.
        repair = SOURCE * math.ceil(12 / (nodes - 1))
        print(
            f"{nodes} nodes, source on {name}: {sets} fatal sets,",
            f"{len(partners)} partners, {repair:.1f} GB",
        )
    stripes = [set().union(*pairs(nodes)[at : at + MEMBERS]) for at in range(0, shards, MEMBERS)]
    fatal = {it for stripe in stripes for it in itertools.combinations(sorted(stripe), 3)}
    print(f"{nodes} nodes, source kept in pairs after a loss: {MEMBERS * SOURCE:.1f} GB")
    print(
        f"{nodes} nodes, output with local parity: {len(fatal)} fatal sets of {math.comb(nodes, 3)}"
    )


def main() -> None:
    rented = Hardware("300 rented", 300, 2, 1.86, 0.172, 4.3, stolen=0.48, uneven=0.12)
    servers = Hardware("12 servers, 25 Gbit/s", 12, 64, 24, 3, 1.75)
    rig = Hardware("Rig, half", 12, 64, 0.04, 0.02, 1.75)
    print("| Hardware | Design | Taken | Median node | Last node | Relieved | A later scan |")
    for hardware in (
        rented,
        replace(rented, name="The same, 50% more cores", cores=3),
        replace(rented, name="The same, none stolen", stolen=0.0),
        servers,
        replace(servers, name="The same, one at half speed", has_half_speed_node=True),
        replace(servers, name="12 servers, 100 Gbit/s", link=12),
        replace(servers, name="The same, 32 cores", link=12, cores=32),
        replace(rig, name="Rig, even", link=0.04),
        rig,
        replace(rig, name="Rig, thin", link=0.01),
    ):
        race(hardware)
    risks(12)
    risks(300)


if __name__ == "__main__":
    main()
