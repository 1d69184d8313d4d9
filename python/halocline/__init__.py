"""The Python client of Halocline, a cluster that runs scans and stencils on chunked arrays.

>>> client = halocline.connect("./lab")
>>> heat = client["sst"].ffill("time", limit=7).cumsum("time").submit("heat").result()
>>> heat.to_xarray()
"""

from ._blocks import Parts, histogram
from ._elementwise import hypot, where
from ._explain import Explanation
from ._functions.apply import apply_ufunc
from ._functions.neighbours import map_window
from ._functions.recurrence import recur
from ._lines import Fit, polyval
from ._moving import concat
from ._products import corr, cov, dot
from ._reductions import GroupBy
from ._regrid import Regridder
from ._rolling import Cumulative, Rolling, RollingExp
from ._seams import Seams
from ._weighted import Weighted
from .array import Array
from .client import Client, connect
from .dataset import Dataset
from .errors import (
    Conflict,
    Corrupt,
    Denied,
    Full,
    Gone,
    HaloclineError,
    Internal,
    Invalid,
    JobCancelled,
    JobFailed,
    JobTimeout,
    NotFound,
    Unauthenticated,
    Unavailable,
    Unsupported,
)
from .job import Job
from .latest import Latest
from .plan import Plan

__all__ = [
    "Array",
    "Client",
    "Conflict",
    "Corrupt",
    "Cumulative",
    "Dataset",
    "Denied",
    "Explanation",
    "Fit",
    "Full",
    "Gone",
    "GroupBy",
    "HaloclineError",
    "Internal",
    "Invalid",
    "Job",
    "JobCancelled",
    "JobFailed",
    "JobTimeout",
    "Latest",
    "NotFound",
    "Parts",
    "Plan",
    "Regridder",
    "Rolling",
    "RollingExp",
    "Seams",
    "Unauthenticated",
    "Unavailable",
    "Unsupported",
    "Weighted",
    "apply_ufunc",
    "concat",
    "connect",
    "corr",
    "cov",
    "dot",
    "histogram",
    "hypot",
    "map_window",
    "polyval",
    "recur",
    "where",
]
