"""What the scripts of bugs share. README.md says which module has what."""
