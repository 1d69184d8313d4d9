#!/usr/bin/env python3
"""A fluid model of a scan on 300 rented machines, on which sending costs more CPU than computing.

It races ways of choosing moves, and sizes of shard. Times are multiples of a usual node's work.
"""

import math
import random
import statistics
from dataclasses import dataclass, replace

NODES, STEP = 300, 0.02
#: What a usual shard costs its borrower and its lenders, in its own cost at home.
BORROWING, LENDING = 3.5, 2.5
#: A link carries a usual node's source in this time.
LINK = 6.3
TOLERANCE, LEAST_GAIN, EARLIEST = 1.15, 0.04, 0.15
RING = [(1, 3), (4, 9), (6, 13), (8, 18), (11, 23), (14, 29), (16, 33), (19, 39)]


@dataclass(frozen=True)
class Design:
    moves: bool = True
    #: Whether the forecast knows what a move costs the cores.
    charges: bool = True
    #: Whether relief ends at the first node that cannot be helped.
    stops: bool = True
    shards_a_node: int = 4
    has_equal_shards: bool = False
    #: Whether a node makes four shards at a time, and not all.
    is_ordered: bool = False


@dataclass
class Task:
    shard: int
    node: int
    #: Its stored bytes and its cost at home, as parts of a usual node's.
    size: float
    cost: float
    lenders: tuple[int, ...] = ()
    left: float = 1.0
    is_aside: bool = False


class Stage:
    def __init__(self, design: Design, seed: int) -> None:
        self.design, self.rng, self.now, self.moves = design, random.Random(seed), 0.0, 0
        draws = [self.rng.gauss(0, 1) for _ in range(NODES)]
        self.speeds = [math.exp(-0.14 * it - 0.09 * max(it, 0) ** 2) for it in draws]
        self.jitters = [self.rng.gauss(0, 0.15) for _ in range(NODES)]
        self.rates, self.ends = [1.0] * NODES, [0.0] * NODES
        self.tasks: list[list[Task]] = [[] for _ in range(NODES)]
        self.replicas = [
            (at, (at + near) % NODES, (at + far) % NODES)
            for near, far in RING[: design.shards_a_node]
            for at in range(NODES)
        ]
        self.votes = [0] * len(self.replicas)
        unit = 1 / (3 * design.shards_a_node)
        for shard, nodes in enumerate(self.replicas):
            # Land takes no room. Most shards have none, and some have nothing else.
            sea = min(1.0, max(0.0, self.rng.uniform(-0.6, 3.4))) / 0.725
            size = 1.0 if design.has_equal_shards else sea
            for node in nodes:
                self.tasks[node].append(Task(shard, node, size * unit, (0.2 + 0.8 * size) * unit))

    def open(self, node: int) -> list[Task]:
        return [it for it in self.tasks[node] if it.left > 0 and self.votes[it.shard] < 3]

    def work(self, task: Task, part: float) -> float:
        part = min(part, task.left)
        task.left -= part
        if task.left < 1e-9:
            task.left, self.ends[task.node] = 0.0, self.now
            self.votes[task.shard] += 1
        return part

    def advance(self) -> None:
        self.now += STEP
        self.jitters = [0.93 * it + self.rng.gauss(0, 0.055) for it in self.jitters]
        speeds = [a * math.exp(b) for a, b in zip(self.speeds, self.jitters, strict=True)]
        weight = min(1.0, 3 * STEP / self.now)
        self.rates = [a + (b - a) * weight for a, b in zip(self.rates, speeds, strict=True)]
        times = [STEP * speed for speed in speeds]
        borrowed = [it for node in range(NODES) for it in self.open(node) if it.lenders]
        taking, giving = [0.0] * NODES, [0.0] * NODES
        for task in borrowed:
            taking[task.node] += 1
            for lender in task.lenders:
                giving[lender] += 1 / len(task.lenders)
        for task in borrowed:
            ends = [(task.node, taking[task.node]), *((it, giving[it]) for it in task.lenders)]
            link = min(min(speeds[node], 1.1) / flows for node, flows in ends)
            most = max(times[task.node], 0) / task.cost
            part = self.work(task, min(STEP * link / (LINK * task.size + 1e-9), most))
            times[task.node] -= part * (task.cost + (BORROWING - 1) * task.size)
            for lender in task.lenders:
                times[lender] -= part * LENDING * task.size / len(task.lenders)
        for node in range(NODES):
            while times[node] > 1e-9 and (own := [it for it in self.open(node) if not it.lenders]):
                batch = [it for it in own if not it.is_aside] or own
                batch = batch[:4] if self.design.is_ordered else batch
                part = times[node] / sum(it.cost for it in batch)
                times[node] -= sum([self.work(it, part) * it.cost for it in batch])


class Forecast:
    def __init__(self, stage: Stage) -> None:
        self.stage = stage
        self.work, self.coming, self.going = ([0.0] * NODES for _ in range(3))
        own_ends = []
        for node in range(NODES):
            kept = [it for it in stage.open(node) if not it.is_aside]
            for task in kept:
                self.add(task, 1)
            own = sum(it.left * it.cost for it in kept if not it.lenders)
            own_ends.append(stage.now + own / stage.rates[node] if own else stage.ends[node])
        self.deadline = TOLERANCE * statistics.median(own_ends)

    def add(self, task: Task, sign: int) -> None:
        size = sign * task.left * task.size * bool(task.lenders)
        charge = size * self.stage.design.charges
        self.work[task.node] += sign * task.left * task.cost + (BORROWING - 1) * charge
        self.coming[task.node] += LINK * size
        for lender in task.lenders:
            self.work[lender] += LENDING * charge / len(task.lenders)
            self.going[lender] += LINK * size / len(task.lenders)

    def backlog(self, node: int) -> float:
        return max(self.work[node], self.coming[node], self.going[node])

    def end(self, node: int) -> float:
        usual, rate, now = self.backlog(node), self.stage.rates[node], self.stage.now
        return now + min(usual / rate, usual + 2 * now * max(1 - rate, 0))

    def end_with(self, task: Task, nodes: tuple[int, ...]) -> float:
        self.add(task, 1)
        end = max(self.backlog(it) / min(self.stage.rates[it], 1) for it in nodes)
        self.add(task, -1)
        return self.stage.now + end

    def hand_over_one(self, late: int) -> bool:
        stage, bar, offers = self.stage, self.end(late) - LEAST_GAIN, []
        for task in stage.open(late):
            if not task.lenders and not task.is_aside:
                lenders = tuple(it for it in stage.replicas[task.shard] if it != late)
                moved = replace(task, lenders=lenders, left=1.0)
                offers.append((self.end_with(moved, lenders), task, moved))
        if not offers:
            return False
        lenders_end, task, moved = min(offers, key=lambda it: it[0] + 4 * (1 - it[1].left) / 12)
        free = [it for it in range(NODES) if all(t.shard != task.shard for t in stage.tasks[it])]
        end, moved.node = min((self.end_with(replace(moved, node=it), (it,)), it) for it in free)
        if max(end, lenders_end) > bar:
            return False
        self.add(task, -1)
        self.add(moved, 1)
        task.is_aside, stage.moves = True, stage.moves + 1
        stage.tasks[moved.node].append(moved)
        return True

    def relieve(self) -> None:
        late = [node for node in range(NODES) if self.end(node) > self.deadline]
        while late and self.end(node := max(late, key=self.end)) > self.deadline:
            if not self.hand_over_one(node):
                late = [it for it in late if it != node and not self.stage.design.stops]


def run(design: Design, seed: int) -> tuple[float, float, float]:
    """The stage's time, the median node's, and the part of the tasks that moved."""
    stage = Stage(design, seed)
    while min(stage.votes) < 3:
        stage.advance()
        if design.moves and stage.now >= EARLIEST:
            Forecast(stage).relieve()
    return stage.now, statistics.median(stage.ends), stage.moves / (3 * len(stage.votes))


DESIGNS = {
    "no moves": Design(moves=False),
    "links only, every late node": Design(charges=False, stops=False),
    "cores too, every late node": Design(stops=False),
    "cores too, while it helps": Design(),
    "that, with equal shards": Design(has_equal_shards=True),
    "that, four shards at a time": Design(is_ordered=True),
    "that, with twice the shards": Design(shards_a_node=8),
}

if __name__ == "__main__":
    for name, design in DESIGNS.items():
        runs = [run(design, seed) for seed in range(4)]
        time, median, moved = (statistics.mean(it) for it in zip(*runs, strict=True))
        print(f"{name:30} {time:.2f}, median node {median:.2f}, moved {moved:.1%}", flush=True)
