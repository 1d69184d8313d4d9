#!/usr/bin/env python3
"""A fluid model of one stage, which races ways of moving work off slow and dead nodes.

A node has a speed and a link. A shard has three replicas, and needs three votes. A node that lacks
the source borrows it over its link and the lenders'. Times are multiples of a usual node's work.
"""

import argparse
import random
import statistics
from dataclasses import dataclass, field

STEP = 0.02
RING = [(0, 1, 3), (0, 4, 9), (0, 6, 13), (0, 8, 18)]
SHARD = 1 / 12
# The part of a usual job for which one link carries a shard's source, and its output.
BORROW, COPY = 0.47, 0.21
# Receiving a source costs this much of the cores that computing it does.
RECEIVING = 0.5
TOLERANCE, LEAST_GAIN = 1.12, 0.04


@dataclass
class Task:
    shard: int
    left: float = 1.0
    # The link's time for all of it, or 0 if the source is on the node.
    link: float = 0.0
    cost: float = SHARD
    is_aside: bool = False


@dataclass
class Node:
    speed: float
    tasks: list[Task] = field(default_factory=list)
    rate: float = 1.0
    is_dead: bool = False

    def kept(self) -> list[Task]:
        return [task for task in self.tasks if task.left > 0 and not task.is_aside]


class Stage:
    """`design` is none, whole (a few shards at a time), segments, or aside (all at a time)."""

    def __init__(self, design: str, speeds: list[float], delay: float, horizon: float) -> None:
        self.design, self.delay, self.horizon = design, delay, horizon
        self.nodes, self.now, self.moved = [Node(speed) for speed in speeds], 0.0, 0.0
        count = len(speeds)
        self.replicas = [
            [(at + step) % count for step in steps] for steps in RING for at in range(count)
        ]
        self.votes = [0] * len(self.replicas)
        for shard, replicas in enumerate(self.replicas):
            for node in replicas:
                self.nodes[node].tasks.append(Task(shard))

    def lenders(self, shard: int) -> list[int]:
        return [at for at in self.replicas[shard] if not self.nodes[at].is_dead]

    def advance(self) -> None:
        self.now += STEP
        living = [node for node in self.nodes if not node.is_dead]
        demand = [0.0] * len(self.nodes)
        for task in (task for node in living for task in node.kept() if task.link):
            for lender in self.lenders(task.shard):
                demand[lender] += self.nodes[lender].speed / self.supply(task.shard)
        for node in living:
            time, tasks = STEP * node.speed, node.kept() or [it for it in node.tasks if it.left > 0]
            borrowed, own = [it for it in tasks if it.link], [it for it in tasks if not it.link]
            for task in borrowed:
                lent = sum(
                    self.nodes[at].speed / max(demand[at], 1) for at in self.lenders(task.shard)
                )
                part = STEP * min(node.speed / len(borrowed), lent) / task.link
                time -= self.work(task, min(part, time / task.cost))
            if own:
                self.rate(node, node.speed)
            while own and time > 1e-9:
                batch = own[:4] if self.design == "whole" else own
                time -= sum([self.work(task, time / len(batch) / task.cost) for task in batch])
                own = [task for task in own if task.left > 0]

    def supply(self, shard: int) -> float:
        return sum(self.nodes[at].speed for at in self.lenders(shard))

    def rate(self, node: Node, rate: float) -> None:
        node.rate += (rate - node.rate) * min(1.0, STEP / max(self.now / 3, STEP))

    def work(self, task: Task, part: float) -> float:
        part = min(part, task.left)
        task.left = task.left - part if task.left - part > 1e-9 else 0.0
        self.votes[task.shard] += task.left == 0
        return part * task.cost

    def end(self, node: Node, more: Task | None = None) -> float:
        """A node goes on at its recent rate for a while, and after that at the usual one."""
        tasks = node.kept() + ([more] if more else [])
        left, span = sum(task.left * task.cost for task in tasks), self.horizon * self.now
        time = left / node.rate if left < span * node.rate else span + left - span * node.rate
        return self.now + max(time, sum(task.left * task.link for task in tasks))

    def successor(self, task: Task, is_dead: bool) -> Task:
        """Another node's task. With segments it copies what is agreed, and computes the rest."""
        if self.design == "segments":
            link = task.left * BORROW + (1 - task.left) * COPY
            return Task(task.shard, link=link, cost=SHARD * (task.left + RECEIVING * link / BORROW))
        if is_dead and task.left == 0:
            return Task(task.shard, link=COPY, cost=SHARD * RECEIVING * COPY / BORROW)
        return Task(task.shard, link=BORROW, cost=SHARD * (1 + RECEIVING))

    def hand_over(self, task: Task, deadline: float, is_dead: bool) -> bool:
        more = self.successor(task, is_dead)
        free = (
            it
            for it in self.nodes
            if not it.is_dead and all(t.shard != task.shard for t in it.tasks)
        )
        taker = min(free, key=lambda it: self.end(it, more))
        if self.end(taker, more) > deadline:
            return False
        taker.tasks.append(more)
        task.is_aside, self.moved = True, self.moved + 1
        return True

    def schedule(self) -> None:
        for node in (node for node in self.nodes if node.is_dead):
            for task in [task for task in node.tasks if not task.is_aside]:
                if self.design != "none" or self.votes[task.shard] > 0:
                    self.votes[task.shard] -= task.left == 0
                    self.hand_over(task, float("inf"), is_dead=True)
        if self.design == "none" or self.now < self.delay:
            return
        living = [node for node in self.nodes if not node.is_dead]
        target = TOLERANCE * max(1.0, statistics.median(map(self.end, living)))
        for node in sorted(living, key=self.end, reverse=True):
            while self.end(node) > target and (own := [it for it in node.kept() if not it.link]):
                task = max(reversed(own), key=lambda it: it.left)
                if not self.hand_over(task, self.end(node) - LEAST_GAIN, is_dead=False):
                    break


def run(
    design: str, count: int, seconds: float, case: str, horizon: float, seed: int
) -> tuple[float, float]:
    """The stage's time, and the part of its tasks that moved."""
    rng = random.Random(seed)

    def draw() -> list[float]:
        if case not in ("unlike", "changing"):
            return [rng.uniform(0.97, 1.03) for _ in range(count)]
        slow = [(0.3, 0.45, 0.65, 0.7)[at % 4] for at in range(count // 6)]
        speeds = slow + [rng.uniform(0.85, 1.15) for _ in range(count - len(slow))]
        return [speed * count / sum(speeds) for speed in rng.sample(speeds, count)]

    # It takes a second to measure a rate, or to miss a node.
    stage, changed = Stage(design, draw(), 1 / seconds, horizon), 0.0
    kill_at = {"killed early": 0.3, "killed late": 0.8}.get(case, float("inf"))
    victims = rng.sample(stage.nodes, 2)
    while min(stage.votes) < 3:
        stage.advance()
        if case == "changing" and stage.now - changed > 0.3:
            changed = stage.now
            for node, speed in zip(stage.nodes, draw(), strict=True):
                node.speed = speed
        for node in victims if stage.now > kill_at else []:
            node.speed, node.is_dead = 1e-6, stage.now > kill_at + stage.delay
        stage.schedule()
    return stage.now, stage.moved / (3 * len(stage.votes))


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--nodes", type=int, default=24)
    parser.add_argument("--seconds", type=float, default=10)
    parser.add_argument(
        "--horizon", type=float, default=2, help="a rate lasts so many times the time so far"
    )
    parser.add_argument("--seeds", type=int, default=5)
    options = parser.parse_args()
    for design in ("none", "whole", "segments", "aside"):
        cells = []
        for case in ("equal", "unlike", "changing", "killed early", "killed late"):
            runs = [
                run(design, options.nodes, options.seconds, case, options.horizon, seed)
                for seed in range(options.seeds)
            ]
            time, moved = (statistics.mean(it) for it in zip(*runs, strict=True))
            cells.append(f"{case} {time:.2f} ({moved:.1%})")
        print(f"{design:9}", " | ".join(cells), flush=True)


if __name__ == "__main__":
    main()
