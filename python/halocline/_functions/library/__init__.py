"""Our versions of Python's, NumPy's and SciPy's functions, written in the subset itself.

Nothing here is ever run as Python: it is translated, as users' functions are, so it can grow with
no change to the nodes. Each function follows its mathematical definition, adds up in float64, and
gives the type that the original gives. Within it:

- Python's numbers never raise errors, as NumPy's do not.
- An argument may be a formula, which is worked out again each time it is read. Assigning it to a
  name stores it. No function changes an array that it is given, unless the original does.
"""

from ..primitives import cells, python, whole  # noqa: F401
from . import (  # noqa: F401
    algebra,
    builtin,
    calculus,
    complex,
    distributions,
    elementwise,
    filters,
    fourier,
    joining,
    making,
    masked,
    order,
    reductions,
    regions,
    special,
    statistics,
)
