"""Checks a run against skein's five promises, from outside. README.md explains its use."""
