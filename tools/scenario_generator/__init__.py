"""Generates a scenario from orbits and station sites. `crossflow scenario generate` runs it."""
