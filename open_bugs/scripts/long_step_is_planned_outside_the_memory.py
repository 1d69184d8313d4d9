"""Planning a step that moves millions of cells takes about 32 bytes for each, outside `--memory`.

At the limit of 16,777,216 cells that is 500 MiB. The control pads with a hundredth as many.
"""

from kit import CONTROL, Cluster, run


def main():
    lab = Cluster(1, "--copies", 1, "--memory", "64MiB")
    lab.connect().generate("a", {"time": 10, "lat": 10, "lon": 10})
    cells = 60_000 if CONTROL else 6_000_000
    pad = {"op": "pad", "dim": "lon", "before": cells, "after": 0, "mode": "wrap"}
    code, answer = lab.http(0, "POST", "/v1/plan", {"source": "a", "steps": [pad]}, timeout=120)
    assert code == 200 or "memory" in str(answer), answer
    print(f"the node took {lab.peak_mib(0)} MiB")
    return lab.peak_mib(0) > 64 + 100


run(main)
