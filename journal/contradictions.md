# Writes that contradict their array

Release 0.1.0 compared only kelvins with degrees Celsius, because archives spell one unit in many ways. Salinity could be
appended to temperature, and hPa to Pa. A check that refuses tonight's correct file is nearly as bad, so each rule
refuses only on evidence, an absent label contradicts nothing, and `--assume-same` overrules labels but never a grid's values.

## Units

UDUNITS is a C library with an XML database to install, and it reads `C` as coulombs and `mb` as millibarns, and rejects `psu` and `Deg C`.
It was not tried here; `C` and `Deg C` are the units of two of the sample files. Since nothing is converted, a parser need only reduce a
text to a scale and powers of base units. An unknown word is its own base unit. Celsius is one too, so it never equals the kelvin.

## What the variable is

| Evidence | Trouble with it alone |
|---|---|
| `standard_name` | Often absent, and the same for a daily maximum and minimum |
| `long_name` | Reworded between versions of a product |
| The variable's name | Changed by some products, and by a restore from an export. 0.1.0 did not record it |

So `standard_name` and `cell_methods` must agree where both have them. A different name is refused unless the `long_name` agrees
(accepting an equal `standard_name` instead let `tasmin` follow `tasmax`), and
a different `long_name` only when nothing better is known. The name is kept in a stored attribute that is never shown, because
labels already pass from version to version, and the stored format need not change. An array of 0.1.0 with no attributes
at all still takes any variable.

## Scalars

A scalar that changes used to become a coordinate along time. That is right for a run's name or a lead time, but it let 500 hPa follow
850 hPa in one time series. Scalars that give a level or a place are now refused, and the others join as before.

## Coordinates that are too large to keep

Hashing them would read over 62 MiB more from every file. A digest of 256 cells from each end tells one grid or region from
another, but would miss a change in the interior alone.
