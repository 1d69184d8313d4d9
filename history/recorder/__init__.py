"""Drives a cluster through its HTTP API, and writes down every call. It judges nothing."""
