"""The functions that cannot be written in the subset itself, and so write the program directly."""
