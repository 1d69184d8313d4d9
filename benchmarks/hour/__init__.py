"""The bad hour."""
