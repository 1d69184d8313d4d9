# Knowing a local cluster's processes and ports

## The problem

`down` must never signal a stranger, and `up` must restart a node at its old address. Both rest on numbers that the
kernel hands out again: pids and ports. Tests make it likely, since they kill nodes and start many clusters at once.

## Processes

| Option | Why not, or why |
|---|---|
| Trust the pid in `cluster.json` | After a reboot it is someone else's |
| Compare `/proc/PID/cmdline` | Linux only, and it is empty while a killed process still holds its port and folder |
| The node locks a file as it starts | A node that is still starting looks stopped. A lock inside its folder is lost when the folder is erased |
| **`up` locks `nodeN.pid` and passes it as the node's standard input** | The lock is held from before the process exists until it exits. The node need not know of it |

These were reasoned through, not measured. One race remained: straight after `kill -9`, a node may still hold its lock.
So `up` asks each locked node for its health first, and looks at the lock again if it is silent.

## Ports

Port 0 gives a port from the range that outgoing connections use, so any connection may take it while the node is down.
Ports are drawn from 10,000 to 32,767 instead. Another cluster could still draw one, so each is claimed with a link, in
the temporary folder, to its cluster's folder. A claim lapses when that folder is gone.

## Scale

On 32 cores with a load average near 100 from other work: 5 nodes start in 0.8 s, 200 in 1.9 s, and 800 more join in
9.4 s. Stopping 1,000 takes 0.7 s, and restarting them all 32 s. After two jobs on 1 GB, a node has 28 MB resident.
