"""Judges a recorded history, offline."""
