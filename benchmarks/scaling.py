"""Draws the scaling curve: python scaling.py scaling.csv ../journal/scaling.svg

The table's first column is `nodes`. Each of the others is one line, in MB/s of input a node, and
an empty cell is a point that was not measured.
"""

import argparse
import csv
from pathlib import Path

import matplotlib as mpl
from matplotlib.figure import Figure

# Text stays text, and the same table always gives the same file.
mpl.rcParams.update({"svg.fonttype": "none", "svg.hashsalt": "halocline"})


def draw(rows: list[dict[str, str]]) -> Figure:
    figure = Figure(figsize=(7, 4), layout="constrained")
    axes = figure.subplots()
    for name in list(rows[0])[1:]:
        measured = [row for row in rows if row[name]]
        nodes, speeds = ([float(row[key]) for row in measured] for key in ("nodes", name))
        axes.plot(nodes, speeds, "k--o" if name == "floor" else "-o", label=name)
    axes.set(xscale="log", xlabel="Nodes", ylabel="MB/s of input a node", ylim=(0, None))
    axes.set_xticks([int(row["nodes"]) for row in rows], [f"{int(row['nodes']):,}" for row in rows])
    axes.minorticks_off()
    axes.grid(axis="y", alpha=0.3)
    axes.spines[["top", "right"]].set_visible(False)
    figure.legend(loc="outside right upper", frameon=False)
    return figure


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("table", type=Path)
    parser.add_argument("picture", type=Path)
    given = parser.parse_args()
    rows = list(csv.DictReader(given.table.read_text().splitlines()))
    draw(rows).savefig(given.picture, metadata={"Date": None})


if __name__ == "__main__":
    main()
