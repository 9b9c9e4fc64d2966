"""What the scripts in tests/known-bugs and tests/scenarios share. README.md says which module has what."""
