# A twin that kept the advertised address was never refused

**Found by** the tester of the catalog.

**How it showed.** A node's folder and settings were copied, and both machines ran. They displaced each other's registration more than once a second.

**Cause.** Twins were told apart only by their addresses.

**Fix.** Greetings carry the date of each process's start. A node that is a copy, or has been displaced, has the leader greet its advertised address before it registers, and exits if another process answers.

**Wrong at first.** The node made the call itself, which passed in the simulator, but a real node's calls to its own address never leave it. Every node also made that call at every start, which broke the limit on the calls that joining takes. So a cloned disk still displaces its original once for each start, and an empty node with a live node's `advertise` retires it once.

**Test.** `a_twin_that_keeps_the_advertised_address_is_refused`, in the catalog.

**Cost.** One call for each such registration. Not timed.
