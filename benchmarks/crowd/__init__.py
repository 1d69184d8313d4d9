"""What nodes, clients and versions cost a cluster of real processes on this machine."""
