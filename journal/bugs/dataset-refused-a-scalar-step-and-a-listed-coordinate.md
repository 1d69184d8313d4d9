# A Dataset refused a step whose time is a scalar, and a coordinate in a list of variables

**Found by** the testers of files and of clients, as leads.

**How it showed.** `put(name, day.isel(time=2), append_dim="time")` said that no variable lies along time, though a DataArray is appended in that way. `sea[["u", "x"]]` was refused, though xarray takes it.

**Cause.** `put` chose the variables by the dimensions that they came with. A list made a variable of each name.

**Fix.** Such a step's variables get the dimension if the stored ones have it. A list passes over the names of coordinates and scalars, which come with the variables.

**Tests.** `test_a_step_whose_time_is_a_scalar_is_appended` and `test_a_list_of_variables_may_name_coordinates_and_scalars`.

**Cost.** Such an append opens each variable once more.
