"""Run as `python -m rig OLD_BINARY NEW_BINARY`."""

import json
import statistics
from dataclasses import asdict
from itertools import product

from .network import isolate, lay_links
from .options import Options, parse
from .runs import Run, measure


def take_turns(options: Options) -> list[Run]:
    """In each repeat, all builds get the same cells."""
    links, runs = lay_links(options.nodes), []
    seeds = range(options.seed, options.seed + options.repeats)
    for seed, job, build in product(seeds, options.jobs, options.builds):
        runs.append(run := measure(build, job, seed, links, options))
        figures = (f"{name}={value:.4g}" for name, value in run.figures.items())
        print(job, build, f"seed={seed}", *figures, flush=True)
        if options.save:
            with options.save.open("a") as file:
                print(json.dumps(asdict(run)), file=file)
    return runs


def summarise(runs: list[Run]) -> None:
    """Prints the median of one job's first figure, for each build."""
    name = next(iter(runs[0].figures))
    builds = {run.build: [it.figures for it in runs if it.build == run.build] for run in runs}
    for build, repeats in builds.items():
        values = [figures[name] for figures in repeats]
        median, listed = statistics.median(values), " ".join(f"{it:.2f}" for it in values)
        line = f"{runs[0].job} {build}: {name} {median:.2f}, the median of {listed}"
        if "limit" in repeats[0]:
            # A build that stores more is held to the same limit as the others.
            limit = min(statistics.median(it["limit"] for it in each) for each in builds.values())
            line += f"; {median / limit:.2f} times the limit of {limit:.2f}"
        print(line)


def main() -> None:
    options = parse()
    isolate()
    runs = take_turns(options)
    print()
    for job in options.jobs:
        summarise([run for run in runs if run.job == job])


main()
