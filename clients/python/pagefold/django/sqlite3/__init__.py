"""The backend, under a name by which sites and libraries that look at ENGINE know it for SQLite."""
