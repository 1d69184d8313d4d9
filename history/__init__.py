"""Records what many clients see of a cluster, and checks it against the promises."""
