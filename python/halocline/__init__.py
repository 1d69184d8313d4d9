"""The Python client of Halocline, a cluster that runs scans and stencils on chunked arrays.

>>> client = halocline.connect("./lab")
>>> heat = client["sst"].ffill("time", limit=7).cumsum("time").submit("heat").result()
>>> heat.to_xarray()
"""

from .array import Array, Plan
from .client import Client, connect
from .errors import (
    Conflict,
    Corrupt,
    Denied,
    Full,
    Gone,
    HaloclineError,
    Invalid,
    JobCancelled,
    JobFailed,
    JobTimeout,
    NotFound,
    Unauthenticated,
    Unavailable,
)
from .job import Job

__all__ = [
    "Array",
    "Client",
    "Conflict",
    "Corrupt",
    "Denied",
    "Full",
    "Gone",
    "HaloclineError",
    "Invalid",
    "Job",
    "JobCancelled",
    "JobFailed",
    "JobTimeout",
    "NotFound",
    "Plan",
    "Unauthenticated",
    "Unavailable",
    "connect",
]
