"""Runs the recorder on a local cluster while its nodes fail."""
