"""Times jobs on one machine, on nodes that each have a slow disk and a slow link of their own."""
